package archive

import (
	"cmp"
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/store"
)

// deleteUnusedImports serves request. It keeps the files of an extent that is damaged in the backup, because
// they may be its last intact copy. It continues after a failed deletion, and returns the first such error.
func deleteUnusedImports(ctx context.Context, local *store.Store, fence *restoreFence, request *CleanupRequest) error {
	unused, diskErr := listUnusedExtents(local, request.KeptExtents)
	if len(unused) == 0 {
		return diskErr
	}
	archive, err := Open(request.Location)
	if err != nil {
		return err
	}
	archivedExtents, err := archive.readExtentsByID(ctx, request.Snapshot)
	if err != nil {
		return err
	}
	for _, extent := range unused {
		if archived := archivedExtents[extent]; archived != nil {
			if _, isWhole, err := archive.listIntactFiles(ctx, archived, true); err != nil {
				return err
			} else if !isWhole {
				continue
			}
		}
		isArchived := !local.HasCopyMarker(extent) && archive.hasLocalFiles(ctx, local, extent) // Release 0.2.0 wrote no markers.
		err := fence.runDeletion(ctx, request.Attempt, extent, func(ctx context.Context) {
			diskErr = cmp.Or(diskErr, local.DeleteImportedFiles(ctx, extent, uint64(request.Attempt), isArchived))
		})
		if err != nil {
			return err
		}
	}
	return diskErr
}

// listUnusedExtents returns the extents that have a file in local and are not in keptExtents, which is ascending.
func listUnusedExtents(local *store.Store, keptExtents []snapshot.ExtentID) ([]snapshot.ExtentID, error) {
	extents, err := local.ListImportedExtents()
	extents = append(extents, local.ListExtents()...)
	slices.Sort(extents)
	return slices.DeleteFunc(slices.Compact(extents), func(extent snapshot.ExtentID) bool {
		_, isKept := slices.BinarySearch(keptExtents, extent)
		return isKept
	}), err
}

func (a *Archive) readExtentsByID(ctx context.Context, id snapshot.ID) (map[snapshot.ExtentID]*Extent, error) {
	manifest, err := a.FindManifest(ctx, id)
	if err != nil {
		return nil, err
	}
	extents := make(map[snapshot.ExtentID]*Extent, len(manifest.Extents))
	for index, extent := range manifest.Extents {
		extents[extent.Batches.Extent] = &manifest.Extents[index]
	}
	return extents, nil
}

// hasLocalFiles reports whether each log and segment of extent in local is an intact object of some backup at the location.
func (a *Archive) hasLocalFiles(ctx context.Context, local *store.Store, extent snapshot.ExtentID) bool {
	return local.HasMatchingCopy(extent, func(summary store.FileSummary) bool {
		object, err := measureLocalFile(ctx, local, summary)
		return err == nil && a.checkFiles(ctx, []archivedFile{{Summary: summary, Object: object}}) == nil
	})
}

package archive

import (
	"cmp"
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/store"
)

// deleteUnusedCopies serves request. It keeps the files of an extent that is damaged in the backup, because
// they may be its last intact copy. It continues after a failed deletion, and returns the first such error.
func deleteUnusedCopies(ctx context.Context, local *store.Store, fence *restoreFence, request *CleanupRequest) (diskErr error) {
	tokens, err := fence.checker.CheckRestoreAttempt(ctx, request.Attempt)
	if err != nil {
		return err
	}
	unused := slices.DeleteFunc(local.ListCopies(), func(identity snapshot.ExtentIdentity) bool {
		_, isKept := slices.BinarySearch(request.KeptExtents, identity.Extent)
		return isKept || identity.Token == tokens.Current
	})
	if len(unused) == 0 {
		return nil
	}
	archive, err := Open(request.Location)
	if err != nil {
		return err
	}
	archivedExtents, err := archive.readExtentsByID(ctx, request.Snapshot)
	if err != nil {
		return err
	}
	for _, identity := range unused {
		if archived := archivedExtents[identity.Extent]; archived != nil {
			if _, isWhole, err := archive.listIntactFiles(ctx, archived, true); err != nil {
				return err
			} else if !isWhole {
				continue
			}
		}
		// Any other copy may be of commands that the catalog has lost, and in no backup.
		if !slices.Contains(tokens.Failed, identity.Token) && (identity.Token != snapshot.NoToken || !archive.hasLocalFiles(ctx, local, identity)) {
			continue
		}
		err := fence.runDeletion(ctx, request.Attempt, identity.Extent, func(ctx context.Context) { diskErr = cmp.Or(diskErr, local.Delete(ctx, identity)) })
		if err != nil {
			return err
		}
	}
	return diskErr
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

// hasLocalFiles reports whether each log and segment of the copy with identity is an intact object of some backup at the location.
func (a *Archive) hasLocalFiles(ctx context.Context, local *store.Store, identity snapshot.ExtentIdentity) bool {
	return local.HasOnlyFiles(identity, func(summary store.FileSummary) bool {
		object, err := measureLocalFile(ctx, local, identity.Token, summary)
		return err == nil && a.checkFiles(ctx, []archivedFile{{Summary: summary, Object: object}}) == nil
	})
}

package archive

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

const manifestTimeLayout = "20060102T150405.000000Z"

// manifestEntry is the name of a manifest, and the snapshot ID in it.
type manifestEntry struct {
	name     string
	snapshot snapshot.ID
}

// listManifests returns the latest backup first. Snapshot IDs give the order, because the catalog time can be moved back.
func (a *Archive) listManifests(ctx context.Context) (entries []manifestEntry, err error) {
	names, err := a.objects.List(ctx, manifestDirectory)
	if err != nil {
		return nil, errcode.New(errcode.DiskUnavailable, "list the backups at %s: %w", a.location, err)
	}
	for _, name := range slices.Backward(names) {
		_, idText, _ := strings.Cut(name, "Z-")
		if id, err := strconv.ParseUint(idText, 10, 64); err == nil {
			entries = append(entries, manifestEntry{name: path.Join(manifestDirectory, name), snapshot: snapshot.ID(id)})
		}
	}
	slices.SortStableFunc(entries, func(x, y manifestEntry) int { return cmp.Compare(y.snapshot, x.snapshot) })
	return entries, nil
}

func formatManifestName(taken catalog.Snapshot) string {
	return path.Join(manifestDirectory, fmt.Sprintf("%s-%d", time.UnixMicro(taken.Time).UTC().Format(manifestTimeLayout), taken.ID))
}

// FindIntactManifest returns the latest backup whose manifest is not damaged, or nil.
func (a *Archive) FindIntactManifest(ctx context.Context) (*Manifest, error) {
	entries, err := a.listManifests(ctx)
	for _, entry := range entries {
		if manifest, err := a.readManifest(ctx, entry.name); !IsObjectLost(err) {
			return manifest, err
		}
	}
	return nil, err
}

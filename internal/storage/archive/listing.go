package archive

import (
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

// manifestEntry is the name of a manifest, and its two parts.
type manifestEntry struct {
	name     string
	time     time.Time
	snapshot snapshot.ID
}

// listManifests returns the entries in descending order of their times.
func (a *Archive) listManifests(ctx context.Context) (entries []manifestEntry, err error) {
	names, err := a.objects.List(ctx, manifestDirectory)
	if err != nil {
		return nil, errcode.New(errcode.DiskUnavailable, "list the backups at %s: %w", a.location, err)
	}
	for _, name := range slices.Backward(names) {
		timeText, idText, _ := strings.Cut(name, "-")
		nameTime, timeErr := time.Parse(manifestTimeLayout, timeText)
		if id, err := strconv.ParseUint(idText, 10, 64); err == nil && timeErr == nil {
			entries = append(entries, manifestEntry{name: path.Join(manifestDirectory, name), time: nameTime, snapshot: snapshot.ID(id)})
		}
	}
	return entries, nil
}

// chooseManifestName returns a name that sorts after those of all earlier snapshots, even if their cluster's time was ahead.
func (a *Archive) chooseManifestName(ctx context.Context, taken catalog.Snapshot) (string, error) {
	entries, err := a.listManifests(ctx)
	nameTime := time.UnixMicro(taken.Time).UTC()
	for _, entry := range entries {
		if entry.snapshot < taken.ID && !entry.time.Before(nameTime) {
			nameTime = entry.time.Add(time.Microsecond)
		}
	}
	return path.Join(manifestDirectory, fmt.Sprintf("%s-%d", nameTime.Format(manifestTimeLayout), taken.ID)), err
}

// FindIntactManifest returns the latest backup whose manifest is not damaged, or nil.
func (a *Archive) FindIntactManifest(ctx context.Context) (*Manifest, error) {
	entries, err := a.listManifests(ctx)
	if err != nil {
		return nil, err
	}
	return a.findLatestManifest(ctx, entries, true)
}

// findLatestManifest returns the backup with the highest snapshot ID of the cluster that wrote the first entry, or nil.
// IDs do not order the backups of different clusters, and times do not order those of one, whose time can be moved back.
func (a *Archive) findLatestManifest(ctx context.Context, entries []manifestEntry, skipsDamaged bool) (latest *Manifest, _ error) {
	for _, entry := range entries {
		if latest != nil && entry.snapshot <= latest.Snapshot.ID {
			continue
		}
		switch manifest, err := a.readManifest(ctx, entry.name); {
		case skipsDamaged && IsObjectLost(err):
		case err != nil:
			return nil, err
		case latest == nil || manifest.ClusterID == latest.ClusterID:
			latest = manifest
		}
	}
	return latest, nil
}

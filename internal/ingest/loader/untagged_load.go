package loader

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/model/loadtag"
)

// resumeUntaggedLoads continues after a follower of release 0.1.0, which left no tag. Its loads have the
// followed path as their name, but no time, so the newest file that begins like one of them stands for its last.
func (f *follower) resumeUntaggedLoads(ctx context.Context) error {
	loads, err := f.config.Cluster.FindLoads(ctx, f.config.Table, []string{loadtag.FormatNameTag(f.formatLoadName(f.path))})
	if len(loads) == 0 && (err == nil || isNotFound(err)) {
		return nil
	} else if err != nil {
		return err
	}
	resumed := &openLoad{isUnwatched: true}
	nearbyFiles := append([]nearbyFile{{path: f.path}}, f.listNearbyFilesOf(resumed)...)
	for _, nearby := range nearbyFiles[:min(len(nearbyFiles), maxSearchFiles)] {
		description, err := f.describeNearbyFile(ctx, nearby)
		if err != nil {
			return err
		}
		if description != nil && slices.ContainsFunc(loads, description.matchesLoad) {
			resumed.stored = loads[slices.IndexFunc(loads, description.matchesLoad)]
			if isFound, err := f.searchRotatedFiles(ctx, resumed); isFound || err != nil {
				return err
			}
		}
	}
	f.addGap(f.newGapWithoutFingerprint(f.path), "the last file that release 0.1.0 has loaded from this path was not found, so any later lines "+
		"in it, and any files rotated after it, are not loaded; ingest them without --follow; then run loads --accept")
	return nil
}

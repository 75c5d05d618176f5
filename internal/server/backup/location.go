package backup

import (
	"context"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/storage/archive"
)

// findPreviousBackup returns the latest intact backup at the location if its snapshot is part of this catalog's history,
// and otherwise nil: in another continuation of a cold copy, the same extent IDs may hold other batches.
// A restore takes the latest backup, so it fails if that is an unrelated cluster's, or would stay the latest.
func (j *backupJob) findPreviousBackup(ctx context.Context) (*archive.Manifest, error) {
	previous, err := j.target.FindIntactManifest(ctx)
	if err != nil || previous == nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, snapshotTimeout)
	defer cancel()
	switch known, err := j.catalog.GetSnapshot(ctx, previous.Snapshot.ID); {
	case err == nil && known == previous.Snapshot:
		return previous, nil
	case err != nil && errcode.Get(err) != errcode.NotFound:
		return nil, err
	case previous.ClusterID == j.manifest.ClusterID && previous.Snapshot.ID < j.manifest.Snapshot.ID:
		return nil, nil
	}
	return nil, errcode.New(errcode.Conflict, "the latest backup at %s, of snapshot %d, is from cluster %016x; "+
		"the history of this cluster, %016x, does not contain it, so use another location",
		j.request.Location, previous.Snapshot.ID, previous.ClusterID, j.manifest.ClusterID)
}

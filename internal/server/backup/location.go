package backup

import (
	"context"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/storage/archive"
)

// findPreviousBackup returns the latest intact backup at the location, or nil. A restore takes the latest backup,
// so it fails unless this cluster wrote that one, or has its snapshot because it was restored from it.
func (j *backupJob) findPreviousBackup(ctx context.Context) (*archive.Manifest, error) {
	previous, err := j.target.FindIntactManifest(ctx)
	if err != nil || previous == nil || previous.ClusterID == j.manifest.ClusterID {
		return previous, err
	}
	ctx, cancel := context.WithTimeout(ctx, snapshotTimeout)
	defer cancel()
	known, err := j.catalog.GetSnapshot(ctx, previous.Snapshot.ID)
	if errcode.Get(err) == errcode.NotFound || err == nil && known != previous.Snapshot {
		return nil, errcode.New(errcode.Conflict, "the latest backup at %s, of snapshot %d, belongs to cluster %016x; "+
			"this is cluster %016x, which was not restored from it, so use another location",
			j.request.Location, previous.Snapshot.ID, previous.ClusterID, j.manifest.ClusterID)
	}
	return previous, err
}

package replication

import (
	"context"
	"errors"
	"io/fs"
	"path"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/consensus/logposition"
)

const (
	positionFileName    = "position"
	positionFileVersion = 2
	// positionInterval bounds the age of the file after a crash. A write for each commit would double the fsyncs of a batch.
	positionInterval = 5 * time.Second
)

// positionFile lets a restarted worker refuse an outdated copy of its coordinators.
type positionFile struct {
	Version     uint64                  `cbor:"1,keyasint"`
	ClusterID   catalog.ClusterID       `cbor:"2,keyasint"`
	Observation logposition.Observation `cbor:"3,keyasint"`
	JoinDigest  uint64                  `cbor:"4,keyasint"`
}

// loadPosition passes the stored position to the catalog's client. An unreadable file must not keep the worker's copies from queries.
func loadPosition(config *Config, clusterID catalog.ClusterID) {
	var file positionFile
	content, err := config.FS.ReadFile(path.Join(config.Directory, positionFileName))
	if err == nil {
		err = wire.UnmarshalWithChecksum(content, &file)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		config.Logger.Warn("cannot read the last position in the coordinators' log, so an outdated copy of them is not refused", "error", err)
	case file.Version == positionFileVersion && file.ClusterID == clusterID:
		config.Catalog.SetStoredObservation(file.Observation, file.JoinDigest)
	}
}

// storePositions writes each changed position, the last one after ctx has ended.
func (n *Node) storePositions(ctx context.Context) {
	var stored logposition.Observation
	for isRunning := true; isRunning; {
		isRunning = clock.Sleep(ctx, positionInterval) == nil
		observation := n.config.Catalog.GetObservation()
		if observation.Position == (logposition.Position{}) || observation == stored {
			continue
		}
		file := positionFile{Version: positionFileVersion, ClusterID: n.session.Load().GetClusterID(), Observation: observation}
		file.JoinDigest = n.config.Catalog.GetJoinDigest()
		// The disk's monitor reports a failed or full disk, and the next interval repeats the write.
		if vfs.WriteFile(n.config.FS, path.Join(n.config.Directory, positionFileName), wire.MarshalWithChecksum(file)) == nil {
			stored = observation
		}
	}
}

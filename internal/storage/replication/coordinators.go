package replication

import (
	"errors"
	"io/fs"
	"path"
	"slices"

	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/rpc"
)

const (
	coordinatorsFileName    = "coordinators"
	coordinatorsFileVersion = 1
)

type coordinatorsFile struct {
	Version uint64 `cbor:"1,keyasint"`
	// Configured is the coordinators with which the worker had started. List applies only while they stay the same,
	// so that a copy of the directory with another --join never calls the original cluster.
	Configured []rpc.Peer              `cbor:"2,keyasint"`
	List       catalog.CoordinatorList `cbor:"3,keyasint"`
}

// trackCoordinators keeps the coordinators' addresses across restarts, so that a worker whose --join is outdated still finds them.
func trackCoordinators(config *Config, clusterID catalog.ClusterID) {
	name, client := path.Join(config.Directory, coordinatorsFileName), config.Catalog.GetLeaderClient()
	configured := client.ListCoordinators()
	stored, err := readCoordinatorsFile(config.FS, name)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		config.Logger.Warn("cannot read the coordinators' addresses; the leader sends them again", "error", err)
	}
	if stored.Version != coordinatorsFileVersion || stored.List.ClusterID != clusterID || !slices.Equal(stored.Configured, configured) {
		stored = coordinatorsFile{}
	}
	for _, peer := range stored.List.Peers {
		client.AddCoordinator(peer)
	}
	config.Catalog.OnCoordinators = func(list *catalog.CoordinatorList) error {
		if list.Epoch <= stored.List.Epoch || hasEveryAddress(configured, list.Peers) {
			return nil
		}
		next := coordinatorsFile{Version: coordinatorsFileVersion, Configured: configured, List: *list}
		if err := vfs.WriteFile(config.FS, name, wire.MarshalWithChecksum(next)); err != nil {
			return err
		}
		stored = next
		return nil
	}
}

func readCoordinatorsFile(fileSystem vfs.FS, name string) (coordinatorsFile, error) {
	content, err := fileSystem.ReadFile(name)
	if err != nil {
		return coordinatorsFile{}, err
	}
	var file coordinatorsFile
	if err := wire.UnmarshalWithChecksum(content, &file); err != nil {
		return coordinatorsFile{}, err
	}
	return file, nil
}

func hasEveryAddress(peers, required []rpc.Peer) bool {
	return !slices.ContainsFunc(required, func(peer rpc.Peer) bool {
		return !slices.ContainsFunc(peers, func(other rpc.Peer) bool { return other.Address == peer.Address })
	})
}

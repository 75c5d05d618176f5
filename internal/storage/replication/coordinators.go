package replication

import (
	"errors"
	"io/fs"
	"path"
	"reflect"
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
	// Configured and Self are the coordinators and the address with which the worker had started. It calls the addresses
	// of List only while both stay the same, so that a copy of the directory never calls the original cluster.
	Configured []rpc.Peer              `cbor:"2,keyasint"`
	List       catalog.CoordinatorList `cbor:"3,keyasint"`
	Self       rpc.Peer                `cbor:"4,keyasint"`
	// Dropped is the addresses that the coordinators have left. A copy of the cluster may run there.
	Dropped []rpc.Peer `cbor:"5,keyasint,omitempty"`
}

// trackCoordinators keeps the coordinators' addresses across restarts, so that a worker
// whose --join is outdated still finds them, and refuses their previous processes.
func trackCoordinators(config *Config, clusterID catalog.ClusterID) {
	name, client := path.Join(config.Directory, coordinatorsFileName), config.Catalog.GetLeaderClient()
	configured := client.ListCoordinators()
	stored, err := readCoordinatorsFile(config.FS, name)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		config.Logger.Warn("cannot read the coordinators' addresses; the leader sends them again", "error", err)
	}
	if stored.Version != coordinatorsFileVersion || stored.List.ClusterID != clusterID {
		stored = coordinatorsFile{}
	}
	if stored.Self == config.Self && slices.Equal(stored.Configured, configured) {
		for _, peer := range stored.List.Peers {
			client.AddCoordinator(peer)
		}
		client.SetAddressEpoch(0, stored.Dropped, nil) // The next call drops them.
	}
	client.SetAddressEpoch(stored.List.Epoch, stored.List.Peers, stored.Dropped)
	if dropped := client.ListDroppedCoordinators(); len(dropped) > 0 {
		config.Logger.Warn("the worker does not call the addresses of --join that coordinators have left; update --join, "+
			"or delete the file if they have returned", "addresses", dropped, "path", name)
	}
	config.Catalog.OnCoordinators = func(list *catalog.CoordinatorList) error {
		next := coordinatorsFile{Version: coordinatorsFileVersion, Configured: configured, List: *list, Self: config.Self}
		next.Dropped = client.ListDroppedCoordinators()
		hasMoved := list.Epoch > 0 || stored.List.Epoch > 0
		if !hasMoved || reflect.DeepEqual(next, stored) {
			return nil
		}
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

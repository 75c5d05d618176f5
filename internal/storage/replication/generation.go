package replication

import (
	"fmt"
	"path"

	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/leader"
)

// generationFormat names an empty file, by cluster ID and number, for each recovered catalog with which the worker has registered.
const generationFormat = "generation-%016x-%016x"

// trackGeneration keeps the catalog's generation across restarts, so that an outdated
// list of coordinators cannot lead the worker back to those that a recovery has replaced.
func trackGeneration(config *Config, clusterID catalog.ClusterID) error {
	names, err := config.FS.List(config.Directory)
	newest := leader.Generation{ClusterID: uint64(clusterID)}
	for _, name := range names {
		var stored leader.Generation
		if _, scanErr := fmt.Sscanf(name, generationFormat, &stored.ClusterID, &stored.Number); scanErr == nil && stored.ClusterID == newest.ClusterID {
			newest.Number = max(newest.Number, stored.Number)
		}
	}
	config.Catalog.GetLeaderClient().SetGeneration(newest)
	config.Catalog.OnGeneration = func(generation leader.Generation) {
		name := path.Join(config.Directory, fmt.Sprintf(generationFormat, generation.ClusterID, generation.Number))
		// A worker that cannot create a file must still register, because queries may need its copies.
		if err := vfs.WriteFile(config.FS, name); err != nil {
			config.Logger.Warn("cannot store the catalog's generation", "error", err)
		}
	}
	return err
}

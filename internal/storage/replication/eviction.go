package replication

import (
	"path"
	"slices"

	"github.com/shardstat/shardstat/internal/base/vfs"
)

// evictionFileName names an empty file that exists from when another process takes the worker's name
// until this directory registers again. The catalog cannot recognize a process that restarts at a new address.
const evictionFileName = "evicted"

func hasEvictionFile(config *Config) (bool, error) {
	names, err := config.FS.List(config.Directory)
	return slices.Contains(names, evictionFileName), err
}

func writeEvictionFile(config *Config) {
	if err := vfs.WriteFile(config.FS, path.Join(config.Directory, evictionFileName)); err != nil {
		config.Logger.Warn("cannot record that another process has taken the worker's name", "error", err)
	}
}

// removeEvictionFile does not sync the directory, because a leftover only delays a later start at a new address.
func removeEvictionFile(config *Config) {
	if err := config.FS.Remove(path.Join(config.Directory, evictionFileName)); err != nil {
		config.Logger.Warn("cannot remove the record of the worker's eviction", "error", err)
	}
}

package replication

import (
	"fmt"
	"path"

	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/catalog"
)

// A data directory is bound to one cluster and one worker name. Extent IDs mean
// nothing in another cluster, and under another name every copy would be deleted as
// an orphan. The binding is the name of an empty file, which has no contents to corrupt:
//
//	member-v<version>-<cluster ID>-<hash of the worker name>
const (
	membershipFormat  = "member-v%d-%016x-%016x"
	membershipVersion = 1
)

func formatMembership(workerName string, clusterID catalog.ClusterID) string {
	return fmt.Sprintf(membershipFormat, membershipVersion, clusterID, xxh3.HashString(workerName))
}

// readMembership returns the cluster of directory, or 0 if it has none.
func readMembership(fs vfs.FS, directory, workerName string) (catalog.ClusterID, error) {
	names, err := fs.List(directory)
	for _, name := range names {
		var version, nameHash uint64
		var clusterID catalog.ClusterID
		fieldCount, _ := fmt.Sscanf(name, membershipFormat, &version, &clusterID, &nameHash)
		switch {
		case fieldCount == 0 || path.Ext(name) == vfs.TemporarySuffix:
		case version != membershipVersion:
			return 0, errcode.New(errcode.Unsupported, "directory %s has format version %d, expected %d",
				directory, version, membershipVersion)
		case name != formatMembership(workerName, clusterID):
			return 0, errcode.New(errcode.Conflict, "directory %s belongs to another worker than %q", directory, workerName)
		default:
			return clusterID, nil
		}
	}
	return 0, err
}

func writeMembership(fs vfs.FS, directory, workerName string, clusterID catalog.ClusterID) error {
	return vfs.WriteFile(fs, path.Join(directory, formatMembership(workerName, clusterID)))
}

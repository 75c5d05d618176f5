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
//
// A directory of version 2 may have the files of generationFormat, which a release of version 1 would ignore.
// In version 3 the copies have tokens, without which an earlier release would take a copy of another history for its own.
const (
	membershipFormat     = "member-v%d-%016x-%016x"
	minMembershipVersion = 1
	membershipVersion    = 3
)

func formatMembership(version uint64, workerName string, clusterID catalog.ClusterID) string {
	return fmt.Sprintf(membershipFormat, version, clusterID, xxh3.HashString(workerName))
}

// readMembership returns the cluster and the format version of directory, or zeros if it has none.
func readMembership(fs vfs.FS, directory, workerName string) (clusterID catalog.ClusterID, version uint64, _ error) {
	names, err := fs.List(directory)
	for _, name := range names {
		var nameHash uint64
		fieldCount, _ := fmt.Sscanf(name, membershipFormat, &version, &clusterID, &nameHash)
		switch {
		case fieldCount == 0 || path.Ext(name) == vfs.TemporarySuffix:
		case version < minMembershipVersion || version > membershipVersion:
			return 0, 0, errcode.New(errcode.Unsupported, "directory %s has format version %d, expected %d to %d",
				directory, version, minMembershipVersion, membershipVersion)
		case name != formatMembership(version, workerName, clusterID):
			return 0, 0, errcode.New(errcode.Conflict, "directory %s belongs to another worker than %q", directory, workerName)
		default:
			return clusterID, version, nil
		}
	}
	return 0, 0, err
}

func writeMembership(fs vfs.FS, directory, workerName string, clusterID catalog.ClusterID) error {
	return vfs.WriteFile(fs, path.Join(directory, formatMembership(membershipVersion, workerName, clusterID)))
}

// upgradeMembership changes the format version of directory from version to membershipVersion.
func upgradeMembership(fs vfs.FS, directory, workerName string, clusterID catalog.ClusterID, version uint64) error {
	oldName, newName := formatMembership(version, workerName, clusterID), formatMembership(membershipVersion, workerName, clusterID)
	if err := fs.Rename(path.Join(directory, oldName), path.Join(directory, newName)); err != nil {
		return err
	}
	return fs.SyncDirectory(directory)
}

package replication

import (
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

// renameMembership requires that the directory of the stopped worker w0 has the version oldPrefix, and changes it to newPrefix.
func (c *cluster) renameMembership(oldPrefix, newPrefix string) {
	names, err := c.Disks[0].List("data")
	require.NoError(c.t, err)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "member-") })
	require.Len(c.t, names, 1)
	suffix, hasPrefix := strings.CutPrefix(names[0], oldPrefix)
	require.True(c.t, hasPrefix, "expected the prefix %s in %s", oldPrefix, names[0])
	require.NoError(c.t, c.Disks[0].Rename(path.Join("data", names[0]), path.Join("data", newPrefix+suffix)))
}

func TestDirectoryOfAnEarlierVersionIsUpgradedAndALaterOneIsRefused(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		c.appendLabels(0, 0, 1)
		c.CrashWorker(0)
		c.renameMembership("member-v3-", "member-v1-")
		_, err := c.OpenWorker("w9", c.Disks[0].Clone())
		require.ErrorContains(t, err, "belongs to another worker")
		c.StartWorker(0)
		c.requireTwoCopies(1)

		c.CrashWorker(0)
		c.renameMembership("member-v3-", "member-v4-")
		_, err = c.OpenWorker("w0", c.Disks[0])
		require.Equal(t, errcode.Unsupported, errcode.Get(err))
	})
}

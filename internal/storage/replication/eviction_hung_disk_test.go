package replication

import (
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/timesource"
	"github.com/shardstat/shardstat/internal/rpc"
)

func TestEvictionIsReportedWhileADeletionHangs(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		c.appendLabels(0, 0, 1)
		c.CrashWorker(0)
		mux, fatalErrors := new(rpc.Mux), make(chan error, 2)
		timesource.ServeWallClock(mux)
		c.Network.Listen("w0", mux)
		startProcess := func(address string, disk vfs.FS) *Node {
			transport := c.Network.Listen(address, new(rpc.Mux))
			node, err := Open(t.Context(), Config{
				FS: disk, Directory: "data", Self: rpc.Peer{Name: "w0", Address: address}, Transport: transport,
				Catalog: catalog.NewClient(transport, c.Members), OnFatal: func(err error) { fatalErrors <- err },
			})
			require.NoError(t, err)
			return node
		}
		defer startProcess("first:1", c.Disks[0]).Close()
		resumeDisk := make(chan struct{})
		defer close(resumeDisk)
		c.Disks[0].SetFaultHook(func(operation vfstest.Operation, name string) error {
			if operation == vfstest.OperationRemove && path.Ext(name) == ".segment" {
				<-resumeDisk
			}
			return nil
		})
		time.Sleep(10 * time.Second) // The worker merges its log into a segment.
		c.purgeTable()
		defer startProcess("second:1", vfstest.NewMemory()).Close()
		require.Eventually(t, func() bool { return len(fatalErrors) > 0 }, time.Minute, time.Second)
	})
}

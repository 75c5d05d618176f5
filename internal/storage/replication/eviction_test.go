package replication

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/timesource"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/tools/shorttest"
)

func TestEvictedProcessWaitsAtANewAddressWhileItsSuccessorIsUp(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		// The simulated network routes by name, so one listener answers the leader's calls for all processes.
		mux := new(rpc.Mux)
		timesource.ServeWallClock(mux)
		c.Network.Listen("duplicate", mux)
		fatalErrors, nodesByAddress := make(chan error, 4), map[string]*Node{}
		startProcess := func(address string, disk vfs.FS, timeout time.Duration) error {
			transport := c.Network.Listen(address, new(rpc.Mux))
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			node, err := Open(ctx, Config{
				FS: disk, Directory: "data", Self: rpc.Peer{Name: "duplicate", Address: address}, Transport: transport,
				Catalog: catalog.NewClient(transport, c.Members), OnFatal: func(err error) { fatalErrors <- err },
			})
			if err == nil {
				nodesByAddress[address] = node
			}
			return err
		}
		stopProcess := func(address string) {
			nodesByAddress[address].Close()
			delete(nodesByAddress, address)
		}
		defer func() {
			for address := range nodesByAddress {
				stopProcess(address)
			}
		}()

		evictedDisk := vfstest.NewMemory()
		require.NoError(t, startProcess("first:1", evictedDisk, time.Second))
		require.NoError(t, startProcess("second:1", vfstest.NewMemory(), time.Second))
		require.Equal(t, errcode.Conflict, errcode.Get(<-fatalErrors))
		stopProcess("first:1")
		require.ErrorContains(t, startProcess("first:2", evictedDisk, 20*time.Second), "second:1")

		stopProcess("second:1")
		require.NoError(t, startProcess("first:3", evictedDisk, 20*time.Second))
		stopProcess("first:3")
		require.NoError(t, startProcess("first:4", evictedDisk, time.Second), "an ordinary restart must not wait")
	})
}

func TestEvictedProcessWaitsWithANewAddressAndAnEmptyDirectory(t *testing.T) {
	shorttest.Skip(t)
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		mux := new(rpc.Mux)
		timesource.ServeWallClock(mux)
		c.Network.Listen("duplicate", mux)
		var running *Node
		defer func() { running.Close() }()
		fatalErrors := make(chan error, 8)
		startProcess := func(address string, timeout time.Duration, isEvictionExpected bool) error {
			transport := c.Network.Listen(address, new(rpc.Mux))
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			node, err := Open(ctx, Config{
				FS: vfstest.NewMemory(), Directory: "data", Self: rpc.Peer{Name: "duplicate", Address: address}, Transport: transport,
				Catalog: catalog.NewClient(transport, c.Members), OnFatal: func(err error) { fatalErrors <- err },
			})
			if err != nil {
				return err
			}
			if isEvictionExpected {
				require.Equal(t, errcode.Conflict, errcode.Get(<-fatalErrors))
				running.Close()
			}
			running = node
			return nil
		}
		require.NoError(t, startProcess("first:1", time.Second, false))
		for _, address := range []string{"first:2", "first:3", "first:4"} {
			running.Close()
			time.Sleep(100 * time.Millisecond)
			require.NoError(t, startProcess(address, time.Second, false), "an ordinary restart must not wait")
		}
		require.NoError(t, startProcess("second:1", time.Second, true))
		require.NoError(t, startProcess("first:5", time.Second, true))
		require.ErrorContains(t, startProcess("second:2", 11*time.Minute, true), "first:5")
		running.Close()
		require.NoError(t, startProcess("second:3", 20*time.Second, false))
		time.Sleep(11 * time.Minute)
		require.NoError(t, startProcess("first:6", time.Second, true), "a later replacement must not wait")
	})
}

func TestStartWaitsAfterSeveralEvictionsWithinOneHeartbeat(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		mux := new(rpc.Mux)
		timesource.ServeWallClock(mux)
		c.Network.Listen("duplicate", mux)
		addresses := []string{"first:1", "second:1", "first:2", "second:2", "first:3", "second:3"}
		fatalErrors := make(chan error, 4*len(addresses))
		startProcess := func(address string) (*Node, error) {
			transport := c.Network.Listen(address, new(rpc.Mux))
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			return Open(ctx, Config{
				FS: vfstest.NewMemory(), Directory: "data", Self: rpc.Peer{Name: "duplicate", Address: address}, Transport: transport,
				Catalog: catalog.NewClient(transport, c.Members), OnFatal: func(err error) { fatalErrors <- err },
			})
		}
		for _, address := range addresses {
			node, err := startProcess(address)
			require.NoError(t, err)
			defer node.Close()
		}
		for range addresses[1:] {
			require.Equal(t, errcode.Conflict, errcode.Get(<-fatalErrors))
		}
		node, err := startProcess("first:4")
		if err == nil {
			defer node.Close()
		}
		require.ErrorContains(t, err, "second:3")
	})
}

package consensus

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/catalog/kv"
)

func TestReadOfTheStateDoesNotBlockTheStallDetector(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		_, followers := c.waitForLeader()
		node := followers[0].node
		c.readCommands(followers[0])
		hang, resume := context.WithCancel(c.t.Context())
		defer resume()
		go func() {
			_ = node.View(func(kv.Reader) {
				defer node.config.Stalls.BeginCall(vfs.Call{Operation: "read", Name: "000007.sst"}).End()
				<-hang.Done()
			})
		}()
		synctest.Wait()
		ctx, cancel := context.WithTimeout(c.t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(c.t, node.WaitForBarrier(ctx), context.DeadlineExceeded)

		require.Equal(c.t, errcode.CatalogUnavailable, errcode.Get(node.View(func(kv.Reader) {})))
		status := node.GetStatus()
		require.Equal(c.t, Recovering, status.Role)
		require.Contains(c.t, status.Reason, "000007.sst")
		require.Zero(c.t, status.Leader)
		require.NotZero(c.t, status.DiskFaultTime)

		resume()
		time.Sleep(2 * time.Second)
		c.checkConvergence()
	})
}

func TestLeaderWithAHungCallLetsTheOnlyFollowerLead(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		c.checkConvergence()
		leader, followers := c.waitForLeader()
		c.crash(followers[1])
		defer leader.node.config.Stalls.BeginCall(vfs.Call{Operation: "removal", Name: "000007.sst", IsBackground: true, IsCleanup: true}).End()
		time.Sleep(2 * diskTimeoutSeconds * time.Second)
		require.Equal(c.t, Recovering, leader.node.GetStatus().Role)
		require.Equal(c.t, Leader, followers[0].node.GetStatus().Role)
		c.commitCommands(3)
	})
}

func TestSingleMemberStopsForAHungCallUnlessThatIsACleanup(t *testing.T) {
	removal := vfs.Call{Operation: "removal", Name: "000007.sst", IsBackground: true, IsCleanup: true}
	checkpointSync, logSync := vfs.Call{Operation: "fsync", Name: "state", IsBackground: true}, vfs.Call{Operation: "fsync", Name: "log"}
	for _, test := range []struct {
		hungCalls    []vfs.Call
		expectedRole Role
	}{
		{[]vfs.Call{removal}, Leader},
		{[]vfs.Call{removal, checkpointSync}, Leader},
		{[]vfs.Call{removal, logSync}, Recovering},
		{[]vfs.Call{checkpointSync}, Recovering},
	} {
		runInitializedCluster(t, 1, func(c *testCluster) {
			node := c.members[0].node
			for _, call := range test.hungCalls {
				c.t.Cleanup(node.config.Stalls.BeginCall(call).End)
			}
			time.Sleep(2 * diskTimeoutSeconds * time.Second)
			require.Equal(c.t, test.expectedRole, node.GetStatus().Role, test.hungCalls)
			require.Equal(c.t, test.expectedRole == Leader, node.WaitForBarrier(c.t.Context()) == nil, test.hungCalls)
		})
	}
}

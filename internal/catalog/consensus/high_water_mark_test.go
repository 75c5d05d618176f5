package consensus

import (
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

func TestViewDoesNotReturnToTheCheckpointAfterADiskError(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		leader, followers := c.waitForLeader()
		member := followers[0]
		c.waitUntil("the member is ahead of its checkpoint", func() (isAhead bool) {
			c.readCommands(member)
			member.node.withLock(func() {
				s := member.node.storage
				isAhead = s.applied.Index == s.checkpoint.Applied.Index+2
			})
			return isAhead
		})
		appliedIndex := member.node.GetStatus().AppliedIndex
		// The failed write also cuts off the leader's messages, which would tell the member the commit index again.
		var hasFailed atomic.Bool
		c.network.SetFilter(func(message simnet.Message) simnet.Verdict {
			return simnet.Verdict{Drop: hasFailed.Load() && message.To == member.name && message.Method == methodDeliver}
		})
		member.disk.fs.SetFaultHook(func(operation vfstest.Operation, _ string) error {
			if operation == vfstest.OperationSync && !hasFailed.Swap(true) {
				return syscall.ENOSPC
			}
			return nil
		})
		require.NoError(c.t, leader.node.WaitForBarrier(c.t.Context()))
		c.waitUntil("the member follows from its checkpoint", func() bool {
			status := member.node.GetStatus()
			return status.Role == Follower && status.AppliedIndex < appliedIndex
		})
		require.Equal(c.t, errcode.CatalogUnavailable, errcode.Get(member.node.View(func(kv.Reader) {})))
		c.network.SetFilter(nil)
		c.checkConvergence()
	})
}

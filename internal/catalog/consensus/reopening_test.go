package consensus

import (
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/catalog/kv"
)

// failStateRead makes a replicating member close its directory and open it again.
func failStateRead(member *testMember) {
	_ = member.node.View(func(kv.Reader) { kv.AbortRead(syscall.ETIMEDOUT) }) // It fails, unless the member is recovering.
}

// rollBackLog replaces the log file of a running member. Its later appends go to the replaced file, and are lost too.
func rollBackLog(member *testMember, backup testDisk) error {
	content, err := backup.fs.ReadFile("/data/" + logFileName)
	if err != nil {
		return err
	}
	return vfs.WriteFile(member.disk.fs, "/data/"+logFileName, content)
}

func TestMemberResumesAfterAFailedReadWhileAnotherIsDown(t *testing.T) {
	for _, role := range []Role{Leader, Follower} {
		runInitializedCluster(t, 3, func(c *testCluster) {
			c.commitCommands(20)
			c.checkConvergence()
			member, followers := c.waitForLeader()
			if role == Follower {
				member = followers[0]
			}
			c.crash(followers[1])
			failStateRead(member)
			c.commitCommands(3)
			c.checkConvergence()
		})
	}
}

func TestMemberResumesAfterAFailedCheckpointWhileAnotherIsDown(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		c.checkConvergence()
		leader, followers := c.waitForLeader()
		c.crash(followers[1])
		var syncCount atomic.Int32
		leader.disk.fs.SetFaultHook(func(operation vfstest.Operation, _ string) error {
			if operation == vfstest.OperationSync && syncCount.Add(1) == 1 {
				time.Sleep(time.Second)
			}
			return nil
		})
		// The second entry is only in memory when the checkpoint fails.
		for _, command := range []string{"first", "second"} {
			go func() { _, _ = leader.node.ProposeUrgently(c.t.Context(), []byte(command)) }()
			time.Sleep(100 * time.Millisecond)
		}
		require.NoError(c.t, leader.node.withReplica(func(r *replica) {
			require.True(c.t, r.logWriter.isDirty)
			r.finishCheckpointLocked(nil, wrapDiskError(syscall.ETIMEDOUT))
		}))
		c.commitCommands(3)
		c.checkConvergence()
	})
}

func TestReopenedLogThatWasRolledBackFollowsTheRestartRule(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		c.checkConvergence()
		leader, followers := c.waitForLeader()
		member, stale := followers[0], followers[1]
		c.waitUntil("the member has just made a checkpoint", func() (isCheckpointed bool) {
			c.readCommands(member)
			time.Sleep(time.Second)
			member.node.withLock(func() { isCheckpointed = member.node.storage.applied == member.node.storage.checkpoint.Applied })
			return isCheckpointed
		})
		backup := member.disk.clone()
		c.isolate(stale)
		c.commitCommands(1)
		c.crash(leader)
		require.NoError(c.t, rollBackLog(member, backup))
		failStateRead(member)
		c.network.Heal()
		c.requireNoCommit(member, stale)
		require.Contains(c.t, member.node.GetStatus().Reason, "after a restart")
		c.start(leader)
		c.checkConvergence()
	})
}

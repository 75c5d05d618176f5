package consensus

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

var scheduleCount = flag.Int("schedules", 40, "number of random fault schedules")

func TestEveryMemberProposesAndPowerLossLosesNothing(t *testing.T) {
	for _, memberCount := range []int{1, 2, 3, 5} {
		runInitializedCluster(t, memberCount, func(c *testCluster) {
			for range 3 {
				for _, member := range c.members {
					c.readCommands(member)
					command := fmt.Sprint(c.random.Uint64())
					id, err := member.node.Propose(c.t.Context(), []byte(command))
					require.NoError(c.t, err)
					c.recordAcknowledgement(id, command)
				}
				c.commitCommands(30)
				c.crash(c.members...)
				c.start(c.members...)
				c.checkConvergence()
			}
		})
	}
}

func TestProposeRefusesEmptyAndOversizedCommands(t *testing.T) {
	runInitializedCluster(t, 1, func(c *testCluster) {
		for size, expected := range map[int]errcode.Code{0: errcode.InvalidInput, MaxCommandBytes: "", MaxCommandBytes + 1: errcode.TooLarge} {
			_, err := c.members[0].node.Propose(c.t.Context(), make([]byte, size))
			require.Equal(c.t, expected, errcode.Get(err))
		}
	})
}

func TestProposalSurvivesFailover(t *testing.T) {
	durations := make([]time.Duration, *scheduleCount+1)
	for seed := range durations {
		runCluster(t, 3, uint64(seed), func(c *testCluster) {
			require.NoError(c.t, Initialize(c.t.Context(), c.admin, c.peers))
			c.checkConvergence()
			leader, followers := c.waitForLeader()
			c.crash(leader)
			crashTime := time.Now()
			id, err := followers[0].node.Propose(c.t.Context(), []byte("sent to the crashed leader"))
			if err == nil {
				c.recordAcknowledgement(id, "sent to the crashed leader")
			}
			c.waitForLeader()
			durations[seed] = time.Since(crashTime)
			require.True(c.t, err == nil || durations[seed] > maxLeaderlessTicks*tickInterval, "%v after %v", err, durations[seed])
			c.checkConvergence()
		})
	}
	slices.Sort(durations)
	t.Logf("virtual time to the next commit: p50 %v, p99 %v, max %v",
		durations[len(durations)/2], durations[len(durations)*99/100], slices.Max(durations))
}

func TestIsolatedLeaderCommitsNothing(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		leader, _ := c.waitForLeader()
		c.isolate(leader)
		require.Equal(c.t, errcode.CatalogUnavailable, errcode.Get(leader.node.WaitForBarrier(c.t.Context())))
		c.commitCommands(3)
		c.network.Heal()
		c.checkConvergence()
	})
}

func TestSlowFsyncCausesNoElection(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		leader, _ := c.waitForLeader()
		term := leader.node.GetStatus().Term
		for _, member := range c.members {
			member.disk.fs.SetFaultHook(func(operation vfstest.Operation, name string) error {
				if operation == vfstest.OperationSync && strings.Contains(name, logFileName) {
					time.Sleep(2 * time.Second)
				}
				return nil
			})
		}
		c.commitCommands(5)
		require.Equal(c.t, term, leader.node.GetStatus().Term)
	})
}

func TestLeaderWithStalledDiskIsReplaced(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		leader, followers := c.waitForLeader()
		resumed := make(chan struct{})
		leader.disk.fs.SetFaultHook(func(vfstest.Operation, string) error {
			<-resumed
			return nil
		})
		require.Equal(c.t, errcode.CatalogUnavailable, errcode.Get(leader.node.WaitForBarrier(c.t.Context())))
		c.commitCommands(3)
		require.NotEqual(c.t, leader.name, followers[0].node.GetStatus().Leader.Name)
		close(resumed)
		c.checkConvergence()
	})
}

func TestLeaderWithSlowDiskIsReplacedOnce(t *testing.T) {
	for syncDelay := 300 * time.Millisecond; syncDelay <= 1200*time.Millisecond; syncDelay += 50 * time.Millisecond {
		runInitializedCluster(t, 3, func(c *testCluster) {
			leader, followers := c.waitForLeader()
			leader.disk.fs.SetFaultHook(func(operation vfstest.Operation, name string) error {
				if operation == vfstest.OperationSync && strings.Contains(name, logFileName) {
					time.Sleep(syncDelay)
				}
				return nil
			})
			firstTerm := leader.node.GetStatus().Term
			for startTime := time.Now(); time.Since(startTime) < 10*time.Second; time.Sleep(50 * time.Millisecond) {
				_ = followers[0].node.WaitForBarrier(c.t.Context()) // It may fail during the election.
				if status := followers[0].node.GetStatus(); status.Term > firstTerm {
					require.NotEqual(c.t, leader.name, status.Leader.Name, "syncDelay %v", syncDelay)
				}
			}
			require.NotContains(c.t, []string{"", leader.name}, followers[0].node.GetStatus().Leader.Name, "syncDelay %v", syncDelay)
		})
	}
}

func TestFailedFsyncIsNeverAcknowledged(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		leader, followers := c.waitForLeader()
		for _, follower := range followers {
			follower.disk.fs.SetFaultHook(func(operation vfstest.Operation, _ string) error {
				if operation == vfstest.OperationSync {
					return errors.New("input/output error")
				}
				return nil
			})
		}
		require.Error(c.t, leader.node.WaitForBarrier(c.t.Context()))
		for _, follower := range followers {
			follower.disk.fs.SetFaultHook(nil)
		}
		c.commitCommands(3)
		c.checkConvergence()
	})
}

func TestLaggingFollowerCopiesChunkedStateToRestoreQuorum(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		leader, followers := c.waitForLeader()
		time.Sleep(transferLifetime)
		c.isolate(followers[0])
		for index := range 40 {
			command := fmt.Sprint(index, strings.Repeat("x", chunkBytes/8))
			id, err := leader.node.Propose(c.t.Context(), []byte(command))
			require.NoError(c.t, err)
			c.recordAcknowledgement(id, command)
		}
		time.Sleep(2 * simnet.ConnectionTimeout)
		leader.node.withLock(func() {
			require.Greater(c.t, leader.node.storage.log.start.Index, followers[0].node.GetStatus().AppliedIndex+1)
		})
		c.crash(followers[1])
		c.network.Heal()
		c.checkConvergence()
	})
}

func TestRandomFaultsKeepEveryAcknowledgedCommandOnce(t *testing.T) {
	for seed := range uint64(*scheduleCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runCluster(t, 3+2*int(seed%2), seed, func(c *testCluster) { runRandomSchedule(c, false, false) })
		})
	}
}

func TestRandomFaultsKeepEveryAcknowledgedUrgentCommandOnce(t *testing.T) {
	for seed := range uint64(*scheduleCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			memberCount := 3 // Only then does a follower commit by itself.
			if seed%4 == 3 {
				memberCount = 5
			}
			runCluster(t, memberCount, seed, func(c *testCluster) { runRandomSchedule(c, true, false) })
		})
	}
}

func TestRandomReadFailuresKeepEveryAcknowledgedCommandOnce(t *testing.T) {
	for seed := range uint64(*scheduleCount / 2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runCluster(t, 3+2*int(seed%2), seed, func(c *testCluster) { runRandomSchedule(c, seed%4 < 2, true) })
		})
	}
}

// runRandomSchedule makes three quarters of its proposals urgent if hasUrgentProposals is set.
// With hasReadFailures, running members also reopen their directories, some after a rollback of the log.
func runRandomSchedule(c *testCluster, hasUrgentProposals, hasReadFailures bool) {
	require.NoError(c.t, Initialize(c.t.Context(), c.admin, c.peers))
	c.checkConvergence()
	c.network.SetFaults(simnet.Faults{
		MaxDelay:      5 * time.Millisecond,
		LossRate:      0.05,
		DuplicateRate: 0.05,
		StallRate:     0.01,
		StallDelay:    3 * time.Second,
	})
	// Only a minority of the members ever loses its disk.
	unreliable := c.members[:len(c.members)/2]
	backups := make([]testDisk, len(unreliable))
	for index := range backups {
		backups[index] = newTestDisk()
	}
	var clients sync.WaitGroup
	var mu sync.Mutex
	for step := range 300 {
		time.Sleep(time.Duration(c.random.IntN(100)) * time.Millisecond)
		member, other := c.members[c.random.IntN(len(c.members))], c.members[c.random.IntN(len(c.members))]
		index := c.random.IntN(len(unreliable))
		switch action := c.random.IntN(100); {
		case member.node == nil:
			c.start(member)
		case action < 3:
			c.crash(member)
		case action < 5:
			c.restartOn(unreliable[index], backups[index].clone())
		case action < 7:
			backups[index] = unreliable[index].disk.clone()
		case action < 8:
			c.isolate(member)
		case action < 10 && member != other:
			c.network.Block(member.name, other.name)
		case action < 14:
			c.network.Heal()
		case action < 16 && hasReadFailures:
			failStateRead(member)
		case action < 17 && hasReadFailures && unreliable[index].node != nil:
			_ = rollBackLog(unreliable[index], backups[index]) // The backup may have no log yet.
			failStateRead(unreliable[index])
		default:
			propose, command := member.node.Propose, fmt.Sprint("command ", step)
			if hasUrgentProposals && step%4 != 0 {
				propose = member.node.ProposeUrgently
			}
			clients.Go(func() {
				if id, err := propose(c.t.Context(), []byte(command)); err == nil {
					mu.Lock()
					defer mu.Unlock()
					c.recordAcknowledgement(id, command)
				}
			})
		}
	}
	clients.Wait()
	c.network.Heal()
	c.network.SetFaults(simnet.Faults{MaxDelay: time.Millisecond})
	for _, member := range c.members {
		if member.node == nil {
			c.start(member)
		}
	}
	c.checkConvergence()
}

// The call that carries the batch fails only after the follower has given up on its leader.
func TestBatchLostWhileLeaderIsUnknownIsSentAgain(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		leader, followers := c.waitForLeader()
		c.readCommands(followers[0])
		time.Sleep(tickInterval / 2)
		c.network.SetFilter(func(message simnet.Message) simnet.Verdict {
			isLost := message.From == followers[0].name || message.To == followers[0].name
			if isLost && !message.IsReply {
				return simnet.Verdict{Drop: true, Delay: 2 * electionTicks * tickInterval}
			}
			return simnet.Verdict{}
		})
		time.AfterFunc(electionTicks*tickInterval, func() { c.network.SetFilter(nil) })
		require.NoError(c.t, followers[0].node.WaitForBarrier(c.t.Context()))
		require.Equal(c.t, Leader, leader.node.GetStatus().Role)
	})
}

package consensus

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

// proposeAtIntervals starts proposalCount calls of propose, one per interval, and returns the longest virtual time that one took.
func (c *testCluster) proposeAtIntervals(proposalCount int, interval time.Duration, propose func(command []byte) (any, error)) time.Duration {
	latencies, ids, commands := make([]time.Duration, proposalCount), make([]any, proposalCount), make([]string, proposalCount)
	var proposals sync.WaitGroup
	for index := range proposalCount {
		commands[index] = fmt.Sprintf("command %x", c.random.Uint64())
		proposals.Go(func() {
			start := time.Now()
			var err error
			ids[index], err = propose([]byte(commands[index]))
			latencies[index] = time.Since(start)
			assert.NoError(c.t, err)
		})
		time.Sleep(interval)
	}
	proposals.Wait()
	require.False(c.t, c.t.Failed())
	for index, id := range ids {
		c.recordAcknowledgement(id, commands[index])
	}
	return slices.Max(latencies)
}

func TestCommitsOverlapBetweenDistantMembers(t *testing.T) {
	const oneWayDelay, jitter = 40 * time.Millisecond, 3 * time.Millisecond
	runInitializedCluster(t, 3, func(c *testCluster) {
		leader, followers := c.waitForLeader()
		c.checkConvergence()
		// The jitter exceeds pipelineInterval, so envelopes arrive out of order.
		c.network.SetFaults(simnet.Faults{MinDelay: oneWayDelay, MaxDelay: oneWayDelay + jitter})
		for member, hopCount := range map[*testMember]int{leader: 2, followers[0]: 4} {
			latency := c.proposeAtIntervals(500, time.Millisecond, func(command []byte) (any, error) {
				return member.node.ProposeUrgently(c.t.Context(), command)
			})
			require.LessOrEqual(c.t, latency, time.Duration(hopCount)*(oneWayDelay+jitter+pipelineInterval)+pipelineInterval)
		}
		c.checkConvergence()
	})
}

func TestBatchThatALaterOneHasOvertakenIsAppliedOnce(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		_, followers := c.waitForLeader()
		c.network.SetFaults(simnet.Faults{
			MinDelay: 10 * time.Millisecond, MaxDelay: 20 * time.Millisecond, LossRate: 0.05, DuplicateRate: 0.1, StallRate: 0.05, StallDelay: 200 * time.Millisecond,
		})
		c.proposeAtIntervals(40, 3*time.Millisecond, func(command []byte) (any, error) { return followers[0].node.Propose(c.t.Context(), command) })
		c.network.SetFaults(simnet.Faults{})
		c.checkConvergence()
	})
}

func TestUrgentProposalsPassTheRateLimit(t *testing.T) {
	const proposalCount = 4 * burstRounds
	runInitializedCluster(t, 1, func(c *testCluster) {
		node, start := c.members[0].node, time.Now()
		for range proposalCount {
			_, err := node.Propose(c.t.Context(), []byte("paced"))
			require.NoError(c.t, err)
		}
		require.GreaterOrEqual(c.t, time.Since(start), (proposalCount-burstRounds)*time.Second/roundsPerSecond)
		start = time.Now()
		for range proposalCount {
			_, err := node.ProposeUrgently(c.t.Context(), []byte("urgent"))
			require.NoError(c.t, err)
			_, err = node.ProposeShared(c.t.Context(), &SharedCommand{Encode: func() []byte { return []byte("shared") }})
			require.NoError(c.t, err)
		}
		require.Zero(c.t, time.Since(start))
	})
}

// The recorder numbers its commands, so a result is fresh if it exceeds every number that was returned before its call began.
func TestSharedCommandFollowsEveryEarlierCommitThroughChangesOfLeader(t *testing.T) {
	const readersPerMember = 10
	runInitializedCluster(t, 3, func(c *testCluster) {
		// The readers commit 1,000 entries a second. A member that has copied the state rejoins only if the leader's log spans a heartbeat.
		c.retainedEntries = 1000
		c.crash(c.members...)
		c.start(c.members...)
		c.checkConvergence()
		var encodingCount, resultCount atomic.Int64
		var highestID atomic.Uint64
		var isStopped atomic.Bool
		shared := &SharedCommand{Encode: func() []byte { return fmt.Append(nil, "shared ", encodingCount.Add(1)) }}
		var clients sync.WaitGroup
		for index := range readersPerMember * len(c.members) {
			node := c.members[index%len(c.members)].node
			clients.Go(func() {
				for ; !isStopped.Load(); time.Sleep(time.Duration(index) * 300 * time.Microsecond) {
					earlierID := highestID.Load()
					id, err := node.ProposeShared(c.t.Context(), shared)
					if err != nil {
						time.Sleep(time.Millisecond) // A member without a replica fails at once, and the virtual clock must advance until it has one.
						continue
					}
					assert.Greater(c.t, id.(uint64), earlierID)
					resultCount.Add(1)
					for known := earlierID; known < id.(uint64) && !highestID.CompareAndSwap(known, id.(uint64)); {
						known = highestID.Load()
					}
				}
			})
		}
		for _, isPause := range []bool{true, false} {
			leader, _ := c.waitForLeader()
			term := leader.node.GetStatus().Term
			if isPause {
				c.network.Pause(leader.name)
			} else {
				c.isolate(leader)
			}
			c.waitUntil("another member commits in a later term", func() bool {
				return slices.ContainsFunc(c.members, func(member *testMember) bool {
					return member.node.GetStatus().Term > term && member != leader && member.node.WaitForBarrier(c.t.Context()) == nil
				})
			})
			c.network.Resume(leader.name)
			c.network.Heal()
			c.checkConvergence()
		}
		isStopped.Store(true)
		clients.Wait()
		require.Less(c.t, encodingCount.Load(), resultCount.Load(), "no result was shared")
	})
}

package consensus

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

// maxTestLogEntries is twice the retention during a transfer plus two checkpoint intervals, in the test configuration.
const maxTestLogEntries = 2*2*8 + 2*8

// slowCopy is a member that needs the whole state, and receives one chunk of it per second.
type slowCopy struct {
	*testCluster
	member *testMember
	// copyCount counts the requests for the first chunk of the state, and chunkCount those for any chunk.
	copyCount, chunkCount atomic.Int32
	// dropsOpenRequests makes the member's attempts to open a transfer fail, and droppedCount counts them.
	dropsOpenRequests atomic.Bool
	droppedCount      atomic.Int32
}

// runSlowCopy runs test for a member with an empty directory, and for a follower whose entries were compacted.
func runSlowCopy(t *testing.T, test func(*slowCopy)) { runSlowCopyInGroup(t, 3, test) }

func runSlowCopyInGroup(t *testing.T, memberCount int, test func(*slowCopy)) {
	for _, isWiped := range []bool{true, false} {
		t.Run(fmt.Sprint("isWiped=", isWiped), func(t *testing.T) {
			runInitializedCluster(t, memberCount, func(cluster *testCluster) {
				cluster.checkConvergence()
				leader, followers := cluster.waitForLeader()
				c := &slowCopy{testCluster: cluster, member: followers[0]}
				c.isolate(c.member)
				for index := range 80 {
					command := fmt.Sprint(index, strings.Repeat("x", chunkBytes/4))
					id, err := leader.node.Propose(c.t.Context(), []byte(command))
					require.NoError(c.t, err)
					c.recordAcknowledgement(id, command)
				}
				time.Sleep(transferLifetime + 2*simnet.ConnectionTimeout)
				c.commitCommands(10)
				c.network.SetFilter(c.filterMessage)
				if isWiped {
					c.restartOn(c.member, newTestDisk())
				}
				c.network.Heal()
				test(c)
			})
		})
	}
}

func (c *slowCopy) filterMessage(message simnet.Message) simnet.Verdict {
	var request readTransferRequest
	switch {
	case message.IsReply:
	case message.Method == openTransferProcedure.Method && c.dropsOpenRequests.Load():
		c.droppedCount.Add(1)
		return simnet.Verdict{Drop: true}
	case message.Method == readTransferProcedure.Method && wire.Unmarshal(message.Payload, &request) == nil && request.IsState:
		if c.chunkCount.Add(1); len(request.StartKey) == 0 {
			c.copyCount.Add(1)
		}
		return simnet.Verdict{Delay: time.Second}
	}
	return simnet.Verdict{}
}

// commitUntil commits commands until condition holds, and checks that the log of every running member stays bounded.
func (c *testCluster) commitUntil(description string, condition func() bool) {
	c.t.Helper()
	c.waitUntil(description, func() bool {
		c.commitCommands(1)
		for _, member := range c.members {
			require.LessOrEqual(c.t, member.countEntriesInMemory(), maxTestLogEntries, "entries in the memory of %s", member.name)
		}
		time.Sleep(250 * time.Millisecond) // the 16 retained entries then cover two chunks of a slowCopy
		return condition()
	})
}

func (m *testMember) countEntriesInMemory() int {
	indexes := map[uint64]bool{}
	m.node.withLock(func() {
		entries := m.node.storage.log.entries
		for _, opened := range m.node.storage.transfers {
			entries = slices.Concat(entries, opened.log.entries)
		}
		for _, entry := range entries {
			indexes[entry.GetIndex()] = true
		}
	})
	return len(indexes)
}

func (m *testMember) isReady() bool {
	status := m.node.GetStatus()
	return status.Leader.Name != "" && !status.IsLagging
}

func (c *slowCopy) requireCatchUpWithOneCopy() {
	c.commitUntil("the member is ready", func() bool { return c.copyCount.Load() > 0 && c.member.isReady() })
	c.checkConvergence()
	require.EqualValues(c.t, 1, c.copyCount.Load())
}

func TestSlowCopyCatchesUpWithBoundedLogs(t *testing.T) {
	runSlowCopy(t, func(c *slowCopy) {
		c.requireCatchUpWithOneCopy()
		c.member.node.withLock(func() {
			snapshot, err := c.member.node.storage.store.OpenSnapshot()
			require.NoError(c.t, err)
			defer snapshot.Close()
			for key := range kv.ScanPrefix(snapshot, backlogSlot.addPrefix(nil)) {
				c.t.Errorf("backlog key %x remains after the copy", key)
			}
		})
		c.crash(c.members...)
		c.start(c.members...)
		c.checkConvergence()
	})
}

func TestCopyContinuesFromStagedCheckpoint(t *testing.T) {
	runSlowCopy(t, func(c *slowCopy) {
		c.commitUntil("the copy starts", func() bool { return c.copyCount.Load() > 0 })
		c.dropsOpenRequests.Store(true)
		c.commitUntil("the copy fails twice after staging", func() bool { return c.droppedCount.Load() >= 2 })
		node := c.member.node
		node.withLock(func() {
			expected := new(recorder)
			require.NoError(c.t, expected.Restore(node.storage.state))
			require.Equal(c.t, expected, node.config.StateMachine, "the state machine must not keep the staged state")
		})
		c.dropsOpenRequests.Store(false)
		c.requireCatchUpWithOneCopy()
	})
}

func TestPowerLossDuringCopyLosesNothing(t *testing.T) {
	runSlowCopy(t, func(c *slowCopy) {
		c.commitUntil("half of the state is copied", func() bool { return c.chunkCount.Load() >= 10 })
		c.crash(c.members...)
		c.start(c.members...)
		c.commitUntil("the member is ready", c.member.isReady)
		c.checkConvergence()
	})
}

// The link carries 100 KB/s and the commands take about 70% of that, so Raft would need minutes for the entries of one copy.
func TestCopyOnSaturatedLinkIsNotRepeated(t *testing.T) {
	runInitializedCluster(t, 3, func(cluster *testCluster) {
		leader, followers := cluster.waitForLeader()
		c := &slowCopy{testCluster: cluster, member: followers[0]}
		commitCommand := func() {
			command := fmt.Sprint(c.random.Uint64(), strings.Repeat("x", 28_000))
			id, err := leader.node.Propose(c.t.Context(), []byte(command))
			require.NoError(c.t, err)
			c.recordAcknowledgement(id, command)
		}
		for range 150 {
			commitCommand()
		}
		c.network.SetFilter(func(message simnet.Message) simnet.Verdict {
			if c.filterMessage(message); message.To != c.member.name {
				return simnet.Verdict{}
			}
			return simnet.Verdict{Delay: time.Duration(len(message.Payload)) * time.Second / 100_000}
		})
		c.restartOn(c.member, newTestDisk())
		for commandCount := 0; !c.member.isReady(); commandCount++ {
			commitCommand()
			time.Sleep(400 * time.Millisecond)
			require.LessOrEqual(c.t, c.copyCount.Load(), int32(1), "copies of the state")
			require.Less(c.t, commandCount, 1000, "commands before the member is ready")
		}
		c.checkConvergence()
	})
}

func TestRestartingMemberDoesNotPreventCompaction(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		_, followers := c.waitForLeader()
		for range 30 {
			c.crash(followers[0])
			c.commitCommands(3)
			c.start(followers[0])
			c.commitUntil("the member is ready", followers[0].isReady)
		}
		c.checkConvergence()
	})
}

func TestBacklogExcludesUncommittedEntries(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		leader, _ := c.waitForLeader()
		c.isolate(leader)
		require.Error(c.t, leader.node.WaitForBarrier(c.t.Context()))
		leader.node.withLock(func() {
			s := leader.node.storage
			require.Greater(c.t, s.log.getLast().Index, s.applied.Index)
			chunk, err := s.readCommittedLocked(s.log.identity, s.applied.Index-1)
			require.NoError(c.t, err)
			require.Len(c.t, readEntries(wire.NewReader(chunk.Entries)), 1)
			_, err = s.readCommittedLocked(identity{ClusterID: s.log.identity.ClusterID, Generation: 1}, s.applied.Index-1)
			require.Error(c.t, err)
		})
	})
}

// runSlowCopyWithoutQuorum runs test once the member's copy has begun, and two of the other four members are down.
func runSlowCopyWithoutQuorum(t *testing.T, test func(*slowCopy)) {
	runSlowCopyInGroup(t, 5, func(c *slowCopy) {
		_, followers := c.waitForLeader()
		others := slices.DeleteFunc(followers, func(member *testMember) bool { return member == c.member })
		c.crash(c.member, others[0])
		c.copyCount.Store(0)
		c.start(c.member) // Without a report of every member, it needs a barrier.
		c.waitUntil("the copy starts", func() bool { return c.copyCount.Load() > 0 })
		isSource := func(member *testMember) bool { return strings.HasSuffix(c.member.node.GetStatus().Reason, member.name) }
		c.crash(slices.DeleteFunc(others[1:], isSource)[0])
		test(c)
	})
}

func TestFinishedCopyJoinsAGroupThatHasNoQuorumWithoutIt(t *testing.T) {
	runSlowCopyWithoutQuorum(t, func(c *slowCopy) {
		c.waitUntil("the member is ready", c.member.isReady)
		c.commitCommands(1)
	})
}

func TestFinishedCopyJoinsWithoutAQuorumAfterALostRequest(t *testing.T) {
	runSlowCopyWithoutQuorum(t, func(c *slowCopy) {
		c.dropsOpenRequests.Store(true)
		c.waitUntil("the request after staging is lost", func() bool { return c.droppedCount.Load() > 0 })
		c.dropsOpenRequests.Store(false)
		time.Sleep(time.Minute)
		require.True(c.t, c.member.isReady(), "the member has not joined: %s", c.member.node.GetStatus().Reason)
		c.commitCommands(1)
	})
}

func TestRestartProofCoversOnlyFreshLogsOfItsIdentity(t *testing.T) {
	members := membership{{Name: "a"}, {Name: "b"}, {Name: "c"}}
	group := identity{ClusterID: 1, Generation: 1, Names: members.listNames()}
	proof := restartProof{group, position{Term: 3, Index: 20}, 5}
	for name, test := range map[string]struct {
		generation uint64
		last       position
		isCovered  bool
	}{
		"equal log":        {1, position{Term: 3, Index: 20}, true},
		"later term":       {1, position{Term: 4, Index: 19}, true},
		"shorter log":      {1, position{Term: 3, Index: 19}, false},
		"earlier term":     {1, position{Term: 2, Index: 30}, false},
		"later generation": {2, position{Term: 4, Index: 30}, false},
	} {
		self := report{Name: "a", Identity: group, Term: 1, Last: position{Term: 1, Index: 10}}
		other := report{Name: "b", Identity: group, Term: test.last.Term, Last: test.last}
		other.Identity.Generation = test.generation
		_, err := planRecovery(members, self, []report{other}, restartProof{})
		require.ErrorContains(t, err, "needs a leader", name)
		plan, err := planRecovery(members, self, []report{other}, proof)
		if !test.isCovered {
			require.ErrorContains(t, err, "needs a leader", name)
			continue
		}
		require.NoError(t, err, name)
		require.Equal(t, copyPlan{source: members[1], identity: group, minimumLast: test.last, term: proof.term}, plan, name)
	}
}

func TestLongCopyContinuesAfterAnOutageOfItsLink(t *testing.T) {
	runSlowCopy(t, func(c *slowCopy) {
		c.waitUntil("most chunks are copied", func() bool { return c.chunkCount.Load() >= 19 })
		c.network.SetFilter(func(message simnet.Message) simnet.Verdict {
			return simnet.Verdict{Drop: !message.IsReply && message.Method == readTransferProcedure.Method}
		})
		time.Sleep(minChunkAttempts * transferCallTimeout)
		c.network.SetFilter(c.filterMessage)
		c.requireCatchUpWithOneCopy()
	})
}

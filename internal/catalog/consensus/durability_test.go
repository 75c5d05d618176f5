package consensus

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

// hasEntries reports whether message is a request with a MsgApp that is not empty.
func hasEntries(message simnet.Message) bool {
	if message.Method != methodDeliver || message.IsReply {
		return false
	}
	decoded, err := decodeEnvelope(message.Payload)
	return err == nil && slices.ContainsFunc(decoded.messages, func(sent *raftpb.Message) bool {
		return sent.GetType() == raftpb.MsgApp && len(sent.GetEntries()) > 0
	})
}

// blockWrites blocks every operation on the member's log until resume is called.
func (m *testMember) blockWrites() (resume func()) {
	resumed := make(chan struct{})
	m.disk.fs.SetFaultHook(func(vfstest.Operation, string) error {
		<-resumed
		return nil
	})
	return func() { close(resumed) }
}

func TestUrgentProposalWaitsOnlyForTheNetwork(t *testing.T) {
	const oneWayDelay = 1500 * time.Microsecond
	for memberCount, followerHopCount := range map[int]time.Duration{2: 2, 3: 2, 5: 4} {
		runInitializedCluster(t, memberCount, func(c *testCluster) {
			leader, followers := c.waitForLeader()
			c.checkConvergence()
			c.network.SetFaults(simnet.Faults{MinDelay: oneWayDelay, MaxDelay: oneWayDelay})
			followerLatency := followerHopCount * oneWayDelay
			if memberCount > 3 {
				followerLatency += pipelineInterval // The leader's notice of the commit is not urgent.
			}
			for member, maxLatency := range map[*testMember]time.Duration{leader: 2 * oneWayDelay, followers[0]: followerLatency} {
				latency := c.proposeAtIntervals(100, 10*time.Millisecond, func(command []byte) (any, error) {
					// An ordinary proposal occupies each pipeline just before the urgent one arrives.
					go func() { _ = member.node.WaitForBarrier(c.t.Context()) }()
					time.Sleep(time.Microsecond)
					return member.node.ProposeUrgently(c.t.Context(), command)
				})
				require.LessOrEqual(c.t, latency, maxLatency+time.Microsecond, "%d members", memberCount)
			}
			c.checkConvergence()
		})
	}
}

func TestUrgentProposalNeedsAQuorumOfDisks(t *testing.T) {
	for name, test := range map[string]struct {
		memberCount                                      int
		isFromLeader, isLeaderBlocked, isFollowerBlocked bool
	}{
		"follower without the leader's disk": {memberCount: 3, isLeaderBlocked: true},
		"follower without its own disk":      {memberCount: 3, isFollowerBlocked: true},
		"leader without the follower's disk": {memberCount: 3, isFromLeader: true, isFollowerBlocked: true},
		"follower with two of five disks":    {memberCount: 5},
		"leader with two of five disks":      {memberCount: 5, isFromLeader: true},
	} {
		t.Run(name, func(t *testing.T) {
			runInitializedCluster(t, test.memberCount, func(c *testCluster) {
				leader, followers := c.waitForLeader()
				c.checkConvergence()
				blocked, proposer := slices.Clone(followers[1:]), followers[0]
				if test.isLeaderBlocked {
					blocked = append(blocked, leader)
				}
				if test.isFollowerBlocked {
					blocked = append(blocked, followers[0])
				}
				if test.isFromLeader {
					proposer = leader
				}
				var isResumed atomic.Bool
				for _, member := range blocked {
					resume := member.blockWrites()
					time.AfterFunc(4*maxWriteWait, func() {
						isResumed.Store(true)
						resume()
					})
				}
				id, err := proposer.node.ProposeUrgently(c.t.Context(), []byte("urgent"))
				require.NoError(c.t, err)
				wasResumed := isResumed.Load()
				c.recordAcknowledgement(id, "urgent")
				c.checkConvergence()
				require.True(c.t, wasResumed, "the command was committed without a quorum")
			})
		})
	}
}

// The leader writes an entry, replies, and restarts on a disk without it. The entry reaches the follower only after the follower's report.
func TestFollowerIgnoresADurablePositionThatItsReportHasFollowed(t *testing.T) {
	const deliveryDelay = 300 * time.Millisecond
	for name, replyDelay := range map[string]time.Duration{"reply before the report": 0, "reply after the report": deliveryDelay} {
		t.Run(name, func(t *testing.T) {
			runInitializedCluster(t, 3, func(c *testCluster) {
				leader, followers := c.waitForLeader()
				c.checkConvergence()
				proposer, other, backup := followers[0], followers[1], leader.disk.clone()
				c.network.SetFilter(func(message simnet.Message) simnet.Verdict {
					switch {
					case message.From != leader.name || message.Method != methodDeliver:
						return simnet.Verdict{}
					case message.IsReply:
						return simnet.Verdict{Delay: replyDelay}
					case hasEntries(message):
						return simnet.Verdict{Delay: deliveryDelay, Drop: message.To == other.name}
					}
					return simnet.Verdict{}
				})
				acknowledged := make(chan any, 1)
				go func() {
					id, _ := proposer.node.ProposeUrgently(c.t.Context(), []byte("lost by the leader"))
					acknowledged <- id
				}()
				time.Sleep(deliveryDelay / 10)
				c.restartOn(leader, backup)
				c.waitUntil("the former leader has recovered", func() bool { return leader.node.GetStatus().Role == Follower })
				c.network.SetFilter(func(message simnet.Message) simnet.Verdict {
					return simnet.Verdict{Drop: message.From == proposer.name || message.To == proposer.name}
				})
				if id := <-acknowledged; id != nil {
					c.recordAcknowledgement(id, "lost by the leader")
				}
				c.crash(proposer)
				c.commitCommands(1)
				c.checkConvergence()
			})
		})
	}
}

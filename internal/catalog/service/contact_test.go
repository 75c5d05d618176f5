package service

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

// failingTransport fails every call with err, after its connection has received bytesPerCall.
type failingTransport struct {
	err                         error
	bytesPerCall, receivedBytes uint64
}

func (t *failingTransport) Call(context.Context, rpc.Peer, rpc.Lane, rpc.Method, []byte) ([]byte, error) {
	t.receivedBytes += t.bytesPerCall
	return nil, t.err
}

func (t *failingTransport) GetReceivedBytes(rpc.Peer) uint64 { return t.receivedBytes }

func TestWorkerThatSendsALargeReplyIsReachable(t *testing.T) {
	for transport, isReachable := range map[*failingTransport]bool{
		{err: context.DeadlineExceeded, receivedBytes: 100}:                  false,
		{err: context.DeadlineExceeded, receivedBytes: 100, bytesPerCall: 1}: true,
		{err: errors.New("the method has no handler"), bytesPerCall: 50}:     false,
	} {
		service := &Service{config: Config{Consensus: consensus.Config{Transport: transport}}}
		require.Equal(t, isReachable, service.checkAddress(t.Context(), rpc.Peer{Name: "w0"}) == nil, "%+v", transport)
	}
}

// cutOffWorkers blocks the links between coordinator and the workers from firstIndex on.
func (c *testCluster) cutOffWorkers(coordinator string, firstIndex int) {
	for index := firstIndex; index < len(c.workers); index++ {
		c.Network.Partition([]string{coordinator}, []string{fmt.Sprint("w", index)})
	}
}

func TestLeaderThatReachesAtMostHalfOfTheWorkersResigns(t *testing.T) {
	for _, test := range []struct{ reachedCount, workerCount int }{{1, 4}, {1, 2}, {2, 5}, {3, 40}} {
		t.Run(fmt.Sprintf("%d of %d", test.reachedCount, test.workerCount), func(t *testing.T) {
			runCluster(t, 1, test.workerCount, func(c *testCluster) {
				leader := c.findCoordinator(consensus.Leader)
				c.cutOffWorkers(leader.name, test.reachedCount)
				time.Sleep(15 * time.Second)
				successor := c.findCoordinator(consensus.Leader)
				require.NotEqual(c.t, leader.name, successor.name)
				c.workers[test.workerCount-1].writeExtent()
				term := successor.node.GetStatus().Term
				time.Sleep(30 * time.Second)
				require.Equal(c.t, term, successor.node.GetStatus().Term)
			})
		})
	}
}

func TestLeaderStaysUnlessAFollowerReachesTwiceAsManyWorkers(t *testing.T) {
	for name, block := range map[string]func(*testCluster){
		"the leader misses one worker": func(c *testCluster) { c.cutOffWorkers(c.findCoordinator(consensus.Leader).name, 3) },
		"all members reach one worker": func(c *testCluster) {
			for _, member := range c.Members {
				c.cutOffWorkers(member.Name, 1)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 1, 4, func(c *testCluster) {
				node := c.findCoordinator(consensus.Leader).node
				term := node.GetStatus().Term
				block(c)
				time.Sleep(time.Minute)
				require.Equal(c.t, term, node.GetStatus().Term)
			})
		})
	}
}

// dropCalls drops the requests, but not the replies, for which isBlocked(caller, callee) is true.
func (c *testCluster) dropCalls(isBlocked func(caller, callee string) bool) {
	c.Network.SetFilter(func(message simnet.Message) simnet.Verdict {
		return simnet.Verdict{Drop: !message.IsReply && isBlocked(message.From, message.To)}
	})
}

func isWorkerToCoordinator(caller, callee string) bool {
	return strings.HasPrefix(caller, "w") && !strings.HasPrefix(callee, "w")
}

func TestLeaderStaysIfNoWorkerCanCallAFollower(t *testing.T) {
	runCluster(t, 1, 4, func(c *testCluster) {
		leader := c.findCoordinator(consensus.Leader)
		term := leader.node.GetStatus().Term
		c.dropCalls(func(caller, callee string) bool {
			return isWorkerToCoordinator(caller, callee) && callee != leader.name
		})
		c.cutOffWorkers(leader.name, 2)
		time.Sleep(time.Minute)
		require.Equal(c.t, term, leader.node.GetStatus().Term)
		c.workers[0].writeExtent()
	})
}

func TestLeaderResignsAlthoughSomeWorkersCanCallNoCoordinator(t *testing.T) {
	runCluster(t, 1, 4, func(c *testCluster) {
		leaderName := c.findCoordinator(consensus.Leader).name
		c.dropCalls(func(caller, callee string) bool {
			return isWorkerToCoordinator(caller, callee) && (callee == leaderName || caller >= "w2")
		})
		time.Sleep(time.Minute)
		require.NotEqual(c.t, leaderName, c.findCoordinator(consensus.Leader).name)
		c.workers[0].writeExtent()
	})
}

func TestLeaderStaysIfFewerWorkersCanCallAFollower(t *testing.T) {
	runCluster(t, 1, 5, func(c *testCluster) {
		leader := c.findCoordinator(consensus.Leader)
		term := leader.node.GetStatus().Term
		c.dropCalls(func(caller, callee string) bool {
			if callee == leader.name {
				return isWorkerToCoordinator(caller, callee) && caller >= "w2"
			}
			return isWorkerToCoordinator(caller, callee) && caller != "w2"
		})
		time.Sleep(2 * time.Minute)
		require.Equal(c.t, term, leader.node.GetStatus().Term)
		c.workers[0].writeExtent()
	})
}

package service

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

// dropCallsTo lets the named nodes make calls, but receive none.
func (c *testCluster) dropCallsTo(names ...string) {
	c.Network.SetFilter(func(message simnet.Message) simnet.Verdict {
		return simnet.Verdict{Drop: !message.IsReply && slices.Contains(names, message.To)}
	})
}

func TestWorkerThatCannotBeCalledIsNotRegistered(t *testing.T) {
	runCluster(t, 1, 1, func(c *testCluster) {
		worker := c.workers[0]
		require.NoError(c.t, worker.stop())
		c.dropCallsTo(worker.name)
		ctx, cancel := context.WithCancel(c.t.Context())
		defer cancel()
		worker.client.OnUnreachable = func(error) { cancel() }
		_, err := worker.client.Register(ctx, catalog.Registration{Peer: rpc.Peer{Name: worker.name, Address: "wrong:7000"}}, worker)
		require.ErrorContains(c.t, err, "--advertise-host")
		require.Equal(c.t, worker.address, c.getStatus().Workers[0].Peer.Address)
	})
}

func TestWorkerThatCanNoLongerBeCalledIsDown(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		extent := c.workers[0].writeExtent().Extent
		c.dropCallsTo("w0")
		c.waitForHolders(extent, "w0", "w1", "w2")
		require.Equal(c.t, []string{"w1", "w2"}, c.listHolders(c.workers[0].writeExtent().Extent, 1))
		require.True(c.t, c.getStatus().Workers[0].IsDown)
		c.dropCallsTo()
		c.waitForHolders(extent, "w0", "w1")
	})
}

func TestLeaderThatCanCallNoWorkerMarksNoneDown(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		c.dropCallsTo("w0", "w1", "w2")
		time.Sleep(2 * time.Minute)
		require.False(c.t, slices.ContainsFunc(c.getStatus().Workers, func(worker catalog.WorkerStatus) bool { return worker.IsDown }))
	})
}

// dropWorkerCallsTo lets the named coordinators receive calls only from each other.
func (c *testCluster) dropWorkerCallsTo(names ...string) {
	c.Network.SetFilter(func(message simnet.Message) simnet.Verdict {
		return simnet.Verdict{Drop: !message.IsReply && strings.HasPrefix(message.From, "w") && slices.Contains(names, message.To)}
	})
}

func TestLeaderThatNoWorkerCanCallResigns(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		leaderName := c.findCoordinator(consensus.Leader).config.Consensus.Name
		c.dropWorkerCallsTo(leaderName)
		time.Sleep(time.Minute)
		require.NotEqual(c.t, leaderName, c.findCoordinator(consensus.Leader).config.Consensus.Name)
		require.False(c.t, slices.ContainsFunc(c.getStatus().Workers, func(worker catalog.WorkerStatus) bool { return worker.IsDown }))
		c.workers[0].writeExtent()
	})
}

func TestLeaderStaysIfWorkersCanCallNoCoordinator(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		node := c.findCoordinator(consensus.Leader).node
		term := node.GetStatus().Term
		c.dropWorkerCallsTo(c.Members[0].Name, c.Members[1].Name, c.Members[2].Name)
		time.Sleep(2 * time.Minute)
		require.True(c.t, c.getStatus().Workers[0].IsDown)
		require.Equal(c.t, term, node.GetStatus().Term)
	})
}

func TestLeaderStaysIfWorkersCanCallOnlyAMemberThatCannotBeElected(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		node, remoteName := c.findCoordinator(consensus.Leader).node, c.findCoordinator(consensus.Follower).config.Consensus.Name
		term := node.GetStatus().Term
		isRemote := func(name string) bool { return name == remoteName || strings.HasPrefix(name, "w") }
		c.Network.SetFilter(func(message simnet.Message) simnet.Verdict {
			return simnet.Verdict{Drop: !message.IsReply && isRemote(message.From) && !isRemote(message.To)}
		})
		time.Sleep(2 * time.Minute)
		require.Equal(c.t, consensus.Leader, node.GetStatus().Role)
		require.Equal(c.t, term, node.GetStatus().Term)
	})
}

func TestResignedLeaderVotesForTheOnlyOtherMember(t *testing.T) {
	for name, dropsReplies := range map[string]bool{"one direction": false, "both directions": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 1, 3, func(c *testCluster) {
				leaderName := c.findCoordinator(consensus.Leader).config.Consensus.Name
				silentName := c.findCoordinator(consensus.Follower).config.Consensus.Name
				c.Network.SetFilter(func(message simnet.Message) simnet.Verdict {
					isToLeader := strings.HasPrefix(message.From, "w") && message.To == leaderName && (dropsReplies || !message.IsReply)
					return simnet.Verdict{Drop: isToLeader || message.From == silentName || message.To == silentName}
				})
				time.Sleep(time.Minute)
				require.NotContains(c.t, []string{leaderName, silentName}, c.findCoordinator(consensus.Leader).config.Consensus.Name)
				c.workers[0].writeExtent()
			})
		})
	}
}

package service

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

// dropCallsTo lets the named nodes make calls, but receive none.
func (c *testCluster) dropCallsTo(names ...string) {
	c.network.SetFilter(func(message simnet.Message) simnet.Verdict {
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

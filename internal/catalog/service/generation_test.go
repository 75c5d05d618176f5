package service

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/leader"
	"github.com/shardstat/shardstat/internal/catalog/state"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
)

func TestRemovedWorkerStaysRemovedUntilItRestarts(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		require.NoError(c.t, c.coordinators[0].SetDraining(c.t.Context(), "w2", true))
		require.NoError(c.t, c.coordinators[0].RemoveWorker(c.t.Context(), "w2"))
		c.loseCommands(func() {})
		require.Len(c.t, c.getStatus().Workers, 2)
		_, err := c.workers[2].session.OpenExtent(c.t.Context(), catalog.ExtentOptions{Table: c.table, Shard: "w2"})
		require.Equal(c.t, errcode.ShardUnavailable, errcode.Get(err))

		require.NoError(c.t, c.workers[2].stop())
		c.workers[2].start()
		require.Len(c.t, c.getStatus().Workers, 3)
	})
}

func TestWorkersFollowACatalogThatHasLostAJumpOfItsIDs(t *testing.T) {
	for _, registersAfterJump := range []bool{false, true} {
		runCluster(t, 1, 3, func(c *testCluster) {
			var lostSnapshot snapshot.ID
			c.loseCommands(func() {
				for range 20 {
					require.NoError(c.t, c.coordinators[0].execute(c.t.Context(), &state.StartEpoch{Nonce: 1<<40 - 1}))
				}
				for _, worker := range c.workers {
					if registersAfterJump {
						require.NoError(c.t, worker.stop())
						worker.start()
					}
					_, err := worker.session.SealExtent(c.t.Context(), worker.writeExtent().Extent)
					require.NoError(c.t, err)
				}
				time.Sleep(3 * time.Second)
				lostSnapshot = c.acquireView(c.coordinators[0], 0).Snapshot.ID
			})
			require.Greater(c.t, c.acquireView(c.coordinators[0], 0).Snapshot.ID, lostSnapshot)
			extent := c.workers[0].writeExtent().Extent
			require.NoError(c.t, c.workers[0].stop())
			c.waitForHolders(extent, "w0", "w1", "w2")
		})
	}
}

func TestReplacedProcessWaitsWhileItsSuccessorIsUp(t *testing.T) {
	runCluster(t, 1, 2, func(c *testCluster) {
		worker := c.workers[0]
		replaced := catalog.Registration{Peer: rpc.Peer{Name: worker.name, Address: worker.address}}
		require.NoError(c.t, worker.stop())
		worker.address = "elsewhere:7000"
		worker.start()
		registerReplaced := func() error {
			ctx, cancel := context.WithTimeout(c.t.Context(), 20*time.Second)
			defer cancel()
			_, err := worker.client.Register(ctx, replaced, worker)
			return err
		}
		require.ErrorContains(c.t, registerReplaced(), "elsewhere:7000")
		require.NoError(c.t, worker.stop())
		require.NoError(c.t, registerReplaced())
	})
}

func TestUnknownWorkerOfALaterGenerationIsRefusedAndStopsNoCoordinator(t *testing.T) {
	runCluster(t, 1, 2, func(c *testCluster) {
		client := catalog.NewClient(c.Network.Listen("added", new(rpc.Mux)), c.Members).GetLeaderClient()
		client.SetGeneration(leader.Generation{ClusterID: c.coordinators[0].GetConsensusStatus().ClusterID, Number: 1})
		ctx, cancel := context.WithTimeout(c.t.Context(), 20*time.Second)
		defer cancel()
		_, err := catalog.SealExtentProcedure.Call(ctx, client, &c.workers[0].writeExtent().Extent)
		require.Equal(c.t, errcode.CatalogUnavailable, errcode.Get(err))
		require.Len(c.t, c.getStatus().Workers, 2)
		c.workers[0].writeExtent()
	})
}

func TestRemovedWorkerOfALaterGenerationIsRefusedAndStopsNoCoordinator(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		removed := c.workers[2]
		require.NoError(c.t, c.coordinators[0].SetDraining(c.t.Context(), removed.name, true))
		require.NoError(c.t, c.coordinators[0].RemoveWorker(c.t.Context(), removed.name))
		require.NoError(c.t, removed.stop())

		mux := new(rpc.Mux)
		client := catalog.NewClient(c.Network.Listen(removed.name, mux), c.Members)
		client.GetLeaderClient().SetGeneration(leader.Generation{ClusterID: c.coordinators[0].GetConsensusStatus().ClusterID, Number: 1})
		client.ServeGeneration(mux)
		ctx, cancel := context.WithTimeout(c.t.Context(), 20*time.Second)
		defer cancel()
		_, err := client.Register(ctx, catalog.Registration{Peer: rpc.Peer{Name: removed.name, Address: removed.address}}, removed)
		require.Equal(c.t, errcode.CatalogUnavailable, errcode.Get(err))
		for _, coordinator := range c.coordinators {
			require.Empty(c.t, coordinator.GetConsensusStatus().Reason)
		}
		c.workers[0].writeExtent()
	})
}

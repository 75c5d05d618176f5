package service

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/rpc"
)

func countRecords(view *View) (recordCount uint64) {
	defer view.Release()
	for _, extent := range view.Manifest.Extents {
		recordCount += extent.RecordCount
	}
	return recordCount
}

func TestSnapshotsSurviveRestartOfAllCoordinators(t *testing.T) {
	runCluster(t, 1, 2, func(c *testCluster) {
		opened := c.workers[0].writeExtent()
		old := c.acquireView(c.coordinators[0], 0)
		c.workers[0].appendBatch(opened, 1, catalog.BatchSummary{RecordCount: 10})
		retraction, err := c.coordinators[1].RetractBatch(c.t.Context(), testTable, catalog.BatchID{Extent: opened.Extent})
		require.NoError(c.t, err)
		require.Equal(c.t, catalog.Retraction{BatchCount: 1, RecordCount: 1}, retraction)
		for _, coordinator := range c.coordinators {
			c.stopCoordinator(coordinator)
		}
		for _, coordinator := range c.coordinators {
			c.startCoordinator(coordinator)
		}
		for _, coordinator := range c.coordinators {
			require.Equal(c.t, old.View, c.acquireView(coordinator, old.Snapshot.ID).View)
			require.Equal(c.t, uint64(10), countRecords(c.acquireView(coordinator, 0)))
		}
		_, err = c.coordinators[2].AcquireView(c.t.Context(), testTable, 1<<40)
		require.Equal(c.t, errcode.NotFound, errcode.Get(err))
	})
}

func TestDeposedLeaderServesNoSnapshot(t *testing.T) {
	runCluster(t, 1, 2, func(c *testCluster) {
		deposed := c.isolateLeader()
		c.workers[0].writeExtent()
		ctx, cancel := context.WithTimeout(c.t.Context(), 10*time.Second)
		defer cancel()
		_, err := deposed.AcquireView(ctx, testTable, 0)
		require.Equal(c.t, errcode.CatalogUnavailable, errcode.Get(err))
		c.Network.Heal()
		require.Equal(c.t, uint64(1), countRecords(c.acquireView(deposed, 0)))
	})
}

func TestDeposedLeaderReportsNoGapAfterCommittedBatch(t *testing.T) {
	newBatch := func(sequence uint64) catalog.BatchSummary {
		return catalog.BatchSummary{Identity: catalog.Identity{Kind: catalog.ByProducer, Sequence: sequence}, RecordCount: 1}
	}
	// The seed does not decide Raft's election timeouts, so the runs go on until one has had a stale leader.
	staleLeaderCount := 0
	for seed := uint64(0); seed < 20 || staleLeaderCount == 0 && seed < 500; seed++ {
		runCluster(t, seed, 2, func(c *testCluster) {
			opened := c.workers[0].openExtent(catalog.ExtentOptions{})
			deposed := c.isolateLeader()
			require.Equal(c.t, catalog.Committed, c.workers[0].appendBatch(opened, 0, newBatch(1)).Status)
			if deposed.GetConsensusStatus().Role == consensus.Leader {
				staleLeaderCount++
			}
			// The second worker has not called the new leader yet.
			results, err := c.workers[1].session.CheckBatches(c.t.Context(), c.table, &catalog.Group{Batches: []catalog.BatchSummary{newBatch(2), newBatch(4)}})
			require.NoError(c.t, err)
			require.Equal(c.t, []catalog.Outcome{catalog.New, catalog.Gap}, []catalog.Outcome{results[0].Outcome, results[1].Outcome})
		})
	}
	require.Positive(t, staleLeaderCount, "the deposed leader stepped down before the check in every run")
}

func TestCommitsResumeAfterLeaderFails(t *testing.T) {
	for name, fail := range map[string]func(*testCluster, *testCoordinator){
		"crash": (*testCluster).stopCoordinator,
		"pause": func(c *testCluster, leader *testCoordinator) { c.Network.Pause(leader.name) },
	} {
		t.Run(name, func(t *testing.T) {
			var longest time.Duration
			for seed := range uint64(10) {
				runCluster(t, seed, 2, func(c *testCluster) {
					opened := c.workers[0].writeExtent()
					fail(c, c.findCoordinator(consensus.Leader))
					start := time.Now()
					require.Equal(c.t, catalog.Committed, c.workers[0].appendBatch(opened, 1, catalog.BatchSummary{}).Status)
					longest = max(longest, time.Since(start))
				})
			}
			t.Logf("longest simulated wait: %v", longest)
			require.Less(t, longest, 3*time.Second)
		})
	}
}

func TestWorkerFindsLeaderFromOneAddress(t *testing.T) {
	runCluster(t, 1, 0, func(c *testCluster) {
		follower := c.findCoordinator(consensus.Follower)
		client := catalog.NewClient(c.Network.Listen("client", new(rpc.Mux)), []rpc.Peer{{Name: follower.name}})
		tables, err := client.ListTables(c.t.Context())
		require.NoError(c.t, err)
		require.Len(c.t, tables, 1)
		_, err = client.GetTable(c.t.Context(), "other")
		require.Equal(c.t, errcode.NotFound, errcode.Get(err))
	})
}

func TestHeartbeatInvalidatesCachedTables(t *testing.T) {
	runCluster(t, 1, 1, func(c *testCluster) {
		countColumns := func() int {
			table, err := c.workers[0].client.GetTable(c.t.Context(), testTable)
			require.NoError(c.t, err)
			return len(table.Schema.Columns)
		}
		require.Equal(c.t, 1, countColumns())
		_, err := c.coordinators[1].AddColumn(c.t.Context(), testTable, schema.Column{Name: "status", Type: value.Bigint}, false)
		require.NoError(c.t, err)
		c.waitUntil("the worker sees the column", func() bool { return countColumns() == 2 })
	})
}

func TestRegistrationConflicts(t *testing.T) {
	runCluster(t, 1, 1, func(c *testCluster) {
		original := c.workers[0]
		client := catalog.NewClient(c.Network.Listen("impostor", new(rpc.Mux)), c.Members)
		registration := catalog.Registration{
			Peer:      rpc.Peer{Name: original.name, Address: "elsewhere:7000"},
			ClusterID: original.session.GetClusterID() + 1,
		}
		_, err := client.Register(c.t.Context(), registration, original)
		require.ErrorContains(c.t, err, "belongs to cluster")

		registration.ClusterID = 0
		_, err = client.Register(c.t.Context(), registration, original)
		require.NoError(c.t, err)
		_ = original.stop() // It may have seen the conflict too.
		require.Equal(c.t, errcode.Conflict, errcode.Get(original.session.Run(c.t.Context())))
		c.workers = nil
	})
}

func TestRunningQueryDelaysDeletion(t *testing.T) {
	runCluster(t, 1, 2, func(c *testCluster) {
		extent := c.workers[0].writeExtent().Extent
		follower := c.findCoordinator(consensus.Follower)
		running := c.acquireView(follower, 0)
		_, err := follower.SetRetention(c.t.Context(), testTable, time.Second)
		require.NoError(c.t, err)
		c.waitUntil("the extent expires", func() bool { return countRecords(c.acquireView(follower, 0)) == 0 })
		_, err = follower.PurgeTable(c.t.Context(), testTable, false)
		require.NoError(c.t, err)
		replayed := c.acquireView(follower, running.Snapshot.ID)
		require.Equal(c.t, errcode.Expired, errcode.Get(replayed.CheckWindow(nil)))
		replayed.Release()

		time.Sleep(20 * time.Second)
		require.Len(c.t, c.listHolders(extent, 1), 2)
		c.update(func() { clear(c.retained) })
		running.Release()
		c.waitForHolders(extent)
	})
}

func TestReceiptsAreReadableOnEveryCoordinator(t *testing.T) {
	runCluster(t, 1, 0, func(c *testCluster) {
		origin := c.findCoordinator(consensus.Follower)
		bodies := map[string][]byte{}
		for index, size := range []int{10, 128 << 10, 128<<10 + 1, 20} {
			body := bytes.Repeat([]byte{byte(index)}, size)
			id, err := origin.StoreReceipt(c.t.Context(), body)
			require.NoError(c.t, err)
			bodies[id] = body
		}
		c.acquireView(origin, 0).Release()
		for _, coordinator := range c.coordinators {
			for id, expected := range bodies {
				body, err := coordinator.GetReceipt(c.t.Context(), id)
				require.NoError(c.t, err)
				require.Equal(c.t, expected, body)
			}
		}
		for _, id := range []string{"", "x", "000000000000180000000"} {
			_, err := origin.GetReceipt(c.t.Context(), id)
			require.Equal(c.t, errcode.NotFound, errcode.Get(err))
		}

		id, err := origin.StoreReceipt(c.t.Context(), []byte("last"))
		require.NoError(c.t, err)
		c.StopCoordinator(origin.index)
		origin.Service = nil
		body, err := c.findCoordinator(consensus.Leader).GetReceipt(c.t.Context(), id)
		require.NoError(c.t, err)
		require.Equal(c.t, "last", string(body))
	})
}

func TestStatus(t *testing.T) {
	runCluster(t, 1, 2, func(c *testCluster) {
		writeTime := time.Now().UnixMicro()
		c.workers[1].writeExtent()
		c.update(func() { c.workers[0].health.PendingCompactions, c.workers[1].health.PendingCompactions = 2, 3 })
		c.waitUntil("the heartbeats arrive", func() bool { return c.getStatus().PendingCompactions == 5 })
		shard := c.getStatus().Shards[0]
		require.GreaterOrEqual(c.t, shard.NewestTime, writeTime)
		require.Equal(c.t, catalog.ShardStatus{Table: testTable, Shard: "w1", ExtentCount: 1, RecordCount: 1, NewestTime: shard.NewestTime}, shard)

		require.NoError(c.t, c.workers[0].stop())
		c.waitUntil("one copy is down", func() bool { return c.getStatus().UnderReplicatedCount == 1 })
		_, err := c.workers[1].session.OpenExtent(c.t.Context(), catalog.ExtentOptions{Table: c.table, Shard: "s"})
		require.Equal(c.t, errcode.ShardUnavailable, errcode.Get(err))
		require.NoError(c.t, c.workers[1].stop())
		c.waitUntil("both copies are down", func() bool { return c.getStatus().UnavailableCount == 1 })

		c.stopCoordinator(c.findCoordinator(consensus.Follower))
		var roles []string
		for _, coordinator := range c.getStatus().Coordinators {
			roles = append(roles, coordinator.Role)
		}
		require.ElementsMatch(c.t, []string{"leader", "follower", "unreachable"}, roles)
	})
}

func TestReceiptSurvivesACrash(t *testing.T) {
	runCluster(t, 1, 0, func(c *testCluster) {
		origin := c.coordinators[0]
		id, err := origin.StoreReceipt(c.t.Context(), []byte("body"))
		require.NoError(c.t, err)
		c.stopCoordinator(origin)
		body, err := c.coordinators[1].GetReceipt(c.t.Context(), id)
		require.NoError(c.t, err)
		require.Equal(c.t, "body", string(body))
	})
}

package service

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/model/schema"
)

func (c *testCluster) purgeTestTable(coordinator *testCoordinator) {
	require.NoError(c.t, coordinator.DropTable(c.t.Context(), testTable, false))
	_, err := coordinator.PurgeTable(c.t.Context(), testTable, true)
	require.NoError(c.t, err)
}

func TestRestoreThatOutlivesARecoveryFails(t *testing.T) {
	runCluster(t, 1, 2, func(c *testCluster) {
		ctx := c.t.Context()
		export, err := c.coordinators[0].OpenExport(ctx)
		require.NoError(c.t, err)
		c.purgeTestTable(c.coordinators[0])
		started, err := c.coordinators[0].BeginRestore(ctx)
		require.NoError(c.t, err)
		require.NoError(c.t, export.VisitPairs(func(pair kv.Pair) error { return started.AddPair(ctx, pair) }))
		export.Close()
		require.NoError(c.t, started.flushPairs(ctx))
		c.loseCommands(func() { require.NoError(c.t, started.flushPairs(ctx)) })
		started.service = c.coordinators[0].Service
		require.ErrorContains(c.t, started.Finish(ctx), "the catalog has lost commands of this restore")
	})
}

func TestTableAndViewIDsOfALostHistoryAreNotIssuedAgain(t *testing.T) {
	runCluster(t, 1, 2, func(c *testCluster) {
		var ids []schema.TableID
		createBoth := func() {
			ctx, coordinator := c.t.Context(), c.coordinators[0]
			table, err := coordinator.CreateTable(ctx, "bills", c.getTableSchema().Columns, schema.Layout{}, false)
			require.NoError(c.t, err)
			require.NoError(c.t, coordinator.CreateView(ctx, &schema.View{Name: "prices"}))
			views, err := coordinator.ListSQLViews(ctx)
			require.NoError(c.t, err)
			require.NotContains(c.t, ids, table.Schema.ID)
			require.NotContains(c.t, ids, views[0].ID)
			ids = append(ids, table.Schema.ID, views[0].ID)
		}
		c.rollBackCoordinators(createBoth)
		createBoth()
	})
}

func TestBackupKeepsItsExtentsUntilItsCoordinatorHasBeenUnreachableForTheWholeWait(t *testing.T) {
	runCluster(t, 1, 2, func(c *testCluster) {
		extent, follower := c.workers[0].writeExtent().Extent, c.findCoordinator(consensus.Follower)
		export, err := follower.OpenExport(c.t.Context())
		require.NoError(c.t, err)
		defer export.Close()
		c.purgeTestTable(follower)
		for range 2 {
			c.dropCallsTo(follower.config.Consensus.Name)
			time.Sleep(maxLeaseWait - time.Minute)
			c.dropCallsTo()
			time.Sleep(10 * time.Second)
			require.Len(c.t, c.listHolders(extent, 1), 2)
		}
		c.update(func() { clear(c.retained) })
		c.dropCallsTo(follower.config.Consensus.Name)
		time.Sleep(maxLeaseWait)
		c.waitForHolders(extent)
	})
}

package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/store"
	"github.com/shardstat/shardstat/internal/storage/store/storetest"
)

func TestImportCheckWaitsForEarlierDeletions(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		coordinator := c.coordinators[0]
		c.appendLabels(0, 0, 1)
		require.NoError(t, coordinator.DropTable(t.Context(), c.table.Name, false))
		_, err := coordinator.PurgeTable(t.Context(), c.table.Name, true)
		require.NoError(t, err)
		started, err := coordinator.BeginImport(t.Context())
		for ; errcode.Get(err) == errcode.Conflict; started, err = coordinator.BeginImport(t.Context()) {
			time.Sleep(time.Millisecond)
		}
		require.NoError(t, err)
		for _, worker := range c.workers {
			require.NoError(t, worker.CheckImportAttempt(t.Context(), started.GetAttempt()))
			require.Empty(t, worker.GetStore().ListExtents())
		}

		_, err = coordinator.BeginImport(t.Context())
		require.NoError(t, err)
		require.Equal(t, errcode.Conflict, errcode.Get(c.workers[0].CheckImportAttempt(t.Context(), started.GetAttempt())))
	})
}

func TestLeftoverOfAFailedImportNeverBecomesACopy(t *testing.T) {
	runCluster(t, 1, 3, DefaultLimits, func(t *testing.T, c *cluster) {
		ctx, coordinator := t.Context(), c.coordinators[0]
		c.appendLabels(0, 0, 1)
		export, err := coordinator.OpenExport(ctx)
		require.NoError(t, err)
		extent := export.Extents[0].Extent
		var pairs []kv.Pair
		require.NoError(t, export.VisitPairs(func(pair kv.Pair) error {
			pairs = append(pairs, pair)
			return nil
		}))
		export.Close()
		require.NoError(t, coordinator.DropTable(ctx, c.table.Name, false))
		_, err = coordinator.PurgeTable(ctx, c.table.Name, true)
		require.NoError(t, err)
		time.Sleep(time.Minute)

		started, err := coordinator.BeginImport(ctx)
		require.NoError(t, err)
		// Worker 2 has another cluster's batch under the same extent ID.
		for index, label := range []int{0, 0, 1} {
			require.NoError(t, c.workers[index].CheckImportAttempt(ctx, started.GetAttempt()))
			group := &store.Group{Extent: extent, Batches: [][]byte{batch.Encode(storetest.NewBatch(label, time.Unix(0, 0)))}}
			require.NoError(t, c.workers[index].GetStore().Append(ctx, group))
		}
		c.crashWorker(2)
		for _, pair := range pairs {
			require.NoError(t, started.AddPair(ctx, pair))
		}
		require.NoError(t, started.AddCopies(ctx, extent, []snapshot.WorkerID{0, 1}))
		require.NoError(t, started.Finish(ctx))
		c.crashWorker(0)
		time.Sleep(10 * time.Second)
		c.startWorker(2)
		time.Sleep(time.Minute)
		c.requireTwoCopies(1)
	})
}

package service

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/value"
)

func TestExportEndsAtItsSnapshotAndKeepsItsExtents(t *testing.T) {
	runCluster(t, 1, 2, func(c *testCluster) {
		ctx, coordinator, opened := c.t.Context(), c.coordinators[0], c.workers[0].writeExtent()
		var writer sync.WaitGroup
		const batchCount = 1_500 // Enough for a checkpoint while the export is open.
		writer.Go(func() {
			for sequence := snapshot.Sequence(1); sequence < batchCount; sequence++ {
				c.workers[0].appendBatch(opened, sequence, catalog.BatchSummary{RecordCount: 1})
				time.Sleep(time.Millisecond)
			}
		})
		export, err := coordinator.OpenExport(ctx)
		require.NoError(c.t, err)
		listPairs := func() (pairs []kv.Pair) {
			require.NoError(c.t, export.VisitPairs(func(pair kv.Pair) error {
				pairs = append(pairs, pair)
				return nil
			}))
			return pairs
		}
		expected := listPairs()
		writer.Wait()
		require.Less(c.t, export.Extents[0].End, snapshot.Sequence(batchCount))
		require.Equal(c.t, uint64(export.Extents[0].End), countRecords(c.acquireView(coordinator, export.Snapshot.ID)))

		require.NoError(c.t, coordinator.DropTable(ctx, testTable, false))
		_, err = coordinator.PurgeTable(ctx, testTable, true)
		require.NoError(c.t, err)
		time.Sleep(time.Minute)
		require.Len(c.t, c.listHolders(opened.Extent, batchCount), 2)
		require.Equal(c.t, expected, listPairs())
		c.update(func() { delete(c.retained, opened.Extent) }) // From now on the last copy may be deleted.
		export.Close()
		c.waitUntil("the extent is deleted", func() bool { return len(c.listHolders(opened.Extent, batchCount)) == 0 })
	})
}

func TestImportSplitsARecordThatExceedsOneCommand(t *testing.T) {
	runCluster(t, 1, 2, func(c *testCluster) {
		ctx, coordinator := c.t.Context(), c.coordinators[0]
		var columns []schema.Column
		for index := range 900 {
			columns = append(columns, schema.Column{Name: fmt.Sprint(strings.Repeat("c", 250), index), Type: value.Text})
		}
		expected, err := coordinator.CreateTable(ctx, "wide", columns, schema.Layout{}, false)
		require.NoError(c.t, err)
		listed, err := coordinator.GetTable(ctx, "wide")
		require.NoError(c.t, err)
		export, err := coordinator.OpenExport(ctx)
		require.NoError(c.t, err)
		defer export.Close()
		for _, name := range []string{testTable, "wide"} {
			require.NoError(c.t, coordinator.DropTable(ctx, name, false))
			_, err = coordinator.PurgeTable(ctx, name, true)
			require.NoError(c.t, err)
		}

		started, err := c.coordinators[1].BeginRestore(ctx)
		require.NoError(c.t, err)
		require.NoError(c.t, export.VisitPairs(func(pair kv.Pair) error { return started.AddPair(ctx, pair) }))
		_, err = coordinator.AcquireView(ctx, "wide", 0)
		require.Equal(c.t, errcode.Conflict, errcode.Get(err))
		require.NoError(c.t, started.Finish(ctx))
		actual, err := coordinator.GetTable(ctx, "wide")
		require.NoError(c.t, err)
		require.Greater(c.t, actual.Epoch, listed.Epoch, "a restore starts an epoch")
		require.Empty(c.t, listed.Restores)
		require.Len(c.t, actual.Restores, 1)
		require.Greater(c.t, actual.Restores[0].Time, actual.Restores[0].BackupTime)
		actual.Epoch, actual.Restores = 0, nil // They are no part of the stored definition.
		require.Equal(c.t, expected, actual)
	})
}

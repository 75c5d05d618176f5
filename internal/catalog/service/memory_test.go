package service

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

func TestTablesAndColumnsBeyondTheCatalogsMemoryAreRefused(t *testing.T) {
	runCluster(t, 1, 2, func(c *testCluster) {
		coordinator, ctx := c.restartWithMemory(1<<20), c.t.Context()
		columns := []schema.Column{{Name: "ts", Type: value.Timestamp}}
		for index := range 200 {
			columns = append(columns, schema.Column{Name: fmt.Sprint("c", index), Type: value.Timestamp})
		}
		createTable := func(name string, ifNotExists bool) error {
			_, err := coordinator.CreateTable(ctx, name, columns, schema.Layout{}, ifNotExists)
			return err
		}
		var err error
		for index := 0; err == nil && index < 20; index++ {
			err = createTable(fmt.Sprint("t", index), false)
		}
		require.Equal(c.t, errcode.TooLarge, errcode.Get(err), err)
		require.ErrorContains(c.t, err, "--memory 1.0MiB allows")
		reservedBytes := coordinator.memory.GetReservedBytes(memory.Catalog)
		require.InEpsilon(c.t, coordinator.memory.GetMaxReservationBytes(memory.Catalog), reservedBytes, 0.15)

		// With too little memory, the coordinator still starts, answers repeated requests and commits batches.
		c.restartWithMemory(256 << 10)
		require.NoError(c.t, createTable("t0", true))
		require.Equal(c.t, reservedBytes, coordinator.memory.GetReservedBytes(memory.Catalog))
		require.Equal(c.t, errcode.Conflict, errcode.Get(createTable("t0", false)))
		_, err = coordinator.AddColumn(ctx, "t0", columns[1], true)
		require.NoError(c.t, err)
		_, err = coordinator.AddColumn(ctx, testTable, columns[1], true)
		require.Equal(c.t, errcode.TooLarge, errcode.Get(err), err)
		c.workers[0].appendBatch(c.workers[0].writeExtent(), 1, catalog.BatchSummary{RecordCount: 10})
		c.acquireView(coordinator, 0)
		require.Greater(c.t, coordinator.memory.GetReservedBytes(memory.Catalog), reservedBytes)

		c.restartWithMemory(1 << 20)
		require.NoError(c.t, coordinator.DropTable(ctx, "t0", false))
		_, err = coordinator.PurgeTable(ctx, "t0", true)
		require.NoError(c.t, err)
		require.NoError(c.t, createTable("replacement", false))
	})
}

func TestExtentsDoNotKeepATableFromBeingCreated(t *testing.T) {
	runCluster(t, 1, 2, func(c *testCluster) {
		coordinator := c.restartWithMemory(32 << 10)
		for range 20 {
			c.workers[0].writeExtent()
		}
		_, err := coordinator.CreateTable(c.t.Context(), "other", []schema.Column{{Name: "ts", Type: value.Timestamp}}, schema.Layout{}, false)
		require.NoError(c.t, err)
		require.Greater(c.t, coordinator.memory.GetReservedBytes(memory.Catalog), coordinator.memory.GetMaxReservationBytes(memory.Catalog))
	})
}

// restartWithMemory restarts the first coordinator with a budget of size, and returns it.
func (c *testCluster) restartWithMemory(size memory.Size) *testCoordinator {
	coordinator := c.coordinators[0]
	c.stopCoordinator(coordinator)
	coordinator.memory = memory.NewBudget(size)
	c.startCoordinator(coordinator)
	return coordinator
}

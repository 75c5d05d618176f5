package worker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog"
)

func (c *cluster) purgeAllRecords() {
	time.Sleep(5 * time.Minute)
	_, err := c.coordinator.SetRetention(c.t.Context(), tableName, time.Minute)
	require.NoError(c.t, err)
	purge, err := c.coordinator.PurgeTable(c.t.Context(), tableName, false)
	require.NoError(c.t, err)
	require.Positive(c.t, purge.RecordCount)
}

func (c *cluster) getIDWindow() catalog.IDWindow {
	table := c.getTable().Schema
	listing, err := c.worker.catalog.ListIDs(c.t.Context(), &catalog.IDListRequest{Table: table.ID, Definition: table.ComputeDigest(), Shard: "edge"})
	require.NoError(c.t, err)
	return listing.Window
}

func TestPurgedIDsStayDuplicatesUntilTheWindowPassesThem(t *testing.T) {
	const futureSecond = 100_000
	for setting := range dedupSettings {
		t.Run(setting, func(t *testing.T) {
			runDedupCluster(t, setting, func(t *testing.T, c *cluster) {
				c.requireCounts(0, formatRecords(0, testWindowIDCount-1, 0)+formatRecord(100, 0, true), recordCounts{stored: testWindowIDCount - 1, rejected: 1})
				c.purgeAllRecords()
				requireDuplicates := func() {
					for workerIndex := range c.Workers {
						c.requireCounts(workerIndex, formatRecord(0, 0, false)+formatRecord(1, futureSecond, false)+formatRecord(100, 0, true), recordCounts{duplicate: 3})
					}
				}
				requireDuplicates() // The extents are purged, but not deleted yet.
				time.Sleep(5 * time.Minute)
				require.Empty(t, c.getIDWindow().Current)
				for _, worker := range c.Workers {
					require.Zero(t, worker.GetStoreStats().ExtentCount)
				}
				requireDuplicates()
				c.requireCounts(1, formatRecord(100, futureSecond, false), recordCounts{stored: 1})
				c.requireCounts(1, formatRecords(200, 200+testWindowIDCount, futureSecond), recordCounts{stored: testWindowIDCount})
				requireDuplicates()
				c.requireCounts(2, formatRecord(300, futureSecond, false), recordCounts{stored: 1})
				c.requireCounts(0, formatRecord(1, futureSecond, false), recordCounts{stored: 1})
			})
		})
	}
}

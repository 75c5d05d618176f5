package worker

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func (c *cluster) checkRecordCount(table string, expectedCount int) error {
	if recordCount := c.countStoredRecords(table); recordCount != expectedCount {
		return fmt.Errorf("table %s has %d records; expected %d", table, recordCount, expectedCount)
	}
	return nil
}

func TestRetractionOfALegacyBatchIncludesItsRejects(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		request, identity := testRequest{"on_error=quarantine", plainLine + "bad\n"}, Identity{Key: "a"}
		c.storeLegacyRejects(c.newWrite(request, identity), 1, nil)
		_, err := c.coordinator.RetractBatch(t.Context(), tableName, c.writeLegacyBatch(request, identity, logformat.Release020Rules).Batch)
		require.NoError(t, err)
		knownbug.ExpectFailure(t, "has 1 records", c.checkRecordCount(rejectsTableName, 0))
	})
}

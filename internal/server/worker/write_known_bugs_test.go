package worker

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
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

func TestGeneratedColumnIsRefusedForARecordThatArrivesDuringItsCheck(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		checkedTable := c.getTable().Schema // The coordinator has found no record for which the expression fails.
		c.writeBatch(testRequest{body: `{"response_bytes": 0}`}, Identity{Key: "a"})
		var failure error
		column := schema.Column{Name: "ratio", Type: value.Bigint, GeneratedAs: "1 / response_bytes"}
		if _, err := c.coordinator.AddCheckedColumn(t.Context(), checkedTable, column, false); err == nil {
			failure = errors.New("the column was added")
		}
		knownbug.ExpectFailure(t, "the column was added", failure)
	})
}

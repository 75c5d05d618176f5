package worker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

// beginColumnCheck returns the rest of an ADD COLUMN that has found no stored record for which expression fails.
func (c *cluster) beginColumnCheck(tableName, columnName, expression string) (addColumn func() error) {
	table, err := c.coordinator.GetTable(c.t.Context(), tableName)
	require.NoError(c.t, err)
	column := schema.Column{Name: columnName, Type: value.Bigint, GeneratedAs: expression}
	check, err := c.coordinator.BeginColumnCheck(c.t.Context(), table.Schema.ID, column)
	require.NoError(c.t, err)
	return func() error { return c.coordinator.AddCheckedColumn(c.t.Context(), table.Schema, column, check, false) }
}

func TestGeneratedColumnIsRefusedForARecordThatArrivesDuringItsCheck(t *testing.T) {
	for name, identity := range map[string]Identity{"key": {Key: "a"}, "load": {Load: &catalog.LoadRange{ID: "file", EndOffset: 1}}} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *cluster) {
				c.writeBatch(testRequest{body: plainLine}, Identity{Key: "caches the definition"})
				request := c.newBatchRequest(testRequest{body: `{"response_bytes": 0}`}, identity)
				request.Definition = c.getTable().Schema.ComputeClientDigest().String()
				addValid, addFailing := c.beginColumnCheck(tableName, "valid", "2 * response_bytes"), c.beginColumnCheck(tableName, "ratio", "1 / response_bytes")
				stored, err := c.worker.WriteBatch(t.Context(), request)
				require.NoError(t, err, "a check refuses no batch")
				require.NoError(t, addValid())
				require.ErrorContains(t, addFailing(), "cannot be computed for a record of batch "+stored.Batch.String())
				require.Len(t, c.getTable().Schema.Columns, 4)
			})
		})
	}
}

func TestGeneratedColumnIsRefusedForARejectThatArrivesDuringItsCheck(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		c.writeBatch(testRequest{"on_error=quarantine", "bad\n"}, Identity{Key: "a"})
		addColumn := c.beginColumnCheck(rejectsTableName, "ratio", "1 / (line - 2)")
		c.writeBatch(testRequest{"on_error=quarantine", plainLine + "bad\n"}, Identity{Key: "b"})
		require.Equal(t, errcode.InvalidInput, errcode.Get(addColumn()))
	})
}

func TestGeneratedColumnIsRefusedAfterItsCheckHasEnded(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		addDisplaced := c.beginColumnCheck(tableName, "displaced", "1 / response_bytes")
		var addLast func() error
		for range schema.MaxColumnCheckCount {
			addLast = c.beginColumnCheck(tableName, "ratio", "1 / response_bytes")
		}
		require.Equal(t, errcode.Conflict, errcode.Get(addDisplaced()))
		c.writeBatch(testRequest{body: plainLine}, Identity{Key: "a"})
		require.NoError(t, addLast())
		require.Empty(t, c.getTable().Schema.ColumnChecks)
	})
}

func TestInvalidExpressionOfAnEarlierReleaseDoesNotStopIngest(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		c.addColumn(schema.Column{Name: "prefix", Type: value.Text, GeneratedAs: "substring(object_id, '1', '2')", HasOlderRecords: true})
		require.EqualValues(t, 1, c.writeBatch(testRequest{body: plainLine}, Identity{Key: "a"}).RecordCount)
	})
}

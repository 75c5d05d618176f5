package worker

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

// storeOnlyRejects runs attempt up to the commit of its rejects, and returns their number.
func (c *cluster) storeOnlyRejects(attempt *write) int {
	parsed, err := attempt.parse(c.t.Context(), c.getTable().Schema, attempt.Options)
	require.NoError(c.t, err)
	require.NotEmpty(c.t, parsed.Rejects)
	_, err = attempt.storeRejects(c.t.Context(), c.getTable(), parsed.Rejects)
	require.NoError(c.t, err)
	return len(parsed.Rejects)
}

func (c *cluster) recreateTable() {
	require.NoError(c.t, c.coordinator.DropTable(c.t.Context(), tableName, false))
	_, err := c.coordinator.CreateTable(c.t.Context(), tableName, logformat.AccessLogColumns[:3], schema.Layout{}, false)
	require.NoError(c.t, err)
}

func TestOnlyTheRejectsOfTheCommittedAttemptAreVisible(t *testing.T) {
	for name, test := range map[string]struct {
		parameters    string
		changeTable   func(*cluster)
		expectedCount int
	}{
		"more rejects":  {"ignore=*&on_error=quarantine", func(c *cluster) { c.addColumn(schema.Column{Name: "region", Type: value.Bigint}) }, 2},
		"fewer rejects": {"on_error=quarantine", func(c *cluster) { c.addColumn(regionColumn) }, 1},
		"new table":     {"on_error=quarantine", (*cluster).recreateTable, 2},
	} {
		runPerIdentity(t, name, func(t *testing.T, c *cluster, identity Identity) {
			request := testRequest{test.parameters, plainLine + "bad\n" + regionLine}
			c.storeOnlyRejects(c.newWrite(request, identity))
			test.changeTable(c)
			require.Equal(t, test.expectedCount, c.writeBatch(request, identity).RejectedCount)
			require.Equal(t, test.expectedCount, c.countStoredRecords(rejectsTableName))
			require.Equal(t, 3-test.expectedCount, c.countStoredRecords(tableName))
		})
	}
}

func TestRetryStoresEachExpiredRejectOnce(t *testing.T) {
	const recordCount, retention = 100, time.Hour
	runPerIdentity(t, "newest first", func(t *testing.T, c *cluster, identity Identity) {
		_, err := c.coordinator.SetRetention(t.Context(), tableName, retention)
		require.NoError(t, err)
		request, cutoff := testRequest{parameters: "on_error=quarantine"}, time.Now().Add(-retention)
		for index := range recordCount {
			request.body += fmt.Sprintf("{\"ts\": %d}\n", cutoff.Unix()+int64(recordCount/2-index))
		}
		attempt := c.newWrite(request, identity)
		attempt.Options.GetTimeCutoff = cutoff.UnixMicro
		firstRejectCount := c.storeOnlyRejects(attempt)
		c.addColumn(regionColumn)

		for range 2 {
			time.Sleep(10 * time.Second)
			result := c.writeBatch(request, identity)
			require.Greater(t, result.RejectedCount, firstRejectCount)
			require.Equal(t, result.RejectedCount, c.countStoredRecords(rejectsTableName))
			require.Equal(t, recordCount-result.RejectedCount, c.countStoredRecords(tableName))
		}
	})
}

func TestRetractionIncludesTheRejectsOfTheRequest(t *testing.T) {
	runPerIdentity(t, "batch and load", func(t *testing.T, c *cluster, identity Identity) {
		stored := c.writeBatch(testRequest{"on_error=quarantine", plainLine + "bad\n"}, identity)
		c.writeBatch(testRequest{"on_error=quarantine", plainLine + "bad\nbad\n"}, Identity{Load: &catalog.LoadRange{ID: "file", EndOffset: 1}})
		retraction, err := c.coordinator.RetractBatch(t.Context(), tableName, stored.Batch)
		require.NoError(t, err)
		require.Equal(t, catalog.Retraction{BatchCount: 1, RecordCount: 1, RejectCount: 1}, retraction)
		require.Equal(t, 2, c.countStoredRecords(rejectsTableName))
		_, err = c.coordinator.RetractLoad(t.Context(), tableName, "file")
		require.NoError(t, err)
		require.Zero(t, c.countStoredRecords(rejectsTableName))
	})
}

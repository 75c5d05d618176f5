package worker

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/replication"
)

const (
	plainLine  = `{"response_bytes": 1}` + "\n"
	regionLine = `{"response_bytes": 0, "region": "eu"}` + "\n"
	logLine    = `192.0.2.1 - - [01/Jan/2000:00:00:00 +0000] "GET /a HTTP/1.1" 200 1000 "-" "curl/8.5"` + "\n"
)

var (
	regionColumn   = schema.Column{Name: "region", Type: value.Text}
	testIdentities = map[string]Identity{"key": {Key: "a"}, "producer": {ProducerID: "p"}, "content": {ByContent: true}}
)

func runPerIdentity(t *testing.T, name string, run func(*testing.T, *cluster, Identity)) {
	for kind, identity := range testIdentities {
		t.Run(name+"/"+kind, func(t *testing.T) { runCluster(t, func(t *testing.T, c *cluster) { run(t, c, identity) }) })
	}
}

func TestRetryAfterAddColumnIsDuplicate(t *testing.T) {
	ignoring, quarantining := testRequest{"ignore=*", plainLine + regionLine}, testRequest{"on_error=quarantine", plainLine + regionLine}
	numericRegion := schema.Column{Name: "region", Type: value.Bigint}
	for name, test := range map[string]struct {
		request testRequest
		added   schema.Column
	}{
		"ignored field":     {ignoring, regionColumn},
		"quarantined field": {quarantining, regionColumn},
		"access log":        {testRequest{"log_format=combined", logLine}, schema.Column{Name: "user_agent", Type: value.Text}},
		"invalid value":     {ignoring, numericRegion},
		"new reject":        {testRequest{"ignore=*&on_error=quarantine", plainLine + regionLine}, numericRegion},
		"failed expression": {ignoring, schema.Column{Name: "ratio", Type: value.Bigint, GeneratedAs: "1 / response_bytes"}},
	} {
		runPerIdentity(t, name, func(t *testing.T, c *cluster, identity Identity) {
			expected := c.writeBatch(test.request, identity)
			expected.Duplicate = true
			c.addColumn(test.added)
			require.Equal(t, expected, c.writeBatch(test.request, identity))
			require.EqualValues(t, expected.RecordCount, c.countStoredRecords(tableName))
			require.Equal(t, expected.RejectedCount, c.countStoredRecords(rejectsTableName))
		})
	}
}

func TestEqualBodiesWithOtherOptionsAreDifferentBatches(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		for _, parameters := range []string{"set=object_id=a", "set=object_id=b", "map=object_id=response_bytes"} {
			require.False(t, c.writeBatch(testRequest{parameters, plainLine}, Identity{ByContent: true}).Duplicate)
		}
	})
}

func TestRetryOfALegacyBatchIsDuplicate(t *testing.T) {
	for name, test := range map[string]struct {
		request testRequest
		rules   logformat.RuleSet
	}{
		"dash for a number": {testRequest{"on_error=quarantine", plainLine + `{"response_bytes": "-"}`}, logformat.Release010Rules},
		"date with dots":    {testRequest{"date_order=mdy", `{"ts": "1.2.2000 10:00"}`}, logformat.Release020Rules},
		"added column":      {testRequest{"on_error=quarantine", plainLine + regionLine}, logformat.Release020Rules},
	} {
		runPerIdentity(t, name, func(t *testing.T, c *cluster, identity Identity) {
			attempt, oldTable := c.newWrite(test.request, identity), c.getTable().Schema
			parsed, err := attempt.parseWithFirstColumns(t.Context(), oldTable, len(oldTable.Columns), test.rules)
			require.NoError(t, err)
			legacyIdentity, err := identity.bind(parsed, "")
			require.NoError(t, err)
			original, err := c.worker.log.Append(t.Context(), replication.AppendRequest{Table: oldTable, Batch: parsed.Batch, Identity: legacyIdentity})
			require.NoError(t, err)

			c.addColumn(regionColumn)
			table := c.getTable()
			table.HasLegacyIdentities, original.Duplicate = true, true
			retry, err := attempt.parseAndStore(t.Context(), table)
			if isRefusal(err) {
				retry, err = attempt.confirmRefusal(t.Context(), table, err)
			}
			require.NoError(t, err)
			require.Equal(t, &BatchResult{AppendResult: original, RejectedCount: len(parsed.Rejects)}, retry)
		})
	}
}

func TestRetryStoresOnlyTheRejectsThatAnAddedColumnCauses(t *testing.T) {
	request := testRequest{"ignore=*&on_error=quarantine", plainLine + "bad\n" + regionLine}
	for name, firstPart := range map[string]rejectsPart{"this release": {ColumnCount: 3}, "earlier release": {}} {
		runPerIdentity(t, name, func(t *testing.T, c *cluster, identity Identity) {
			// The first attempt ends after the commit of its rejects.
			attempt, table := c.newWrite(request, identity), c.getTable().Schema
			parsed, err := attempt.parse(t.Context(), table, attempt.Options)
			require.NoError(t, err)
			_, err = attempt.storeRejects(t.Context(), table, parsed.Rejects, firstPart)
			require.NoError(t, err)

			c.addColumn(schema.Column{Name: "region", Type: value.Bigint})
			require.Equal(t, 2, c.writeBatch(request, identity).RejectedCount)
			require.Equal(t, 2, c.countStoredRecords(rejectsTableName))
		})
	}
}

func TestRetryStoresOnlyTheRejectsThatHaveExpiredSince(t *testing.T) {
	const recordCount, retention = 100, time.Hour
	runPerIdentity(t, "newest first", func(t *testing.T, c *cluster, identity Identity) {
		_, err := c.coordinator.SetRetention(t.Context(), tableName, retention)
		require.NoError(t, err)
		request, cutoff := testRequest{parameters: "on_error=quarantine"}, time.Now().Add(-retention)
		for index := range recordCount {
			request.body += fmt.Sprintf("{\"ts\": %d}\n", cutoff.Unix()+int64(recordCount/2-index))
		}
		// The first attempt ends after the commit of its rejects.
		attempt, table := c.newWrite(request, identity), c.getTable().Schema
		parsed, err := attempt.parse(t.Context(), table, logformat.Options{Quarantine: true, GetTimeCutoff: cutoff.UnixMicro})
		require.NoError(t, err)
		require.NoError(t, attempt.storeExpiredRejects(t.Context(), table, parsed.Rejects))

		for range 2 {
			time.Sleep(10 * time.Second)
			result := c.writeBatch(request, identity)
			require.Greater(t, result.RejectedCount, len(parsed.Rejects))
			require.Equal(t, result.RejectedCount, c.countStoredRecords(rejectsTableName))
			require.Equal(t, recordCount-result.RejectedCount, c.countStoredRecords(tableName))
		}
	})
}

package worker

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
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

// writeLegacyBatch stores the records of request, without its rejects, as a release before 0.3.0 did.
func (c *cluster) writeLegacyBatch(request testRequest, identity Identity, rules logformat.RuleSet) *BatchResult {
	return c.writeLegacyBatchToTable(request, identity, rules, c.getTable())
}

// writeLegacyBatchToTable is writeLegacyBatch with the columns that table had at the upgrade.
func (c *cluster) writeLegacyBatchToTable(request testRequest, identity Identity, rules logformat.RuleSet, table *catalog.Table) *BatchResult {
	parsed, err := c.newWrite(request, identity).parseAsLegacyRelease(c.t.Context(), table, rules)
	require.NoError(c.t, err)
	legacyIdentity, err := identity.bind(parsed, "")
	require.NoError(c.t, err)
	appended, err := c.worker.log.Append(c.t.Context(), replication.AppendRequest{Table: c.getTable().Schema, Batch: parsed.Batch, Identity: legacyIdentity})
	require.NoError(c.t, err)
	return &BatchResult{AppendResult: appended, RejectedCount: len(parsed.Rejects)}
}

func (c *cluster) writeAfterUpgrade(request testRequest, identity Identity, table *catalog.Table) (*BatchResult, error) {
	table.HasLegacyIdentities = true
	attempt := c.newWrite(request, identity)
	result, err := attempt.parseAndStore(c.t.Context(), table)
	if isRefusal(err) {
		return attempt.confirmRefusal(c.t.Context(), table, err)
	}
	return result, err
}

func TestRetryOfARetractedBatchNamesTheRetractionAfterAddColumn(t *testing.T) {
	for _, columnType := range []value.Type{value.Text, value.Bigint} {
		for _, isLegacy := range []bool{false, true} {
			runPerIdentity(t, fmt.Sprint(columnType, isLegacy), func(t *testing.T, c *cluster, identity Identity) {
				request := testRequest{"ignore=*", plainLine + regionLine}
				var original *BatchResult
				if isLegacy {
					original = c.writeLegacyBatch(request, identity, logformat.Release020Rules)
				} else {
					original = new(c.writeBatch(request, identity))
				}
				c.addColumn(schema.Column{Name: "region", Type: columnType})
				_, err := c.coordinator.RetractBatch(t.Context(), tableName, original.Batch)
				require.NoError(t, err)
				_, err = c.writeAfterUpgrade(request, identity, c.getTable())
				require.Equal(t, errcode.Conflict, errcode.Get(err))
				require.ErrorContains(t, err, "which was retracted")
			})
		}
	}
}

func TestRetryOfALegacyBatchIsDuplicate(t *testing.T) {
	for name, test := range map[string]struct {
		request testRequest
		rules   logformat.RuleSet
	}{
		"dash for a number": {testRequest{"on_error=quarantine", plainLine + `{"response_bytes": "-"}`}, logformat.Release010Rules},
		"date with dots":    {testRequest{"date_order=mdy", `{"ts": "1.2.2000 10:00"}`}, logformat.Release020Rules},
		"added column":      {testRequest{"on_error=quarantine", plainLine + regionLine}, logformat.Release020Rules},
		"mapped field":      {testRequest{"map=object_id=region", regionLine}, logformat.Release020Rules},
	} {
		runPerIdentity(t, name, func(t *testing.T, c *cluster, identity Identity) {
			expected := c.writeLegacyBatch(test.request, identity, test.rules)
			expected.Duplicate = true
			c.addColumn(regionColumn)
			retry, err := c.writeAfterUpgrade(test.request, identity, c.getTable())
			require.NoError(t, err)
			require.Equal(t, expected, retry)
		})
	}
}

func TestRetryOfALargeLegacyBatchIsDuplicateAfterManyAddedColumns(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		request, identity := testRequest{"ignore=*", regionLine + strings.Repeat("\n", 1<<20)}, Identity{ByContent: true}
		original := c.writeLegacyBatch(request, identity, logformat.Release020Rules)
		c.addColumn(regionColumn)
		for index := range 70 {
			c.addColumn(schema.Column{Name: fmt.Sprint("column", index), Type: value.Text})
		}
		_, err := c.writeAfterUpgrade(request, identity, c.getTable())
		require.ErrorIs(t, err, errUncertainOriginal)
		require.ErrorContains(t, err, original.Batch.String())
		request.body = strings.Replace(request.body, `, "region": "eu"`, `, "other": "eu"`, 1)
		retry, err := c.writeAfterUpgrade(request, identity, c.getTable())
		require.NoError(t, err)
		require.True(t, retry.Duplicate)
		require.Equal(t, original.Batch, retry.Batch)
		require.Equal(t, 1, c.countStoredRecords(tableName))
	})
}

func TestBatchThatFillsTheNullsOfALegacyBatchIsNoDuplicate(t *testing.T) {
	runPerIdentity(t, "last column", func(t *testing.T, c *cluster, identity Identity) {
		c.writeLegacyBatch(testRequest{"ignore=*", `{"object_id": "/a"}`}, identity, logformat.Release020Rules)
		_, err := c.writeAfterUpgrade(testRequest{"ignore=*", `{"object_id": "/a", "response_bytes": 1}`}, identity, c.getTable())
		if identity.ByContent {
			require.NoError(t, err)
			require.Equal(t, 2, c.countStoredRecords(tableName))
		} else {
			require.Equal(t, errcode.Conflict, errcode.Get(err))
		}
	})
}

func TestLegacyLookupParsesOncePerRelease(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		attempt, cutoffCallCount := c.newWrite(testRequest{"on_error=quarantine", `{"ts": 946684800}`}, Identity{ByContent: true}), 0
		attempt.Options.GetTimeCutoff = func() int64 { cutoffCallCount++; return 0 }
		_, err := attempt.parse(t.Context(), c.getTable().Schema, attempt.Options)
		require.NoError(t, err)
		callsPerParse := cutoffCallCount
		require.Positive(t, callsPerParse)
		_, err = attempt.findLegacyOriginal(t.Context(), c.getTable())
		require.NoError(t, err)
		require.Equal(t, 3*callsPerParse, cutoffCallCount)
	})
}

package worker

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

func TestRetryWithAnotherOnErrorStoresNoRecordTwice(t *testing.T) {
	const quarantine = "&on_error=quarantine"
	for name, test := range map[string]struct {
		first, retry  string
		addedType     value.Type
		expectedCode  errcode.Code
		expectedCount int
	}{
		"with quarantine":                   {"ignore=*", "ignore=*" + quarantine, value.Text, "", 2},
		"without quarantine":                {"ignore=*" + quarantine, "ignore=*", value.Text, "", 2},
		"invalid value, with quarantine":    {"ignore=*", "ignore=*" + quarantine, value.Bigint, "", 2},
		"invalid value, without quarantine": {"ignore=*" + quarantine, "ignore=*", value.Bigint, "", 2},
		"reject that has become valid":      {quarantine, "", value.Text, errcode.Conflict, 1},
		"reject that is still invalid":      {quarantine, "", value.Bigint, errcode.InvalidInput, 1},
	} {
		runPerIdentity(t, name, func(t *testing.T, c *cluster, identity Identity) {
			c.writeBatch(testRequest{test.first, plainLine + regionLine}, identity)
			c.addColumn(schema.Column{Name: "region", Type: test.addedType})
			retry, err := c.worker.WriteBatch(t.Context(), c.newBatchRequest(testRequest{test.retry, plainLine + regionLine}, identity))
			require.Equal(t, test.expectedCode, errcode.Get(err), "error: %v", err)
			require.True(t, err != nil || retry.Duplicate)
			require.Equal(t, test.expectedCount, c.countStoredRecords(tableName))
			require.Equal(t, 2-test.expectedCount, c.countStoredRecords(rejectsTableName))
		})
	}
}

func TestResentQuarantinedBodyIsStoredOnce(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		const body = `{"response_bytes": 0, "region": "eu"}`
		identity := Identity{ByContent: true}
		first := c.writeBatch(testRequest{"on_error=quarantine", body}, identity)
		c.addColumn(regionColumn)
		resent := c.writeBatch(testRequest{body: body}, identity)
		require.Equal(t, resent.Batch, c.writeBatch(testRequest{body: body}, identity).Batch)
		c.addColumn(schema.Column{Name: "ratio", Type: value.Bigint, GeneratedAs: "1 / response_bytes"})
		require.Equal(t, resent.Batch, c.writeBatch(testRequest{body: body}, identity).Batch)
		require.Equal(t, first.Batch, c.writeBatch(testRequest{"on_error=quarantine", body}, identity).Batch)
		require.Equal(t, 1, c.countStoredRecords(tableName))
	})
}

func TestExpiredRejectsThatAreSentWithoutQuarantineAreNoDuplicate(t *testing.T) {
	runPerIdentity(t, "longer retention", func(t *testing.T, c *cluster, identity Identity) {
		body := fmt.Sprintf(`{"ts": %d}`, time.Now().Add(-2*time.Hour).Unix())
		_, err := c.coordinator.SetRetention(t.Context(), tableName, time.Hour)
		require.NoError(t, err)
		require.Equal(t, 1, c.writeBatch(testRequest{"on_error=quarantine", body}, identity).RejectedCount)
		_, err = c.coordinator.SetRetention(t.Context(), tableName, 3*time.Hour)
		require.NoError(t, err)
		_, err = c.worker.WriteBatch(t.Context(), c.newBatchRequest(testRequest{body: body}, identity))
		require.Equal(t, errcode.Conflict, errcode.Get(err))
		require.ErrorContains(t, err, "with a new Idempotency-Key")
	})
}

func TestRetryOfAPartlyQuarantinedLegacyBatchWithoutQuarantineIsRefused(t *testing.T) {
	runPerIdentity(t, "added column", func(t *testing.T, c *cluster, identity Identity) {
		c.writeLegacyBatch(testRequest{"on_error=quarantine", plainLine + regionLine}, identity, logformat.Release020Rules)
		c.addColumn(regionColumn)
		_, err := c.writeAfterUpgrade(testRequest{body: plainLine + regionLine}, identity, c.getTable())
		require.Equal(t, errcode.Conflict, errcode.Get(err))
		require.Equal(t, 1, c.countStoredRecords(tableName))
	})
}

func TestBatchThatAddsAnIgnorableFieldToALegacyBatchIsStored(t *testing.T) {
	for name, test := range map[string]struct{ parameters, legacyBody, body, column string }{
		"ignore":     {"ignore=*", `{"response_bytes": 0}`, regionLine, "region"},
		"access log": {"log_format=combined", logLine, strings.Replace(logLine, "curl", "wget", 1), "user_agent"},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *cluster) {
				c.writeLegacyBatch(testRequest{test.parameters, test.legacyBody}, Identity{ByContent: true}, logformat.Release020Rules)
				c.addColumn(schema.Column{Name: test.column, Type: value.Text})
				request := testRequest{test.parameters, test.body}
				_, err := c.writeAfterUpgrade(request, Identity{ByContent: true}, c.getTable())
				require.Equal(t, errcode.Conflict, errcode.Get(err), "the same request may be a retry")
				require.ErrorContains(t, err, "send it with a new Idempotency-Key")
				_, err = c.writeAfterUpgrade(request, Identity{Key: "a"}, c.getTable())
				require.NoError(t, err)
				require.Equal(t, 2, c.countStoredRecords(tableName))
			})
		})
	}
}

func TestKeyIdentifiesALegacyBatchWhoseFieldWasIgnored(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		request, identity := testRequest{"ignore=*", regionLine}, Identity{Key: "a"}
		original := c.writeLegacyBatch(request, identity, logformat.Release020Rules)
		c.addColumn(regionColumn)
		retry, err := c.writeAfterUpgrade(request, identity, c.getTable())
		require.NoError(t, err)
		require.Equal(t, original.Batch, retry.Batch)
	})
}

// getTableWithLegacyColumns describes the table as if a release before 0.3.0 had added its columns.
func (c *cluster) getTableWithLegacyColumns() *catalog.Table {
	table := c.getTable()
	table.AddedColumnCount, table.HasUncertainLegacyColumns = 0, true
	return table
}

const wideLine = `{"response_bytes": 2, "column3": "a", "column7": "b"}` + "\n"

// writeBeforeLegacyColumn stores request and its rejects as release 0.2.0 did, after column0 to column4, and before added and column5 to column9.
func (c *cluster) writeBeforeLegacyColumn(request testRequest, identity Identity, added schema.Column) (original *BatchResult) {
	for index := range 10 {
		if index == 5 {
			original = c.writeLegacyBatchToTable(request, identity, logformat.Release020Rules, c.getTableWithLegacyColumns())
			if original.RejectedCount > 0 {
				c.storeLegacyRejects(c.newWrite(request, identity), original.RejectedCount, nil)
			}
			c.addColumn(added)
		}
		c.addColumn(schema.Column{Name: fmt.Sprint("column", index), Type: value.Text})
	}
	return original
}

// requireLegacyRetryResult requires expected, unless that has no record and only its content identifies it. The request may then be a correction.
func requireLegacyRetryResult(t *testing.T, identity Identity, expected, actual *BatchResult, err error) {
	t.Helper()
	if identity.ByContent && expected.RecordCount == 0 {
		require.ErrorIs(t, err, errUncertainOriginal)
		require.ErrorContains(t, err, expected.Batch.String())
		return
	}
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestRetryThatDiscardedNoValueIsDuplicateAfterAddColumnByAnEarlierRelease(t *testing.T) {
	for name, request := range map[string]testRequest{
		"quarantined field":   {"on_error=quarantine", plainLine + regionLine + wideLine},
		"quarantined null":    {"on_error=quarantine", plainLine + `{"region": null}`},
		"other ignored field": {"on_error=quarantine&ignore=agent", `{"response_bytes": 1, "agent": "a"}` + "\n" + regionLine},
		"only rejects":        {"on_error=quarantine&ignore=*", `{"region": "eu"}`},
	} {
		runPerIdentity(t, name, func(t *testing.T, c *cluster, identity Identity) {
			expected := c.writeBeforeLegacyColumn(request, identity, regionColumn)
			expected.Duplicate = true
			retry, err := c.writeAfterUpgrade(request, identity, c.getTableWithLegacyColumns())
			requireLegacyRetryResult(t, identity, expected, retry, err)
			require.EqualValues(t, expected.RecordCount, c.countStoredRecords(tableName))
		})
	}
}

func TestLegacyRetryThatDiscardedNoValueIsDuplicateAfterAddColumn(t *testing.T) {
	for _, request := range []testRequest{{"on_error=quarantine&ignore=agent", plainLine + regionLine}, {"on_error=quarantine&ignore=*", `{"region": "eu"}`}} {
		runPerIdentity(t, request.parameters, func(t *testing.T, c *cluster, identity Identity) {
			expected := c.writeLegacyBatch(request, identity, logformat.Release020Rules)
			expected.Duplicate = true
			c.addColumn(regionColumn)
			retry, err := c.writeAfterUpgrade(request, identity, c.getTable())
			requireLegacyRetryResult(t, identity, expected, retry, err)
			require.EqualValues(t, expected.RecordCount, c.countStoredRecords(tableName))
		})
	}
}

func TestRetryAfterAddColumnByAnEarlierReleaseIsNotStored(t *testing.T) {
	for name, test := range map[string]struct {
		request testRequest
		added   schema.Column
	}{
		"ignored field": {testRequest{"ignore=*", regionLine + wideLine}, regionColumn},
		"nested field":  {testRequest{"ignore=client", `{"response_bytes": 1, "client": {"region": "eu"}}`}, schema.Column{Name: "client.region", Type: value.Text}},
		"new reject":    {testRequest{"ignore=*&on_error=quarantine", regionLine + wideLine + "bad\n"}, schema.Column{Name: "region", Type: value.Bigint}},
		"mapped field":  {testRequest{"map=object_id=region", regionLine}, regionColumn},
		"closer name":   {testRequest{body: `{"Object-ID": "/a"}`}, schema.Column{Name: "Object-ID", Type: value.Text}},
		"access log":    {testRequest{"log_format=combined", logLine}, schema.Column{Name: "user_agent", Type: value.Text}},
	} {
		runPerIdentity(t, name, func(t *testing.T, c *cluster, identity Identity) {
			original := c.writeBeforeLegacyColumn(test.request, identity, test.added)
			_, err := c.writeAfterUpgrade(test.request, identity, c.getTableWithLegacyColumns())
			require.ErrorIs(t, err, errUncertainOriginal)
			require.ErrorContains(t, err, original.Batch.String())
			require.EqualValues(t, original.RecordCount, c.countStoredRecords(tableName))
		})
	}
}

func TestSearchOfColumnPrefixesDoesNotParseOncePerColumn(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		body := `{"ts": 946684800`
		for index := range 61 {
			c.addColumn(schema.Column{Name: fmt.Sprint("column", index), Type: value.Text})
			body += fmt.Sprintf(`, "column%d": "a"`, index)
		}
		for parameters, expectedCount := range map[string]int{"ignore=*": 2, "on_error=quarantine": 8} {
			attempt := c.newWrite(testRequest{parameters, body + "}"}, Identity{ByContent: true})
			search := attempt.newPrefixSearch(c.getTable().Schema, logformat.Release020Rules, anyRejectCount)
			require.Equal(t, expectedCount, c.countParses(attempt, func() error {
				search.options.GetTimeCutoff = attempt.Options.GetTimeCutoff
				return search.run(t.Context(), 64)
			}), parameters)
		}
		result, err := c.writeAfterUpgrade(testRequest{"ignore=*", body + "}"}, Identity{ByContent: true}, c.getTableWithLegacyColumns())
		require.NoError(t, err)
		require.False(t, result.Duplicate)
	})
}

package worker

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

func TestGeneratedColumnOfTheRejectsIsNullWhereItFails(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		attempt := c.newWrite(testRequest{}, Identity{})
		_, _, err := attempt.fetchRejectsTable(t.Context(), c.getTable().Schema)
		require.NoError(t, err)
		for _, column := range []schema.Column{
			{Name: "number", Type: value.Bigint, GeneratedAs: "record::bigint"},
			{Name: "repeated", Type: value.Text, GeneratedAs: "record || record"},
		} {
			_, err := c.coordinator.AddColumn(t.Context(), rejectsTableName, column, false)
			require.NoError(t, err)
		}
		longRecord := strings.Repeat("x", batch.MaxTextBytes)
		c.requireCounts(0, formatRecords(0, 2, 0)+"7\n"+longRecord, recordCounts{stored: 2, rejected: 2})

		rejectsTable, _, err := attempt.fetchRejectsTable(t.Context(), c.getTable().Schema)
		require.NoError(t, err)
		rejects, err := logformat.NewRejectsBatch(rejectsTable.Schema, "file", time.Now(), []logformat.Reject{{Record: "7"}, {Record: longRecord}})
		require.NoError(t, err)
		load := &catalog.LoadRange{ID: catalog.GetRejectsLoadID(c.getTable().Schema.ID, "load"), EndOffset: 1, IsRejects: true}
		_, err = c.worker.WriteBatch(t.Context(), &BatchRequest{Table: rejectsTableName, Identity: Identity{Load: load}, Body: bytes.NewReader(batch.Encode(rejects))})
		require.NoError(t, err)

		extended, err := attempt.addGeneratedColumns(t.Context(), rejectsTable.Schema, rejects, true)
		require.NoError(t, err)
		generated := extended.Vectors[len(rejects.Vectors):]
		require.EqualValues(t, 7, generated[0].Numbers[0])
		require.Equal(t, "77", string(generated[1].GetText(0)))
		require.Equal(t, [][]uint32{{1}, {1}}, [][]uint32{generated[0].NullRows, generated[1].NullRows})
	})
}

func TestRetryOfStoredIDsIsADuplicateAfterDropColumn(t *testing.T) {
	for name, test := range map[string]struct {
		format                      logformat.Format
		parameters, body, newRecord string
	}{
		"CSV":                 {logformat.CSV, "", "object_id,response_bytes\na,1\nb,2\n", "c,3"},
		"CSV with quarantine": {logformat.CSV, quarantineParameter, "object_id,response_bytes\na,1\nb,2\n", "c,3"},
		"JSON":                {logformat.NDJSON, "", formatRecords(0, 2, 0), formatRecord(2, 0, false)},
		"map":                 {logformat.CSV, "map=response_bytes=size", "object_id,size\na,1\nb,2\n", "c,3"},
		"set":                 {logformat.CSV, "set=response_bytes=1", "object_id\na\nb\n", "c"},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *cluster) {
				sendBody := func(body string) (*BatchResult, error) {
					request := c.newBatchRequest(testRequest{test.parameters, body}, Identity{IDColumn: "object_id"})
					request.Shard, request.Format = "edge", test.format
					return c.worker.WriteBatch(t.Context(), request)
				}
				original, err := sendBody(test.body)
				require.NoError(t, err)
				require.NoError(t, c.coordinator.DropColumn(t.Context(), c.getTable().Schema, "response_bytes", false))

				result, err := sendBody(test.body)
				require.NoError(t, err)
				require.True(t, result.Duplicate)
				require.Equal(t, recordCounts{duplicate: 2}, getRecordCounts(result))
				_, err = sendBody(test.body + test.newRecord)
				require.Equal(t, errcode.InvalidInput, errcode.Get(err), "%v", err)
				require.EqualValues(t, original.RecordCount, c.countStoredRecords(tableName))
			})
		})
	}
}

func TestRetryOfABatchWithRejectsIsADuplicateAfterDropColumn(t *testing.T) {
	for name, badRecord := range map[string]string{"without an ID": "b,2,3", "bad in the dropped column": "b,x"} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *cluster) {
				sendBody := func(identity Identity) (*BatchResult, error) {
					request := c.newBatchRequest(testRequest{quarantineParameter, "object_id,response_bytes\na,1\n" + badRecord}, identity)
					request.Shard, request.Format = "edge"+identity.IDColumn, logformat.CSV
					return c.worker.WriteBatch(t.Context(), request)
				}
				byContent, byRecord := Identity{ByContent: true}, Identity{IDColumn: "object_id"}
				for _, identity := range []Identity{byContent, byRecord} {
					result, err := sendBody(identity)
					require.NoError(t, err)
					require.Equal(t, recordCounts{stored: 1, rejected: 1}, getRecordCounts(result))
				}
				require.NoError(t, c.coordinator.DropColumn(t.Context(), c.getTable().Schema, "response_bytes", false))

				result, err := sendBody(byContent)
				require.NoError(t, err)
				require.True(t, result.Duplicate)
				result, err = sendBody(byRecord)
				require.NoError(t, err)
				require.Equal(t, recordCounts{duplicate: 1, rejected: 1}, getRecordCounts(result))
				require.EqualValues(t, 3, c.countStoredRecords(rejectsTableName))
				badRecord += "\nc,3"
				_, err = sendBody(byRecord)
				require.ErrorContains(t, err, "response_bytes")
				require.EqualValues(t, 2, c.countStoredRecords(tableName))
				require.EqualValues(t, 3, c.countStoredRecords(rejectsTableName))
			})
		})
	}
}

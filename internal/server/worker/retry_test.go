package worker

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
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

func TestBodiesThatDifferOnlyInDiscardedFieldsAreDifferentBatches(t *testing.T) {
	for _, test := range []struct{ parameters, firstBody, secondBody string }{
		{"ignore=*", regionLine, strings.Replace(regionLine, "eu", "us", 1)},
		{"ignore=region", regionLine, strings.Replace(regionLine, "eu", "us", 1)},
		{"log_format=combined", logLine, strings.Replace(logLine, "curl", "wget", 1)},
	} {
		runCluster(t, func(t *testing.T, c *cluster) {
			for _, isDuplicate := range []bool{false, true} {
				for _, body := range []string{test.firstBody, test.secondBody} {
					require.Equal(t, isDuplicate, c.writeBatch(testRequest{test.parameters, body}, Identity{ByContent: true}).Duplicate)
				}
			}
			require.Equal(t, 2, c.countStoredRecords(tableName))
		})
	}
}

func TestRetryOfARetractedBatchNamesTheRetractionAfterAddColumn(t *testing.T) {
	for _, columnType := range []value.Type{value.Text, value.Bigint} {
		runPerIdentity(t, fmt.Sprint(columnType), func(t *testing.T, c *cluster, identity Identity) {
			request := testRequest{"ignore=*", plainLine + regionLine}
			original := c.writeBatch(request, identity)
			c.addColumn(schema.Column{Name: "region", Type: columnType})
			_, err := c.coordinator.RetractBatch(t.Context(), tableName, original.Batch)
			require.NoError(t, err)
			_, err = c.worker.WriteBatch(t.Context(), c.newBatchRequest(request, identity))
			require.Equal(t, errcode.Conflict, errcode.Get(err))
			require.ErrorContains(t, err, "which was retracted")
		})
	}
}

package logformat

import (
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

func TestBadRecordKeepsItsReadableID(t *testing.T) {
	table := &schema.Table{Name: "requests", Columns: []schema.Column{
		{ID: 1, Name: "ts", Type: value.Timestamp}, {ID: 2, Name: "response_bytes", Type: value.Bigint},
		{ID: 3, Name: "object_id", Type: value.Text}, {ID: 4, Name: "request_id", Type: value.Text},
	}}
	const layout = "log_format=$msec $request_uri $body_bytes_sent $request_id"
	recordTime := new(int64(1_700_000_000 * microsPerSecond))
	for name, test := range map[string]struct {
		contentType, parameters, body string
		expectedID                    value.Key
		expectedTime                  *int64
	}{
		"bad value before the ID":     {"application/x-ndjson", "", `{"ts": 1700000000, "response_bytes": "x", "request_id": "a"}`, "a", recordTime},
		"unknown field before the ID": {"application/x-ndjson", "", `{"other": 1, "ts": 1700000000, "request_id": "a"}`, "a", recordTime},
		"wrapper":                     {"application/x-ndjson", "", `{"request_id": "a", "events": [{"object_id": "/a"}]}`, "a", nil},
		"bad time":                    {"text/csv", "", "ts,request_id\nnever,a", "a", nil},
		"NULL ID":                     {"application/x-ndjson", "", `{"ts": 1700000000}`, "", nil},
		"empty ID":                    {"application/x-ndjson", "", `{"ts": 1700000000, "request_id": ""}`, "", nil},
		"hyphen and a bad value":      {"text/csv", "", "response_bytes,request_id\nx,-", "", nil},
		"hyphen":                      {"application/x-ndjson", "", `{"ts": 1700000000, "request_id": "-"}`, "", nil},
		"no ID field":                 {"text/csv", "", "ts,response_bytes\n1700000000,1", "", nil},
		"truncated object":            {"application/x-ndjson", "", `{"request_id": "a", "other": 1, "ts": 17`, "", nil},
		"hyphen in an access log":     {"text/plain", layout, "1700000000.000 /a 1 -", "", nil},
	} {
		t.Run(name, func(t *testing.T) {
			parameters, err := url.ParseQuery("on_error=quarantine&" + test.parameters)
			require.NoError(t, err)
			options, err := ParseOptions(parameters)
			require.NoError(t, err)
			format, err := GetBodyFormat(test.contentType, &options)
			require.NoError(t, err)
			options.IDColumn = 4
			result, err := ParseBody([]byte(test.body+"\n"), format, table, options)
			require.NoError(t, err)
			require.Zero(t, result.Batch.RowCount)
			require.Len(t, result.Rejects, 1)
			require.Equal(t, test.expectedID, result.Rejects[0].ID)
			require.Equal(t, test.expectedTime, result.Rejects[0].RecordTime)
		})
	}
}

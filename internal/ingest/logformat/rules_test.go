package logformat

import (
	"crypto/sha256"
	"fmt"
	"net/url"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

// summarizeParse returns the counts of records and rejects, and a digest of what a batch's identity covers.
func summarizeParse(format Format, body string, options Options) string {
	table := &schema.Table{Name: "requests", Columns: []schema.Column{
		{ID: 1, Name: "ts", Type: value.Timestamp},
		{ID: 2, Name: "object_id", Type: value.Text},
		{ID: 3, Name: "response_bytes", Type: value.Bigint},
		{ID: 4, Name: "customer", Type: value.Text},
		{ID: 5, Name: "seconds", Type: value.Double},
	}}
	result, err := ParseBody([]byte(body), format, table, options)
	if err != nil {
		return "error"
	}
	covered := fmt.Append(nil, result.Batch.ComputeDigest())
	for _, reject := range result.Rejects {
		covered = append(covered, reject.Record...)
	}
	return fmt.Sprintf("%d %d %.3x", result.Batch.RowCount, len(result.Rejects), sha256.Sum256(covered))
}

// The expected summaries are the results of summarizeParse in the source code of the two releases. Release 0.1.0 had no log_format.
var releaseRuleTests = []struct {
	format                   Format
	parameters, body         string
	expected020, expected010 string
}{
	{NDJSON, "", `{"response_bytes": "-"}`, "1 0 00cb80", "0 1 74a8a0"},
	{NDJSON, "", "{\"object_id\": \"\xff\"}\n" + `{"object_id": "\u0000"}` + "\n" + `{"object_id": "\ud800"}`, "3 0 8f335c", "0 3 955685"},
	{NDJSON, "", `{"object_id": "\x22"}`, "1 0 71d8dd", "0 1 5a9384"},
	{NDJSON, "", "{\"seconds\": 1}\n\x00\x00{\"seconds\": 2}\n\ufeff{\"seconds\": 3}\n\x00\n", "3 0 fe3d61", "1 3 72ce4d"},
	{NDJSON, "", `<13>Jan  1 00:00:00 host nginx: {"seconds": 1}`, "1 0 ca4ec8", "0 1 f1b1da"},
	{JSON, "", `[{"seconds": 1e-400}, {"seconds": -1e-400}, {"seconds": 1e400}]`, "0 3 1f2b66", "2 1 649281"},
	{CSV, "", "object_id,response_bytes\n/a,1\nobject_id,response_bytes\n\ufeff/b,2\n", "2 0 10f55a", "2 1 93620f"},
	{CSV, "", "object_id,customer\n/a,b\ncustomer,object_id\n", "error", "2 0 5cdb2d"},
	{CSV, "", "object_id\nobject_id\n", "0 1 226410", "1 0 4531d1"},
	{CSV, "", "object_id,customer\n/a,b\nts,seconds\n", "2 0 59a630", "2 0 59a630"},
	{CSV, "ignore=*", "object_id,a\rb\n/a,c\n", "1 0 75dcb9", "1 0 75dcb9"},
	{CSV, "date_order=mdy", "ts\n1.2.2024 10:00\n13.2.2024 10:00\n2.13.2024 10:00\n1.2.24 10:00\n2024.1.2 10:00\n1/2/2024 10:00\n", "4 2 c5aa82", "4 2 c5aa82"},
	{Combined, "log_format=$http_host $msec $request_uri $body_bytes_sent", "#a 1700000000 /a 1\n: 1700000000 /a 2\n", "1 0 3ae666", ""},
	{Combined, "log_format=$remote_user $msec $request_uri $body_bytes_sent", `"" 1700000000 /a 1`, "0 1 d02c72", ""},
	{Combined, "log_format=$msec $request_uri $body_bytes_sent $http_user_agent", "1700000000 /a 1 2 curl\n", "1 0 8a02e6", ""},
}

func TestRuleSetsReproduceEarlierReleases(t *testing.T) {
	for _, test := range releaseRuleTests {
		parameters, err := url.ParseQuery("on_error=quarantine&" + test.parameters)
		require.NoError(t, err)
		options, err := ParseOptions(parameters)
		require.NoError(t, err)
		for rules, expected := range map[RuleSet]string{Release020Rules: test.expected020, Release010Rules: test.expected010} {
			if options.Rules = rules; expected != "" {
				assert.Equal(t, expected, summarizeParse(test.format, test.body, options), "rule set %d, body %q", rules, test.body)
			}
		}
	}
}

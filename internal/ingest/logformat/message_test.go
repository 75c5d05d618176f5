package logformat

import (
	"fmt"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/shardstat/shardstat/internal/model/schema"
)

func newMessageTable() *schema.Table {
	table := &schema.Table{ID: 1, Name: "requests"}
	for index, column := range AccessLogColumns {
		column.ID = schema.ColumnID(index + 1)
		table.Columns = append(table.Columns, column)
	}
	return table
}

// parseStream parses messages in batches of at most batchSize, as a consumer does. It returns the object of each
// record, and "bad N" for each reject of message N. It stops at an error, which it returns with its message's index.
func parseStream(t require.TestingT, options MessageOptions, batchSize int, messages []string) (objects, rejects []string, err error) {
	table := newMessageTable()
	var dialect Dialect
	for start := 0; start < len(messages); {
		var values [][]byte
		for _, message := range messages[start:min(len(messages), start+batchSize)] {
			values = append(values, []byte(message))
		}
		parser, err := NewMessageParser(table, options, dialect, values)
		require.NoError(t, err)
		result, messageCount, err := parser.ParseMessages(values)
		if err != nil {
			return objects, rejects, fmt.Errorf("message %d: %w", start, err)
		}
		require.NoError(t, result.Batch.Validate(table))
		for row := range result.Batch.RowCount {
			var object []byte
			if vector := result.Batch.FindVector(table.Columns[1].ID); vector != nil {
				object = vector.GetText(row)
			}
			objects, dialect = append(objects, string(object)), parser.GetDialect()
		}
		for _, reject := range result.Rejects {
			rejects = append(rejects, fmt.Sprint("bad ", start+reject.Offset))
		}
		start += messageCount
	}
	return objects, rejects, nil
}

func TestEachMessageIsParsedByItself(t *testing.T) {
	const logLine = `192.0.2.1 - - [01/Jan/2030:00:00:00 +0000] "GET %s HTTP/1.1" 200 7`
	for name, test := range map[string]struct {
		parameters      url.Values
		format          Format
		header          string
		messages        []string
		objects, errors string
	}{
		"JSON lines": {messages: []string{`{"object_id":"a"}`, "{\"object_id\":\"b\"}\r\n\n{\"object_id\":\"c\"}\n", byteOrderMark + `{"object_id":"d"}`}, objects: "a b c d"},
		"JSON documents": {messages: []string{
			"{\n\"object_id\": \"a\"\n}", "{\"status\":1,\n\"object_id\":\"b\"}", `[{"object_id":"c"},{"object_id":"d"}]`, `{"records":[{"object_id":"e"}]}`, "[]",
		}, objects: "a b c d e"},
		"empty messages":           {messages: []string{"", " \n", `{"object_id":"a"}`, ""}, objects: "a"},
		"bad first message":        {messages: []string{"\xff\xfe\x00", `{"object_id":"a"}`}, objects: "a", errors: "bad 0"},
		"bad line of several":      {messages: []string{"{\"object_id\":\"a\"}\n{\"object_id\n{\"object_id\":\"b\"}"}, objects: "a b", errors: "bad 0"},
		"truncated array":          {messages: []string{`{"object_id":"a"}`, `[{"object_id":"x","pop":null},{"object_id":"y"}`, `{"object_id":"b"}`}, objects: "a b", errors: "bad 1"},
		"unclosed object":          {messages: []string{"{\n\"object_id\":", `{"object_id":"a"}`}, objects: "a", errors: "bad 0"},
		"record beyond 1 MiB":      {messages: []string{`{"object_id":"a"}`, `{"object_id":"` + strings.Repeat("x", MaxRecordBytes) + `"}`}, objects: "a", errors: "bad 1"},
		"message beyond limit":     {messages: []string{strings.Repeat("\n", MaxMessageBytes+1), `{"object_id":"a"}`}, objects: "a", errors: "bad 0"},
		"too many bad lines":       {messages: []string{`{"object_id":"a"}`, strings.Repeat("x\n", MaxRejects+1)}, objects: "a", errors: "bad 1"},
		"CSV":                      {header: "object_id,status", messages: []string{"a,1", "object_id,status\nb,2", "\"c\nd\",3"}, objects: "a b c\nd"},
		"unclosed CSV quote":       {header: "object_id,status", messages: []string{`"x,1`, "a,2", `y",3`}, objects: "a y\"", errors: "bad 0"},
		"W3C":                      {format: CloudFront, header: "timestamp cs-uri-stem sc-bytes", messages: []string{"1900000000\t/a\t7"}, objects: "/a"},
		"access log":               {messages: []string{"junk", fmt.Sprintf(logLine, "/a"), fmt.Sprintf("Mar 11 10:00:00 edge1 nginx[22]: "+logLine, "/b")}, objects: "/a /b", errors: "bad 0"},
		"declared layout":          {parameters: url.Values{"log_format": {"$msec $request_uri $body_bytes_sent"}}, messages: []string{"\xff\xfe", "1900000000 /a 7"}, objects: "/a", errors: "bad 0"},
		"log after empty messages": {messages: append(make([]string, 40), fmt.Sprintf(logLine, "/a")), objects: "/a"},
		"Cloudflare":               {messages: []string{`{"EdgeStartTimestamp":1900000000,"ClientRequestURI":"/a","EdgeResponseBytes":7,"RayID":"1"}`}, objects: "/a"},
		"Caddy": {parameters: url.Values{"ignore": {"*"}, "map": {"object_id=uri"}}, messages: []string{
			`{"level":"info","logger":"http.log.access","msg":"handled request","uri":"/a"}`, `{"level":"error","logger":"http.log.error","msg":"EOF","uri":"/a"}`,
		}, objects: "/a"},
	} {
		for _, batchSize := range []int{1, 100} {
			t.Run(fmt.Sprint(name, " in batches of ", batchSize), func(t *testing.T) {
				parsed, err := ParseOptions(test.parameters)
				require.NoError(t, err)
				options := MessageOptions{Options: parsed, Format: test.format, Header: test.header}
				if _, _, err := parseStream(t, options, batchSize, test.messages); test.errors == "" {
					require.NoError(t, err)
				} else {
					require.ErrorContains(t, err, strings.Replace(test.errors, "bad", "message", 1)+": ")
				}
				options.Quarantine = true
				objects, rejects, err := parseStream(t, options, batchSize, test.messages)
				require.NoError(t, err)
				assert.Equal(t, test.objects, strings.Join(objects, " "))
				assert.Equal(t, test.errors, strings.Join(rejects, " "))
			})
		}
	}
}

func TestRecordsOfMessagesDoNotDependOnTheirBatches(t *testing.T) {
	fragments := []string{`{"object_id":"a"}`, `{"object_id":"b","status":1}`, `{"object_id":"c","status":"x"}`, "\n", "[", "]", ",", "{", "}", `"`, `{"records":[`, " "}
	rapid.Check(t, func(t *rapid.T) {
		var messages []string
		for _, parts := range rapid.SliceOfN(rapid.SliceOfN(rapid.SampledFrom(fragments), 0, 5), 1, 8).Draw(t, "messages") {
			messages = append(messages, strings.Join(parts, ""))
		}
		options := MessageOptions{Options: Options{Quarantine: rapid.Bool().Draw(t, "quarantine")}, Format: NDJSON}
		describe := func(batchSize int) string { return fmt.Sprint(parseStream(t, options, batchSize, messages)) }
		require.Equal(t, describe(1), describe(len(messages)))
	})
}

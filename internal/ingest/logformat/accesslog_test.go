package logformat

import (
	"slices"
	"strings"
	"testing"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

const (
	commonLogOrigin = `192.0.2.1 - - [31/Jan/2024:20:00:00 -0400] `
	commonLogRecord = commonLogOrigin + `"GET /a?b=%20 HTTP/1.1" 200 5`
)

func TestCommonLog(t *testing.T) {
	newRow := func(object string) string { return "2024-02-01T00:00:00Z|" + object + "|5|<NULL>|200|<NULL>" }
	newCase := func(name, request, expectedObject string) parseCase {
		return parseCase{name: name, input: commonLogOrigin + `"` + request + `" 200 5 "-" "agent"`, expectedRows: newRow(expectedObject)}
	}
	runParseCases(t, Combined, requestsTable, []parseCase{
		{name: "common", input: "# comment\r\n" + commonLogRecord + "\r\n", expectedRows: newRow("/a?b=%20")},
		newCase("no protocol", "GET /a ", "/a"),
		newCase("spaces", "GET  /a b  HTTP/1.0", "/a b"),
		newCase("no request", "-", nullText),
		newCase("TLS handshake", `\x16\x03\x01`, nullText),
		newCase("unescaped quote", `GET /a"b HTTP/1.0`, `/a"b`),
		newCase("escaped imitation of the end", `GET /a\" 404 9 HTTP/1.1`, `/a\" 404 9`),
		newCase("trailing backslash", `GET /a\`, `/a\`),
		newCase("bytes that are not text", "GET /é\xe9\x00 HTTP/1.1", `/é\xE9\x00`),
		{name: "cut user agent", input: commonLogRecord + ` "-" "Mozilla`, expectedRows: newRow("/a?b=%20")},
		{name: "time in the user agent", input: commonLogRecord + ` "-" "[31/Jan/2024:20:00:00 -0400] "`, expectedRows: newRow("/a?b=%20")},
		{name: "user with spaces", input: `192.0.2.1 - a [b] - [31/Jan/2024:20:00:00 -0400] "GET /a" 200 5`, expectedRows: newRow("/a")},
		{
			name: "virtual host and no size", options: "set=pop=fra", input: "example.com:443 " + commonLogOrigin + `"GET /a HTTP/2.0" 304 -`,
			expectedRows: "2024-02-01T00:00:00Z|/a|0|example.com|304|fra",
		},
		{name: "no time", input: commonLogRecord + "\ngarbage\n", expectedError: `line 2: record "garbage" does not match the layout of the first record`},
		{name: "bad time", input: `h - - [31/Feb/2024:20:00:00 -0400] "GET /a" 200 5`, expectedError: `line 1, column "ts"`},
		{name: "bad size", input: commonLogRecord + "x", expectedError: "not followed by a status, a size"},
		{name: "missing terminator", input: commonLogRecord + ` "-" "agent"` + commonLogRecord, expectedError: "holds two records"},
	})
}

func TestCommonLogFillsOptionalColumns(t *testing.T) {
	columns := slices.Clone(AccessLogColumns[:3])
	for _, name := range []string{"client_ip", "method", "referer", "user_agent"} {
		columns = append(columns, schema.Column{Name: name, Type: value.Text})
	}
	runParseCases(t, Combined, newTable(columns...), []parseCase{{
		input:        commonLogRecord + ` "http://r/" "a \"b\"" 0.003` + "\n" + commonLogRecord + "\n",
		expectedRows: `2024-02-01T00:00:00Z|/a?b=%20|5|192.0.2.1|GET|http://r/|a \"b\"` + "\n2024-02-01T00:00:00Z|/a?b=%20|5|192.0.2.1|GET|<NULL>|<NULL>",
	}})
	runParseCases(t, Common, pairTable, []parseCase{
		{name: "missing column", input: commonLogRecord, expectedError: `field "ts" matches no column`},
		{name: "mapped", options: "ignore=ts&map=size=response_bytes", input: commonLogRecord, expectedRows: "/a?b=%20|5"},
	})
}

func TestCloudFront(t *testing.T) {
	const header = "#Version: 1.0\n#Fields: date time x-edge-location sc-bytes cs(Host) cs-uri-stem sc-status cs-uri-query x-host-header\n"
	const record = "2024-01-31\t23:59:59\tFRA53\t376\td1.cloudfront.net\t/a\t302\tb=1\texample.com\n"
	const row = "2024-01-31T23:59:59Z|/a?b=1|376|example.com|302|FRA53"
	runParseCases(t, CloudFront, requestsTable, []parseCase{
		{name: "concatenated files", options: "time_zone=Asia/Tokyo", input: header + record + header + record, expectedRows: row + "\n" + row},
		{
			name: "other fields", input: "#Fields: cs-uri-stem cs-uri-query timestamp(ms) sc-bytes\n/a\t-\t1706745599123\t-\n",
			expectedRows: "2024-01-31T23:59:59.123Z|/a|<NULL>|<NULL>|<NULL>|<NULL>",
		},
		{
			name:         "mapped field",
			options:      "map=customer=cs(Host)",
			input:        header + record,
			expectedRows: "2024-01-31T23:59:59Z|/a?b=1|376|d1.cloudfront.net|302|FRA53",
		},
		{
			name:          "changed fields",
			options:       "on_error=quarantine",
			input:         header + record + "#Fields: date\n",
			expectedError: "line 4: this #Fields: line differs",
		},
		{name: "no time", input: "#Fields: date cs-uri-stem sc-bytes\n", expectedError: "date and time"},
		{name: "no size", options: "ignore=*", input: "#Fields: date time cs-uri-stem\n", expectedError: "expected sc-bytes"},
		{name: "no object", input: "#Fields: date time sc-bytes\n", expectedError: "expected cs-uri-stem"},
		{name: "trailing space", input: header + strings.Replace(record, "\n", " \n", 1), expectedRows: row},
		{name: "IIS", input: "#Software: IIS\r\n" + header + strings.ReplaceAll(record, "\t", " "), expectedRows: row},
		{
			name: "Akamai", options: "map=object_id=cs-uri", input: "#Fields: date time cs-uri sc-bytes\n2024-01-31\t23:59:59\t/h/a\t1\n",
			expectedRows: "2024-01-31T23:59:59Z|/h/a|1|<NULL>|<NULL>|<NULL>",
		},
		{
			name: "JSON", input: `{"date":"2024-01-31","time":"23:59:59","sc-bytes":"1","cs-uri-stem":"/a","cs-uri-query":"-","x-host-header":"h"}`,
			expectedRows: "2024-01-31T23:59:59Z|/a|1|h|<NULL>|<NULL>",
		},
		{name: "JSON without time", input: `{"date":"2024-01-31","sc-bytes":"1","cs-uri-stem":"/a"}`, expectedError: "date and time"},
		{name: "no fields", input: record, expectedError: "line 1: expected CloudFront's #Fields:"},
		{name: "short record", input: header + "2024-01-31\t23:59:59\n", expectedError: "line 3: record"},
	})
}

func TestCloudflare(t *testing.T) {
	runParseCases(t, Cloudflare, requestsTable, []parseCase{
		{
			name: "preferred fields",
			input: `{"EdgeEndTimestamp":1712790001000000000,"EdgeStartTimestamp":1712790000100000999,"ClientRequestPath":"/a","ClientRequestURI":"/a?b\u0000",` +
				`"EdgeResponseBytes":9,"EdgeResponseBodyBytes":1,"ClientRequestHost":"h","EdgeResponseStatus":200,"EdgeColoCode":"SEA","EdgeColoID":7,"Rules":[]}`,
			expectedRows: `2024-04-10T23:00:00.1Z|/a?b\x00|9|h|200|SEA`,
		},
		{
			name: "fallback fields", input: `{"EdgeEndTimestamp":"2024-04-10T23:00:00Z","ClientRequestPath":"/a","EdgeResponseBodyBytes":null,"EdgeColoID":7}`,
			expectedRows: "2024-04-10T23:00:00Z|/a|<NULL>|<NULL>|<NULL>|7",
		},
		{name: "no size", options: "ignore=*", input: `{"EdgeEndTimestamp":1712790001,"ClientRequestURI":"/a"}`, expectedError: "expected EdgeResponseBytes"},
		{name: "no time", input: `{"EdgeResponseBytes":1,"ClientRequestURI":"/a"}`, expectedError: "expected EdgeStartTimestamp"},
		{name: "no object", input: `{"EdgeEndTimestamp":1712790001,"EdgeResponseBytes":1}`, expectedError: "expected ClientRequestURI"},
		{
			name: "path, and size waived", options: "map=object_id=path&ignore=response_bytes", input: `{"EdgeEndTimestamp":1712790000,"ClientRequestURI":"/a?b"}`,
			expectedRows: "2024-04-10T23:00:00Z|/a|<NULL>|<NULL>|<NULL>|<NULL>",
		},
		{name: "another log", input: `{"uri":"/a"}`, expectedError: "line 1: no field of"},
	})
}

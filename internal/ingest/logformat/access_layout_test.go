package logformat

import (
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

const (
	// recordEnd is a combined record without the fields before the time.
	recordEnd = ` [01/Mar/2024:10:00:00 +0000] "GET /a?b HTTP/1.1" 200 5 "-" "curl/8"` + "\n"
	rowStart  = "2024-03-01T10:00:00Z|/a?b|5|"
)

func formatRows(customers ...string) string {
	rows := make([]string, len(customers))
	for index, customer := range customers {
		rows[index] = rowStart + customer + "|200|" + nullText
	}
	return strings.Join(rows, "\n")
}

func formatRecords(origins ...string) string { return strings.Join(origins, recordEnd) + recordEnd }

func declareFormat(format string) string { return "log_format=" + url.QueryEscape(format) }

func TestFirstRecordDecidesTheLayout(t *testing.T) {
	runParseCases(t, Combined, requestsTable, []parseCase{
		{
			name: "forwarded lists", input: formatRecords("192.0.2.1, 10.0.0.9 - -", "192.0.2.1 - -", "a, b, c - -"),
			expectedRows: formatRows(nullText, nullText, nullText),
		},
		{
			name: "host with any client", input: formatRecords("shop.example - - -", "shop.example:443 a, b - -", "192.0.2.9 ::1 - bob"),
			expectedRows: formatRows("shop.example", "shop.example", "192.0.2.9"),
		},
		{name: "NUL padding", input: formatRecords("\x00\x00h:80 ::1 - -", "\x00h ::1 - -"), expectedRows: formatRows("h", "h")},
		{name: "syslog", input: formatRecords("Mar  1 10:00:00 edge nginx: h ::1 - -"), expectedRows: formatRows("h")},
		{name: "host appears", input: formatRecords("192.0.2.1 - -", "shop.example 192.0.2.1 - -"), expectedError: "line 2: record"},
		{name: "host appears without client", input: formatRecords("192.0.2.1 - -", "shop.example - - -"), expectedError: "--log-format"},
		{name: "host disappears", input: formatRecords("shop.example 192.0.2.1 - -", "192.0.2.1 - -"), expectedError: "line 2: record"},
		{name: "list instead of host", input: formatRecords("h ::1 - -", "192.0.2.1, 10.0.0.9 - -"), expectedError: "line 2: record"},
		{name: "peer address", input: "#\n" + formatRecords("10.0.0.9 192.0.2.1 - -"), expectedError: "line 2: the layout of"},
		{name: "IPv6 peer address", input: formatRecords("2001:db8::1 192.0.2.1 - -"), expectedError: "could be the host, a proxy or the client"},
		{name: "peer address and port", input: formatRecords("10.0.0.9:51234 192.0.2.1 - -"), expectedError: "--log-format"},
		{name: "host without ident", input: formatRecords("shop.example 192.0.2.1 -"), expectedError: "--log-format"},
		{name: "three numbers", input: commonLogRecord + ` 7 "-" "curl/8"`, expectedError: "--log-format"},
	})
}

func TestDeclaredLayouts(t *testing.T) {
	const nginxEnd = ` [$time_local] "$request" $status $body_bytes_sent "$http_referer" "$http_user_agent"`
	row := formatRows("h")
	newCase := func(name, format, input string) parseCase {
		return parseCase{name: name, options: declareFormat(format), input: input, expectedRows: row}
	}
	runParseCases(t, Combined, requestsTable, []parseCase{
		newCase("lists", "$http_x_forwarded_for $host $upstream_addr"+nginxEnd, formatRecords("a, b h c:80, d:80 : e:80")),
		newCase("predefined", "vhost_combined", formatRecords("h:443 ::1 - -")),
		newCase("nginx statement", "log_format main '$host'\n    '"+nginxEnd+"';", formatRecords("h")),
		newCase("Apache statement", `LogFormat "%{Host}i %t \"%r\" %>s %O \"%{Referer}i\" \"%{User-agent}i\"" x`, formatRecords("h:80")),
		newCase("cut user agent", "$host"+nginxEnd, "h"+recordEnd[:len(recordEnd)-3]),
		newCase("tabs", `$msec\t$http_user_agent\t$host\t$uri$is_args$args\t$bytes_sent\t$status`, "1709287200.000\ta b\th\t/a?b\t5\t200"),
		newCase("URL", "$time_iso8601|$scheme://${host}$request_uri|$status|$bytes_sent", "2024-03-01T11:00:00+01:00|https://h/a?b|200|5"),
		newCase("strftime", "[%{%d/%b/%Y %T}t.%{msec_frac}t %{%z}t] %V %U%q %s %B", "[01/Mar/2024 10:00:00.000 +0000] h /a?b 200 5"),
		{name: "extra field", options: declareFormat("$host" + nginxEnd), input: "h" + strings.TrimSpace(recordEnd) + ` "x"`, expectedError: "line 1"},
		{name: "other layout", options: declareFormat("combined"), input: formatRecords("h ::1 - -")[:40], expectedError: "does not match --log-format"},
		{name: "no size", options: declareFormat("$msec $request_uri"), expectedError: "expected body_bytes_sent, or bytes_sent"},
		{name: "date only", options: declareFormat("%{%F}t %U %b"), expectedError: `no field for column "ts"`},
		{name: "unknown field", options: declareFormat("combined") + "&map=pop=edge", expectedError: `--map fills column "pop" from field "edge"`},
	})
}

func TestAnyFieldFillsAColumn(t *testing.T) {
	table := newTable(append(slices.Clone(AccessLogColumns[:requiredColumnCount]),
		schema.Column{Name: "path", Type: value.Text}, schema.Column{Name: "query", Type: value.Text},
		schema.Column{Name: "request_time", Type: value.Double}, schema.Column{Name: "cache", Type: value.Text})...)
	runParseCases(t, Combined, table, []parseCase{
		{
			name: "nginx", options: declareFormat(`$msec "$request" $bytes_sent rt=$request_time $upstream_cache_status`) + "&map=cache=$upstream_cache_status",
			input: `1709287200 "GET /a?b HTTP/2.0" 5 rt=0.250 HIT`, expectedRows: rowStart + "/a|b|0.25|HIT",
		},
		{
			name: "Apache", options: declareFormat(`%{sec}t %D "%r" %b %{X-Cache}o`) + "&map=cache=" + url.QueryEscape("%{X-Cache}o"),
			input: `1709287200 561 "GET /a?b HTTP/2.0" 5 -`, expectedRows: rowStart + "/a|b|0.000561|" + nullText,
		},
		{name: "detected", options: "map=object_id=path", input: formatRecords("::1 - -"), expectedRows: "2024-03-01T10:00:00Z|/a|5|/a|b|<NULL>|<NULL>"},
	})
}

// The values that a client chooses, escaped as Apache does, never change the customer or the size.
func TestClientValuesStayInTheirFields(t *testing.T) {
	escaper := strings.NewReplacer(`"`, `\"`, `\`, `\\`)
	token := rapid.SampledFrom([]string{" ", "-", `"`, `\`, "200", "a", ",", "[", "]", "other.example"})
	rapid.Check(t, func(t *rapid.T) {
		draw := func() string { return escaper.Replace(strings.Join(rapid.SliceOf(token).Draw(t, "tokens"), "")) }
		line := "h 192.0.2.1 - u" + draw() + ` [01/Mar/2024:10:00:00 +0000] "GET /` + draw() + `" 200 5 "` + draw() + `" "` + draw() + `"`
		layout, err := parseLayout("%v " + formatByName["combined"])
		require.NoError(t, err)
		for _, options := range []Options{{}, {layout: layout}} {
			result, err := ParseBody([]byte(line), Combined, requestsTable, options)
			require.NoError(t, err)
			require.Equal(t, []int64{5}, result.Batch.FindVector(3).Numbers)
			require.Equal(t, "h", string(result.Batch.FindVector(4).GetText(0)))
		}
	})
}

func TestRepeatedCSVHeader(t *testing.T) {
	const part = "object_id,size\n/a,1\n"
	runParseCases(t, CSV, pairTable, []parseCase{
		{name: "concatenated files", input: part + part + "\ufeff\"Object ID\",Size\r\n/b,2\n", expectedRows: "/a|1\n/a|1\n/b|2"},
		{name: "other order", options: "on_error=quarantine", input: part + "size,object_id\n", expectedError: "line 3: this header has another order"},
		{name: "one column", input: "object_id\n/a\nobject_id\n", expectedError: "line 3: \"object_id\" could be a repeated header"},
	})
}

func TestCheckMappedFieldsNamesTheAbsentField(t *testing.T) {
	head := []byte(`{"object_id":"/a","bytes":1}`)
	_, err := NewParser(NDJSON, pairTable, parseQuery(t, "map=size=byte&ignore=*"), head)
	require.ErrorContains(t, err, `from field "byte"`)
}

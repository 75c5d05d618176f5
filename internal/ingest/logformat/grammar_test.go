package logformat

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

// sampleField is a variable of a layout, with values that nginx or HAProxy log for it.
type sampleField struct {
	name   string
	values []string
	// isFreeText is set if a value can contain any separator, so that the field is always quoted.
	isFreeText bool
}

var sampleFields = []sampleField{
	{name: "msec", values: []string{"1709287200.250"}},
	{name: "host", values: []string{"shop.example", "news"}},
	{name: "remote_addr", values: []string{"192.0.2.1", "2001:db8::1"}},
	{name: "status", values: []string{"200", "-1"}},
	{name: "bytes_sent", values: []string{"512", "0", "+77"}},
	{name: "request_time", values: []string{"0.250", "3"}},
	{name: "upstream_cache_status", values: []string{"HIT", "-"}},
	{name: "edge", values: []string{"fra1", "17"}},
	{name: "request", values: []string{"GET /a HTTP/1.1", "GET /a?b|404;9 HTTP/2.0", "-"}, isFreeText: true},
	{name: "http_user_agent", values: []string{"Mozilla/5.0 (X11; Linux) 200 5", "-"}, isFreeText: true},
}

// TestNoFieldAbsorbsAnother writes a line of a random layout, which must give its values, also if it is padded. With a further or a missing field it must be a bad record.
func TestNoFieldAbsorbsAnother(t *testing.T) {
	var columns []schema.Column
	for _, field := range sampleFields {
		columns = append(columns, schema.Column{Name: field.name, Type: value.Text})
	}
	table := newTable(columns...)
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 0))
		separator := []string{" ", " ", "\t", "|", ";", " | "}[random.IntN(6)]
		drawText := func(field sampleField) (directive, text, stored string) {
			stored = field.values[random.IntN(len(field.values))]
			quote := ""
			if field.isFreeText || random.IntN(5) == 0 {
				quote = `"`
			}
			if text = quote + stored + quote; stored == "-" {
				stored = nullText
			}
			return quote + "$" + field.name + quote, text, stored
		}
		var directives, texts []string
		expected := make([]string, len(sampleFields))
		for _, index := range random.Perm(len(sampleFields)) {
			directive, text, stored := drawText(sampleFields[index])
			directives, texts, expected[index] = append(directives, directive), append(texts, text), stored
		}
		format := strings.Join(directives, separator)
		options := parseQuery(t, "ignore=*&"+declareFormat(format))
		parseLine := func(texts []string) (Result, string, error) {
			line := strings.Join(texts, separator)
			result, err := ParseBody([]byte(line+"\n"), Combined, table, options)
			return result, fmt.Sprintf("seed %d, format %q, line %q", seed, format, line), err
		}

		position, padded := random.IntN(len(texts)), slices.Clone(texts)
		if strings.Contains(separator, " ") {
			padded[position] = "   " + padded[position]
		}
		for _, valid := range [][]string{texts, padded} {
			result, description, err := parseLine(valid)
			require.NoError(t, err, description)
			require.Equal(t, []string{strings.Join(expected, "|")}, listRows(t, table, result.Batch), description)
		}

		_, further, _ := drawText(sampleFields[random.IntN(len(sampleFields))])
		for _, invalid := range [][]string{
			slices.Insert(slices.Clone(texts), random.IntN(len(texts)+1), further),
			slices.Delete(slices.Clone(texts), position, position+1),
		} {
			_, description, err := parseLine(invalid)
			require.Error(t, err, description)
		}
	}
}

func TestLineThatDoesNotFitItsLayoutIsABadRecord(t *testing.T) {
	const request = ` [01/Mar/2024:10:00:00 +0000] "GET /a?b HTTP/1.1" `
	apache := declareFormat(`%v %{X-Forwarded-For}i %l %u %t "%r" %>s %b`)
	runParseCases(t, Combined, requestsTable, []parseCase{
		{name: "later numbers", input: formatRecords("::1 - -") + "::1 - -" + request + `x 0 "" "" 491 556 "web"`, expectedError: "expected $status"},
		{name: "port as status", input: formatRecords("::1 - -") + "::1 - -" + request + `49152 556`, expectedError: "expected $status"},
		{name: "prefix of Docker Compose", options: apache, input: "web-1  | h ::1 - -" + request + "200 5", expectedError: "includes other fields"},
		{name: "further host", options: apache, input: "edge h ::1 - -" + request + "200 5", expectedError: "includes other fields"},
		{name: "prefix of grep", input: formatRecords("access.log:h:443 ::1 - -"), expectedError: "--log-format"},
		{name: "time of day as host", input: formatRecords("10:00:00 ::1 - -"), expectedError: "--log-format"},
		{name: "number after a URL", options: declareFormat("$msec $request_uri $status $bytes_sent"), input: "1709287200 /a 200 512 7", expectedError: "$request_uri"},
		{name: "number after a path", options: declareFormat("%{sec}t %U %s %b"), input: "1709287200 /a 200 512 7", expectedError: "%U"},
		{name: "number after a request", options: declareFormat("$msec $request $status $bytes_sent"), input: "1709287200 GET /a HTTP/1.1 200 512 7", expectedError: "$request"},
		{name: "another time", options: declareFormat("[$time_local] $uri $bytes_sent"), input: "[01.03.2024 10:00:00] /a 5", expectedError: "$time_local"},
		{name: "further brackets", options: declareFormat("$msec [$pool] $uri $bytes_sent"), input: "1709287200 [a] [b] /a 5", expectedError: "does not match"},
		{name: "word before a URL", options: declareFormat("$msec|$request_uri|$bytes_sent"), input: "1709287200|h|/a|5", expectedError: "$request_uri"},
		{name: "word before a request", options: declareFormat("$msec $request $bytes_sent"), input: "1709287200 h GET /a HTTP/1.1 5", expectedError: "$request"},
		{
			name: "upstream lists", options: declareFormat(`$msec $request_uri $status $bytes_sent [$pool] [$other_pool] $upstream_addr $upstream_status $host`),
			input: "1709287200 /a?b 200 5 [p] [] [::1]:80, 192.0.2.1:80 : b:80 502, 404 : 200 h", expectedRows: formatRows("h"),
		},
		{
			name: "host without a path", options: declareFormat("$msec $scheme://$host$request_uri $status $bytes_sent $sent_http_content_type"),
			input: "1709287200 http://my-shop- 400 5 text/html", expectedRows: "2024-03-01T10:00:00Z|<NULL>|5|my-shop|400|<NULL>",
		},
		{
			name: "host without a path field", options: declareFormat("$msec $host$request_uri $bytes_sent"), input: "1709287200 my-shop 5", expectedError: "$host",
		},
		{name: "path with a space", options: declareFormat("%{sec}t %U%q %s %b"), input: "1709287200 /a b 200 5", expectedRows: "2024-03-01T10:00:00Z|/a b|5|<NULL>|200|<NULL>"},
		{name: "HAProxy", input: "::1 - -" + request + `-1 +5 "" "" 491 556 "web" `, expectedRows: rowStart + "<NULL>|-1|<NULL>"},
		{name: "quote before the protocol", input: `::1 - - [01/Mar/2024:10:00:00 +0000] "GET /a" HTTP/1.0" 200 5`, expectedRows: `2024-03-01T10:00:00Z|/a"|5|<NULL>|200|<NULL>`},
	})
}

func TestPaddingAndEmptyValues(t *testing.T) {
	const emptyFirst = "$msec $request_uri $bytes_sent $status $host $http_user_agent"
	runParseCases(t, Combined, requestsTable, []parseCase{
		{
			name: "Squid", options: declareFormat("$msec $elapsed $remote_addr $cache/$status $bytes_sent $request_method $request_uri $remote_user $peer $type"),
			input: "1709287200.000     12 192.0.2.1 TCP_MISS/200 5 GET /a?b - HIER_NONE/- text/html", expectedRows: formatRows(nullText),
		},
		{name: "aligned columns", options: declareFormat("$msec|$host|$request_uri|$status|$bytes_sent"), input: "1709287200|h   |/a?b| 200|    5", expectedRows: formatRows("h")},
		{name: "empty value", options: declareFormat(emptyFirst), input: "1709287200 /a?b 5 200  curl", expectedRows: formatRows(nullText)},
		{name: "empty value or padding", options: declareFormat(emptyFirst), input: "1709287200 /a?b 5 200  Mozilla (X11)", expectedError: "several values of $host"},
		{
			name: "server that writes empty values", options: declareFormat("log_format main escape=json '" + emptyFirst + "';"),
			input: "1709287200 /a?b 5 200  Mozilla (X11)", expectedRows: formatRows(nullText),
		},
	})
}

func TestHeadersBeforeALine(t *testing.T) {
	apache := declareFormat(`%v %{X-Forwarded-For}i %l %u %t "%r" %>s %b "%{Referer}i" "%{User-Agent}i"`)
	for _, header := range []string{
		"Mar  1 10:00:00 edge1 httpd[22]: ", "Mar 01 10:00:00.123456 edge1 local0.info httpd@a[22]: ", "<134>Mar 11 10:00:00 haproxy[1]: ",
		"2024-03-01T10:00:00.5+01:00 edge1 httpd:  ", `91 <134>1 2024-03-01T10:00:00Z edge1 httpd 22 - [a b="\]"] `, "2024-03-01T10:00:00.123456789Z stdout F ",
	} {
		runParseCases(t, Combined, requestsTable, []parseCase{
			{name: "declared", options: apache, input: formatRecords("h ::1 - -", header+"h ::1 - -"), expectedRows: formatRows("h", "h")},
			{name: "detected", input: formatRecords(header+"h ::1 - -", "h ::1 - -"), expectedRows: formatRows("h", "h")},
			{
				name: "time first", options: declareFormat(`$time_iso8601 $host $remote_user "$request" $status $bytes_sent`),
				input: header + `2024-03-01T10:00:00Z h - "GET /a?b HTTP/1.1" 200 5`, expectedRows: formatRows("h"),
			},
			{name: "unknown variable first", options: declareFormat("$edge $msec $host $request_uri $status $bytes_sent"), input: header + "e 1709287200 h /a?b 200 5", expectedRows: formatRows("h")},
		})
	}
	const timePrefix, syslog = "2024-03-01T11:00:00.1+01:00 ", "Mar  1 10:00:00 edge1 httpd: "
	folded := func(count, origin string) string {
		return syslog + "message repeated " + count + " times: [ " + strings.TrimSpace(formatRecords(origin)) + "]\n"
	}
	runParseCases(t, Combined, requestsTable, []parseCase{
		{name: "time prefix", input: formatRecords(timePrefix + "::1 - -"), expectedRows: formatRows(nullText)},
		{name: "time prefix and a name", input: formatRecords(timePrefix + "edge1 ::1 - -"), expectedError: "timestamp prefix"},
		{name: "no tag", options: apache, input: formatRecords("Mar 11 10:00:00 edge1 h ::1 - -"), expectedError: "without a tag"},
		{
			name: "declared header", options: declareFormat("$month $day $clock $machine $tag $msec $host $request_uri $status $bytes_sent"),
			input: syslog + "1709287200 h /a?b 200 5", expectedRows: formatRows("h"),
		},
		{
			name: "imitated header", options: declareFormat("$http_x_forwarded_for $host $remote_user $msec $uri $bytes_sent"),
			input: "- h - 1709287200 /a 5\n" + syslog + "h other.example u 1709287200 /a 5", expectedError: "line 2",
		},
		{name: "repeated message", input: folded("3", "h ::1 - -"), expectedRows: formatRows("h", "h", "h")},
		{name: "truncated repeated message", options: apache, input: folded("3", "h ::1 - "+strings.Repeat("u", maxRepeatedBytes)), expectedError: "is truncated"},
		{name: "too many repeats", options: apache, input: folded("10001", "h ::1 - -"), expectedError: "more than 10000 times"},
		{name: "unnamed repeated message", options: apache, input: "Mar  1 10:00:00 edge1 httpd: last message repeated 2 times", expectedError: "repeated records"},
	})
	runParseCases(t, NDJSON, pairTable, []parseCase{
		{name: "JSON", input: timePrefix + `{"size": 1}` + "\n" + syslog + `message repeated 2 times: [ {"size":2}]`, expectedRows: "<NULL>|1\n<NULL>|2\n<NULL>|2"},
	})
}

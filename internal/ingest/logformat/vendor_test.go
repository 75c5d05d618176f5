package logformat

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

func newTextTable(names ...string) *schema.Table {
	columns := make([]schema.Column, len(names))
	for index, name := range names {
		columns[index] = schema.Column{Name: name, Type: value.Text}
	}
	return newTable(columns...)
}

func TestOnlyAHostFieldIsCanonical(t *testing.T) {
	const host, canonical = "SHOP.example.:8443", "shop.example"
	for _, testCase := range []struct {
		format                   Format
		options, input, expected string
	}{
		{Combined, "", formatRecords(host + " ::1 - -"), canonical},
		{Combined, declareFormat("$http_host $uri"), host + " /a", canonical},
		{Combined, declareFormat("%v %{Host}i") + "&map=customer=server_name", host + " other", canonical},
		{Combined, declareFormat("$request_uri"), "https://user@" + host + "/a", canonical},
		{CloudFront, "", "#Fields: cs-host\n" + host, canonical},
		{CloudFront, "", `{"x-host-header":"` + host + `"}`, canonical},
		{Cloudflare, "", `{"ClientRequestHost":"` + host + `"}`, canonical},
		{NDJSON, "map=customer=request.host", `{"request":{"host":"` + host + `"}}`, canonical},
		{NDJSON, "map=customer=reqHost", `{"reqHost":"` + host + `"}`, canonical},
		{NDJSON, "map=customer=host", `{"host":"` + host + `"}`, canonical},
		{NDJSON, "map=customer=authority", `{"authority":"` + host + `"}`, canonical},
		{Combined, declareFormat("%{X-Forwarded-Host}i %U") + "&map=customer=http_x_forwarded_host", host + " /a", canonical},
		{Combined, "", formatRecords(host+" ::1 - -", ":8443 ::1 - -"), canonical + "\n" + nullText},
		{NDJSON, "", `{"customer":"` + host + `"}`, host},
		{CSV, "map=customer=cs-host", "cs-host\n" + host, host},
		{Combined, "set=customer=" + host, formatRecords("h ::1 - -"), host},
		{Combined, declareFormat("$tenant $uri") + "&map=customer=tenant", host + " /a", host},
	} {
		runParseCases(t, testCase.format, newTextTable("customer"), []parseCase{{options: "ignore=*&" + testCase.options, input: testCase.input, expectedRows: testCase.expected}})
	}
}

func TestVendorDefinitions(t *testing.T) {
	runParseCases(t, Combined, newTextTable("object_id", "customer", "path", "query"), []parseCase{
		{
			name: "absolute targets", options: "ignore=*&" + declareFormat("$request_uri"), input: "https://h/a?b\nhttp://h?b\n/a?u=http://x/\nh:443",
			expectedRows: "https://h/a?b|h|/a|b\nhttp://h?b|h|/|b\n/a?u=http://x/|<NULL>|/a|u=http://x/\nh:443|<NULL>|h:443|<NULL>",
		},
		{name: "host field", options: "ignore=*&" + declareFormat("$host $request_uri"), input: "- http://h/a", expectedRows: "http://h/a|<NULL>|/a|<NULL>"},
		{name: "separate query", options: "ignore=*&" + declareFormat("$uri $args"), input: "/a b=1", expectedRows: "/a|<NULL>|/a|b=1"},
		{name: "separate %q", options: "ignore=*&" + declareFormat(`"%U" "%q"`), input: `"/a" "?b=1"` + "\n" + `"/c" ""`, expectedRows: "/a|<NULL>|/a|b=1\n/c|<NULL>|/c|<NULL>"},
	})
	sizeTable := newTable(AccessLogColumns[2])
	for format, expected := range map[string]string{"%b": "0", "%200b": nullText, "%O": nullText} {
		runParseCases(t, Combined, sizeTable, []parseCase{{name: format, options: "ignore=*&" + declareFormat(format), input: "-", expectedRows: expected}})
	}
	const fields = "#Fields: cs-uri cs(Referer) cs(User-Agent) cs-host\n"
	runParseCases(t, CloudFront, newTextTable("object_id", "customer", "referer", "user_agent"), []parseCase{
		{
			name: "real-time", options: "ignore=*", expectedRows: "/a?v=1|h|r|u",
			input: `{"cs-host":"h","x-host-header":"d.cloudfront.net","cs-uri-stem":"/a?v=1","cs-uri-query":"v=1","cs-referer":"r","cs-user-agent":"u"}`,
		},
		{name: "quoted with tabs", options: "ignore=*", input: fields + "/a\t\"-\"\t\"a \"\"b\"\"\"\th", expectedRows: `/a|h|<NULL>|a "b"`},
		{name: "quoted with spaces", options: "ignore=*", input: fields + `/a   "" "a ""b"" c" h`, expectedRows: `/a|h|<NULL>|a "b" c`},
		{name: "missing field", options: "ignore=*", input: fields + `/a "a b" h`, expectedError: "has 3 fields"},
		{name: "IIS", options: "ignore=*", input: "#Software: Microsoft Internet Information Services 10.0\n" + fields + `/a "r u" h`, expectedRows: `/a|h|"r|u"`},
		{name: "decoded stem", options: "ignore=*", input: "#Software: Microsoft\n#Fields: cs-uri-stem cs-uri-query\n/a?b c", expectedRows: "/a?b?c|<NULL>|<NULL>|<NULL>"},
	})
}

func TestMostPreciseDirectiveFillsAColumn(t *testing.T) {
	for _, testCase := range []struct {
		column                  string
		columnType              value.Type
		format, input, expected string
	}{
		{"status", value.Bigint, "%s %>s", "302 404", "404"},
		{"request_time", value.Double, "%T/%D", "1/1250000", "1.25"},
		{"request_time", value.Real, "%T %{ms}T", "0 12.5", "0.0125"},
		{"request_time", value.Double, "%{ms}T", "-\n-1", nullText + "\n-1"},
		{"request_time", value.Bigint, "%T/%D", "1/1250000", "1"},
	} {
		runParseCases(t, Combined, newTable(schema.Column{Name: testCase.column, Type: testCase.columnType}), []parseCase{
			{name: testCase.format, options: "ignore=*&" + declareFormat(testCase.format), input: testCase.input, expectedRows: testCase.expected},
		})
	}
}

func TestAddressMayBeEmptyButIdentMayNot(t *testing.T) {
	options := "ignore=*&" + declareFormat("combined")
	runParseCases(t, Combined, newTextTable("client_ip"), []parseCase{
		{name: "Unix socket", options: options, input: formatRecords(" - -"), expectedRows: nullText},
		{name: "padded address", options: options, input: formatRecords("  ::1   - -"), expectedRows: "::1"},
		{name: "port", options: options, input: formatRecords("192.0.2.1:5000 - -"), expectedRows: "192.0.2.1:5000"},
		{name: "IPv6 with a port", options: options, input: formatRecords("[2001:db8::1]:5000 - -"), expectedRows: "[2001:db8::1]:5000"},
		{name: "list with IPv6", options: options, input: formatRecords("192.0.2.1,2001:db8::1 - -"), expectedRows: "192.0.2.1,2001:db8::1"},
		{name: "prefix of grep", options: options, input: formatRecords("access.log.1:192.0.2.1 - -"), expectedError: "expected %h (an address)"},
		{name: "short host name with a port", options: options, input: formatRecords("web:5000 - -"), expectedRows: "web:5000"},
		{name: "masked IPv6", options: options, input: formatRecords("xxxx:xxxx::1 - -"), expectedRows: "xxxx:xxxx::1"},
		{name: "short prefix of grep", options: options, input: formatRecords("log:192.0.2.1 - -"), expectedError: "expected %h (an address)"},
		{name: "hexadecimal prefix of grep", options: options, input: formatRecords("a1:192.0.2.1:5000 - -"), expectedError: "expected %h (an address)"},
		{name: "short prefix of grep before IPv6", options: options, input: formatRecords("log:2001:db8::1 - -"), expectedError: "expected %h (an address)"},
		{name: "prefix of grep before IPv6", options: options, input: formatRecords("/var/log/access_log:::1 - -"), expectedError: "expected %h (an address)"},
		{name: "prefix of grep without a layout", options: "ignore=*", input: formatRecords("access.log:192.0.2.1 - -"), expectedError: "as grep writes"},
		{name: "Docker Compose prefix", options: options, input: formatRecords("web-1  | 192.0.2.1 - -"), expectedError: "includes other fields"},
	})
}

func TestCaddyEntriesOfOtherLoggersAreNoRequests(t *testing.T) {
	const request = `"request":{"uri":"/a"},"status":502`
	log := strings.Join([]string{
		`{"level":"info","ts":1709287200,"msg":"serving initial configuration"}`,
		`{"level":"info","ts":1709287200,"logger":"tls.obtain","msg":"lock acquired"}`,
		`{"level":"error","ts":1709287200,"logger":"http.log.error.log0","msg":"connection refused",` + request + `}`,
		`{"level":"debug","ts":1709287200,"logger":"http.handlers.reverse_proxy","msg":"upstream roundtrip",` + request + `}`,
		`{"level":"error","ts":1709287200,"logger":"http.log.access.log0","msg":"handled request",` + request + `,"size":0}`,
	}, "\n")
	const options = "ignore=*&map=object_id=request.uri"
	runParseCases(t, NDJSON, pairTable, []parseCase{
		{name: "Caddy", options: options, input: log, expectedRows: "/a|0"},
		{name: "another program", options: options, input: `{"level":"info","logger":"api","msg":"done",` + request + `}`, expectedRows: "/a|<NULL>"},
		{name: "misspelled field", options: options + "x", input: log, expectedError: "line 5: the record has no field"},
	})
	runParseCases(t, NDJSON, newTextTable("object_id", "customer"), []parseCase{
		{name: "request without a host", options: "ignore=*,customer&map=customer=request.host", input: `{"level":"info","msg":"done","object_id":"/a"}`, expectedRows: "/a|<NULL>"},
	})
	runParseCases(t, NDJSON, newTextTable("amount", "trace"), []parseCase{
		{name: "entry without a request", options: "ignore=*,trace&map=trace=request.id", input: `{"level":"info","msg":"done","amount":1}`, expectedRows: "1|<NULL>"},
	})
	runParseCases(t, NDJSON, newTextTable("status"), []parseCase{{name: "no mapping", options: "ignore=*", input: log, expectedRows: "502"}})
	result, err := ParseBody([]byte(log), NDJSON, newTextTable("msg"), parseQuery(t, "ignore=*"))
	require.NoError(t, err)
	require.Equal(t, 5, result.Batch.RowCount)
}

func TestJSONWrappers(t *testing.T) {
	const elements = `[{"size":1},` + "\n" + `{"size":2}]`
	runParseCases(t, NDJSON, pairTable, []parseCase{
		{name: "one per line", input: `{"records":[{"size":1}]}` + "\n" + `{"records":[]}` + "\n" + `{ "records" : [{"size":2}] }` + "\n", expectedRows: "<NULL>|1\n<NULL>|2"},
		{name: "indented", input: "{\n \"Records\": " + elements + "\n}", expectedRows: "<NULL>|1\n<NULL>|2"},
		{name: "truncated", input: `{"records":[{"size":1}]}{"records":[{"size":2},`, expectedError: "truncated"},
		{name: "unknown wrapper", input: `{"data":[{"size":1}]}`, expectedError: `field "data" holds an array of records`},
		{name: "wrapper with a field", options: "ignore=*", input: `{"size":2,"logs":[{"object_id":"/a","size":1}]}`, expectedError: `field "logs" holds an array of records`},
		{name: "nested wrapper", options: "ignore=*", input: `{"size":2,"result":{"ids":[1],"rows":[{"object_id":"/a"}]}}`, expectedError: `field "result" holds an array`},
		{name: "array within a record", options: "ignore=*", input: `{"records":[{"size":9}],"size":1}`, expectedRows: "<NULL>|1"},
	})
	runParseCases(t, NDJSON, newTextTable("object_id", "customer", "pop"), []parseCase{
		{name: "wrapper with most fields", options: "ignore=*", input: `{"customer":"a","pop":"b","events":[{"object_id":"/a"}]}`, expectedError: `field "events" holds an array`},
	})
}

func TestMappedJSONFieldIsRequiredUnlessItsColumnIsIgnored(t *testing.T) {
	const first, second = `{"ts":1709287200,"uri":"/a"}` + "\n", `{"ts":1709287200,"tenant":"t"}` + "\n"
	table := newTable(AccessLogColumns[0], AccessLogColumns[1], AccessLogColumns[3])
	runParseCases(t, NDJSON, table, []parseCase{
		{name: "object", options: "ignore=*&map=object_id=uri", input: first + second, expectedError: `line 2: the record has no field for column "object_id"`},
		{name: "optional object", options: "ignore=*,object_id&map=object_id=uri", input: second, expectedRows: "2024-03-01T10:00:00Z|<NULL>|<NULL>"},
		{name: "request body", options: "ignore=*&map=customer=tenant", input: first, expectedError: "pass --ignore customer"},
		{name: "request body with an optional field", options: "ignore=*,customer&map=customer=tenant", input: first, expectedRows: "2024-03-01T10:00:00Z|<NULL>|<NULL>"},
		{name: "envelope of Elasticsearch", options: "ignore=*", input: `{"took":1,"hits":{"hits":[{"_source":` + first[:len(first)-1] + "}]}}\n", expectedError: "an array of records"},
	})
	options := parseQuery(t, "ignore=*&map=customer=tenant")
	parser, err := NewParser(NDJSON, table, options, []byte("not JSON\n"))
	require.NoError(t, err)
	require.True(t, parser.IsProvisional())
	_, err = NewParser(NDJSON, table, options, []byte(first))
	require.ErrorContains(t, err, "also pass --ignore customer")
	for _, head := range []string{first + second, first} {
		_, err = NewParser(NDJSON, table, options, []byte(head))
		require.NoError(t, err, "a field that one file had is not misspelled")
	}
}

func TestPartitionFillsAColumnWithoutAField(t *testing.T) {
	table := newTextTable("object_id", "customer")
	for _, testCase := range []struct {
		format                         Format
		options, path, input, expected string
		isUsed                         bool
	}{
		{CSV, "", "x/customer=a%20b/f", "object_id\n/a\n", "/a|a b", true},
		{CSV, "map=customer=tenant", "Tenant=A/f", "object_id\n/a\n", "/a|A", true},
		{CSV, "", "customer=" + hiveNullValue + "/f", "object_id\n/a\n", "/a|<NULL>", true},
		{CSV, "", "customer=a/f", "object_id,customer\n/a,b\n", "/a|b", false},
		{CSV, "set=customer=b", "customer=a/f", "object_id\n/a\n", "/a|b", false},
		{CSV, "", "year=2024/customer=a.csv", "object_id\n/a\n", "/a|<NULL>", false},
		{NDJSON, "", "customer=a/f", `{"object_id":"/a"}`, "/a|a", true},
		{NDJSON, "", "customer=a/f", `{"object_id":"/a","customer":"b"}`, "/a|b", false},
		{Combined, "ignore=*", "customer=a/f", formatRecords("::1 - -"), "/a?b|a", true},
	} {
		options := parseQuery(t, testCase.options)
		options.Partition = ParsePartition(testCase.path)
		parser, err := NewParser(testCase.format, table, options, []byte(testCase.input))
		require.NoError(t, err, testCase)
		result, err := parser.ParseChunk([]byte(testCase.input[parser.GetHeaderLength():]), 1)
		require.NoError(t, err, testCase)
		require.Equal(t, []string{testCase.expected}, listRows(t, table, result.Batch), testCase)
		require.Equal(t, testCase.isUsed, parser.DescribePartition() != "", testCase)
	}
}

func TestDiscardedFieldsAndUnfilledColumnsAreNamed(t *testing.T) {
	wideTable := newTable(append(slices.Clone(AccessLogColumns), schema.Column{Name: "user_agent", Type: value.Text})...)
	for _, testCase := range []struct {
		format                              Format
		options, input, discarded, unfilled string
	}{
		{Combined, "", formatRecords("::1 - -"), "client_ip, remote_user, method, protocol, referer.", "customer, pop."},
		{Combined, "ignore=client_ip,remote_user,pop", formatRecords("h ::1 - -"), "method, protocol, referer.", ""},
		{Combined, "ignore=*&set=pop=a", formatRecords("h ::1 - -"), "", ""},
		{Combined, declareFormat("%{%F}t %{%T}t %v %U %b %{X-Cache}o %D") + "&map=pop=sent_http_x_cache", "", "request_time_us.", "status, user_agent."},
		{CloudFront, "", "#Fields: date time c-ip cs-uri-stem cs-uri-query sc-bytes time-taken\n", "client_ip, time-taken.", "customer, status, pop, user_agent."},
		{Cloudflare, "", `{"EdgeStartTimestamp":1,"ClientRequestURI":"/a","EdgeResponseBytes":1,"EdgeColoID":1,"RayID":"r"}`, "RayID.", "customer, status, user_agent."},
		{CSV, "", "ts,object_id,response_bytes,status,pop,user_agent\n", "", "customer."},
	} {
		head := []byte(testCase.input)
		parser, err := NewParser(testCase.format, wideTable, parseQuery(t, testCase.options), head)
		require.NoError(t, err, testCase)
		for message, expected := range map[*string]string{new(parser.DescribeDiscardedFields(head)): testCase.discarded, new(parser.DescribeUnfilledColumns(head)): testCase.unfilled} {
			if expected == "" {
				require.Empty(t, *message, testCase)
			} else {
				require.Contains(t, *message, ": "+expected, testCase)
			}
		}
	}
}

func TestZoneFieldOfAW3CLog(t *testing.T) {
	const prefix = "#Fields: date time tz\n2024-03-01\t10:00:00\t"
	runParseCases(t, CloudFront, newTable(AccessLogColumns[0]), []parseCase{
		{name: "UTC", options: "ignore=*&time_zone=Europe/Berlin", input: prefix + "UTC", expectedRows: "2024-03-01T10:00:00Z"},
		{name: "offset", options: "ignore=*", input: prefix + "+0200", expectedRows: "2024-03-01T08:00:00Z"},
		{name: "no value", options: "ignore=*", input: prefix + "-", expectedRows: "2024-03-01T10:00:00Z"},
		{name: "abbreviation", options: "ignore=*&time_zone=UTC", input: prefix + "CET", expectedError: "10:00:00 CET"},
		{name: "abbreviation with a zone", options: "ignore=*&time_zone=Europe/Berlin", input: prefix + "CET", expectedRows: "2024-03-01T09:00:00Z"},
	})
}

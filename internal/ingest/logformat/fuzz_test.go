package logformat

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

var textTable = newTable(schema.Column{Name: "a", Type: value.Text}, schema.Column{Name: "b", Type: value.Text})

// newChunkParser returns an unused parser of a file for input, unless body, the result of ParseBody, follows from a rule for bodies only.
// A body quarantines a CSV field with an unclear end and a line of several objects, and is parsed as lines if the JSON shape of its first line has a bad record.
// No other failure of the parser of a file selects the rules of bodies.
func newChunkParser(t *testing.T, input []byte, format Format, options Options, body Result) *Parser {
	createParser := func(options Options) *Parser {
		parser, err := NewParser(format, requestsTable, options, input)
		require.NoError(t, err)
		return parser
	}
	bodyOptions := options
	bodyOptions.kind = bodyInput
	if _, err := createParser(options).parseBody(input); isUnclearCSVFieldError(err) || hasLineOfSeveralObjects(createParser(options), input) {
		require.NotEmpty(t, body.Rejects)
		return createParser(bodyOptions)
	}
	if parser := createParser(bodyOptions); parser.mayHaveMisleadingFirstLine(input, format) {
		if document, err := parser.parseBody(input); err != nil || len(document.Rejects) > 0 && !reflect.DeepEqual(document, body) {
			bodyOptions.forcesLines = true
			return createParser(bodyOptions)
		}
	}
	return createParser(options)
}

func isUnclearCSVFieldError(err error) bool {
	return err != nil && (strings.Contains(err.Error(), errOpenQuote.Error()) || strings.Contains(err.Error(), errUnmatchedQuote.Error()))
}

// hasLineOfSeveralObjects reports whether input has a line that parser divides into objects in a file, and rejects in a body.
func hasLineOfSeveralObjects(parser *Parser, input []byte) bool {
	objects, isJSON := parser.syntax.(*jsonSyntax)
	return isJSON && objects.isLines && slices.ContainsFunc(bytes.Split(input, []byte{parser.newline}), func(line []byte) bool {
		container, _ := objects.openConsecutiveObjects(getMessage(line))
		return container != nil
	})
}

// FuzzChunking checks that no input panics, and that the rows and the rejects do
// not depend on how much of a growing input is visible when a chunk is cut.
func FuzzChunking(f *testing.F) {
	formats := []Format{CSV, NDJSON, JSON, Combined, CloudFront, Cloudflare}
	for index, seed := range []string{
		"title\nts;object_id;status\r\n1.2.2024 1:04 PM;\"a\"\"\n\";1\n;;\n\n1706792640.5;b;x\n",
		`{"ts":"2024-02-01T13:04:00.5+01:00","object_id":"\ud83d\ude00","x":[{}]}` + "\n{\n",
		`[{"status":-1e3}, 7, {"pop":"]"}]`,
		commonLogRecord + ` "r" "u\""` + "\nh:1 " + commonLogRecord,
		"#Fields: date time cs-uri-stem cs-uri-query\n2024-01-31\t23:59:59\t/a\tb\n",
		`{"EdgeStartTimestamp":1712790000100000999,"ClientRequestURI":"\u0000"}`,
	} {
		f.Add(seed, uint8(index), uint8(3))
	}
	f.Add("object_id\na\n\n\nb\n\n", uint8(0), uint8(1))
	f.Add("object_id\n\nab", uint8(0), uint8(0))
	f.Add(`{"records":[{"status":1},{"status":2}]}`+"\n"+`{"records":[{"status":3}]}`, uint8(1), uint8(0))
	f.Add("<1>Mar  1 10:00:00 h t: message repeated 2 times: [ "+commonLogRecord+"]", uint8(3), uint8(0))
	f.Add("status\n\"0", uint8(0), uint8(2))
	f.Add("{", uint8(1), uint8(0))
	f.Add("{} {}", uint8(1), uint8(0))
	f.Add("[\n"+`{"status":1}`, uint8(1), uint8(0))
	f.Fuzz(func(t *testing.T, text string, formatIndex, step uint8) {
		input, format, options := []byte(text), formats[int(formatIndex)%len(formats)], Options{Quarantine: true, HashRecords: true}
		whole, err := ParseBody(input, format, requestsTable, options)
		if err != nil {
			require.Contains(t, []errcode.Code{errcode.InvalidInput, errcode.TooLarge}, errcode.Get(err))
			return
		}
		parser := newChunkParser(t, input, format, options, whole)
		var rows []string
		rejectCount, offset := 0, parser.GetHeaderLength()
		for visible := offset; visible < len(input); {
			visible = min(len(input), visible+1+int(step))
			if ends := parser.AppendRecordEnds(nil, input[offset:visible], visible == len(input)); len(ends) > 0 {
				result, err := parser.ParseChunk(input[offset:offset+ends[len(ends)-1]], 1)
				require.NoError(t, err)
				rows = append(rows, listRows(t, requestsTable, result.Batch)...)
				rejectCount, offset = rejectCount+len(result.Rejects), offset+ends[len(ends)-1]
			}
		}
		require.Equal(t, listRows(t, requestsTable, whole.Batch), rows)
		require.Equal(t, len(whole.Rejects) > 0, rejectCount > 0)
	})
}

func FuzzCSVAgreesWithEncodingCSV(f *testing.F) {
	f.Add("x,\"y\"\"\n,\"\n\n\"\", z\n")
	f.Fuzz(func(t *testing.T, text string) {
		input := "a,b\n" + text
		records, err := csv.NewReader(strings.NewReader(input)).ReadAll()
		// encoding/csv rewrites CRLF inside quotes.
		if err != nil || strings.Contains(text, "\r") || strings.Contains(text, "NULL") || !isValidText([]byte(text)) {
			return
		}
		result, err := ParseBody([]byte(input), CSV, textTable, Options{EmptyRows: StoreEmptyRows})
		require.NoError(t, err)
		rows := listRows(t, textTable, result.Batch)
		require.Len(t, rows, len(records)-1)
		for index, row := range rows {
			require.Equal(t, strings.Join(records[index+1], "|"), strings.ReplaceAll(row, nullText, ""))
		}
	})
}

func FuzzJSONAgreesWithEncodingJSON(f *testing.F) {
	f.Add(`"\u00e9\n\ud83d\ude00 longer than a word"`)
	f.Add(`-0.5E+3`)
	f.Add(`[{"x":null},true]`)
	f.Fuzz(func(t *testing.T, text string) {
		// The parser also accepts the \xNN of nginx.
		if strings.ContainsAny(text, "\n\r") || strings.Contains(text, `\x`) || !utf8.ValidString(text) {
			return
		}
		ignored := []byte(`{"a":1,"x":` + text + "}")
		_, err := ParseBody(ignored, NDJSON, textTable, Options{IgnoredFields: []string{"*"}})
		if json.Valid([]byte(text)) || !json.Valid(ignored) {
			require.Equal(t, json.Valid(ignored), err == nil, "error: %v", err)
		}
		var expected *string
		if json.Unmarshal([]byte(text), &expected) != nil || expected == nil || strings.ContainsAny(*expected, "\x00\ufffd") {
			return
		}
		result, err := ParseBody([]byte(`[{"a":`+text+"}]"), JSON, textTable, Options{})
		require.NoError(t, err)
		require.Equal(t, []string{*expected + "|" + nullText}, listRows(t, textTable, result.Batch))
	})
}

func FuzzTimestampAgreesWithPackageTime(f *testing.F) {
	f.Add("2024-02-29T23:59:59.1234567-07:30")
	f.Add("Thu, 1 Feb 2024 1:04 PM +01")
	f.Fuzz(func(t *testing.T, text string) {
		actual, err := parseTimestamp(bytes.TrimSpace([]byte(text)), &Options{DateOrder: DayFirst})
		if expected, referenceErr := time.Parse(time.RFC3339, text); err == nil && referenceErr == nil {
			require.Equal(t, expected.UnixMicro(), actual)
		}
	})
}

// FuzzLayouts checks that no layout and line panic, and that the fast path of the matcher agrees with the search of all matches.
func FuzzLayouts(f *testing.F) {
	f.Add("0$a\x00$b", "00 ")
	f.Add("%u", "0\x00")
	f.Add("vhost_combined", "h:80 "+commonLogRecord+` "r" "u"`)
	f.Add(`$msec|$host$request_uri|[$a] $status $http_x`, "1709287200|h/a|[b]  200 c, d")
	f.Add(`%{%e %b %y %I%p:%M %Z}t.%{msec_frac}t\t%u\t%U%q`, " 1 Mar 24 01PM:00 UTC.250\tu\t/a b")
	f.Fuzz(func(t *testing.T, format, line string) {
		layout, err := parseLayout(format)
		if err != nil || line == "" {
			return
		}
		_, _ = ParseBody([]byte(line), Combined, requestsTable, Options{layout: layout, IgnoredFields: []string{"ts", "object_id", "response_bytes"}, HashRecords: true})
		fast, searched := layout.newProbeMatcher(), layout.newProbeMatcher()
		if fast.matchUniquely([]byte(line)) && !strings.Contains(line, "  ") {
			require.NoError(t, searched.resolveLine([]byte(line), searched.cells))
			require.Equal(t, searched.cells, fast.cells)
		}
	})
}

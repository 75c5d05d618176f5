package logformat

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

// The outcomes of a line that gives no row.
const rejectedLine, skippedLine = "<rejected>", "<skipped>"

// requireOutcomesInAnyBody parses each sequence of up to three of the keys of outcomeByLine after header. An outcome is a row, rejectedLine or skippedLine.
func requireOutcomesInAnyBody(t *testing.T, format Format, table *schema.Table, parameters, header string, outcomeByLine map[string]string) {
	t.Helper()
	options := parseQuery(t, "on_error=quarantine&"+parameters)
	var checkBodies func(lines []string)
	checkBodies = func(lines []string) {
		var expectedRows, expectedRejects, rejects []string
		for index, line := range lines {
			if outcome := outcomeByLine[line]; outcome == rejectedLine {
				expectedRejects = append(expectedRejects, fmt.Sprintf("%d %.50s", 1+strings.Count(header+strings.Join(append(lines[:index:index], ""), "\n"), "\n"), line))
			} else if outcome != skippedLine {
				expectedRows = append(expectedRows, outcome)
			}
		}
		result, err := ParseBody([]byte(header+strings.Join(lines, "\n")), format, table, options)
		require.NoError(t, err, "%.200q", lines)
		for _, reject := range result.Rejects {
			rejects = append(rejects, fmt.Sprintf("%d %.50s", reject.Line, reject.Record))
		}
		require.Equal(t, expectedRows, listRows(t, table, result.Batch), "%.200q", lines)
		require.Equal(t, expectedRejects, rejects, "%.200q", lines)
		for line := range outcomeByLine {
			if len(lines) < 3 {
				checkBodies(append(slices.Clip(lines), line))
			}
		}
	}
	checkBodies(nil)
}

const (
	caddyStartEntry  = `{"level":"info","ts":1709287200,"msg":"serving initial configuration"}`
	caddyErrorEntry  = `{"level":"error","ts":1709287200,"logger":"http.log.error","msg":"connection refused","status":502}`
	caddyAccessEntry = `{"level":"error","ts":1709287200,"logger":"http.log.access","msg":"handled request","status":502}`
	// caddyCertificateEntry describes no request, but fills the column "amount".
	caddyCertificateEntry = `{"level":"info","ts":1709287200,"logger":"tls","msg":"renewed","amount":1}`
)

// newLevelTable has columns for the entries of Caddy and of another program with its logging library.
func newLevelTable() *schema.Table {
	return newTable(AccessLogColumns[0], schema.Column{Name: "level", Type: value.Text}, AccessLogColumns[4], schema.Column{Name: "amount", Type: value.Bigint})
}

func TestOtherEntriesOfCaddyGiveNoRowInAnyShape(t *testing.T) {
	entries := []string{caddyStartEntry, caddyAccessEntry, caddyErrorEntry, caddyCertificateEntry}
	array := "[" + strings.Join(entries, ", ") + "]"
	wrapper := `{"records":` + array + "}"
	for _, body := range []string{strings.Join(entries, "\n"), array, wrapper, caddyStartEntry + "\n" + array, caddyStartEntry + "\n" + wrapper, array + "\n" + caddyStartEntry} {
		for _, parameters := range []string{"ignore=*", "ignore=*&on_error=quarantine"} {
			result, err := ParseBody([]byte(body), NDJSON, newLevelTable(), parseQuery(t, parameters))
			require.NoError(t, err, body)
			require.Equal(t, []string{"2024-03-01T10:00:00Z|error|502|<NULL>"}, listRows(t, newLevelTable(), result.Batch), body)
			require.Empty(t, result.Rejects, body)
		}
	}
}

func TestEntriesOfAnotherProgramAreStoredInAnyBody(t *testing.T) {
	const uploadEntry = `{"level":"info","ts":1709287200,"logger":"http.handlers.upload","msg":"stored","amount":5}`
	requireOutcomesInAnyBody(t, NDJSON, newLevelTable(), "ignore=*", "", map[string]string{
		`{"level":"info","ts":1709287200,"msg":"started"}`: "2024-03-01T10:00:00Z|info|<NULL>|<NULL>",
		uploadEntry:             "2024-03-01T10:00:00Z|info|<NULL>|5",
		"[" + uploadEntry + "]": "2024-03-01T10:00:00Z|info|<NULL>|5",
	})
}

func TestEntryOfAnotherProgramIsStoredBesideAnAccessEntry(t *testing.T) {
	requireOutcomesInAnyBody(t, NDJSON, newLevelTable(), "ignore=*", "", map[string]string{
		caddyAccessEntry: "2024-03-01T10:00:00Z|error|502|<NULL>",
		`{"level":"info","ts":1709287200,"msg":"charged","status":201,"amount":1}`: "2024-03-01T10:00:00Z|info|201|1",
	})
	const body = `{"level":"info","ts":1709287200,"msg":"charged","amount":1}` + "\n" + caddyAccessEntry
	knownbug.ExpectFailure(t, "may be one of Caddy's other entries", checkRowCount(body, NDJSON, newLevelTable(), parseQuery(t, "ignore=*"), 2))
}

func TestEntryWithAValueIsNotSkippedUnlessItIsCaddys(t *testing.T) {
	for _, entry := range []string{`{"level":"info","msg":"charged","amount":1}`, `{"level":"info","logger":"billing","msg":"charged","amount":1}`} {
		body := []byte(entry + "\n" + caddyAccessEntry)
		result, err := ParseBody(body, NDJSON, newLevelTable(), parseQuery(t, "ignore=*&on_error=quarantine"))
		require.NoError(t, err)
		require.Equal(t, 1, result.Batch.RowCount)
		require.Len(t, result.Rejects, 1)
		require.Equal(t, entry, result.Rejects[0].Record)
		require.NoError(t, checkRowCount(entry, NDJSON, newTextTable("path", "amount"), parseQuery(t, "ignore=*&map=path=request.uri"), 0))
	}
}

func TestRequestThatCaddyRepeatsIsSkippedInAnyBody(t *testing.T) {
	const format = `{"level":"error","ts":1709287200,"logger":%q,"msg":"failed","request":{"host":"h","uri":"/a"},"status":502}`
	errorEntry := fmt.Sprintf(format, "http.log.error.log0")
	requireOutcomesInAnyBody(t, NDJSON, newLevelTable(), "ignore=*", "", map[string]string{
		caddyAccessEntry: "2024-03-01T10:00:00Z|error|502|<NULL>", fmt.Sprintf(format, "api"): "2024-03-01T10:00:00Z|error|502|<NULL>",
		errorEntry: skippedLine, "[" + errorEntry + "]": skippedLine, fmt.Sprintf(format, "http.handlers.reverse_proxy"): skippedLine,
	})
	messages := [][]byte{[]byte(errorEntry)}
	parser, err := NewMessageParser(newLevelTable(), MessageOptions{Options: parseQuery(t, "ignore=*")}, Dialect{}, messages)
	require.NoError(t, err)
	result, _, err := parser.ParseMessages(messages)
	require.NoError(t, err)
	require.Zero(t, result.Batch.RowCount)
}

func TestOtherEntryOfCaddyIsSkippedInAnyBody(t *testing.T) {
	pathTable := newTable(AccessLogColumns[0], schema.Column{Name: "path", Type: value.Text})
	for _, entry := range []string{caddyStartEntry, caddyErrorEntry, caddyCertificateEntry} {
		require.NoError(t, checkRowCount(entry, NDJSON, pathTable, parseQuery(t, "ignore=*&map=path=request.uri"), 0))
		knownbug.ExpectFailure(t, "has 1 rows, expected 0", checkRowCount(entry, NDJSON, newLevelTable(), parseQuery(t, "ignore=*"), 0))
	}
}

func TestLinesWithAndWithoutHeadersHaveOneOutcomeInAnyBody(t *testing.T) {
	const header, row = "Mar  1 10:00:00 edge1 nginx: ", "2024-03-01T10:00:00Z|/a|5|h|<NULL>|<NULL>"
	for layout, line := range map[string]string{
		`$http_host $remote_addr - $remote_user [$time_local] "$request" $bytes_sent`:            `h ::1 - - [01/Mar/2024:10:00:00 +0000] "GET /a HTTP/1.1" 5`,
		`$http_x_forwarded_for - $remote_user [$time_local] "$request" $bytes_sent "$http_host"`: `192.0.2.1, ::1 - u [01/Mar/2024:10:00:00 +0000] "GET /a HTTP/1.1" 5 "h"`,
		`$http_user_agent|$host|$msec|$uri|$bytes_sent`:                                          `curl 8|h|1709287200|/a|5`,
	} {
		requireOutcomesInAnyBody(t, Combined, requestsTable, declareFormat(layout), "", map[string]string{
			line: row, header + line: row, "2024-03-01T10:00:00Z " + line: row, "<134>1 - edge1 nginx - - [a b=\"c\"] " + line: row,
			"Mar 11 10:00:00 " + line: rejectedLine,
		})
	}
	requireOutcomesInAnyBody(t, Combined, requestsTable, declareFormat("$http_referer|$host|$msec|$uri|$bytes_sent|$http_user_agent"), "", map[string]string{
		header + "message repeated 9 times: [ -|h|1709287200|/a|5|curl]": rejectedLine,
	})
}

func TestLinesThatAllHaveHeadersAreStored(t *testing.T) {
	const rest, row = ` [01/Mar/2024:10:00:00 +0000] "GET /a HTTP/1.1" 5`, "2024-03-01T10:00:00Z|/a|5|h|<NULL>|<NULL>"
	for layout, fields := range map[string]string{
		`%{X-Forwarded-For}i %v %l %u %t "%r" %b`:                                       "192.0.2.9 h - -",
		`$http_x_forwarded_for $host $remote_user [$time_local] "$request" $bytes_sent`: "192.0.2.9 h -",
		`$http_host $remote_addr - $remote_user [$time_local] "$request" $bytes_sent`:   "h 192.0.2.9 - -",
	} {
		outcomeByLine := map[string]string{"Mar  1 10:00:00 edge1 nginx:" + rest: rejectedLine, "reloaded": rejectedLine}
		for _, header := range []string{"Mar 11 10:00:00 edge1 nginx: ", "2024-03-01T10:00:00Z stdout F ", "2024-03-01T10:00:00Z ", "<134>1 - edge1 nginx - - - "} {
			outcomeByLine[header+fields+rest] = row
		}
		requireOutcomesInAnyBody(t, Combined, requestsTable, declareFormat(layout), "", outcomeByLine)
	}
}

func TestImitatedHeaderIsRejectedInAnyBody(t *testing.T) {
	// A client that sends the header as X-Forwarded-For, and "other.example u" as its name, causes imitatedLine.
	const ordinaryLine, imitatedLine = "- h - 1709287200 /a 5\n", "Mar  1 10:00:00 edge1 nginx: h other.example u 1709287200 /a 5\n"
	options := parseQuery(t, "on_error=quarantine&"+declareFormat("$http_x_forwarded_for $host $remote_user $msec $uri $bytes_sent"))
	require.NoError(t, checkRowCount(ordinaryLine+imitatedLine, Combined, requestsTable, options, 1))
	require.NoError(t, checkRowCount(imitatedLine+imitatedLine+ordinaryLine, Combined, requestsTable, options, 1))
	knownbug.ExpectFailure(t, "has 1 rows, expected 0", checkRowCount(imitatedLine, Combined, requestsTable, options, 0))
}

func TestLongLineOfCSVHasOneOutcomeInAnyBody(t *testing.T) {
	requireOutcomesInAnyBody(t, CSV, pairTable, "", "object_id,size\n", map[string]string{
		"/a,1": "/a|1", `"/b",2`: "/b|2", "\"/c\n/d\",3": "/c\n/d|3", "": skippedLine,
		`"/f"x,5`: rejectedLine, strings.Repeat("x", MaxRecordBytes) + ",6": rejectedLine,
	})
}

func TestOpenQuoteInTheLastLineOfCSVCostsOnlyThatLine(t *testing.T) {
	options := Options{Quarantine: true}
	for _, lastLine := range []string{`/e,"4`, `"/f"x,"5`} {
		for _, terminator := range []string{"", "\n"} {
			result, err := ParseBody([]byte("object_id,size\n/a,1\n"+lastLine+terminator), CSV, pairTable, options)
			require.NoError(t, err, lastLine)
			require.Equal(t, []string{"/a|1"}, listRows(t, pairTable, result.Batch))
			require.Len(t, result.Rejects, 1)
			require.Equal(t, 3, result.Rejects[0].Line)
			require.EqualValues(t, lastLine, result.Rejects[0].Record)
		}
	}
	require.NoError(t, checkRowCount("object_id,size\n/a,1\n\"/cut\n", CSV, pairTable, options, 1))
}

// requireRejectedLines checks that the records of a CSV body give expectedRows, and that each of rejectedLines is one reject.
func requireRejectedLines(t *testing.T, before, rejectedLines, after string, expectedRows ...string) {
	t.Helper()
	const header = "object_id,size\n"
	result, err := ParseBody([]byte(header+before+rejectedLines+after), CSV, pairTable, Options{Quarantine: true})
	require.NoError(t, err, "%.50q", rejectedLines)
	require.Equal(t, expectedRows, listRows(t, pairTable, result.Batch), "%.50q", rejectedLines)
	var expectedRejects, rejects []string
	firstLine := 1 + strings.Count(header+before, "\n")
	for index, line := range strings.Split(rejectedLines, "\n") {
		if line = strings.TrimSuffix(line, "\r"); line != "" {
			expectedRejects = append(expectedRejects, fmt.Sprint(firstLine+index, " ", line))
		}
	}
	for _, reject := range result.Rejects {
		rejects = append(rejects, fmt.Sprint(reject.Line, " ", reject.Record))
	}
	require.Equal(t, expectedRejects, rejects)
}

func TestOpenQuoteOfCSVQuarantinesTheRestOfItsBody(t *testing.T) {
	for _, rest := range []string{"/b,2", "/b,2\r\n\r\n/c,3\r\n", "/b,2\n\"/c\",3\n/d,4\n", strings.Repeat("/b,2\n", batch.MaxTextBytes/4)} {
		requireRejectedLines(t, "/a,1\n", "\"/cut\n"+rest, "", "/a|1")
	}
	_, err := ParseBody([]byte("object_id,size\n\"/cut\n"+strings.Repeat("/b,2\n", MaxRejects)), CSV, pairTable, Options{Quarantine: true})
	require.ErrorContains(t, err, "more than 100000 bad records")
}

func TestTextOfAMalformedCSVFieldGivesNoRow(t *testing.T) {
	for _, field := range []string{
		"\"a\n/text,2\nb \\\"c\\\" d\"", "\"a\nb \"c\"\n/text,2\nd\"", "\"a\n/text,2\nb\" ", "\"a\n/text,2\nb\\\"\"", "\"a\n/text,2\n",
		"\"a\n" + strings.Repeat("/"+strings.Repeat("text", 64)+",2\n", MaxRecordBytes/128) + "b\" ",
	} {
		requireRejectedLines(t, "", field+",1\n/a,3\n", "")
	}
}

func TestTextAfterAStrayQuoteInTheFirstLineOfACSVFieldGivesNoRow(t *testing.T) {
	const header = "object_id,size\n"
	options := Options{Quarantine: true}
	fileParser, err := NewParser(CSV, pairTable, options, []byte(header))
	require.NoError(t, err)
	messageParser, err := NewMessageParser(pairTable, MessageOptions{Options: options, Header: strings.TrimSpace(header)}, Dialect{}, nil)
	require.NoError(t, err)
	for _, firstLine := range []string{`"a \"b\"`, `"a "b"`, `"5" disk`, `/a,"b \"c\" d`} {
		for lastLines, endsBody := range map[string]bool{
			`c",1`: false, `c \"d\", e",1`: false, `6\" disk",1`: false, `c "d" e"`: false, "c \"d\"\n/text,3\ne\\\\\",1": false, `",1`: true, `c,",1`: true,
		} {
			record := firstLine + "\n/text,2\n" + lastLines + "\n"
			if endsBody {
				requireRejectedLines(t, "/a,1\n", record+"/b,2\n", "", "/a|1")
			} else {
				requireRejectedLines(t, "/a,1\n", record, "/b,2\n", "/a|1", "/b|2")
			}
			_, err := fileParser.ParseChunk([]byte(record), 2)
			require.ErrorContains(t, err, "line 2: a field has text after its closing quote", record)
			result, _, err := messageParser.ParseMessages([][]byte{[]byte(record), []byte("/b,2")})
			require.NoError(t, err)
			require.Equal(t, []string{"/b|2"}, listRows(t, pairTable, result.Batch))
			require.Equal(t, record, result.Rejects[0].Record)
		}
	}
}

func TestStrayQuotesWithinSingleLinesOfCSVCostOnlyThoseLines(t *testing.T) {
	requireOutcomesInAnyBody(t, CSV, pairTable, "", "object_id,size\n", map[string]string{
		`"5" disk",1`: rejectedLine, `"a \"b\", c",2`: rejectedLine, `"a" ,3`: rejectedLine,
		`5" disk,4`: `5" disk|4`, `a "b",5`: `a "b"|5`, `",a""",6`: `,a"|6`, "\"\n\",7": "\n|7",
	})
}

func TestCSVFieldWithAStrayQuoteGivesNoRowIfItsEndIsUnrecognizable(t *testing.T) {
	for _, lastLine := range []string{"", `"c" d",1`} {
		body := "object_id,size\n\"a \"b\"\n/text,2\n" + lastLine
		knownbug.ExpectFailure(t, "has 1 rows, expected 0", checkRowCount(body, CSV, pairTable, Options{Quarantine: true}, 0))
	}
	const tsvBody = "object_id\tsize\n\"a \"b\"\n/text\t2\nc\"\tx\n"
	knownbug.ExpectFailure(t, "has 1 rows, expected 0", checkRowCount(tsvBody, CSV, pairTable, Options{Quarantine: true}, 0))
}

func TestLongQuotedFieldOfCSVIsOneReject(t *testing.T) {
	body := "object_id,size\n\"" + strings.Repeat("/a,1\n", MaxRecordBytes/4) + "\",2\n/b,3"
	result, err := ParseBody([]byte(body), CSV, pairTable, Options{Quarantine: true})
	require.NoError(t, err)
	require.Equal(t, []string{"/b|3"}, listRows(t, pairTable, result.Batch))
	require.Len(t, result.Rejects, 1)
}

func TestOpenQuoteOrLongRecordEndsACSVFileEvenWithQuarantine(t *testing.T) {
	const header = "object_id,size\n"
	parser, err := NewParser(CSV, pairTable, Options{Quarantine: true}, []byte(header))
	require.NoError(t, err)
	for _, records := range []string{"\"a,1\nb,2\n", "\"a,1\nb,2\n\"c\",3\n"} {
		_, err = parser.ParseChunk([]byte(records), 2)
		require.ErrorContains(t, err, "line 2: a quoted field has no closing quote")
	}
	_, err = parser.ParseChunk([]byte(strings.Repeat("a", MaxRecordBytes+1)), 2)
	require.ErrorIs(t, err, ErrLongRecord)
}

func TestLineWithAWholeArrayHasItsElementsAsRecords(t *testing.T) {
	const elementCount = 2 * MaxRecordBytes / batch.MaxTextBytes
	element := `{"size":1,"object_id":"` + strings.Repeat("a", batch.MaxTextBytes) + `"}`
	array := "[" + strings.Repeat(element+",", elementCount-1) + element + "]"
	for _, options := range []Options{{}, {Quarantine: true}} {
		for line, expectedRowCount := range map[string]int{`[{"size":1}, {"size":2}]`: 2, array: elementCount, `{"records":` + array + "}": elementCount} {
			result, err := ParseBody([]byte(`{"size":3}`+"\n"+line), NDJSON, pairTable, options)
			require.NoError(t, err)
			require.Equal(t, 1+expectedRowCount, result.Batch.RowCount)
			require.Empty(t, result.Rejects)
		}
	}
	requireOutcomesInAnyBody(t, NDJSON, pairTable, "", "", map[string]string{
		`[{"size":1}]`: "<NULL>|1", `[{"size":1}`: rejectedLine, "[1, 2]": rejectedLine, "[]": skippedLine, "[notice]": rejectedLine,
	})
}

func TestTruncatedWrapperHasOneOutcomeInAnyBody(t *testing.T) {
	const truncated, whole = `{"records":[{"size":1},`, `{"records":[{"size":2}]}`
	requireOutcomesInAnyBody(t, NDJSON, pairTable, "", "", map[string]string{
		truncated: rejectedLine, `{"records":[{"size":1}`: rejectedLine, `{"records":[{"size":1}]`: rejectedLine, `{"records":[`: rejectedLine,
		whole: "<NULL>|2", `{"size":3}`: "<NULL>|3",
	})
	for _, format := range []Format{JSON, NDJSON} {
		require.ErrorContains(t, checkRowCount(truncated+"\n"+whole, format, pairTable, Options{}, 0), "truncated")
	}
}

func TestIndentedJSONThatIsDeclaredAsNDJSONIsStored(t *testing.T) {
	const object, rows = "{\n  \"size\": 1\n}\n", "<NULL>|1\n<NULL>|1"
	for _, input := range []string{object + object, "[\n" + object + "," + object + "]", "{\"records\": [\n" + object + "," + object + "]}"} {
		runParseCases(t, NDJSON, pairTable, []parseCase{
			{name: "strict", input: input, expectedRows: rows},
			{name: "quarantine", options: "on_error=quarantine", input: input, expectedRows: rows},
		})
	}
	parser, err := NewParser(NDJSON, pairTable, Options{}, []byte(object))
	require.NoError(t, err)
	result, err := parser.ParseChunk([]byte(strings.TrimSpace(object)), 1)
	require.NoError(t, err)
	require.Equal(t, 1, result.Batch.RowCount)
}

func TestJSONFileThatIsDeclaredAsNDJSONHasItsShapeAtAnySize(t *testing.T) {
	for _, test := range []struct{ opening, element, separator, closing string }{
		{"[\n", " {\n  \"size\": 1\n }", ",\n", "\n]\n"},
		{"[", `{"size":1}`, ",\n", "]\n"},
		{"[", `{"size":1}`, ",", "]\n"},
		{"{\n \"records\": [\n", ` {"size":1}`, ",\n", "\n]}\n"},
		{`{"records":[`, `{"size":1}`, "]}\n{\"records\":[", "]}\n"},
	} {
		for _, elementCount := range []int{2, MaxRecordBytes / 8, MaxRecordBytes / 4} {
			text := []byte(test.opening + strings.Repeat(test.element+test.separator, elementCount-1) + test.element + test.closing)
			parser, err := NewParser(NDJSON, pairTable, Options{}, text[:min(len(text), 2*MaxRecordBytes)])
			require.NoError(t, err)
			start, end := parser.syntax.findRecord(text[parser.headerLength:], true)
			require.Equal(t, strings.TrimSpace(test.element), string(text[parser.headerLength:][start:min(end, start+100)]), "%q, %d", test, elementCount)
		}
	}
}

func TestShapeOfAFileDoesNotChangeAsItGrows(t *testing.T) {
	const line, array, wrapper = `{"size":1}` + "\n", `[{"size":1}]` + "\n", `{"records":[{"size":1}]}` + "\n"
	parser := &Parser{newline: '\n', rowMapping: rowMapping{options: &Options{}}}
	for beginning, expectedShape := range map[string]jsonShape{
		line: linesShape, "[notice] reloaded\n": linesShape, "[12] reloaded\n": linesShape, "loaded configuration {\n": linesShape,
		"{\"size\":\n": linesShape, "{\"a\":{\n" + line: linesShape,
		array: arrayShape, "[\n": arrayShape, "[{\"size\":1},\n": arrayShape, "[null,\n": arrayShape,
		wrapper: wrappedShape, "{\n\"size\":1\n}\n": objectsShape, "{\n\"size\":x\n}\n": objectsShape,
	} {
		for _, appended := range []string{"", line, array, wrapper, "{\n"} {
			require.Equal(t, expectedShape, parser.chooseShape([]byte(beginning+appended), NDJSON), "%q", beginning+appended)
		}
	}
}

func TestConsecutiveValuesThatAreDeclaredAsNDJSONAreStored(t *testing.T) {
	const wrapper, object = `{"records":[{"size":1}]}`, "{\n\"size\":1\n}"
	for _, body := range []string{
		wrapper + wrapper, wrapper + ",\n" + wrapper, wrapper + "\n{\"records\":[\n" + object + "]}", object + ",\n" + object, `[{"size":1},{"size":1},]`,
	} {
		for _, options := range []Options{{}, {Quarantine: true}} {
			require.NoError(t, checkRowCount(body, NDJSON, pairTable, options, 2), body)
		}
	}
	require.NoError(t, checkRowCount(`[{"size":1},{"size":NaN},{"size":1}]`, NDJSON, pairTable, Options{Quarantine: true}, 2))
}

func TestIndentedObjectAmongLinesHasOneOutcomeInAnyBody(t *testing.T) {
	const object, line = "{\n  \"size\": 1\n}\n", `{"size": 2}` + "\n"
	countRows := func(body string) int {
		result, err := ParseBody([]byte(body), NDJSON, pairTable, Options{Quarantine: true})
		require.NoError(t, err)
		return result.Batch.RowCount
	}
	var err error
	if apart, together := countRows(line)+countRows(object), countRows(line+object); apart != together {
		err = fmt.Errorf("two bodies give %d rows, but one gives %d", apart, together)
	}
	knownbug.ExpectFailure(t, "give 2 rows, but one gives 1", err)
}

func TestFileThatBeginsWithAnArrayLineMayHaveFurtherLines(t *testing.T) {
	text := []byte(`[{"size":1}]` + "\n" + `{"size":2}` + "\n")
	require.NoError(t, checkRowCount(string(text), NDJSON, pairTable, Options{}, 2))
	parser, err := NewParser(NDJSON, pairTable, Options{}, text)
	require.NoError(t, err)
	_, err = parser.ParseChunk(text[parser.GetHeaderLength():], 1)
	knownbug.ExpectFailure(t, `expected an object, found "]"`, err)
}

// formatSearchTerms returns three unquoted records, of which the first begins with a literal quote and the last has an unmatched one.
func formatSearchTerms(delimiter string) string {
	return strings.ReplaceAll("object_id,size\n\"exact phrase\" shoes,1\nterm,2\ntv 55\",3\n", ",", delimiter)
}

func TestLiteralQuotesOfTSVCostOnlyTheLineThatBeginsWithOne(t *testing.T) {
	input, options := []byte(formatSearchTerms("\t")), Options{Quarantine: true}
	bodyResult, err := ParseBody(input, CSV, pairTable, options)
	require.NoError(t, err)
	parser, err := NewParser(CSV, pairTable, options, input)
	require.NoError(t, err)
	fileResult, err := parser.ParseChunk(input[parser.GetHeaderLength():], 2)
	require.NoError(t, err)
	for _, result := range []Result{bodyResult, fileResult} {
		require.Equal(t, []string{"term|2", `tv 55"|3`}, listRows(t, pairTable, result.Batch))
		require.Len(t, result.Rejects, 1)
	}
}

func TestLiteralQuotesOfUnquotedCSVCostOnlyTheLineThatBeginsWithOne(t *testing.T) {
	knownbug.ExpectFailure(t, "has 0 rows, expected 2", checkRowCount(formatSearchTerms(","), CSV, pairTable, Options{Quarantine: true}, 2))
}

// The entry has the form of another program's, which TestEntryWithAValueIsNotSkippedUnlessItIsCaddys must not skip.
func TestStartupEntryOfCaddyIsSkippedAlthoughAShipperAddsAStoredField(t *testing.T) {
	const body = `{"level":"info","msg":"serving initial configuration","host":"edge1"}` + "\n" + caddyAccessEntry
	err := checkRowCount(body, NDJSON, newTextTable("level", "host"), parseQuery(t, "ignore=*"), 1)
	knownbug.ExpectFailure(t, "may be one of Caddy's other entries", err)
}

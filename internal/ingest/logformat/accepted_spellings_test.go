package logformat

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

func TestConsecutiveJSONObjectsOnOneLineAreInferred(t *testing.T) {
	const object, truncated = `{"object_id": "/a}{", "size": 1}`, `{"object_id": "/b", "si`
	for _, example := range []struct {
		input                 string
		rowCount, rejectCount int
	}{
		{object + object + "\n", 2, 0},
		{object + " " + object + object, 3, 0},
		{object + "\n" + object + object + "\n" + object + "\n", 4, 0},
		{object + "\n" + object + `{"size": "x"}` + object + "\n", 3, 1},
		{object + "\n" + truncated + "\n" + object + "\n", 2, 1},
		{object + "\n" + truncated + object + "\n" + object + "\n", 2, 1},
		{object + "\n" + object + truncated + "\n" + object + "\n", 2, 1},
		{object + "\n" + object + object + " x\n", 1, 1},
		{object + `{"object_id": "/\xE4\\x", "size": 1}` + "\n", 2, 0},
		{`{"object_id": "/\xE4", "size": 1}` + object, 2, 0},
		{object + "\n" + object + `{"object_id": "/\xG4", "size": 1}` + "\n", 1, 1},
	} {
		input := []byte(example.input)
		for _, format := range []Format{JSON, NDJSON, InferFormat("delivery", input, &Options{})} {
			parser, err := NewParser(format, pairTable, Options{Quarantine: example.rejectCount > 0}, input)
			require.NoError(t, err, example.input)
			result, err := parser.parseBody(input)
			require.NoError(t, err, example.input)
			require.Equal(t, example.rowCount, result.Batch.RowCount, example.input)
			require.Len(t, result.Rejects, example.rejectCount, example.input)
		}
	}
}

func TestByteEscapeIsAcceptedInADiscardedNestedValue(t *testing.T) {
	body := `{"object_id": "/\xE4", "size": 1, "headers": {"agent": ["\xE4"]}}`
	result, err := ParseBody([]byte(body), NDJSON, pairTable, parseQuery(t, "ignore=headers"))
	require.NoError(t, err)
	require.Equal(t, []string{`/\xE4|1`}, listRows(t, pairTable, result.Batch))
}

func TestFileOfConsecutiveJSONObjectsIsDividedWithoutLines(t *testing.T) {
	const object = `{"object_id": "/a", "size": 1}`
	head := []byte(object + object + object[:5])
	parser, err := NewParser(InferFormat("delivery", head, &Options{}), pairTable, Options{}, head)
	require.NoError(t, err)
	require.Equal(t, []int{len(object), 2 * len(object)}, parser.AppendRecordEnds(nil, head, false))
}

func TestDateOrderAppliesToADateColumn(t *testing.T) {
	table := newTable(schema.Column{Name: "valid_from", Type: value.Date})
	for _, example := range []struct{ text, query, expectedDate, expectedError string }{
		{text: "02/01/2026", query: "date_order=dmy", expectedDate: "2026-01-02"},
		{text: "02/01/2026", query: "date_order=mdy&time_zone=Asia/Tokyo", expectedDate: "2026-02-01"},
		{text: "2/1/2026 12:00:00 AM", query: "date_order=mdy", expectedDate: "2026-02-01"},
		{text: "31.01.2026", expectedDate: "2026-01-31"},
		{text: "Jan 31, 2026", expectedDate: "2026-01-31"},
		{text: "02/01/2026", expectedError: "--date-order"},
		{text: "31/01/2026", query: "date_order=mdy", expectedError: "is not a date"},
		{text: "02/01/2026 10:00", query: "date_order=dmy", expectedError: "is not a date"},
		{text: "02/01/2026 22:00 -02", query: "date_order=dmy", expectedError: "is not a date"},
	} {
		result, err := ParseBody([]byte("valid_from\n\""+example.text+"\"\n"), CSV, table, parseQuery(t, example.query))
		if example.expectedError != "" {
			require.ErrorContains(t, err, example.expectedError, example.text)
			continue
		}
		require.NoError(t, err, example.text)
		require.Equal(t, []string{example.expectedDate}, listRows(t, table, result.Batch), example.text)
	}
}

func TestDeclaredTimeWithAnHourAndNoMinuteIsAccepted(t *testing.T) {
	parseTime := func(timeFormat, text string) (Result, error) {
		return ParseBody([]byte(text+" /a 5\n"), Combined, requestsTable, parseQuery(t, "time_zone=UTC&"+declareFormat(timeFormat+" %U %b")))
	}
	for _, example := range []struct{ format, text, expectedTime string }{
		{"%{%FT%H}t", "2024-03-01T10", "2024-03-01T10:00"},
		{"%{%F}t %{%I%p}t", "2024-03-01 03PM", "2024-03-01T15:00"},
		{"%{end:%FT%H%z}t", "2024-03-01T10+0530", "2024-03-01T04:30"},
		{"%{%FT%H}t %{end:%FT%R}t", "2024-03-01T10 2024-03-01T10:37", "2024-03-01T10:37"},
	} {
		expected, err := parseTime("%{%FT%H:%M}t", example.expectedTime)
		require.NoError(t, err)
		actual, err := parseTime(example.format, example.text)
		require.NoError(t, err, example.format)
		require.Equal(t, listRows(t, requestsTable, expected.Batch), listRows(t, requestsTable, actual.Batch), example.format)
	}
	_, err := parseTime("%{%FT%H:%m:%S}t", "2024-03-01T10:03:59")
	require.ErrorContains(t, err, "has no hour and minute")
}

func TestTruncatedLineAfterAFirstLineOfSeveralObjectsIsOneReject(t *testing.T) {
	const object = `{"object_id": "/a", "size": 1}`
	input := []byte(object + object + "\n" + `{"object_id": "/b` + "\n" + object + "\n")
	parser, err := NewParser(InferFormat("app.log", input, &Options{}), pairTable, Options{Quarantine: true}, input)
	require.NoError(t, err)
	require.Contains(t, parser.AppendRecordEnds(nil, input, false), len(input))
	result, err := parser.ParseChunk(input, 1)
	require.NoError(t, err)
	require.Equal(t, 3, result.Batch.RowCount)
	require.Len(t, result.Rejects, 1)
}

func TestFirstLineOfObjectsAboveTheRecordLimitIsInferredAsJSON(t *testing.T) {
	const object = `{"object_id": "/a", "size": 1}`
	input := strings.Repeat(object, MaxRecordBytes/len(object)+1) + "\n"
	require.Equal(t, JSON, InferFormat("delivery", []byte(input), &Options{}))
}

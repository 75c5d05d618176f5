package logformat

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

// checkRowCount returns an error unless input parses as expectedCount rows of table.
func checkRowCount(input string, format Format, table *schema.Table, options Options, expectedCount int) error {
	result, err := ParseBody([]byte(input), format, table, options)
	if err == nil && result.Batch.RowCount != expectedCount {
		return fmt.Errorf("the input has %d rows, expected %d", result.Batch.RowCount, expectedCount)
	}
	return err
}

func TestUserNameThatBeginsWithADashIsAccepted(t *testing.T) {
	require.NoError(t, checkRowCount(formatRecords("192.0.2.1 - -", "192.0.2.1 - alice x"), Combined, requestsTable, Options{}, 2))
	for _, origins := range [][]string{
		{"192.0.2.1 - -", "192.0.2.1 - - x"},
		{"a.example ::1 - -", "a.example ::1 - - x"},
		{"192.0.2.1 - - x", "192.0.2.1 - -", "192.0.2.1 - -"},
	} {
		require.NoError(t, checkRowCount(formatRecords(origins...), Combined, requestsTable, Options{}, len(origins)), origins)
	}
	require.ErrorContains(t, checkRowCount(formatRecords("192.0.2.1 - -", "a.example - - -"), Combined, requestsTable, Options{}, 2), "includes other fields")
	cutTime := formatRecords("192.0.2.1 - -", "192.0.2.1 - - [01/Mar/2024:10192.0.2.2 - -")
	require.ErrorContains(t, checkRowCount(cutTime, Combined, requestsTable, Options{}, 2), "includes other fields")
	require.ErrorIs(t, checkRowCount(formatRecords("192.0.2.1 - - -", "192.0.2.1 - - -"), Combined, requestsTable, Options{}, 2), errAmbiguousOrigin)
}

func TestHostWithATrailingCommaIsAccepted(t *testing.T) {
	options := parseQuery(t, declareFormat(`$host $remote_addr [$time_local] "$request" $status $body_bytes_sent "$http_referer" "$http_user_agent"`))
	require.NoError(t, checkRowCount(formatRecords("shop.example 192.0.2.1"), Combined, requestsTable, options, 1))
	require.NoError(t, checkRowCount(formatRecords("shop.example, 192.0.2.1"), Combined, requestsTable, options, 1))
}

// parseFileRecords parses the lines of a file, whose first line may decide how the others are read.
func parseFileRecords(origins ...string) error {
	text := []byte(formatRecords(origins...))
	parser, err := NewParser(Combined, requestsTable, Options{}, text)
	if err != nil {
		return err
	}
	_, err = parser.ParseChunk(text, 1)
	return err
}

func TestUnusualHostIsAcceptedAfterTheFirstLine(t *testing.T) {
	require.NoError(t, parseFileRecords("a.example ::1 - -", "a.example, ::1 - -"))
}

func TestHostThatBeginsLikeAPriorityIsAccepted(t *testing.T) {
	knownbug.ExpectFailure(t, "line 1", parseFileRecords("<1>a ::1 - -", "a.example ::1 - -", "a.example ::1 - -"))
	knownbug.ExpectFailure(t, "syslog header without a tag", parseFileRecords("a.example ::1 - -", "<1>a ::1 - -"))
}

func TestRequestThatEqualsAFragmentOrAListIsAccepted(t *testing.T) {
	knownbug.ExpectFailure(t, "includes other fields", parseFileRecords("192.0.2.1 - -", "192.0.2.1 - - x - y"))
	knownbug.ExpectFailure(t, "includes other fields", parseFileRecords("a.example ::1 - -", "a.example ::1 - - b.example 192.0.2.1 - -"))
	knownbug.ExpectFailure(t, "expected $host", parseFileRecords("a.example ::1 - -", "192.0.2.2, 192.0.2.1 - -"))
}

func TestUnusualHostIsAcceptedInTheFirstLine(t *testing.T) {
	knownbug.ExpectFailure(t, "line 2", parseFileRecords("a.example, ::1 - -", "a.example ::1 - -", "a.example ::1 - -"))
}

// The first record identifies a file, so a loader refuses the grown file if that record has changed.
func TestFirstLineOfSeveralObjectsKeepsItsFirstRecordWhenItIsTerminated(t *testing.T) {
	const line = `{"object_id": "/a", "size": 1}{"object_id": "/b", "size": 2}`
	getFirstRecord := func(text []byte) string {
		parser, err := NewParser(InferFormat("app.log", text, &Options{}), pairTable, Options{}, text)
		require.NoError(t, err)
		return string(parser.ListFirstRecords(text, true, 1)[0])
	}
	var err error
	if actual, expected := getFirstRecord([]byte(line+"\n")), getFirstRecord([]byte(line)); actual != expected {
		err = fmt.Errorf("the first record has changed to %s, expected %s", actual, expected)
	}
	knownbug.ExpectFailure(t, "the first record has changed", err)
}

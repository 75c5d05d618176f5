package logformat

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

const hostFirstFormat = detectedVirtualHostFormat + ` "$http_referer" "$http_user_agent"`

func TestFragmentOfALineIsABadRecord(t *testing.T) {
	const next = "b.example 192.0.2.1 - -"
	declared, withoutTrailer := declareFormat(hostFirstFormat), strings.TrimSuffix(formatRecords(next), ` "-" "curl/8"`+"\n")
	runParseCases(t, Combined, requestsTable, []parseCase{
		{name: "cut time", options: declared, input: formatRecords("a.example ::1 - - [01/Mar/2024:10" + next), expectedError: "fragment"},
		{name: "cut host and padding", options: declared, input: formatRecords("a.exa\x00\x00" + next), expectedError: "fragment"},
		{name: "cut size", input: formatRecords(next) + withoutTrailer, expectedError: "size may be truncated"},
		{name: "user with a colon", options: declared, input: formatRecords("h ::1 - urn:user:7"), expectedRows: formatRows("h")},
		{name: "terminated size", input: formatRecords(next) + withoutTrailer + "\n", expectedRows: formatRows("b.example", "b.example")},
		{name: "common format", input: withoutTrailer + "\n" + withoutTrailer, expectedRows: formatRows("b.example", "b.example")},
	})
}

func TestFragmentThatEndsBeforeTheHourIsABadRecord(t *testing.T) {
	layout, err := parseLayout(hostFirstFormat)
	require.NoError(t, err)
	line := formatRecords("a.example 192.0.2.1 - - [01/Mb.example 192.0.2.1 - -")
	result, err := ParseBody([]byte(line), Combined, requestsTable, Options{layout: layout, Quarantine: true})
	require.NoError(t, err)
	if result.Batch.RowCount > 0 {
		err = fmt.Errorf("the request of b.example is stored with customer %s", result.Batch.FindVector(4).GetText(0))
	}
	knownbug.ExpectFailure(t, "customer a.example", err)
}

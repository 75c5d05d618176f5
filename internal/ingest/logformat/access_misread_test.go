package logformat

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// requestsTable stores neither the client nor the user, so no stored value would show that the fragment's request is missing.
func TestFragmentWithoutAStoredFieldIsABadRecord(t *testing.T) {
	const origin = "192.0.2.1 - - "
	first := strings.TrimSuffix(formatRecords("192.0.2.1 - -"), "\n")
	for _, next := range []string{"192.0.2.2 - -", "::1 - alice", "- - -", "192.0.2.2 - "} {
		for length := len(origin); length <= len(origin+"[01/Mar/2024:10:00"); length++ {
			require.ErrorContains(t, parseFileRecords("192.0.2.1 - -", first[:length]+next), "line 2", "%q", first[:length]+next)
		}
	}
}

func TestLaterSyslogHeaderWithoutATagIsNotStoredAsTheHost(t *testing.T) {
	for _, origin := range []string{"120 <13>b.example - -", "<13>b.example ::1 - -", "<13>2024-03-01T10:00:00Z ::1 - -"} {
		require.ErrorContains(t, parseFileRecords("a.example ::1 - -", origin), "syslog header without a tag", origin)
	}
}

func TestHostThatBeginsLikeAPriorityIsAcceptedAsAHostHeader(t *testing.T) {
	text := []byte(formatRecords("a.example ::1 - -", "<1>a ::1 - -"))
	options := parseQuery(t, declareFormat(strings.Replace(hostFirstFormat, "$host", "$http_host", 1)))
	parser, err := NewParser(Combined, requestsTable, options, text)
	require.NoError(t, err)
	result, err := parser.ParseChunk(text, 1)
	require.NoError(t, err)
	require.Equal(t, formatRows("a.example", "<1>a"), strings.Join(listRows(t, requestsTable, result.Batch), "\n"))
}

package kafka

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

var (
	lineMessages  = [][]byte{[]byte(`192.0.2.1 - - [01/Jan/2100:00:00:00 +0000] "GET /a HTTP/1.1" 200 7`)}
	strayMessages = [][]byte{[]byte(`{"status":200}`)}
)

// countVotedRows parses the messages of a new partition with quarantine, in fetches of fetchLength.
func countVotedRows(t *testing.T, messages [][]byte, fetchLength int) (rowCount int) {
	table := &schema.Table{Columns: slices.Clone(logformat.AccessLogColumns)}
	for index := range table.Columns {
		table.Columns[index].ID = schema.ColumnID(index + 1)
	}
	current := &session{Consumer: &Consumer{Config: Config{Notify: func(string) {}}}, table: &destination{columns: table}}
	var next position
	for fetched := range slices.Chunk(messages, fetchLength) {
		parsed, err := current.parseAndVote(logformat.MessageOptions{Options: logformat.Options{Quarantine: true}}, fetched, &next)
		require.NoError(t, err)
		rowCount += parsed.Batch.RowCount
	}
	return rowCount
}

func TestOnlyTheFirstRecordsOfAPartitionVoteOnItsDialect(t *testing.T) {
	messages := slices.Concat(slices.Repeat(lineMessages, 17), slices.Repeat(strayMessages, 60), slices.Repeat(lineMessages, 3))
	for fetchLength := 1; fetchLength <= len(messages); fetchLength++ {
		require.Equal(t, 20, countVotedRows(t, messages, fetchLength), "fetches of %d messages", fetchLength)
	}
}

func TestStrayFirstMessageHasOneOutcomeInAnyFetch(t *testing.T) {
	messages := slices.Concat(strayMessages, lineMessages, lineMessages)
	var err error
	if alone, together := countVotedRows(t, messages, 1), countVotedRows(t, messages, len(messages)); alone != together {
		err = fmt.Errorf("single messages give %d rows, but one fetch gives %d", alone, together)
	}
	knownbug.ExpectFailure(t, "give 3 rows, but one fetch gives 2", err)
}

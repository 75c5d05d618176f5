package loader

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/tools/knownbug"
	"github.com/shardstat/shardstat/internal/tools/shorttest"
)

// shortCopyLineCount ends a copy between two checkpoints of the pipe's digest. At a checkpoint, another host name is refused.
const shortCopyLineCount = 101

// checkRowsDistinct fails if two rows have the same response_bytes, which is the line number.
func (p *releasingPipe) checkRowsDistinct() error {
	numbers := p.listNumbers(p.table, "response_bytes")
	rowCount := len(numbers)
	if distinctCount := len(slices.Compact(numbers)); distinctCount < rowCount {
		return fmt.Errorf("%d of %d rows are duplicates", rowCount-distinctCount, rowCount)
	}
	return nil
}

// startTimedPipe returns a pipe with times that has stored 500 lines in a table that was then dropped and created again.
// skipText makes it skip its released lines, and store 10 more.
func startTimedPipe(t *testing.T, nodes *testCluster) (pipe *releasingPipe, firstTailNumber int, skipText func()) {
	const createTable = "sql CREATE TABLE TABLE_NAME (ts timestamptz, customer text, response_bytes bigint)"
	startTime, customer := time.Now().UTC().Add(-time.Hour), strings.Repeat("a", testPipeLineBytes)
	formatLines := func(startNumber, endNumber int) string {
		var text strings.Builder
		for number := startNumber; number < endNumber; number++ {
			fmt.Fprintf(&text, "%s,%s,%d\n", startTime.Add(time.Duration(number)*time.Second).Format(time.RFC3339), customer, number)
		}
		return text.String()
	}
	pipe = &releasingPipe{scriptRunner: &scriptRunner{fixture: newFixture(t, nodes)}}
	pipe.runLine(createTable)
	pipe.openPipe()
	require.NoError(t, pipe.storeText("ts,customer,response_bytes\n"+formatLines(0, 500)))
	pipe.runLines("sql DROP TABLE TABLE_NAME", createTable)
	return pipe, pipe.load.file.released.prefix.lineCount - 1, func() { require.NoError(t, pipe.storeText(formatLines(500, 510))) }
}

func TestGrownExtractOfSkippedTextIsRefusedUnderAnotherHostName(t *testing.T) {
	shorttest.Skip(t)
	t.Parallel()
	nodes := startCluster(t)
	for name, commands := range map[string]struct{ first, next string }{
		"file":          {"load --host=other copy.csv", "load --host=other copy.csv"},
		"followed file": {"follow --host=other copy.csv", "poll 3"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			pipe, firstTailNumber, skipText := startTimedPipe(t, nodes)
			skipText()
			path := pipe.getPath("copy.csv")
			pipe.appendText(path, pipe.getHeader()+pipe.getLines(0, shortCopyLineCount))
			pipe.runLines(commands.first, fmt.Sprintf("rows 0..%d %d..510 gap", shortCopyLineCount, firstTailNumber))
			pipe.appendText(path, pipe.getLines(shortCopyLineCount, 510))
			pipe.runLine(commands.next)
			knownbug.ExpectFailure(t, "rows are duplicates", pipe.checkRowsDistinct())
		})
	}
}

func TestFollowerThatStartsBeforeAPipeSkipsTextStopsBeforeItsStoredText(t *testing.T) {
	shorttest.Skip(t)
	t.Parallel()
	pipe, firstTailNumber, skipText := startTimedPipe(t, startCluster(t))
	path := pipe.getPath("copy.csv")
	pipe.appendText(path, pipe.getHeader()+pipe.getLines(0, shortCopyLineCount))
	pipe.runLines("follow copy.csv", "poll")
	skipText()
	pipe.runLine(fmt.Sprintf("rows 0..%d %d..510 gap", shortCopyLineCount, firstTailNumber))
	pipe.appendText(path, pipe.getLines(shortCopyLineCount, 510))
	pipe.runLine("poll 3")
	knownbug.ExpectFailure(t, "rows are duplicates", pipe.checkRowsDistinct())
}

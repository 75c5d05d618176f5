package loader

import (
	"fmt"
	"slices"
	"testing"

	"github.com/shardstat/shardstat/internal/tools/knownbug"
	"github.com/shardstat/shardstat/internal/tools/shorttest"
)

// checkRowsDistinct fails if two rows have the same response_bytes, which is the line number.
func (p *releasingPipe) checkRowsDistinct() error {
	numbers := p.listNumbers(p.table, "response_bytes")
	rowCount := len(numbers)
	if distinctCount := len(slices.Compact(numbers)); distinctCount < rowCount {
		return fmt.Errorf("%d of %d rows are duplicates", rowCount-distinctCount, rowCount)
	}
	return nil
}

func TestFollowerThatStartsBeforeAPipeSkipsTextStopsBeforeItsStoredText(t *testing.T) {
	shorttest.Skip(t)
	t.Parallel()
	pipe, firstTailNumber, skipText := startTimedPipe(t, startCluster(t), "")
	path := pipe.getPath("copy.csv")
	pipe.appendText(path, pipe.getHeader()+pipe.getLines(0, shortCopyLineCount))
	pipe.runLines("follow copy.csv", "poll")
	skipText()
	pipe.runLine(fmt.Sprintf("rows 0..%d %d..510 gap", shortCopyLineCount, firstTailNumber))
	pipe.appendText(path, pipe.getLines(shortCopyLineCount, 510))
	pipe.runLine("poll 3")
	knownbug.ExpectFailure(t, "rows are duplicates", pipe.checkRowsDistinct())
}

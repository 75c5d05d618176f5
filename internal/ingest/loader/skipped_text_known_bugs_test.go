package loader

import (
	"testing"

	"github.com/shardstat/shardstat/internal/tools/knownbug"
	"github.com/shardstat/shardstat/internal/tools/shorttest"
)

// A copy from the middle of the pipe also shares no line with the load until it reaches the stored text.
func TestLogThatSharesOneLineWithAPipeThatHasSkippedTextIsNoGap(t *testing.T) {
	shorttest.Skip(t)
	t.Parallel()
	pipe, firstTailNumber, skipText := startTimedPipe(t, startCluster(t), "")
	skipText()
	path := pipe.getPath("other.csv")
	pipe.appendText(path, pipe.getHeader()+formatTimedLines("b", 20, 30))
	pipe.runLines("accept", "follow other.csv", "poll")
	pipe.appendText(path, pipe.getLines(505, 506))
	pipe.runLine("poll 3")
	knownbug.ExpectFailure(t, "with the open states [gap]", pipe.checkRows(510-firstTailNumber+11))
}

package loader

import (
	"testing"

	"github.com/stretchr/testify/require"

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

// The log of another site that gets the same health checks leaves the same input, and must be loaded.
func TestCopyFromTheMiddleOfAPipeIsRefused(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t)
	const header = "ts,customer,response_bytes\n"
	extract := header + formatTimedLines("a", 10, 20)
	for name, loadExtract := range map[string]func(pipe *releasingPipe){
		"follower that has started on an empty file": func(pipe *releasingPipe) {
			pipe.appendText(pipe.getPath("copy.csv"), "")
			pipe.runLines("follow copy.csv", "poll")
			pipe.appendText(pipe.getPath("copy.csv"), extract)
			pipe.runLine("settle")
		},
		"object": func(pipe *releasingPipe) {
			if err := pipe.loadObjectText(Config{}, extract); !IsRefusal(err) {
				require.NoError(pipe.t, err)
			}
		},
		"other host name": func(pipe *releasingPipe) {
			pipe.appendText(pipe.getPath("copy.csv"), extract)
			pipe.loadUnlessRefused("--host=other", "copy.csv")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			pipe := &releasingPipe{scriptRunner: &scriptRunner{fixture: newFixture(t, nodes)}}
			pipe.runLine("sql CREATE TABLE TABLE_NAME (ts timestamptz, customer text, response_bytes bigint)")
			pipe.openPipe()
			require.NoError(t, pipe.storeText(header+formatTimedLines("a", 0, 30)))
			loadExtract(pipe)
			pipe.runLine("accept")
			knownbug.ExpectFailure(t, "40 records are stored, with the open states []", pipe.checkRows(30))
		})
	}
}

package loader

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/shorttest"
)

// getLines returns the lines of the pipe from startNumber to endNumber, without the header.
func (p *releasingPipe) getLines(startNumber, endNumber int) string {
	return strings.Join(strings.SplitAfter(p.text.String(), "\n")[1+startNumber:1+endNumber], "")
}

func (p *releasingPipe) getHeader() string {
	return strings.SplitAfterN(p.text.String(), "\n", 2)[0]
}

func (p *releasingPipe) loadObjectText(config Config, text string) error {
	version := ObjectVersion{ETag: computeHash([]byte(text))}
	_, err := p.newLoader(config).LoadObject(p.t.Context(), Object{
		Bucket: "logs", Key: "copy.csv", ListedVersion: version,
		Open: func(context.Context) (io.ReadCloser, ObjectVersion, error) {
			return io.NopCloser(strings.NewReader(text)), version, nil
		},
	})
	return err
}

func TestExtractOfSkippedTextIsRefusedOnceItExceedsTheRange(t *testing.T) {
	shorttest.Skip(t)
	t.Parallel()
	const extractLineCount = 20
	nodes := startCluster(t)
	for name, growExtract := range map[string]func(pipe *releasingPipe, extract, rest string){
		"followed file": func(pipe *releasingPipe, extract, rest string) {
			pipe.appendText(pipe.getPath("copy.csv"), extract)
			pipe.runLines("follow copy.csv", "poll")
			pipe.appendText(pipe.getPath("copy.csv"), rest)
			pipe.runLines("poll 3", "notice copy of the pipe", "stop", "follow copy.csv", "poll 3")
		},
		"file": func(pipe *releasingPipe, extract, rest string) {
			pipe.appendText(pipe.getPath("copy.csv"), extract)
			pipe.runLine("load copy.csv")
			pipe.appendText(pipe.getPath("copy.csv"), rest)
			pipe.runLines("load copy.csv ! copy of the pipe", "load --as-new copy.csv ! copy of the pipe", "load --replace copy.csv ! cannot swap")
		},
		"second pipe": func(pipe *releasingPipe, extract, rest string) {
			second := &releasingPipe{scriptRunner: pipe.scriptRunner}
			second.openPipe()
			require.NoError(pipe.t, second.storeText(extract))
			extractLoad := second.load.stored
			require.ErrorContains(pipe.t, second.storeText(rest), "copy of the pipe")
			// The refused pipe keeps its lease, so its load would be listed after client.LeaseTimeout.
			require.NoError(pipe.t, second.load.closePipeLoad(pipe.t.Context(), extractLoad, client.LoadComplete))
		},
		"object": func(pipe *releasingPipe, extract, rest string) {
			require.NoError(pipe.t, pipe.loadObjectText(Config{}, extract))
			require.ErrorContains(pipe.t, pipe.loadObjectText(Config{OnConflict: Replace}, extract+rest), "copy of the pipe")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			pipe, firstTailNumber := startSkippingPipe(t, nodes, 0)
			growExtract(pipe, pipe.getHeader()+pipe.getLines(0, extractLineCount), pipe.getLines(extractLineCount, firstTailNumber+1))
			pipe.runLines("accept", fmt.Sprintf("rows 0..%d %d..550", extractLineCount, firstTailNumber))
		})
	}
}

// shortCopyLineCount ends a copy between two checkpoints of the pipe's digest.
const shortCopyLineCount = 101

var timedPipeStartTime = time.Now().UTC().Add(-time.Hour)

func formatTimedLines(customer string, startNumber, endNumber int) string {
	var text strings.Builder
	for number := startNumber; number < endNumber; number++ {
		fmt.Fprintf(&text, "%s,%s,%d\n", timedPipeStartTime.Add(time.Duration(number)*time.Second).Format(time.RFC3339), customer, number)
	}
	return text.String()
}

// startTimedPipe returns a pipe with times that has stored 500 lines in a table that was then dropped and created again.
// skipText makes it skip its released lines, and store 10 more.
func startTimedPipe(t *testing.T, nodes *testCluster, shard string) (pipe *releasingPipe, firstTailNumber int, skipText func()) {
	const createTable = "sql CREATE TABLE TABLE_NAME (ts timestamptz, customer text, response_bytes bigint)"
	customer := strings.Repeat("a", testPipeLineBytes)
	pipe = &releasingPipe{scriptRunner: &scriptRunner{fixture: newFixture(t, nodes)}, shard: shard}
	pipe.runLine(createTable)
	pipe.openPipe()
	require.NoError(t, pipe.storeText("ts,customer,response_bytes\n"+formatTimedLines(customer, 0, 500)))
	pipe.runLines("sql DROP TABLE TABLE_NAME", createTable)
	return pipe, pipe.load.file.released.prefix.lineCount - 1, func() { require.NoError(t, pipe.storeText(formatTimedLines(customer, 500, 510))) }
}

func TestCopyOfSkippedTextIsRefusedUnderAnotherHostNameOrShard(t *testing.T) {
	shorttest.Skip(t)
	t.Parallel()
	nodes := startCluster(t)
	for name, test := range map[string]struct {
		shard    string
		commands []string
	}{
		"file":          {"", []string{"load --host=other copy.csv ! was loaded from source"}},
		"followed file": {"", []string{"follow --host=other copy.csv", "poll 3", "notice was loaded from source", "stop"}},
		"shard":         {"first", []string{"load --shard=other copy.csv ! which names shard"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			pipe, firstTailNumber, skipText := startTimedPipe(t, nodes, test.shard)
			skipText()
			path := pipe.getPath("copy.csv")
			for _, text := range []string{
				pipe.getHeader() + pipe.getLines(0, shortCopyLineCount),
				pipe.getLines(shortCopyLineCount, firstTailNumber+1),
				pipe.getLines(firstTailNumber+1, 510),
			} {
				pipe.appendText(path, text)
				pipe.runLines(test.commands...)
			}
			pipe.runLines("accept", fmt.Sprintf("rows %d..510", firstTailNumber))
		})
	}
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
	pipe.runLines("poll 3", fmt.Sprintf("rows 0..%d %d..510 gap gap", shortCopyLineCount, firstTailNumber))
}

// A pipe with times is exempt from the comparison with followed logs.
func TestFollowerOfSkippedTextStopsBeforeTheStoredTextOfThePipe(t *testing.T) {
	shorttest.Skip(t)
	t.Parallel()
	nodes := startCluster(t)
	for _, firstNumber := range []int{0, 10} {
		t.Run(fmt.Sprintf("from line %d", firstNumber), func(t *testing.T) {
			t.Parallel()
			pipe, firstTailNumber, skipText := startTimedPipe(t, nodes, "")
			skipText()

			path := pipe.getPath("copy.csv")
			pipe.appendText(path, pipe.getHeader()+pipe.getLines(firstNumber, 20))
			pipe.runLines("follow copy.csv", "poll")
			pipe.appendText(path, pipe.getLines(20, firstTailNumber))
			pipe.runLine("poll")
			pipe.appendText(path, pipe.getLines(firstTailNumber, firstTailNumber+1))
			expectedRows := fmt.Sprintf("rows %d..510 gap gap", firstNumber)
			pipe.runLines("poll 3", expectedRows, "stop", "follow copy.csv", "poll 3", expectedRows, "stop")

			pipe.appendText(path, pipe.getLines(firstTailNumber+1, 510))
			pipe.runLines("load copy.csv ! "+pipe.load.stored.ID, "load --replace copy.csv ! retract --load "+pipe.load.stored.ID, expectedRows)

			pipe.appendText(pipe.getPath("other.csv"), pipe.getHeader()+formatTimedLines("b", 20, 30))
			pipe.runLines("follow other.csv", "poll")
			pipe.appendText(pipe.getPath("other.csv"), formatTimedLines("b", 500, 520))
			pipe.runLines("poll", "total 30")
		})
	}
}

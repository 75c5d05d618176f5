package loader

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/shardstat/shardstat/client"
)

// followedPipe is a named pipe whose follower runs with the real clock.
type followedPipe struct {
	*scriptRunner
	writer *os.File
	stop   context.CancelFunc
	result chan error
}

func startPipe(t *testing.T, nodes *testCluster) *followedPipe {
	pipe := &followedPipe{scriptRunner: &scriptRunner{fixture: newFixture(t, nodes)}, result: make(chan error, 1)}
	path := filepath.Join(pipe.directory, "pipe")
	require.NoError(t, unix.Mkfifo(path, 0o600))
	pipe.runLine("table")
	var ctx context.Context
	ctx, pipe.stop = context.WithCancel(t.Context())
	go func() { pipe.result <- pipe.newLoader(Config{}).Follow(ctx, path) }()
	var err error
	pipe.writer, err = os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _ = pipe.writer.Close() }) // The test may have closed it.
	return pipe
}

func (p *followedPipe) writeTerms(terms string) {
	_, err := p.writer.WriteString(formatTerms(p.t, strings.Fields(terms)))
	require.NoError(p.t, err)
}

func (f *fixture) waitUntilStored(recordCount uint64) {
	require.Eventually(f.t, func() bool {
		loads, _ := f.cluster.ListLoads(f.t.Context(), f.table, "") // A restore may be running.
		return len(loads) == 1 && loads[0].Records == recordCount
	}, time.Minute, 20*time.Millisecond)
}

func TestStoppedPipeStoresWhatItHasRead(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t)
	for terms, expected := range map[string]struct{ rows, message string }{
		"10..20":       {"rows 0..20", context.Canceled.Error()},
		"10..20:cut=2": {"rows 0..19 " + client.LoadIncomplete, "the last line is unterminated"},
	} {
		pipe := startPipe(t, nodes)
		pipe.writeTerms("0..10")
		pipe.waitUntilStored(10)
		pipe.writeTerms(terms)
		pipe.stop()
		require.ErrorContains(t, <-pipe.result, expected.message)
		pipe.runLine(expected.rows)
	}
}

func TestPipeStoresItsLinesAgainAfterARestore(t *testing.T) {
	t.Parallel()
	pipe := startPipe(t, startCluster(t))
	pipe.writeTerms("0..10")
	pipe.waitUntilStored(10)
	pipe.runLine("backup")
	pipe.writeTerms("10..20")
	pipe.waitUntilStored(20)
	pipe.runLine("restore")
	require.NoError(t, pipe.writer.Close())
	require.NoError(t, <-pipe.result)
	pipe.runLine("rows 0..20")
}

func TestConcurrentPipes(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t)
	for name, test := range map[string]struct{ terms, rows, message string }{
		"equal lines from before a start are a replay":          {"10..20", "rows 0..20 100..101 gap", "may repeat stored records"},
		"equal lines with times after both starts are requests": {"10..20:ago=-5h", "rows 0..20 10..20 100..101", ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			pipe := startPipe(t, nodes)
			pipe.writeTerms("0..10")
			pipe.waitUntilStored(10)
			pipe.runLine("pipe --follow 100..101:at=10 | " + test.terms)
			pipe.writeTerms(test.terms)
			require.NoError(t, pipe.writer.Close())
			if err := <-pipe.result; test.message == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.message)
			}
			pipe.runLine(test.rows)
		})
	}
}

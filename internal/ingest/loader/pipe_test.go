package loader

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/shorttest"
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
		return slices.ContainsFunc(loads, func(load client.Load) bool { return load.Records == recordCount })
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
	for name, test := range map[string]struct{ otherTerms, terms, rows, message string }{
		"equal lines are a replay":                    {"10..20", "10..20", "rows 0..20 100..101 gap", "has one of its lines"},
		"equal lines ahead of the clock are a replay": {"10..20:ago=-5h", "10..20:ago=-5h", "rows 0..20 100..101 gap", "has one of its lines"},
		"equal rows of other clients are requests":    {"10..20", "10..15:client=1 30..31:at=12", "rows 0..20 10..15 30..31 100..101", ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			pipe := startPipe(t, nodes)
			pipe.writeTerms("0..10")
			pipe.waitUntilStored(10)
			pipe.runLine("pipe --follow 100..101:at=10 | " + test.otherTerms)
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

// The lease ends by the catalog's clock, so this test takes client.LeaseTimeout.
func TestKilledPipeIsListedWithoutASuccessor(t *testing.T) {
	t.Parallel()
	shorttest.Skip(t)
	nodes := startCluster(t)
	empty, idle := startPipe(t, nodes), startPipe(t, nodes)
	idle.writeTerms("0..10")
	idle.waitUntilStored(10)
	var killedPipes []*scriptRunner
	for _, parts := range []string{"0..10 | kill", `"192.0.2.1 - -" | kill`} {
		killed := &scriptRunner{fixture: newFixture(t, nodes)}
		killed.runLines("table", "pipe --follow "+parts)
		killedPipes = append(killedPipes, killed)
	}
	for _, killed := range killedPipes {
		require.Eventually(t, func() bool { return slices.Equal(killed.listOpenStates(), []string{client.LoadIncomplete}) }, time.Minute, 100*time.Millisecond)
		status, err := killed.cluster.GetStatus(t.Context())
		require.NoError(t, err)
		require.True(t, slices.ContainsFunc(status.IncompleteLoads, func(listed client.IncompleteLoad) bool { return listed.Table == killed.table }))
		require.Empty(t, slices.Concat(empty.listOpenStates(), idle.listOpenStates()), "the running pipes are older, and have renewed their leases")
		killed.runLine("accept")
		require.Empty(t, killed.listOpenStates())
	}
}

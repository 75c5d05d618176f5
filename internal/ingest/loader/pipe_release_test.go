package loader

import (
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/shorttest"
)

const (
	testPipeTailBytes  = 512 << 10
	testPipeChunkBytes = 128 << 10
	testPipeLineBytes  = 8 << 10
)

// releasingPipe is a followed pipe with a short tail and long lines, whose polls the test makes.
type releasingPipe struct {
	*scriptRunner
	shard     string
	load      fileLoad
	lineCount int
	text      strings.Builder
}

func startReleasingPipe(t *testing.T, nodes *testCluster) *releasingPipe {
	pipe := &releasingPipe{scriptRunner: &scriptRunner{fixture: newFixture(t, nodes)}}
	pipe.runLine("sql CREATE TABLE TABLE_NAME (customer text, response_bytes bigint)")
	pipe.openPipe()
	return pipe
}

func (p *releasingPipe) openPipe() {
	temporary, err := os.Create(filepath.Join(p.t.TempDir(), "pipe"))
	require.NoError(p.t, err)
	p.load = p.newLoader(Config{ChunkBytes: testPipeChunkBytes, Shard: p.shard}).newFileLoad(&input{name: standardInputName, file: temporary, copyDone: make(chan struct{})})
	p.t.Cleanup(p.load.file.close)
	p.load.isFollowed, p.load.pipeTailBytes = true, testPipeTailBytes
	p.pipes = append(p.pipes, &p.load)
}

func (p *releasingPipe) storeText(text string) error {
	ctx := p.t.Context()
	p.text.WriteString(text)
	_, err := p.load.file.file.WriteString(text)
	require.NoError(p.t, err)
	view, err := p.load.getPipeView(ctx)
	require.NoError(p.t, err)
	require.NoError(p.t, p.load.maybeRewindPipe(ctx, false))
	return p.load.pollPipe(ctx, ctx, view)
}

// storeLinesUntil appends the lines before endNumber, and polls once.
func (p *releasingPipe) storeLinesUntil(endNumber int) {
	var text strings.Builder
	for ; p.lineCount < endNumber; p.lineCount++ {
		if p.lineCount == 0 {
			text.WriteString("customer,response_bytes\n")
		}
		fmt.Fprintf(&text, "%s,%d\n", strings.Repeat("a", testPipeLineBytes), p.lineCount)
	}
	require.NoError(p.t, p.storeText(text.String()))
}

func TestFollowedPipeReleasesCommittedTextAndContinuesItsLoad(t *testing.T) {
	t.Parallel()
	pipe := startReleasingPipe(t, startCluster(t))
	pipe.storeLinesUntil(400)
	pipe.runLine("sql ALTER TABLE TABLE_NAME ADD COLUMN status bigint") // The conflict makes the pipe find its load again.
	pipe.storeLinesUntil(600)
	pipe.runLine("rows 0..600")

	file := pipe.load.file
	view, info, err := file.getView()
	require.NoError(t, err)
	if runtime.GOOS == "linux" {
		require.Less(t, 512*info.Sys().(*syscall.Stat_t).Blocks, int64(headBytes+testPipeTailBytes+3*testPipeChunkBytes))
	}
	whole, err := file.hashText(view, math.MaxUint64)
	require.NoError(t, err)
	require.Equal(t, newTextPrefix([]byte(pipe.text.String())), whole)
	content, err := file.openText(view, 0)
	require.NoError(t, err)
	text, err := io.ReadAll(content)
	require.ErrorIs(t, err, errReleasedText)
	require.Len(t, text, headBytes)

	pipe.runLine("sql ALTER TABLE TABLE_NAME ADD COLUMN region text")
	require.ErrorContains(t, pipe.storeText("a,bad\n"), "line 602")
	pipe.runLine("rows 0..600 " + client.LoadIncomplete)
}

func TestRestoreBeyondTheTailOfAPipeIsAGap(t *testing.T) {
	if testing.Short() {
		t.Skip("each restore starts a cluster")
	}
	t.Parallel()
	for name, test := range map[string]struct {
		backupLineCount int
		hasGap          bool
	}{"before the pipe": {0, true}, "within the head": {10, true}, "within the hole": {300, true}, "within the tail": {450, false}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			pipe := startReleasingPipe(t, startCluster(t))
			pipe.storeLinesUntil(test.backupLineCount) // Without a line, the backup has the pipe's placeholder.
			pipe.runLine("backup")
			pipe.storeLinesUntil(500)
			firstTailNumber := pipe.load.file.released.prefix.lineCount - 1
			require.Greater(t, firstTailNumber, 300)
			pipe.runLine("restore")
			pipe.storeLinesUntil(550)
			pipe.runLine("sql ALTER TABLE TABLE_NAME ADD COLUMN status bigint")
			pipe.storeLinesUntil(560)
			close(pipe.load.file.copyDone)
			require.NoError(t, pipe.storeText(""))
			if test.hasGap {
				pipe.runLine(fmt.Sprintf("rows 0..%d %d..560 gap", test.backupLineCount, firstTailNumber))
			} else {
				pipe.runLine("rows 0..560")
			}
		})
	}
}

// startSkippingPipe returns a pipe with 550 lines whose load lacks the lines from firstLostNumber to firstTailNumber.
func startSkippingPipe(t *testing.T, nodes *testCluster, firstLostNumber int) (pipe *releasingPipe, firstTailNumber int) {
	pipe = startReleasingPipe(t, nodes)
	lossLines := []string{"sql DROP TABLE TABLE_NAME", "sql CREATE TABLE TABLE_NAME (customer text, response_bytes bigint)"}
	if firstLostNumber > 0 {
		pipe.storeLinesUntil(firstLostNumber)
		pipe.runLine("backup")
		lossLines = []string{"restore"}
	}
	pipe.storeLinesUntil(500)
	firstTailNumber = pipe.load.file.released.prefix.lineCount - 1
	pipe.runLines(lossLines...)
	pipe.storeLinesUntil(540)
	pipe.runLine("sql ALTER TABLE TABLE_NAME ADD COLUMN status bigint") // The range must outlast another identification.
	pipe.storeLinesUntil(550)
	pipe.runLine(fmt.Sprintf("rows 0..%d %d..550 gap", firstLostNumber, firstTailNumber))
	return pipe, firstTailNumber
}

func TestCopyOfAPipeWithSkippedTextIsRefusedOrReplacesItsLoad(t *testing.T) {
	shorttest.Skip(t)
	t.Parallel()
	for _, firstLostNumber := range []int{0, 10} {
		for _, remedy := range []string{"extract", "replace"} {
			t.Run(fmt.Sprintf("%s from line %d", remedy, firstLostNumber), func(t *testing.T) {
				t.Parallel()
				pipe, firstTailNumber := startSkippingPipe(t, startCluster(t), firstLostNumber)
				text := pipe.text.String()
				require.NoError(t, os.WriteFile(pipe.getPath("copy.csv"), []byte(text), 0o600))
				var refusal error
				for _, config := range []Config{{}, {OnConflict: LoadAsNew}} {
					_, refusal = pipe.newLoader(config).LoadFile(t.Context(), pipe.getPath("copy.csv"))
					require.True(t, IsRefusal(refusal), "expected a refusal, got %v", refusal)
				}
				pipe.runLine(fmt.Sprintf("rows 0..%d %d..550 gap", firstLostNumber, firstTailNumber))
				if remedy == "replace" {
					pipe.runLine("load --replace copy.csv = 550")
				} else {
					var firstByte, lastByte int
					_, advice, _ := strings.Cut(refusal.Error(), "which lacks ")
					_, err := fmt.Sscanf(advice, "bytes %d to %d", &firstByte, &lastByte)
					require.NoError(t, err)
					header := text[:min(firstByte-1, strings.IndexByte(text, '\n')+1)]
					require.NoError(t, os.WriteFile(pipe.getPath("extract.csv"), []byte(header+text[firstByte-1:lastByte]), 0o600))
					pipe.runLine(fmt.Sprintf("load extract.csv = %d", firstTailNumber-firstLostNumber))
				}
				pipe.storeLinesUntil(560)
				pipe.runLines("accept", "rows 0..560")
			})
		}
	}
}

func TestIdlePipeKeepsItsLeaseAfterAConflict(t *testing.T) {
	t.Parallel()
	pipe := startReleasingPipe(t, startCluster(t))
	pipe.storeLinesUntil(2)
	pollAfterRenewalInterval := func() error {
		pipe.load.lease.renewedAt = time.Unix(0, 0)
		return pipe.storeText("")
	}
	requireRenewal := func() {
		require.NoError(t, pollAfterRenewalInterval())
		require.True(t, pipe.load.holdsLease())
		require.Positive(t, pipe.load.lease.renewedAt.Unix())
		require.Empty(t, pipe.load.lease.placeholder.ID)
	}
	pipe.runLine("sql ALTER TABLE TABLE_NAME ADD COLUMN status bigint")
	require.NoError(t, pollAfterRenewalInterval())
	requireRenewal()

	restoring := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set("Content-Type", "application/json")
		response.WriteHeader(http.StatusConflict)
		_, _ = io.WriteString(response, `{"error":{"code":"conflict","message":"a restore is in progress"}}`)
	}))
	defer restoring.Close()
	var err error
	pipe.load.config.Cluster, err = client.New(client.Config{Servers: []string{restoring.URL}})
	require.NoError(t, err)
	require.True(t, isRestoreConflict(pollAfterRenewalInterval()))
	pipe.load.config.Cluster = pipe.cluster
	requireRenewal()
}

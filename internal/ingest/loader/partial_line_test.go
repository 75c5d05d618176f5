package loader

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
)

func writeText(t *testing.T, writer *os.File, text string) {
	_, err := writer.WriteString(text)
	assert.NoError(t, err)
}

func TestLineOfAnOpenWriterIsLeftAndListed(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		cluster, path := newFakeCluster(), filepath.Join(t.TempDir(), "access.log")
		first, second := splitLastNumber()
		writer, err := os.Create(path)
		require.NoError(t, err)
		writeText(t, writer, first)
		_, err = cluster.newLoader(Config{}).LoadFile(t.Context(), path)
		require.NoError(t, err)
		require.Equal(t, listRange(0, 123), cluster.listNumbers("requests"))
		require.Equal(t, []string{client.LoadIncomplete}, cluster.listOpenStates())

		writeText(t, writer, strings.TrimSpace(second))
		require.NoError(t, writer.Close())
		_, err = cluster.newLoader(Config{}).LoadFile(t.Context(), path)
		require.NoError(t, err)
		require.Equal(t, listRange(0, 124), cluster.listNumbers("requests"))
		require.Empty(t, cluster.listOpenStates())
	})
}

func TestFollowerWaitsForTheWriterOfADeletedFile(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		cluster, path := newFakeCluster(), filepath.Join(t.TempDir(), "access.log")
		first, second := splitLastNumber()
		writer, err := os.Create(path)
		require.NoError(t, err)
		writeText(t, writer, first)
		defer startFollower(t, cluster, path)()
		require.NoError(t, os.Remove(path))
		appendFile(t, path, formatLog(124, 130))
		waitForPolls(100)
		writeText(t, writer, second)
		require.NoError(t, writer.Close())
		waitForPolls(10)
		require.Equal(t, listRange(0, 130), cluster.listNumbers("requests"))
		require.Empty(t, cluster.listOpenStates())
	})
}

func TestFollowerIgnoresTheCutLineOfAReplacedCopy(t *testing.T) {
	for _, cutBytes := range []int{2, 30} {
		clocktest.RunInBubble(t, func(t *testing.T) {
			cluster, path := newFakeCluster(), filepath.Join(t.TempDir(), "access.log")
			defer startFollower(t, cluster, path)()
			for _, recordCount := range []int{120, 120, 130, 140} {
				log := formatLog(0, recordCount)
				appendFile(t, path+".tmp", log[:len(log)-cutBytes])
				moveFile(t, path+".tmp", path)
				waitForPolls(70)
				require.Equal(t, listRange(0, recordCount-1), cluster.listNumbers("requests"))
			}
		})
	}
}

// replaceStandardInput returns the writing end of a pipe that is standard input until the test ends.
func replaceStandardInput(t *testing.T) *os.File {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	original := os.Stdin
	os.Stdin = reader
	t.Cleanup(func() { os.Stdin, _ = original, writer.Close() })
	return writer
}

func TestStoppedFollowerStoresWhatItsPipeHolds(t *testing.T) {
	for _, fragment := range []string{"", "192.0.2.1 - -"} {
		writer := replaceStandardInput(t)
		ctx, cancel := context.WithCancel(t.Context())
		cluster := &interruptingCluster{fakeCluster: newFakeCluster(), onListLoads: func() {}, onWriteBatch: sync.OnceFunc(func() {
			writeText(t, writer, formatLog(10, 20)+fragment)
			cancel()
		})}
		writeText(t, writer, formatLog(0, 10))
		err := New(Config{Cluster: cluster, Table: "requests"}).Follow(ctx, StandardInput)
		require.Equal(t, listRange(0, 20), cluster.listNumbers("requests"))
		require.Error(t, err)
		require.Equal(t, fragment == "", errors.Is(err, context.Canceled), "error: %v", err)
	}
}

func TestLongRunsOfNULBytesAreSkipped(t *testing.T) {
	for _, paddingBytes := range []int{logformat.MaxRecordBytes + 1, 3 * defaultChunkBytes} {
		cluster, padding := newFakeCluster(), strings.Repeat("\x00", paddingBytes)
		files, content := cluster.newLoader(Config{Options: logformat.Options{Quarantine: true}}), formatLog(0, 10)+padding
		requireLoad(t, files, content, 10)
		content += formatLog(10, 20)
		requireLoad(t, files, content, 10)
		requireLoad(t, files, content+"192.0.2.1 - -"+padding[:logformat.MaxRecordBytes]+formatLog(99, 100)+formatLog(20, 30), 10)
		require.Equal(t, listRange(0, 30), cluster.listNumbers("requests"))
		require.Equal(t, []int{21}, cluster.listNumbers("requests_rejects"))
	}
}

func TestArchiveWithAWrongChecksumStoresNothingWithQuarantine(t *testing.T) {
	cluster, archive := newFakeCluster(), []byte(compressGzip(t, formatLog(0, 50_000)))
	archive[len(archive)-8]++
	requireLoadError(t, cluster.newLoader(Config{ChunkBytes: 1 << 20, Options: logformat.Options{Quarantine: true}}), string(archive), "corrupt")
	require.Empty(t, cluster.listNumbers("requests"))
	require.Equal(t, []string{client.LoadIncomplete}, cluster.listOpenStates())
}

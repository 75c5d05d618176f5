package loader

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/text/encoding/unicode"
	"pgregory.net/rapid"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
)

// writeFinishedFile returns the path of a new file that has not been written to for an hour.
func writeFinishedFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "file")
	appendFile(t, path, content)
	require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour)))
	return path
}

func requireLoad(t *testing.T, files *Loader, content string, expectedCount uint64) Summary {
	t.Helper()
	summary, err := files.LoadFile(t.Context(), writeFinishedFile(t, content))
	require.NoError(t, err)
	require.Equal(t, expectedCount, summary.StoredCount)
	return summary
}

func requireLoadError(t *testing.T, files *Loader, content, expectedError string) {
	t.Helper()
	_, err := files.LoadFile(t.Context(), writeFinishedFile(t, content))
	require.ErrorContains(t, err, expectedError)
}

func newClusterWithTable() *fakeCluster {
	cluster := newFakeCluster()
	cluster.createTable("requests", logformat.AccessLogColumns)
	return cluster
}

func TestGrownAndCompressedFileAddsOnlyNewRecords(t *testing.T) {
	cluster := newFakeCluster()
	files := cluster.newLoader(Config{ChunkBytes: 1000})
	first := requireLoad(t, files, strings.TrimSuffix(formatLog(0, 100), "\n"), 100)
	requireLoad(t, files, formatLog(0, 100), 0)
	requireLoad(t, files, formatLog(0, 150), 50)
	requireLoad(t, files, compressGzip(t, formatLog(0, 120))+compressGzip(t, formatLog(120, 200)), 50)
	last := requireLoad(t, files, compressZstd(t, formatLog(0, 201)), 1)
	require.Equal(t, Summary{LoadID: first.LoadID, PriorCount: 200, StoredCount: 1}, last)
	require.Equal(t, listRange(0, 201), cluster.listNumbers("requests"))

	requireLoad(t, cluster.newLoader(Config{Source: "another host"}), formatLog(0, 100), 100)
	requireLoad(t, cluster.newLoader(Config{Shard: "another shard"}), formatLog(0, 100), 100)
}

func TestHeadersAndArraysSurviveGrowth(t *testing.T) {
	utf16, err := unicode.UTF16(unicode.BigEndian, unicode.UseBOM).NewEncoder().String("response_bytes\n7\n8\n")
	require.NoError(t, err)
	cluster := newClusterWithTable()
	files := cluster.newLoader(Config{ChunkBytes: 4})
	for _, testCase := range []struct {
		content       string
		expectedCount uint64
	}{
		{"", 0}, {"response_bytes\r\n", 0}, {"response_bytes\r\n0", 1}, {"response_bytes\r\n0\r\n1\r\n\r\n", 1},
		{"pop,response_bytes\n\"a\nb\",2\n", 1}, {"pop,response_bytes\n\"a\nb\",2\n\"\n\n\",3\n", 1},
		{`[{"response_bytes":4}]`, 1}, {`[{"response_bytes":4},{"response_bytes":5}, {"response_bytes":6}]`, 2},
		{"response_bytes\n7\n", 1}, {utf16, 1},
	} {
		requireLoad(t, files, testCase.content, testCase.expectedCount)
	}
	require.Equal(t, listRange(0, 9), cluster.listNumbers("requests"))
}

func TestFilesThatStartAlikeAreLoadedSeparately(t *testing.T) {
	cluster := newFakeCluster()
	files := cluster.newLoader(Config{ChunkBytes: 20_000, OnDifference: LoadAsNew})
	shared := formatLog(0, 1000)
	contents := []string{shared + formatLog(1000, 1500), shared + formatLog(2000, 2700), shared + formatLog(3000, 3100), formatLog(0, 1) + formatLog(4000, 4001)}
	for _, content := range contents {
		requireLoad(t, files, content, uint64(strings.Count(content, "\n")))
	}
	for index, content := range contents {
		requireLoad(t, files, content, 0)
		requireLoad(t, files, content+formatLog(5000+index, 5001+index), 1)
	}
}

func TestShorterCopyIsNeverLoadedAgain(t *testing.T) {
	files := newFakeCluster().newLoader(Config{})
	requireLoad(t, files, formatLog(0, 1000), 1000)
	for _, recordCount := range []int{1, 5, 995, 999} {
		requireLoad(t, files, formatLog(0, recordCount), 0)
	}
	requireLoadError(t, files, formatLog(0, 502), "cannot tell an older copy from a different file")
}

func TestBadFileStoresNothing(t *testing.T) {
	cluster := newClusterWithTable()
	files, log := cluster.newLoader(Config{ChunkBytes: 500}), formatLog(0, 300)
	requireLoadError(t, files, log+"garbage\n", "file: line 301: record \"garbage\"")
	compressed := compressGzip(t, log)
	requireLoadError(t, files, compressed[:len(compressed)-5], "truncated or corrupt")
	requireLoadError(t, files, log+strings.Repeat("x", 5<<20), "line 301: record is longer than the limit")
	requireLoadError(t, files, `[{"status":1},{"status":2}`, "no closing bracket")
	require.Empty(t, cluster.listNumbers("requests"))

	requireLoad(t, files, log, 300)
	requireLoadError(t, files, log+formatLog(300, 302)+"garbage\n", "line 303")
	requireLoadError(t, newFakeCluster().newLoader(Config{}), "a,b\n", `line 1: "a,b" is not in a known log format`)
}

func TestContinuedLastLineIsAnError(t *testing.T) {
	files := newFakeCluster().newLoader(Config{})
	requireLoad(t, files, strings.TrimSuffix(formatLog(0, 11), "0\n"), 11)
	requireLoadError(t, files, formatLog(0, 12), "line 11 was unterminated")
}

func TestUnterminatedLineOfGrowingFileWaits(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		cluster, path, log := newFakeCluster(), filepath.Join(t.TempDir(), "log"), formatLog(1000, 1003)
		files := cluster.newLoader(Config{})
		appendFile(t, path, log[:len(log)-3])
		time.AfterFunc(settleTime/2, func() { appendFile(t, path, log[len(log)-3:]) })
		for _, expected := range [][]int{{1000, 1001}, {1000, 1001, 1002}} {
			_, err := files.LoadFile(t.Context(), path)
			require.NoError(t, err)
			require.Equal(t, expected, cluster.listNumbers("requests"))
		}
	})
}

func TestConcurrentLoadersStoreEachRecordOnce(t *testing.T) {
	cluster, path := newFakeCluster(), writeFinishedFile(t, formatLog(0, 2000))
	var group errgroup.Group
	for index := range 4 {
		group.Go(func() error {
			_, err := cluster.newLoader(Config{ChunkBytes: 3000 + 1000*index}).LoadFile(t.Context(), path)
			return err
		})
	}
	require.NoError(t, group.Wait())
	require.Equal(t, listRange(0, 2000), cluster.listNumbers("requests"))
}

func TestKilledLoadersStoreEachRecordAndRejectOnce(t *testing.T) {
	directory := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		cluster, path := newFakeCluster(), filepath.Join(directory, "log")
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		var expectedSizes, expectedRejectLines []int
		load := func(writesUntilKill int) error {
			cluster.writesUntilKill, cluster.commitsBeforeKill = writesUntilKill, rapid.Bool().Draw(t, "commitsBeforeKill")
			config := Config{
				Format:     logformat.Common,
				Options:    logformat.Options{Quarantine: true},
				ChunkBytes: rapid.IntRange(1, 600).Draw(t, "chunkBytes"),
			}
			_, err := cluster.newLoader(config).LoadFile(context.Background(), path)
			return err
		}
		for line := range rapid.IntRange(1, 40).Draw(t, "lineCount") {
			if rapid.IntRange(0, 3).Draw(t, "lineKind") == 3 {
				appendFile(t, path, "garbage\n")
				expectedRejectLines = append(expectedRejectLines, line+1)
			} else {
				appendFile(t, path, formatLog(line, line+1))
				expectedSizes = append(expectedSizes, line)
			}
			if writeCount := rapid.IntRange(-20, 4).Draw(t, "writesUntilKill"); line%5 == 4 && writeCount > 0 {
				if err := load(writeCount); err != nil {
					require.ErrorIs(t, err, errKilled)
				}
			}
		}
		require.NoError(t, load(0))
		require.Equal(t, expectedSizes, cluster.listNumbers("requests"))
		require.Equal(t, expectedRejectLines, cluster.listNumbers("requests_rejects"))
	})
}

func TestParquetResumesAfterKill(t *testing.T) {
	type row struct {
		Size int `parquet:"response_bytes"`
	}
	var file bytes.Buffer
	var rows []row
	for size := range 5000 {
		rows = append(rows, row{size})
	}
	require.NoError(t, parquet.Write(&file, rows))
	cluster := newClusterWithTable()
	files := cluster.newLoader(Config{ChunkBytes: 10})
	cluster.writesUntilKill, cluster.commitsBeforeKill = 1, true
	requireLoadError(t, files, file.String(), errKilled.Error())
	requireLoad(t, files, file.String(), 5000-4096)
	requireLoad(t, files, file.String(), 0)
	require.Equal(t, listRange(0, 5000), cluster.listNumbers("requests"))
}

func TestStandardInputHasTheIdentityOfItsContent(t *testing.T) {
	cluster, original := newFakeCluster(), os.Stdin
	files := cluster.newLoader(Config{})
	defer func() { os.Stdin = original }()
	requireLoad(t, files, formatLog(0, 10), 10)
	for index, load := range []func() error{
		func() error { _, err := files.LoadFile(t.Context(), StandardInput); return err },
		func() error { return files.Follow(t.Context(), StandardInput) },
	} {
		reader, writer, err := os.Pipe()
		require.NoError(t, err)
		_, err = writer.WriteString(compressGzip(t, formatLog(0, 20+index)))
		require.NoError(t, errors.Join(err, writer.Close()))
		os.Stdin = reader
		require.NoError(t, load())
		require.Equal(t, listRange(0, 20+index), cluster.listNumbers("requests"))
	}
}

func TestStageReplaysBodiesBeyondMemory(t *testing.T) {
	var staged stage
	defer staged.close()
	var expected, actual []byte
	for index := range byte(4) {
		require.NoError(t, staged.addChunk(&chunk{body: bytes.Repeat([]byte{index}, maxStagedMemoryBytes/2-int(index))}))
		expected = append(expected, index, index)
	}
	require.NotNil(t, staged.overflow)
	require.NoError(t, staged.replayChunks(func(next *chunk) error {
		actual = append(actual, next.body[0], next.body[len(next.body)-1])
		return nil
	}))
	require.Equal(t, expected, actual)
}

func TestDigestRoundTripsAndNamesUnknownVersion(t *testing.T) {
	content, random := newPrefix(), rand.New(rand.NewPCG(1, 2))
	for range 50 {
		data := []byte(strconv.Itoa(random.Int()))
		content.extendWithRecords(data, []int{1, 5, len(data)}, liveCheckpointCount)
	}
	checkpoints, err := decodeDigest(content.encodeDigest(), content.length)
	require.NoError(t, err)
	require.Len(t, content.checkpoints, liveCheckpointCount)
	require.Equal(t, append(slices.Clone(content.checkpoints), checkpoint{offset: content.length, sum: content.getSum()}), checkpoints)

	_, err = decodeDigest("02"+content.encodeDigest()[2:], content.length)
	require.ErrorContains(t, err, "version 2 is not supported")
	_, err = decodeDigest(content.encodeDigest(), content.length-1)
	require.ErrorContains(t, err, "malformed")
}

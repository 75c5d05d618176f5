package loader

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func TestFollowedParquetPipeWaitsForItsEnd(t *testing.T) {
	cluster, content := newClusterWithTable(), formatParquet(t, listRange(0, 10))
	file, err := openInput(t.Context(), writeFinishedFile(t, content))
	require.NoError(t, err)
	defer file.close()
	load := cluster.newLoader(Config{Format: logformat.Parquet}).newFileLoad(file)
	for _, size := range []int{0, 2, 40, len(content)} {
		require.NoError(t, load.storePipeView(t.Context(), inputView{size: int64(size), isFinal: size == len(content)}, false), "size %d", size)
	}
	require.Equal(t, listRange(0, 10), cluster.listNumbers("requests"))
}

func writeStandardInput(t *testing.T, content string) {
	writer := replaceStandardInput(t)
	writeText(t, writer, content)
	require.NoError(t, writer.Close())
}

func TestFollowerDoesNotStoreTheTruncatedLastLineOfAPipe(t *testing.T) {
	for _, content := range []string{"object_id,response_bytes\na,0\nb,1\nc,12", strings.TrimSuffix(formatLog(0, 2)+formatLog(123, 124), "3\n")} {
		cluster := newClusterWithTable()
		writeStandardInput(t, content)
		require.ErrorContains(t, cluster.newLoader(Config{}).Follow(t.Context(), StandardInput), "unterminated")
		require.Equal(t, listRange(0, 2), cluster.listNumbers("requests"))
	}
}

func TestFollowerStoresTheLinesBeforeATruncatedJSONRecordOfAPipe(t *testing.T) {
	cluster := newClusterWithTable()
	file, err := openInput(t.Context(), writeFinishedFile(t, `{"response_bytes":1}`+"\n"+`{"response_bytes":2`))
	require.NoError(t, err)
	defer file.close()
	view, _, err := file.getView()
	require.NoError(t, err)
	load := cluster.newLoader(Config{}).newFileLoad(file)
	load.isFollowed, view.isFinal = true, true
	require.NoError(t, load.checkLastLineIsComplete(t.Context(), view))
	require.ErrorContains(t, load.storePipeView(t.Context(), view, false), "line 2")
	require.Equal(t, []int{1}, cluster.listNumbers("requests"))
}

func TestFollowerStoresTheCompleteLastRecordOfAPipe(t *testing.T) {
	for _, content := range []string{
		`{"response_bytes":1}`, `[{"response_bytes":1}]`, "object_id,response_bytes\ra,1\r", compressGzip(t, "object_id,response_bytes\na,1"),
	} {
		cluster := newClusterWithTable()
		writeStandardInput(t, content)
		require.NoError(t, cluster.newLoader(Config{}).Follow(t.Context(), StandardInput), "content %q", content)
		require.Equal(t, []int{1}, cluster.listNumbers("requests"), "content %q", content)
	}
}

func TestUnterminatedLastLineOfAPipeIsStoredWithoutFollow(t *testing.T) {
	cluster := newClusterWithTable()
	writeStandardInput(t, "object_id,response_bytes\na,1")
	_, err := cluster.newLoader(Config{}).LoadFile(t.Context(), StandardInput)
	require.NoError(t, err)
	require.Equal(t, []int{1}, cluster.listNumbers("requests"))
}

func TestSignalThatFollowsTheEndOfAPipeWithinALineCancelsTheLoad(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, _ string) {
		file, err := openInput(t.Context(), writeFinishedFile(t, "object_id,response_bytes\na,12"))
		require.NoError(t, err)
		defer file.close()
		file.copyDone = make(chan struct{})
		close(file.copyDone)
		ctx, cancel := context.WithCancel(t.Context())
		defer time.AfterFunc(settleTime/2, cancel).Stop()
		_, err = cluster.newLoader(Config{}).waitForView(ctx, file)
		require.ErrorIs(t, err, context.Canceled)
	})
}

func TestLineOfAKilledWriterOfAPipeIsNotStoredWithoutFollow(t *testing.T) {
	cluster := newClusterWithTable()
	writeStandardInput(t, strings.TrimSuffix("object_id,response_bytes\na,123\n", "23\n"))
	_, err := cluster.newLoader(Config{}).LoadFile(t.Context(), StandardInput)
	var failure error
	if numbers := cluster.listNumbers("requests"); err == nil && len(numbers) > 0 {
		failure = fmt.Errorf("the truncated value %d is stored", numbers[0])
	}
	knownbug.ExpectFailure(t, "truncated value", failure)
}

// unreadyCluster returns refusal, unless it is nil, from the calls that a follower of a pipe makes first.
type unreadyCluster struct {
	Cluster
	refusal error
}

func (c *unreadyCluster) GetTable(ctx context.Context, name string) (*client.Table, error) {
	if c.refusal != nil {
		return nil, c.refusal
	}
	return c.Cluster.GetTable(ctx, name)
}

func (c *unreadyCluster) ListLoads(ctx context.Context, table, idPrefix string) ([]client.Load, error) {
	if c.refusal != nil {
		return nil, c.refusal
	}
	return c.Cluster.ListLoads(ctx, table, idPrefix)
}

func (c *unreadyCluster) WriteBatch(ctx context.Context, batch client.BatchRequest) (*client.BatchResponse, error) {
	if c.refusal != nil {
		return nil, c.refusal
	}
	return c.Cluster.WriteBatch(ctx, batch)
}

func TestFollowerOfAPipeWaitsForARestore(t *testing.T) {
	for _, refusal := range []*client.Error{{Code: "conflict", Message: "a restore is in progress"}, {Code: "not_found", Message: "no table"}} {
		// With 100 records, the pipe ends during the restore. With 110, it gets lines then, and ends afterwards.
		for _, recordCount := range []int{100, 110} {
			writer, cluster, unready := replaceStandardInput(t), newClusterWithTable(), &unreadyCluster{}
			restore, closeWriter := cluster.backUpLoads(), sync.OnceFunc(func() { require.NoError(t, writer.Close()) })
			unready.Cluster = &rollingBackCluster{fakeCluster: cluster, onFirstCommit: func() {
				unready.refusal = refusal
				restore()
				if writeText(t, writer, formatLog(100, recordCount)); recordCount == 100 {
					closeWriter()
				}
			}}
			finishRestore := func(message string) {
				if strings.HasSuffix(message, "retrying") {
					unready.refusal = nil
					closeWriter()
				}
			}
			writeText(t, writer, formatLog(0, 100))
			require.NoError(t, New(Config{Cluster: unready, Table: "requests", Notify: finishRestore}).Follow(t.Context(), StandardInput))
			require.Equal(t, listRange(0, recordCount), cluster.listNumbers("requests"))
		}
	}
}

func TestFollowerOfAPipeWithoutARecordWaitsForARestore(t *testing.T) {
	for _, test := range []struct{ header, records string }{{"object_id,response_bytes\n", "a,0\nb,1\n"}, {"", formatLog(0, 2)}} {
		writer, cluster := replaceStandardInput(t), &vanishingTableCluster{emptiedCluster: emptiedCluster{fakeCluster: newClusterWithTable()}}
		cluster.onFirstFetch = sync.OnceFunc(func() {
			cluster.isEmpty.Store(true)
			writeText(t, writer, test.records)
			require.NoError(t, writer.Close())
		})
		writeText(t, writer, test.header)
		finishRestore := func(string) { cluster.isEmpty.Store(false) }
		require.NoError(t, New(Config{Cluster: cluster, Table: "requests", Notify: finishRestore}).Follow(t.Context(), StandardInput))
		require.Equal(t, listRange(0, 2), cluster.listNumbers("requests"))
		require.Zero(t, cluster.statementCount.Load())
	}
}

// vanishingTableCluster calls onFirstFetch after GetTable.
type vanishingTableCluster struct {
	emptiedCluster
	onFirstFetch func()
}

func (c *vanishingTableCluster) GetTable(ctx context.Context, name string) (*client.Table, error) {
	defer c.onFirstFetch()
	return c.emptiedCluster.GetTable(ctx, name)
}

func TestFollowedPipeThatEndsWithinARecordIsAnIncompleteLoad(t *testing.T) {
	encodedJSON, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(`{"response_bytes":0}` + "\n" + `{"response_bytes":1`)
	require.NoError(t, err)
	for name, test := range map[string]struct {
		content       string
		expectedCount int
	}{
		"last line":    {strings.TrimSpace(formatLog(0, 3)), 2},
		"only line":    {strings.TrimSpace(formatLog(0, 1)), 0},
		"only row":     {"object_id,response_bytes\na,0", 0},
		"quoted field": {"object_id,response_bytes\na,0\n\"b\n", 1},
		"UTF-16 JSON":  {encodedJSON, 1},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newClusterWithTable()
			writeStandardInput(t, test.content)
			require.Error(t, cluster.newLoader(Config{}).Follow(t.Context(), StandardInput))
			require.Equal(t, listRange(0, test.expectedCount), cluster.listNumbers("requests"))
			require.Equal(t, []string{client.LoadIncomplete}, cluster.listOpenStates())
		})
	}
}

func TestFollowedPipeWithAnEmptyJSONArraySucceeds(t *testing.T) {
	cluster := newClusterWithTable()
	writeStandardInput(t, "[]")
	require.NoError(t, cluster.newLoader(Config{}).Follow(t.Context(), StandardInput))
	require.Empty(t, cluster.listOpenStates())
}

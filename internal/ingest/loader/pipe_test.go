package loader

import (
	"context"
	"fmt"
	"net/url"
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

// unreachableTableCluster calls onFetch in GetTable, which then blocks until its context ends.
type unreachableTableCluster struct {
	*fakeCluster
	onFetch func()
}

func (c *unreachableTableCluster) GetTable(ctx context.Context, _ string) (*client.Table, error) {
	c.onFetch()
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestFollowerOfAnEmptyPipeExitsAtItsEndDuringAnOutage(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	writer := replaceStandardInput(t)
	cluster := &unreachableTableCluster{newFakeCluster(), sync.OnceFunc(func() { require.NoError(t, writer.Close()) })}
	require.NoError(t, New(Config{Cluster: cluster, Table: "requests"}).Follow(ctx, StandardInput))
	require.NoError(t, ctx.Err())
}

// storePipeParts stores one view of a followed pipe for each of parts, up to the first error. No view is final.
func storePipeParts(t *testing.T, files *Loader, parts ...string) error {
	file, err := openInput(t.Context(), writeFinishedFile(t, strings.Join(parts, "")))
	require.NoError(t, err)
	defer file.close()
	load, view := files.newFileLoad(file), inputView{}
	load.isFollowed = true
	for _, part := range parts {
		view.size += int64(len(part))
		if err := load.storePipeView(t.Context(), view, false); err != nil {
			return err
		}
	}
	return nil
}

func newLoaderWithMappedField(t *testing.T, cluster *fakeCluster, field string, ignored ...string) *Loader {
	options, err := logformat.ParseOptions(url.Values{"map": {"response_bytes=" + field}, "ignore": append(ignored, "*")})
	require.NoError(t, err)
	return cluster.newLoader(Config{Options: options})
}

func TestFinishedPipeWithAMisspelledMappedFieldIsRefused(t *testing.T) {
	for _, terminator := range []string{"", "\n"} {
		content := `{"object_id":"a","size":0}` + "\n" + `{"object_id":"b","size":1}` + terminator
		file, err := openInput(t.Context(), writeFinishedFile(t, content))
		require.NoError(t, err)
		t.Cleanup(file.close)
		load, view := newLoaderWithMappedField(t, newClusterWithTable(), "sise").newFileLoad(file), inputView{size: int64(len(content)), isFinal: true}
		load.isFollowed = true
		require.ErrorContains(t, load.storePipeView(t.Context(), view, false), `from field "sise"`)
		require.Zero(t, load.GetCounts().Stored)
	}
}

// recordWithoutMappedField begins both a log whose mapped field is optional and one for which that field is misspelled.
const recordWithoutMappedField = `{"object_id":"a","size":1}` + "\n"

func TestFollowerStoresRecordsBeforeTheFirstWithAnOptionalMappedField(t *testing.T) {
	files := newLoaderWithMappedField(t, newClusterWithTable(), "sizes", "response_bytes")
	require.NoError(t, storePipeParts(t, files, recordWithoutMappedField, `{"object_id":"b","sizes":2}`+"\n"))
	require.EqualValues(t, 2, files.GetCounts().Stored)
}

func TestFollowerStoresNoNullForAMisspelledMappedField(t *testing.T) {
	files := newLoaderWithMappedField(t, newClusterWithTable(), "sizes")
	err := storePipeParts(t, files, recordWithoutMappedField, `{"object_id":"b","size":2}`+"\n")
	require.ErrorContains(t, err, `from field "sizes"`)
	require.Zero(t, files.GetCounts().Stored)
}

func TestFollowedPipeThatContinuesWithALoadedFileIsRefused(t *testing.T) {
	first, second := formatLog(0, 500), formatLog(500, 1000)
	for _, isFirstLoaded := range []bool{false, true} {
		cluster, parts := newFakeCluster(), []string{first, second}
		if isFirstLoaded {
			requireLoad(t, cluster.newLoader(Config{}), first, 500)
			parts = []string{first + second}
		}
		requireLoad(t, cluster.newLoader(Config{}), second, 500)
		require.ErrorIs(t, storePipeParts(t, cluster.newLoader(Config{}), parts...), errDifferent)
		require.Equal(t, listRange(0, 1000), cluster.listNumbers("requests"))
		require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
		requireLoad(t, cluster.newLoader(Config{OnDifference: LoadAsNew}), first+second, 500)
		require.Empty(t, cluster.listOpenStates())
	}
}

func TestFollowedPipeContinuesAfterRecordsThatAreNoExactCopy(t *testing.T) {
	cluster := newFakeCluster()
	requireLoad(t, cluster.newLoader(Config{}), formatLog(2000, 2001)+formatLog(500, 1000), 501)
	files := cluster.newLoader(Config{})
	require.NoError(t, storePipeParts(t, files, formatLog(0, 500), formatLog(500, 1000), formatLog(1000, 1100)))
	require.EqualValues(t, 1100, files.GetCounts().Stored)
}

func TestFollowedPipeThatRepeatsALoadedFileInSmallPartsIsRefused(t *testing.T) {
	cluster := newFakeCluster()
	requireLoad(t, cluster.newLoader(Config{}), formatLog(500, 560), 60)
	_ = storePipeParts(t, cluster.newLoader(Config{}), formatLog(0, 500), formatLog(500, 520), formatLog(520, 540), formatLog(540, 560))
	require.NoError(t, cluster.checkNoDuplicates())
}

func followFinishedPipe(t *testing.T, cluster *fakeCluster, content string) error {
	writeStandardInput(t, content)
	return cluster.newLoader(Config{}).Follow(t.Context(), StandardInput)
}

func TestOnlyAPipeWithTheDroppedRecordClearsItsIncompleteLoad(t *testing.T) {
	cluster := newClusterWithTable()
	require.ErrorContains(t, followFinishedPipe(t, cluster, strings.TrimSpace(formatLog(0, 1))), "unterminated")
	require.NoError(t, followFinishedPipe(t, cluster, formatLog(10, 20)))
	require.Equal(t, []string{client.LoadIncomplete}, cluster.listOpenStates())
	require.NoError(t, followFinishedPipe(t, cluster, formatLog(0, 10)))
	require.Empty(t, cluster.listOpenStates())
	require.Equal(t, listRange(0, 20), cluster.listNumbers("requests"))
}

// checkIncompleteLoadIsCleared follows a pipe with prefix, which ends within a line, and then one with content.
func checkIncompleteLoadIsCleared(t *testing.T, prefix, content string) error {
	cluster := newClusterWithTable()
	require.ErrorContains(t, followFinishedPipe(t, cluster, prefix), "unterminated")
	err := followFinishedPipe(t, cluster, content)
	if states := cluster.listOpenStates(); err == nil && len(states) > 0 {
		err = fmt.Errorf("loads are still listed with the states %v", states)
	}
	return err
}

func TestCompletePipeClearsTheIncompleteLoadOfItsTruncatedFirstRecord(t *testing.T) {
	require.NoError(t, checkIncompleteLoadIsCleared(t, strings.TrimSuffix(formatLog(123, 124), "3\n"), formatLog(123, 130)))
}

func TestCompletePipeClearsTheIncompleteLoadOfItsUnterminatedHeader(t *testing.T) {
	const header = "object_id,response_bytes"
	knownbug.ExpectFailure(t, "still listed", checkIncompleteLoadIsCleared(t, header, header+"\n/a,1\n"))
}

package loader

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
)

func TestReplaceKeepsALoadThatTheFileOnlyOverlaps(t *testing.T) {
	for start := 0; start < 40_000; start += 2000 {
		cluster := newFakeCluster()
		requireLoad(t, cluster.newLoader(Config{}), formatLog(start, start+1000), 1000)
		requireLoadError(t, cluster.newLoader(Config{OnDifference: Replace}), formatLog(start+750, start+1750), "--replace")
		require.Equal(t, listRange(start, start+1000), cluster.listNumbers("requests"))
	}
}

func TestConcatenationWithALoadedPartIsRefused(t *testing.T) {
	for start := 500; start < 6000; start += 500 {
		files := newFakeCluster().newLoader(Config{})
		requireLoad(t, files, formatLog(start, start+100), 100)
		requireLoadError(t, files, formatLog(0, 6000), "shares records")
	}
}

// formatRows returns a CSV file with one row of rowFormat for each of numbers, modulo distinctCount.
func formatRows(rowFormat string, numbers []int, distinctCount int) string {
	content := []byte("customer,response_bytes\n")
	for _, number := range numbers {
		content = fmt.Appendf(content, rowFormat+"\n", number%distinctCount)
	}
	return string(content)
}

func TestSortedCopyIsRefusedWhateverItsRecords(t *testing.T) {
	reversed := listRange(0, 500)
	slices.Reverse(reversed)
	for rowFormat, distinctCount := range map[string]int{"#www.example.com,%d": 500, "a,%d": 500, "www.example.com,%d": 200} {
		cluster := newClusterWithTable()
		files := cluster.newLoader(Config{ChunkBytes: 500})
		requireLoad(t, files, formatRows(rowFormat, listRange(0, 100), distinctCount), 100)
		cluster.writesUntilKill, cluster.commitsBeforeKill = 1, true
		requireLoadError(t, files, formatRows(rowFormat, listRange(0, 400), distinctCount), errKilled.Error())
		_, err := files.LoadFile(t.Context(), writeFinishedFile(t, formatRows(rowFormat, listRange(0, 400), distinctCount)))
		require.NoError(t, err)
		requireLoad(t, files, formatRows(rowFormat, listRange(0, 500), distinctCount), 100)
		requireLoadError(t, files, formatRows(rowFormat, reversed, distinctCount), "Pass --replace")
		requireLoad(t, cluster.newLoader(Config{OnDifference: Replace}), formatRows(rowFormat, reversed, distinctCount), 500)
		require.Len(t, cluster.listNumbers("requests"), 500)
	}
}

func TestSmallAndLargeFilesThatShareRecordsByChanceAreAllLoaded(t *testing.T) {
	for _, distinctCount := range []int{2, 5, 10, 100, 1000, 50_000} {
		files, random := newClusterWithTable().newLoader(Config{}), rand.New(rand.NewPCG(1, 2))
		for fileIndex := range 20 {
			sizes := listRange(1_000_000+10*fileIndex, 1_000_003+10*fileIndex)
			for range 30 << (fileIndex % 10) {
				sizes = append(sizes, random.IntN(distinctCount))
			}
			requireLoad(t, files, formatBills(sizes), uint64(len(sizes)))
		}
	}
}

func TestPartOfAFailedFileLeavesItIncomplete(t *testing.T) {
	for _, start := range []int{0, 500} {
		cluster := newFakeCluster()
		requireLoadError(t, cluster.newLoader(Config{}), formatLog(0, 1000)+"garbage\n", "line 1001")
		requireLoad(t, cluster.newLoader(Config{}), formatLog(start, start+500), 500)
		require.Equal(t, []string{client.LoadIncomplete}, cluster.listOpenStates())
		requireLoad(t, cluster.newLoader(Config{OnDifference: Replace}), formatLog(0, 1000), uint64(500+start))
		require.Empty(t, cluster.listOpenStates())
	}
}

func TestOpenFileWithoutACompleteRecordIsIncomplete(t *testing.T) {
	for _, content := range []string{`[{"response_bytes":1}]`, "customer,response_bytes\nacme,1", strings.TrimSpace(formatLog(1, 2))} {
		cluster, path, writer := newClusterWithTable(), filepath.Join(t.TempDir(), "export"), writerPresent
		files := cluster.newLoader(Config{})
		files.detectWriter = func(*os.File) writerState { return writer }
		appendFile(t, path, content)
		for range 2 {
			_, err := files.LoadFile(t.Context(), path)
			require.NoError(t, err)
			require.Equal(t, []string{client.LoadIncomplete}, cluster.listOpenStates())
		}
		writer = writerAbsent
		_, err := files.LoadFile(t.Context(), path)
		require.NoError(t, err)
		require.Equal(t, []int{1}, cluster.listNumbers("requests"))
		require.Empty(t, cluster.listOpenStates())
	}
}

func TestSummaryOmitsTheRecordsOfADroppedTable(t *testing.T) {
	cluster, writeCount := newFakeCluster(), 0
	interrupted := &interruptingCluster{fakeCluster: cluster, onListLoads: func() {}, onWriteBatch: func() {
		if writeCount++; writeCount == 2 {
			delete(cluster.tables, "requests")
			cluster.createTable("requests", logformat.AccessLogColumns)
		}
	}}
	requireLoad(t, New(Config{Cluster: interrupted, Table: "requests", ChunkBytes: 5000}), formatLog(0, 100), 100)
}

func TestRecordsThatDifferInTheBoundariesOfFieldsAreNoCopies(t *testing.T) {
	type row struct {
		Status int    `parquet:"status"`
		Size   int    `parquet:"response_bytes"`
		Object string `parquet:"object_id"`
	}
	csvCluster, parquetCluster := newClusterWithTable(), newClusterWithTable()
	for _, file := range []struct{ status, rowCount int }{{12, 1000}, {1, 3000}} {
		content, rows := []byte("status,response_bytes,object_id\n"), make([]row, file.rowCount)
		for size := range rows {
			content, rows[size] = fmt.Appendf(content, "%d,%d,/served-from-cache\n", file.status, size), row{file.status, size, "/served-from-cache"}
		}
		requireLoad(t, csvCluster.newLoader(Config{}), string(content), uint64(file.rowCount))
		var encoded strings.Builder
		require.NoError(t, parquet.Write(&encoded, rows))
		requireLoad(t, parquetCluster.newLoader(Config{}), encoded.String(), uint64(file.rowCount))
	}
}

package loader

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
)

func formatBills(sizes []int) string {
	var file strings.Builder
	file.WriteString("customer,response_bytes\n")
	for _, size := range sizes {
		fmt.Fprintf(&file, "www.example.com,%d\n", size)
	}
	return file.String()
}

func TestCopyIsRecognizedByAllOfItsRecords(t *testing.T) {
	original, reversed := listRange(0, 1000), listRange(0, 1000)
	slices.Reverse(reversed)
	resave := strings.NewReplacer(",", ";", "\n", "\r\n").Replace
	for name, content := range map[string]string{
		"two early edits":  formatBills(slices.Concat([]int{5000, 1, 2, 3, 5004}, original[5:])),
		"first third gone": formatBills(original[333:]),
		"edited and grown": formatBills(listRange(20, 50_000)),
		"sorted":           formatBills(reversed),
		"filtered":         formatBills(slices.DeleteFunc(slices.Clone(original), func(size int) bool { return size%3 == 0 })),
		"saved again":      resave(formatBills(original[20:])),
		"only first kept":  resave(formatBills(append([]int{0}, listRange(5000, 5020)...))),
	} {
		t.Run(name, func(t *testing.T) {
			cluster, path := newClusterWithTable(), filepath.Join(t.TempDir(), "bills.csv")
			appendFile(t, path, formatBills(original))
			_, err := cluster.newLoader(Config{}).LoadFile(t.Context(), path)
			require.NoError(t, err)
			requireLoadError(t, cluster.newLoader(Config{}), content, "--replace")
			recordCount := strings.Count(content, "\n") - 1
			requireLoad(t, cluster.newLoader(Config{OnDifference: Replace}), content, uint64(recordCount))
			require.Len(t, cluster.listNumbers("requests"), recordCount)
		})
	}
}

func TestFilesThatShareRecordsByChanceAreAllLoaded(t *testing.T) {
	for _, distinctCount := range []int{2, 10, 100, 1000, 50_000} {
		files, random := newClusterWithTable().newLoader(Config{}), rand.New(rand.NewPCG(1, 2))
		for fileIndex := range 20 {
			sizes := listRange(1_000_000+10*fileIndex, 1_000_003+10*fileIndex)
			for range 2000 {
				sizes = append(sizes, random.IntN(distinctCount))
			}
			requireLoad(t, files, formatBills(sizes), uint64(len(sizes)))
		}
	}
}

func TestReplaceFailsWithoutALoadToReplace(t *testing.T) {
	cluster := newFakeCluster()
	requireLoad(t, cluster.newLoader(Config{}), formatLog(0, 100), 100)
	requireLoadError(t, cluster.newLoader(Config{OnDifference: Replace}), formatLog(100, 200), "found no load")
	require.Equal(t, listRange(0, 100), cluster.listNumbers("requests"))
}

func TestReplaceCorrectsALoadWithMixedOptions(t *testing.T) {
	for _, corrected := range []Config{{Options: logformat.Options{DateOrder: logformat.DayFirst}}, {Format: logformat.Common}} {
		cluster := newFakeCluster()
		requireLoad(t, cluster.newLoader(Config{}), formatLog(0, 10), 10)
		requireLoad(t, cluster.newLoader(corrected), formatLog(0, 11), 1)
		corrected.OnDifference = Replace
		requireLoad(t, cluster.newLoader(corrected), formatLog(0, 11), 11)
		requireLoad(t, cluster.newLoader(corrected), formatLog(0, 11), 0)
		require.Equal(t, listRange(0, 11), cluster.listNumbers("requests"))
	}
}

func TestCopyThatIsCommittedConcurrentlyIsRefused(t *testing.T) {
	cluster := newFakeCluster()
	interrupted := &interruptingCluster{fakeCluster: cluster, onListLoads: func() {}, onWriteBatch: sync.OnceFunc(func() {
		requireLoad(t, cluster.newLoader(Config{}), formatLog(0, 100), 100)
	})}
	requireLoadError(t, New(Config{Cluster: interrupted, Table: "requests"}), formatLog(1, 100), "--replace")
	require.Equal(t, listRange(0, 100), cluster.listNumbers("requests"))
}

func TestFileThatWasFollowedLineByLineIsRecognizedAfterAnEdit(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		cluster, path := newFakeCluster(), filepath.Join(t.TempDir(), "access.log")
		stop := startFollower(t, cluster, path)
		for size := range 30 {
			appendFile(t, path, formatLog(size, size+1))
			waitForPolls(1)
		}
		stop()
		requireLoad(t, cluster.newLoader(Config{OnDifference: Replace}), formatLog(1, 30), 29)
		require.Equal(t, listRange(1, 30), cluster.listNumbers("requests"))
	})
}

func TestFollowerSkipsAnEditedFileUntilItIsReplaced(t *testing.T) {
	for _, edited := range [][]int{listRange(20, 100), slices.Delete(listRange(0, 110), 50, 51), append(listRange(0, 5), listRange(200, 300)...)} {
		clocktest.RunInBubble(t, func(t *testing.T) {
			cluster, path := newFakeCluster(), filepath.Join(t.TempDir(), "access.log")
			appendFile(t, path, formatLog(0, 100))
			defer startFollower(t, cluster, path)()
			appendFile(t, path+".tmp", formatSizes(edited))
			moveFile(t, path+".tmp", path)
			waitForPolls(100)
			require.Equal(t, listRange(0, 100), cluster.listNumbers("requests"))
			require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())

			requireLoad(t, cluster.newLoader(Config{OnDifference: Replace}), formatSizes(edited), uint64(len(edited)))
			appendFile(t, path, formatLog(500, 501))
			waitForPolls(30)
			require.Equal(t, append(edited, 500), cluster.listNumbers("requests"))
			require.Empty(t, cluster.listOpenStates())
		})
	}
}

func TestFollowerLoadsFilesWithTheSameBanner(t *testing.T) {
	runWithSchemes(t, []string{"access.log.%d", "old/access.log.%d"}, func(t *testing.T, path string, rotateLog func() string) {
		cluster := newFakeCluster()
		defer startFollower(t, cluster, path)()
		for start := 0; start < 30; start += 10 {
			appendFile(t, path, strings.Repeat("# This log is written by the edge servers of www.example.com.\n", 3)+formatLog(start, start+10))
			waitForPolls(5)
			rotateLog()
		}
		require.Equal(t, listRange(0, 30), cluster.listNumbers("requests"))
		require.Empty(t, cluster.listOpenStates())
	})
}

func TestFollowerWithAsNewSkipsAShorterArchive(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		cluster, path := newFakeCluster(), filepath.Join(t.TempDir(), "access.log")
		appendFile(t, path, formatLog(0, 1000))
		defer startFollowerWithConfig(t, Config{Cluster: cluster, OnDifference: LoadAsNew}, path)()
		appendFile(t, path+".1.gz", compressGzip(t, formatLog(0, 502)))
		require.NoError(t, os.Remove(path))
		appendFile(t, path, formatLog(1000, 1010))
		waitForPolls(100)
		require.Equal(t, listRange(0, 1010), cluster.listNumbers("requests"))
	})
}

func TestFollowerFillsAnAddedColumn(t *testing.T) {
	for _, options := range []logformat.Options{{}, {Quarantine: true}, {IgnoredFields: []string{"*"}}} {
		clocktest.RunInBubble(t, func(t *testing.T) {
			cluster, path := newFakeCluster(), filepath.Join(t.TempDir(), "access.json")
			cluster.createTable("requests", logformat.AccessLogColumns[:3])
			appendFile(t, path, `{"response_bytes":0}`+"\n")
			stop := startFollowerWithConfig(t, Config{Cluster: cluster, Options: options}, path)
			cluster.mu.Lock()
			cluster.tables["requests"].columns = logformat.AccessLogColumns[:4]
			cluster.mu.Unlock()
			appendFile(t, path, `{"response_bytes":1,"customer":"acme"}`+"\n")
			waitForPolls(2)
			stop()
			require.Equal(t, listRange(0, 2), cluster.listNumbers("requests"))
			require.Empty(t, cluster.listNumbers("requests_rejects"))
			for _, batches := range cluster.tables["requests"].batchesByLoad {
				customers := batches[len(batches)-1].FindVector(4)
				require.NotNil(t, customers)
				require.Equal(t, "acme", string(customers.GetText(0)))
			}
		})
	}
}

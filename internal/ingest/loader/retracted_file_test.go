package loader

import (
	"context"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/loadtag"
)

func retractLoadOf(t *testing.T, cluster *fakeCluster, content string) {
	cluster.retractLoad(requireLoad(t, cluster.newLoader(Config{}), content, 0).LoadID)
}

func TestFollowerSkipsARetractedLiveFileUntilItIsLoadedAgain(t *testing.T) {
	for _, banner := range []string{"", logBanner} {
		runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
			appendFile(t, path, banner+formatLog(0, 3))
			stop := startFollower(t, cluster, path)
			retractLoadOf(t, cluster, banner+formatLog(0, 3))
			stop()
			followBriefly(t, cluster, path)
			require.Empty(t, cluster.listNumbers("requests"))
			require.Empty(t, cluster.listOpenStates())

			appendFile(t, path, formatLog(3, 5))
			followBriefly(t, cluster, path)
			require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
			appendFile(t, path, formatLog(5, 100))
			defer startFollower(t, cluster, path)()
			require.Empty(t, cluster.listNumbers("requests"))

			requireLoad(t, cluster.newLoader(Config{}), banner+formatLog(0, 100), 100)
			appendFile(t, path, formatLog(100, 110))
			waitForPolls(20)
			require.Equal(t, listRange(0, 110), cluster.listNumbers("requests"))
			require.Empty(t, cluster.listOpenStates())
		})
	}
}

func TestFollowerSkipsTheArchiveOfARetractedFile(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, logBanner+formatLog(0, 100))
		defer startFollower(t, cluster, path)()
		moveFile(t, path, path+".1")
		appendFile(t, path, logBanner+formatLog(100, 200))
		waitForPolls(10)
		retractLoadOf(t, cluster, logBanner+formatLog(0, 100))
		writeArchive(t, path+".2.gz", logBanner+formatLog(0, 100), 0)
		require.NoError(t, os.Remove(path+".1"))
		moveFile(t, path, path+".1")
		appendFile(t, path, logBanner+formatLog(200, 300))
		waitForPolls(100)
		require.Equal(t, listRange(100, 300), cluster.listNumbers("requests"))
		require.Empty(t, cluster.listOpenStates())
	})
}

func TestRetractionOfALoadWhoseFileIsGoneKeepsTheGap(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, formatLog(0, 100))
		followBriefly(t, cluster, path)
		rewriteFile(t, path, formatLog(200, 300))
		defer startFollower(t, cluster, path)()
		retractLoadOf(t, cluster, formatLog(0, 100))
		waitForPolls(10)
		require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
	})
}

func TestCopyWithoutTheNewestRecordsKeepsTheGapOfARetractedLog(t *testing.T) {
	for _, copyEnd := range []int{100, 110} {
		runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
			appendFile(t, path, formatLog(0, 100))
			defer startFollower(t, cluster, path)()
			retractLoadOf(t, cluster, formatLog(0, 100))
			for end := 105; end <= 120; end += 5 {
				appendFile(t, path, formatLog(end-5, end))
				waitForPolls(20)
			}
			edited := formatLog(0, 50) + formatLog(500, 510) + formatLog(51, copyEnd)
			requireLoad(t, cluster.newLoader(Config{}), edited, uint64(copyEnd+9))
			require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
		})
	}
}

func TestGapOfARetractedLogIsListedAgainAfterACompleteCopy(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, formatLog(0, 100))
		defer startFollower(t, cluster, path)()
		retractLoadOf(t, cluster, formatLog(0, 100))
		appendFile(t, path, formatLog(100, 110))
		waitForPolls(2)
		requireLoad(t, cluster.newLoader(Config{}), formatLog(0, 50)+formatLog(500, 501)+formatLog(50, 110), 111)
		waitForPolls(40)
		require.Empty(t, cluster.listOpenStates())
		appendFile(t, path, formatLog(110, 120))
		waitForPolls(20)
		require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
	})
}

func TestFollowerOfAPipeListsAGapAfterItsRetraction(t *testing.T) {
	cluster, path := newFakeCluster(), writeFinishedFile(t, formatLog(0, 101))
	file, err := openInput(t.Context(), path)
	require.NoError(t, err)
	defer file.close()
	load := cluster.newLoader(Config{}).newFileLoad(file)
	load.isFollowed = true
	storeRecords := func(count int) error {
		return load.storePipeView(t.Context(), inputView{size: int64(len(formatLog(0, count)))}, false)
	}
	require.NoError(t, storeRecords(100))
	cluster.retractLoad(load.stored.ID)
	require.ErrorIs(t, storeRecords(101), errRetractedPrefix)
	require.NoError(t, storeRecords(100))
	require.Empty(t, cluster.listNumbers("requests"))
	require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
	requireLoad(t, cluster.newLoader(Config{}), formatLog(0, 101), 101)
	require.Empty(t, cluster.listOpenStates())
}

func TestFollowerSkipsARetractedParquetFile(t *testing.T) {
	runWithLog(t, func(t *testing.T, _ *fakeCluster, path string) {
		cluster, content := newClusterWithTable(), formatParquet(t, listRange(0, 10))
		appendFile(t, path, content)
		followBriefly(t, cluster, path)
		retractLoadOf(t, cluster, content)
		require.Contains(t, followBriefly(t, cluster, path), errRetracted.Error())
		require.Empty(t, cluster.listNumbers("requests"))
		requireLoad(t, cluster.newLoader(Config{}), content, 10)
		require.NotContains(t, followBriefly(t, cluster, path), errRetracted.Error())
	})
}

func TestRunningLoaderStopsAtTheRetractionOfItsLoad(t *testing.T) {
	cluster := newFakeCluster()
	loadID := requireLoad(t, cluster.newLoader(Config{}), formatLog(0, 100), 100).LoadID
	interrupted := &interruptingCluster{fakeCluster: cluster, onListLoads: func() {}, onWriteBatch: sync.OnceFunc(func() { cluster.retractLoad(loadID) })}
	files := New(Config{Cluster: interrupted, Table: "requests"})
	requireLoadError(t, files, formatLog(0, 200), errRetracted.Error())
	require.Empty(t, cluster.listNumbers("requests"))
	requireLoad(t, files, formatLog(0, 200), 200)
}

func TestLoadRemovesTheGapOfALogThatEndsWithABadRecord(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		config := Config{Cluster: cluster, Options: logformat.Options{Quarantine: true}}
		const rest = "a line that is no request\n"
		appendFile(t, path, formatLog(0, 5))
		defer startFollowerWithConfig(t, config, path)()
		cluster.retractLoad(requireLoad(t, cluster.newLoader(config), formatLog(0, 5), 0).LoadID)
		appendFile(t, path, formatLog(5, 8)+rest)
		waitForPolls(2)
		require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
		requireLoad(t, cluster.newLoader(config), formatLog(0, 8)+rest, 8)
		require.Empty(t, cluster.listOpenStates())
	})
}

func TestAcceptedGapIsListedAgainOnlyForNewRecords(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, formatLog(0, 100))
		followBriefly(t, cluster, path)
		retractLoadOf(t, cluster, formatLog(0, 100))
		for end := 110; end <= 130; end += 10 {
			appendFile(t, path, formatLog(end-10, end))
			followBriefly(t, cluster, path)
			require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
			for id, load := range cluster.tables["requests"].loads {
				load.State = client.LoadComplete
				cluster.tables["requests"].loads[id] = load
			}
			followBriefly(t, cluster, path)
			require.Empty(t, cluster.listOpenStates())
		}
	})
}

func TestFollowerOfAPipeContinuesTheReloadOfARetractedLog(t *testing.T) {
	cluster, path := newFakeCluster(), writeFinishedFile(t, formatLog(0, 3010))
	cluster.retractLoad(requireLoad(t, cluster.newLoader(Config{}), formatLog(0, 500), 500).LoadID)
	requireLoad(t, cluster.newLoader(Config{}), formatLog(0, 3000), 3000)
	file, err := openInput(t.Context(), path)
	require.NoError(t, err)
	defer file.close()
	load := cluster.newLoader(Config{}).newFileLoad(file)
	load.isFollowed = true
	for _, recordCount := range []int{100, 500, 501, 1700, 2999, 3010} {
		require.NoError(t, load.storePipeView(t.Context(), inputView{size: int64(len(formatLog(0, recordCount)))}, false), "recordCount %d", recordCount)
	}
	require.Equal(t, listRange(0, 3010), cluster.listNumbers("requests"))
	require.Empty(t, cluster.listOpenStates())
}

func TestShorterCopyOfAReloadedLogIsAGapOnlyWithoutAVerifiedReload(t *testing.T) {
	for _, test := range []struct {
		reloaded, copied string
		expectedStates   []string
	}{
		{formatLog(0, 2000), formatLog(0, 1700), nil},
		// No checkpoint that the copy reaches covers the record at which the reload diverges.
		{formatLog(0, 299) + formatLog(5000, 7000), formatLog(0, 301), []string{client.LoadGap}},
	} {
		runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
			files := cluster.newLoader(Config{})
			cluster.retractLoad(requireLoad(t, files, formatLog(0, 300), 300).LoadID)
			appendFile(t, path, test.reloaded)
			_, err := files.LoadFile(t.Context(), writeFinishedFile(t, test.reloaded))
			require.NoError(t, err)
			defer startFollower(t, cluster, path)()
			appendFile(t, path+".1", test.copied)
			waitForPolls(100)
			require.NoError(t, cluster.checkNoDuplicates())
			require.Equal(t, test.expectedStates, cluster.listOpenStates())
		})
	}
}

func TestCopyThatEndsRightAfterTheRetractedPartOfAReloadedLogIsNoGap(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		files := cluster.newLoader(Config{})
		cluster.retractLoad(requireLoad(t, files, formatLog(0, 300), 300).LoadID)
		requireLoad(t, files, formatLog(0, 2000), 2000)
		appendFile(t, path, formatLog(0, 2000))
		defer startFollower(t, cluster, path)()
		appendFile(t, path+".1", formatLog(0, 301))
		waitForPolls(100)
		require.NoError(t, cluster.checkNoFalseGap(t, 2000))
	})
}

func TestArchiveThatEndsRightAfterTheRetractedPartIsNoGapAfterARestart(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		files := cluster.newLoader(Config{})
		cluster.retractLoad(requireLoad(t, files, formatLog(0, 300), 300).LoadID)
		requireLoad(t, files, formatLog(0, 2000), 2000)
		appendFile(t, path, formatLog(0, 2000))
		followBriefly(t, cluster, path)
		writeArchive(t, path+".2.gz", formatLog(0, 301), 0)
		writeArchive(t, path+".1.gz", formatLog(0, 2000), time.Second)
		rewriteFile(t, path, formatLog(2000, 2010))
		defer startFollower(t, cluster, path)()
		waitForPolls(100)
		require.NoError(t, cluster.checkNoFalseGap(t, 2010))
	})
}

func TestFollowerFindsALegacyRetractionAfterTheLossOfTheIndex(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		upgraded := newClusterWithLegacyRetraction(t, cluster, 100)
		defer startFollowerWithConfig(t, Config{Cluster: &indexLosingCluster{upgraded}}, path)()
		appendFile(t, path, formatLog(0, 110))
		waitForPolls(2)
		require.Empty(t, cluster.listNumbers("requests"))
		require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
	})
}

func TestFollowerOfAPipeFindsALegacyRetraction(t *testing.T) {
	cluster := newClusterWithLegacyRetraction(t, newFakeCluster(), 100)
	writeStandardInput(t, formatLog(0, 110))
	require.ErrorIs(t, New(Config{Cluster: cluster, Table: "requests"}).Follow(t.Context(), StandardInput), errDifferent)
	require.Empty(t, cluster.listNumbers("requests"))
}

func newClusterWithLegacyRetraction(t *testing.T, cluster *fakeCluster, recordCount int) *upgradedCluster {
	id := requireLoad(t, cluster.newLoader(Config{}), formatLog(0, recordCount), uint64(recordCount)).LoadID
	cluster.retractLoad(id)
	cluster.tables["requests"].retractedLoads[0] = client.Load{ID: id + loadtag.LegacyRetractionSuffix}
	return &upgradedCluster{fakeCluster: cluster}
}

// indexLosingCluster loses the index that the start of a follower builds.
type indexLosingCluster struct{ *upgradedCluster }

func (c *indexLosingCluster) CreateFollowerMark(ctx context.Context, followerID, mark string) (string, error) {
	return c.fakeCluster.CreateFollowerMark(ctx, followerID, mark)
}

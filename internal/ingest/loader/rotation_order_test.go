package loader

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
)

// writeArchive writes a gzip file that was modified at the given offset from now.
func writeArchive(t *testing.T, path, content string, offset time.Duration) {
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	appendFile(t, path, compressGzip(t, content))
	require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(offset)))
}

func TestRestartStoresAFileWithABannerWhosePredecessorWasCompressedLater(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, logBanner+formatLog(0, 100))
		followBriefly(t, cluster, path)
		writeArchive(t, path+".2.gz", logBanner+formatLog(0, 100), 2*time.Second)
		writeArchive(t, path+".1.gz", logBanner+formatLog(100, 200), time.Second)
		rewriteFile(t, path, logBanner+formatLog(200, 300))
		followBriefly(t, cluster, path)
		require.Equal(t, listRange(0, 300), cluster.listNumbers("requests"))
	})
}

func TestRestartStoresAnArchiveThatBeginsWithALongRequest(t *testing.T) {
	for _, end := range []int{100, 200} {
		runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
			appendFile(t, path, formatLog(1, 100))
			followBriefly(t, cluster, path)
			oldPath := filepath.Join(filepath.Dir(path), "old", "access.log")
			writeArchive(t, oldPath+".2.gz", formatLog(1, 100), time.Second)
			writeArchive(t, oldPath+".1.gz", formatLog(0, 1)+formatLog(100, end), 2*time.Second)
			rewriteFile(t, path, formatLog(end, 300))
			followBriefly(t, cluster, path)
			require.Equal(t, listRange(0, 300), cluster.listNumbers("requests"))
		})
	}
}

func TestLogThatHadOnlyAHeaderIsStoredOrAGap(t *testing.T) {
	runWithSchemes(t, []string{"access.log.%d", "old/access.log.%d", "../distant/%d"}, func(t *testing.T, path string, rotateLog func() string) {
		cluster := newClusterWithTable()
		appendFile(t, path, formatBills(nil))
		followBriefly(t, cluster, path)
		appendFile(t, path, strings.TrimPrefix(formatBills(listRange(0, 100)), formatBills(nil)))
		hasUsualName := strings.HasPrefix(rotateLog(), path)
		appendFile(t, path, formatBills(listRange(100, 200)))
		followBriefly(t, cluster, path)
		require.NoError(t, cluster.checkStoredOrListed(200))
		require.Equal(t, hasUsualName, len(cluster.listOpenStates()) == 0)
	})
}

// countingCluster counts the calls of GetTable, of which each read of a file's head makes one.
type countingCluster struct {
	*fakeCluster
	callCount atomic.Int32
}

func (c *countingCluster) GetTable(ctx context.Context, name string) (*client.Table, error) {
	c.callCount.Add(1)
	return c.fakeCluster.GetTable(ctx, name)
}

func TestFollowerReadsEachOfManyRotatedFilesAFewTimes(t *testing.T) {
	const fileCount = 40
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, formatLog(0, 10))
		followBriefly(t, cluster, path)
		for index := 1; index <= fileCount; index++ {
			moveFile(t, path, fmt.Sprint(path, "-", index))
			appendFile(t, path, formatLog(10*index, 10*index+10))
		}
		counting := &countingCluster{fakeCluster: cluster}
		defer startFollowerWithConfig(t, Config{Cluster: counting}, path)()
		waitForPolls(10)
		require.Equal(t, listRange(0, 10*fileCount+10), cluster.listNumbers("requests"))
		require.Less(t, int(counting.callCount.Load()), 10*fileCount)
	})
}

func TestLoadingAStoredFileClearsItsGap(t *testing.T) {
	cluster := newFakeCluster()
	files := cluster.newLoader(Config{})
	id := requireLoad(t, files, formatLog(0, 100), 100).LoadID + "1"
	cluster.tables["requests"].loads[id] = client.Load{ID: id, LoadAttributes: client.LoadAttributes{State: client.LoadGap}}
	requireLoad(t, files, formatLog(0, 100), 0)
	require.Empty(t, cluster.listOpenStates())
}

func TestArchiveWithEarlierRecordsAndALaterModificationTimeIsAGap(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, formatLog(100, 200))
		followBriefly(t, cluster, path)
		oldPath := filepath.Join(filepath.Dir(path), "old", "access.log")
		writeArchive(t, oldPath+".2.gz", formatLog(100, 200), time.Second)
		writeArchive(t, oldPath+".1.gz", formatLog(0, 100), 2*time.Second)
		rewriteFile(t, path, formatLog(200, 300))
		followBriefly(t, cluster, path)
		require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
		requireLoad(t, cluster.newLoader(Config{}), formatLog(0, 100), 100)
		require.Empty(t, cluster.listOpenStates())
	})
}

func TestFollowerKeepsItsPositionAfterARetraction(t *testing.T) {
	for _, rotationCount := range []int{0, 1, 3} {
		runWithSchemes(t, []string{"access.log.%d", "old/access.log.%d", "../distant/%d"}, func(t *testing.T, path string, rotateLog func() string) {
			cluster, isReadable := newFakeCluster(), true
			appendFile(t, path, formatLog(0, 100))
			stop := startFollower(t, cluster, path)
			rotateLog()
			appendFile(t, path, formatLog(100, 150))
			waitForPolls(100)
			stop()
			cluster.tables["requests"].retractLoad(requireLoad(t, cluster.newLoader(Config{}), formatLog(100, 150), 0).LoadID)
			requireLoad(t, cluster.newLoader(Config{}), formatLog(100, 150), 50)
			appendFile(t, path, formatLog(150, 200))
			for index := 2; index < 2+rotationCount; index++ {
				isReadable = strings.HasPrefix(rotateLog(), path)
				appendFile(t, path, formatLog(100*index, 100*index+100))
			}
			followBriefly(t, cluster, path)
			require.NoError(t, errors.Join(cluster.checkStoredOrListed(200+100*rotationCount), cluster.checkNoDuplicates()))
			require.Equal(t, isReadable, len(cluster.listOpenStates()) == 0)
		})
	}
}

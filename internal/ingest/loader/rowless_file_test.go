package loader

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

// copyAndTruncate leaves only banner in path.
func copyAndTruncate(t *testing.T, path, copyPath, banner string) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	writeArchive(t, copyPath, string(content), 0)
	require.NoError(t, os.Truncate(path, 0))
	appendFile(t, path, banner)
	require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(time.Second)))
}

func TestCopyOfALogThatHadOnlyStartupLinesIsStoredOrAGap(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, formatStartupLines(8))
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Now()))
		followWithLayout(t, cluster, path)
		appendFile(t, path, formatLog(0, 10))
		copyAndTruncate(t, path, filepath.Join(filepath.Dir(path), "old", "access.log.1.gz"), formatStartupLines(8))
		followWithLayout(t, cluster, path)
		require.NoError(t, cluster.checkStoredOrListed(10))
	})
}

func TestUnseenCopyIsLoadedWhileTheLogStaysEmpty(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		oldPath := filepath.Join(filepath.Dir(path), "old", "access.log")
		appendFile(t, path, formatLog(0, 10))
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Now()))
		defer startFollower(t, cluster, path)()
		copyAndTruncate(t, path, oldPath+"-1.gz", "")
		waitForPolls(100)
		appendFile(t, path, formatLog(10, 20))
		copyAndTruncate(t, path, oldPath+"-2.gz", "")
		waitForPolls(5)
		require.Equal(t, listRange(0, 20), cluster.listNumbers("requests"))
	})
}

func TestDeletedFirstFileThatHadNoRowIsAGap(t *testing.T) {
	for _, banner := range []string{"", logBanner} {
		runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
			appendFile(t, path, banner)
			require.NoError(t, os.Chtimes(path, time.Time{}, time.Now()))
			followBriefly(t, cluster, path)
			writeArchive(t, path+".2.gz", banner+formatLog(10, 20), time.Second)
			writeArchive(t, path+".1.gz", banner+formatLog(20, 30), 2*time.Second)
			rewriteFile(t, path, banner+formatLog(30, 40))
			followBriefly(t, cluster, path)
			require.Equal(t, listRange(10, 40), cluster.listNumbers("requests"))
			require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
		})
	}
}

func TestDeletedFirstFileIsAGapIfOneArchiveRemains(t *testing.T) {
	for _, banner := range []string{"", logBanner} {
		runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
			writeFileAtVirtualTime(t, path, banner)
			followBriefly(t, cluster, path)
			writeArchive(t, path+".1.gz", banner+formatLog(10, 20), time.Second)
			rewriteFile(t, path, banner+formatLog(20, 30))
			followBriefly(t, cluster, path)
			require.Equal(t, listRange(10, 30), cluster.listNumbers("requests"))
			require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
		})
	}
}

func TestDeletedFirstFileWithAHeaderIsAGapIfOneArchiveRemains(t *testing.T) {
	const header = "customer,response_bytes\n"
	for archive, expectedSizes := range map[string][]int{header: {2}, header + "acme,1\n": {1, 2}} {
		runWithLog(t, func(t *testing.T, _ *fakeCluster, path string) {
			cluster := newClusterWithTable()
			writeFileAtVirtualTime(t, path, header)
			followBriefly(t, cluster, path)
			writeArchive(t, path+".1.gz", archive, time.Second)
			rewriteFile(t, path, header+"acme,2\n")
			followBriefly(t, cluster, path)
			require.Equal(t, expectedSizes, cluster.listNumbers("requests"))
			require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
		})
	}
}

func TestOnlyArchiveWithTheMarkedRowsIsNoGap(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		writeFileAtVirtualTime(t, path, formatLog(0, 10))
		refusing := &refusingCluster{fakeCluster: cluster}
		refusing.refusal.Store(&client.Error{Code: "internal"})
		require.Error(t, New(Config{Cluster: refusing, Table: "requests"}).Follow(t.Context(), path))
		writeArchive(t, path+".1.gz", formatLog(0, 20), time.Second)
		rewriteFile(t, path, formatLog(20, 30))
		followBriefly(t, cluster, path)
		require.Equal(t, listRange(0, 30), cluster.listNumbers("requests"))
		require.Empty(t, cluster.listOpenStates())
	})
}

func TestLogWithANumberInItsNameIsNoGapOfAnother(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		otherPath := filepath.Join(filepath.Dir(path), "access-2.log")
		appendFile(t, path, "")
		defer startFollower(t, cluster, path)()
		appendFile(t, otherPath, formatLog(0, 10))
		appendFile(t, path, formatLog(10, 20))
		waitForPolls(5)
		defer startFollower(t, cluster, otherPath)()
		require.Equal(t, listRange(0, 20), cluster.listNumbers("requests"))
		require.Empty(t, cluster.listOpenStates())
	})
}

// followAroundDistantCopy restarts a follower after the lost records have been appended to preamble and copied beyond its search.
func followAroundDistantCopy(t *testing.T, path, preamble, lost, kept string) *fakeCluster {
	cluster := newClusterWithTable()
	appendFile(t, path, preamble)
	require.NoError(t, os.Chtimes(path, time.Time{}, time.Now()))
	followBriefly(t, cluster, path)
	followBriefly(t, cluster, path)
	require.Empty(t, cluster.listOpenStates())
	appendFile(t, path, lost)
	copyAndTruncate(t, path, filepath.Join(t.TempDir(), "access.log.1.gz"), preamble)
	appendFile(t, path, kept)
	followBriefly(t, cluster, path)
	return cluster
}

func TestDistantCopyOfALogThatHadOnlyItsHeaderIsAGap(t *testing.T) {
	runWithLog(t, func(t *testing.T, _ *fakeCluster, path string) {
		cluster := followAroundDistantCopy(t, path, "customer,response_bytes\n", "acme,0\n", "acme,1\n")
		require.Equal(t, []int{1}, cluster.listNumbers("requests"))
		require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
	})
}

func TestLogThatHadOnlyItsBannerAndHasGrownIsNoGap(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		writeFileAtVirtualTime(t, path, logBanner)
		followBriefly(t, cluster, path)
		appendFile(t, path, formatLog(0, 100))
		followBriefly(t, cluster, path)
		knownbug.ExpectFailure(t, "false gap", cluster.checkNoFalseGap(t, 100))
	})
}

// The files and the catalog are those of TestDeletedFirstFileIsAGapIfOneArchiveRemains, which needs the opposite result.
func TestFirstRotationOfALogThatWasEmptyIsNoGap(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		writeFileAtVirtualTime(t, path, "")
		followBriefly(t, cluster, path)
		writeArchive(t, path+".1.gz", formatLog(0, 10), time.Second)
		rewriteFile(t, path, formatLog(10, 20))
		followBriefly(t, cluster, path)
		knownbug.ExpectFailure(t, "false gap", cluster.checkNoFalseGap(t, 20))
	})
}

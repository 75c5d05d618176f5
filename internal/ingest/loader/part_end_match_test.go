package loader

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

// The suffix minima depend on the hashes of the records, so these tests repeat with several values of start.

func TestFollowerStoresAFileWithOwnRequestsBeforeTheLastChecksOfAnotherSite(t *testing.T) {
	for start := 9000; start < 9800; start += 100 {
		runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
			checks := formatMonitorChecks(start, start+80, 4)
			loaded, live := formatLog(20_000, 50_000)+checks, formatLog(start-40, start)+checks+formatLog(60_000, 60_100)
			requireLoad(t, cluster.newLoader(Config{}), loaded, 30_080)
			writeFileAtVirtualTime(t, path, live)
			followBriefly(t, cluster, path)
			require.NoError(t, cluster.checkAllLinesStored(loaded, live), "start %d", start)
		})
	}
}

func TestFollowedPipeWithOwnRequestsBeforeTheLastChecksOfAnotherSiteIsStored(t *testing.T) {
	for start := 9000; start < 9800; start += 100 {
		cluster, checks := newClusterWithTable(), formatMonitorChecks(start, start+80, 4)
		first, second := formatLog(20_000, 50_000)+checks, formatLog(start-6, start)+checks+formatLog(60_000, 60_100)
		require.NoError(t, followPipeViews(t, cluster.newLoader(Config{}), first))
		require.NoError(t, followPipeViews(t, cluster.newLoader(Config{}), second), "start %d", start)
		require.NoError(t, cluster.checkAllLinesStored(first, second))
	}
}

// followBufferedLog rotates a log to rotatedPath. The next file has ownCount new requests, and then equals the last ten of the previous file.
func followBufferedLog(t *testing.T, start, ownCount int, getRotatedPath func(path string) string) (err error) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		repeated := formatLog(start, start+10)
		previous, next := formatLog(0, 5000)+repeated, formatLog(start+10, start+10+ownCount)+repeated+formatLog(60_000, 60_100)
		appendFile(t, path, previous)
		defer startFollower(t, cluster, path)()
		moveFile(t, path, getRotatedPath(path))
		appendFile(t, path, next)
		waitForPolls(40)
		err = cluster.checkAllLinesStored(previous, next)
	})
	return err
}

func TestFollowerStoresABufferedLogThatRepeatsTheLastRequestsOfItsRotatedFile(t *testing.T) {
	for start := 9000; start < 9800; start += 100 {
		for _, ownCount := range []int{1, 20} {
			require.NoError(t, followBufferedLog(t, start, ownCount, func(path string) string { return path + ".1" }), "start %d, ownCount %d", start, ownCount)
		}
	}
}

// Without the rotated file, the tags are those of a log that tail has trimmed, which needs the opposite result.
func TestFollowerStoresABufferedLogAfterARotationToADistantDirectory(t *testing.T) {
	err := followBufferedLog(t, 9000, 1, func(string) string { return filepath.Join(t.TempDir(), "access.log.1") })
	knownbug.ExpectFailure(t, "gap", err)
}

func TestFollowerSkipsATrimmedLogWhoseOldFileHasGotMoreLines(t *testing.T) {
	for _, formatRecords := range []func(start, end int) string{formatLog, func(start, end int) string { return formatMonitorChecks(start, end, 4) }} {
		runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
			appendFile(t, path, formatRecords(0, 30_020))
			defer startFollowerWithConfig(t, Config{Cluster: cluster}, path)()
			rewriteFile(t, path, formatRecords(29_000, 30_000))
			waitForPolls(40)
			require.Len(t, cluster.listNumbers("requests"), 30_020)
			require.Contains(t, cluster.listOpenStates(), client.LoadGap)
		})
	}
}

func TestLoadOfAnotherSiteIsNotOfTheOwnLog(t *testing.T) {
	for _, test := range []struct {
		followedPath, loadedPath string
		isOwn                    bool
	}{
		{"/log/access.log", "/log/access.log", true},
		{"/log/access.log", "/log/access.log.2.gz", true},
		{"/log/access.log", "/log/access.log-20240131", true},
		{"/log/access.log.80", "/log/access.log.80.1", true},
		{"/log/access.log", "/log/access.log.80.1", false},
		{"/log/access.log.443", "/log/access.log.80.1", false},
		{"/log/access.log.80", "/log/access.log.8080", false},
		{"access.log", "access.log.1", false},
	} {
		file := fileLoad{Loader: newFakeCluster().newLoader(Config{}), followTag: followTagPrefix, followedPath: test.followedPath}
		require.Equal(t, test.isOwn, file.isLoadOfOwnLog(client.Load{Name: file.formatLoadName(test.loadedPath)}), "%+v", test)
	}
}

func TestFollowerStoresAFileWithTheRelativeNameAndTheLastChecksOfAnotherSite(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		checks := formatMonitorChecks(9000, 9012, 4)
		loaded, live := formatLog(0, 9000)+checks, checks+formatLog(9100, 9200)
		t.Chdir(filepath.Dir(writeFinishedFile(t, loaded)))
		require.NoError(t, os.Rename("file", "access.log.1"))
		_, err := cluster.newLoader(Config{}).LoadFile(t.Context(), "access.log.1")
		require.NoError(t, err)
		t.Chdir(filepath.Dir(path))
		writeFileAtVirtualTime(t, path, live)
		followBriefly(t, cluster, "access.log")
		require.NoError(t, cluster.checkAllLinesStored(loaded, live))
	})
}

func TestFileThatIsSkippedAsAPartEndIsStoredWithAsNew(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		loaded, live := formatLog(0, 9040), formatLog(9000, 9100)
		requireLoad(t, cluster.newLoader(Config{}), loaded, uint64(strings.Count(loaded, "\n")))
		writeFileAtVirtualTime(t, path, live)
		require.Contains(t, followBriefly(t, cluster, path), "load it with --as-new")
		_, err := cluster.newLoader(Config{OnDifference: LoadAsNew}).LoadFile(t.Context(), path)
		require.NoError(t, err)
		appendFile(t, path, formatLog(9100, 9200))
		followBriefly(t, cluster, path)
		require.NoError(t, cluster.checkAllLinesStored(loaded, live, formatLog(9100, 9200)))
	})
}

// The later lines of the old file have replaced the end tags of the lines that tail has kept.
func TestFollowerSkipsALogThatIsTrimmedToFewerLinesThanItsOldFileGets(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, formatLog(0, 32_000))
		defer startFollowerWithConfig(t, Config{Cluster: cluster}, path)()
		rewriteFile(t, path, formatLog(29_900, 30_000))
		waitForPolls(40)
		knownbug.ExpectFailure(t, "stored twice", cluster.checkNoDuplicates())
	})
}

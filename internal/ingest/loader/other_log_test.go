package loader

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func startSiteFollower(t *testing.T, cluster *fakeCluster, path, customer string) (stop func()) {
	options := logformat.Options{ConstantByColumn: map[string]string{"customer": customer}}
	return startFollowerWithConfig(t, Config{Cluster: cluster, Options: options}, path)
}

func TestLogThatBeginsLikeAnotherFollowedLogIsStoredOrAGap(t *testing.T) {
	for _, test := range []struct {
		otherCustomer string
		commonCount   int
		isOtherFirst  bool
	}{{"beta", 1, false}, {"beta", 1, true}, {"beta", 3, false}, {"beta", 3, true}, {"alpha", 1, false}, {"alpha", 1, true}} {
		runWithSchemes(t, []string{"access.log.%d", "old/access.log.%d", "../distant/%d"}, func(t *testing.T, path string, rotateLog func() string) {
			cluster, otherPath := newFakeCluster(), filepath.Join(filepath.Dir(path), "shop.log")
			appendFile(t, path, formatLog(0, test.commonCount))
			appendFile(t, otherPath, formatLog(0, test.commonCount))
			if test.isOtherFirst {
				defer startSiteFollower(t, cluster, otherPath, test.otherCustomer)()
			}
			stop := startSiteFollower(t, cluster, path, "alpha")
			if !test.isOtherFirst {
				defer startSiteFollower(t, cluster, otherPath, test.otherCustomer)()
			}
			appendFile(t, otherPath, formatLog(1000, 1100))
			waitForPolls(3)
			stop()
			appendFile(t, path, formatLog(100, 200))
			rotatedPath := rotateLog()
			appendFile(t, path, formatLog(200, 300))
			appendFile(t, otherPath, formatLog(1100, 1200))
			defer startSiteFollower(t, cluster, path, "alpha")()
			waitForPolls(100)

			sizes := cluster.listNumbers("requests")
			require.Equal(t, listRange(1000, 1200), sizes[slices.Index(sizes, 1000):])
			if len(cluster.listOpenStates()) == 0 || (test.commonCount == 1 && test.otherCustomer == "beta" && !strings.Contains(rotatedPath, "distant")) {
				require.Equal(t, listRange(100, 300), slices.DeleteFunc(sizes, func(size int) bool { return size < 100 || size >= 1000 }), test)
			}
		})
	}
}

func TestLogThatIsFollowedUnderAnotherPathAndConstantsIsStoredOnce(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, formatLog(0, 10))
		startSiteFollower(t, cluster, path, "alpha")()
		movedPath := filepath.Join(t.TempDir(), "access.log")
		moveFile(t, path, movedPath)
		for start := 10; start < 40; start += 10 {
			stop := startSiteFollower(t, cluster, movedPath, "beta")
			waitForPolls(100)
			stop()
			appendFile(t, movedPath, formatLog(start, start+5))
			moveFile(t, movedPath, movedPath+".1")
			appendFile(t, movedPath, formatLog(start+5, start+10))
		}
		require.Equal(t, listRange(0, 30), cluster.listNumbers("requests"))
		require.Empty(t, cluster.listOpenStates())
	})
}

func TestHistoryInAnotherFormatIsOmitted(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		const history = "worker 1 has started\nworker 2 has started\n"
		modifiedTime := time.Now().Add(-time.Hour)
		appendFile(t, path+".1", history)
		require.NoError(t, os.Chtimes(path+".1", time.Time{}, modifiedTime))
		appendFile(t, path, formatLog(0, 10))
		require.Contains(t, followBriefly(t, cluster, path), "access.log.1: not loaded")
		defer startFollower(t, cluster, path)()
		appendFile(t, path+".2.gz", compressGzip(t, history))
		require.NoError(t, os.Chtimes(path+".2.gz", time.Time{}, modifiedTime))
		moveFile(t, path, path+".1")
		appendFile(t, path, formatLog(10, 20))
		waitForPolls(100)
		require.Equal(t, listRange(0, 20), cluster.listNumbers("requests"))
		require.Empty(t, cluster.listOpenStates())
	})
}

func TestUnseenRotatedFileInAnotherFormatStopsTheFollower(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, formatLog(0, 10))
		followBriefly(t, cluster, path)
		moveFile(t, path, path+".2")
		appendFile(t, path+".1", "worker 1 has started\n")
		appendFile(t, path, formatLog(10, 20))
		require.ErrorContains(t, cluster.newLoader(Config{}).Follow(t.Context(), path), "access.log.1")
	})
}

func TestFollowerDoesNotLoadANumberedLogOfAnotherSource(t *testing.T) {
	for _, test := range []struct{ rotatedName, otherName, otherRotatedName string }{
		{"access-20240131.log", "access-2.log", "access-2-20240131.log"},
		{"access.1.log", "access.443.log", "access.443.1.log"},
		{"access.log.1", "access.log_8443", "access.log_8443.1"},
		{"access.log-20240131", "access.log-2", "access.log-2-20240131"},
	} {
		t.Run(test.otherName, func(t *testing.T) {
			runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
				rotateBesideOtherLog(t, cluster, path, test.rotatedName, test.otherName, test.otherRotatedName)
				require.NoError(t, cluster.checkNoFalseGap(t, 400))
			})
		})
	}
}

func TestFollowerDoesNotLoadALogWithTheNameOfARotatedFile(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		rotateBesideOtherLog(t, cluster, path, "access.log.1", "access.log.80", "access.log.80.1")
		knownbug.ExpectFailure(t, "stored twice", cluster.checkNoDuplicates())
	})
}

// rotateBesideOtherLog writes 400 records to two followed logs with different sources, through a rotation and a restart.
func rotateBesideOtherLog(t *testing.T, cluster *fakeCluster, path, rotatedName, otherName, otherRotatedName string) {
	directory := filepath.Dir(path)
	otherPath := filepath.Join(directory, otherName)
	appendRecords := func(path string, start, end int) {
		appendFile(t, path, formatLog(start, end))
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Now()))
	}
	appendRecords(path, 0, 100)
	appendRecords(otherPath, 100, 200)
	defer startFollowerWithConfig(t, Config{Cluster: cluster, Source: "other"}, otherPath)()
	stop := startFollower(t, cluster, path)
	waitForPolls(2)
	moveFile(t, path, filepath.Join(directory, rotatedName))
	moveFile(t, otherPath, filepath.Join(directory, otherRotatedName))
	appendRecords(path, 200, 300)
	appendRecords(otherPath, 300, 350)
	waitForPolls(10)
	stop()
	appendRecords(otherPath, 350, 400)
	followBriefly(t, cluster, path)
}

func TestFirstStartNamesANumberedLogWithoutAGap(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, formatLog(0, 100))
		appendFile(t, path+"_8443", formatLog(100, 200))
		require.Contains(t, followBriefly(t, cluster, path), "access.log_8443: not loaded")
		require.NoError(t, cluster.checkNoFalseGap(t, 100))
	})
}

package loader

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
)

const logBanner = "# edge access log\n"

// runWithLog calls check with a new cluster and the path of a log that does not exist yet.
func runWithLog(t *testing.T, check func(t *testing.T, cluster *fakeCluster, path string)) {
	clocktest.RunInBubble(t, func(t *testing.T) { check(t, newFakeCluster(), filepath.Join(t.TempDir(), "access.log")) })
}

// rewriteFile gives path a new inode, as sed -i does.
func rewriteFile(t *testing.T, path, content string) {
	appendFile(t, path+".tmp", content)
	moveFile(t, path+".tmp", path)
}

func TestCorruptArchiveIsAGapAfterAnEarlyRestart(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		archive := compressGzip(t, formatLog(10, 20))
		appendFile(t, path, formatLog(0, 10))
		followBriefly(t, cluster, path)
		moveFile(t, path, path+".2")
		appendFile(t, path+".1.gz", archive[:len(archive)/2])
		appendFile(t, path, formatLog(20, 30))
		followBriefly(t, cluster, path)
		defer startFollower(t, cluster, path)()
		waitForPolls(100)
		require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
	})
}

func TestUnseenFileWithTheBannerOfAnOldFileIsLoaded(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path+"-1", logBanner+formatLog(0, 10))
		require.NoError(t, os.Chtimes(path+"-1", time.Time{}, time.Now().Add(-time.Hour)))
		appendFile(t, path, logBanner+formatLog(10, 20))
		defer startFollower(t, cluster, path)()
		moveFile(t, path, path+"-2")
		appendFile(t, path+"-3", logBanner+formatLog(20, 30))
		appendFile(t, path, logBanner+formatLog(30, 40))
		waitForPolls(10)
		require.Equal(t, listRange(10, 40), cluster.listNumbers("requests"))
	})
}

func TestGapOutlastsTheNextFileWithTheSameBanner(t *testing.T) {
	runWithSchemes(t, []string{"access.log.%d"}, func(t *testing.T, path string, rotateLog func() string) {
		cluster := newFakeCluster()
		appendFile(t, path, logBanner+formatLog(0, 100))
		defer startFollower(t, cluster, path)()
		for index, start := range []int{0, 200} {
			rewriteFile(t, path, logBanner+formatLog(start, start+50)+formatLog(start+51, start+200))
			waitForPolls(5)
			rotateLog()
			appendFile(t, path, logBanner+formatLog(start+200, start+300))
			waitForPolls(100)
			require.Equal(t, slices.Repeat([]string{client.LoadGap}, index+1), cluster.listOpenStates())
		}
	})
}

func TestFollowerSkipsALogWithoutItsSecondLine(t *testing.T) {
	for lineCount, isRelease010 := range map[int]bool{3: false, 6: false, 100: true} {
		runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
			appendFile(t, path, formatLog(0, lineCount))
			if followBriefly(t, cluster, path); isRelease010 {
				cluster.convertToRelease010()
			}
			rewriteFile(t, path, formatLog(0, 1)+formatLog(2, lineCount))
			followBriefly(t, cluster, path)
			require.Equal(t, listRange(0, lineCount), cluster.listNumbers("requests"))
			require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
		})
	}
}

func TestFollowerSkipsAnEditedLogWithOneStoredRecord(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, formatLog(0, 2))
		stop := startFollower(t, cluster, path)
		rewriteFile(t, path, formatLog(1, 2))
		waitForPolls(5)
		stop()
		for range 2 {
			followBriefly(t, cluster, path)
		}
		require.Equal(t, listRange(0, 2), cluster.listNumbers("requests"))
		require.Contains(t, cluster.listOpenStates(), client.LoadGap)
	})
}

func TestFollowerStoresAnEqualRecordOnEachSideOfARotation(t *testing.T) {
	runWithSchemes(t, []string{"access.log.%d", "old/access.log.%d"}, func(t *testing.T, path string, rotateLog func() string) {
		cluster := newFakeCluster()
		appendFile(t, path, formatLog(0, 2))
		defer startFollower(t, cluster, path)()
		rotateLog()
		appendFile(t, path, formatLog(1, 2))
		waitForPolls(5)
		require.Equal(t, []int{0, 1, 1}, cluster.listNumbers("requests"))
		require.Empty(t, cluster.listOpenStates())
	})
}

func TestGapOutlastsAConcurrentFirstCommitWithTheSameBanner(t *testing.T) {
	cluster := newClusterWithTable()
	files := cluster.newLoader(Config{})
	interrupted := &interruptingCluster{fakeCluster: cluster, onListLoads: func() {}, onWriteBatch: sync.OnceFunc(func() {
		firstLine, _, _ := strings.Cut(logBanner, "\n")
		missing := gap{
			fingerprint: files.computeFingerprint([]byte(firstLine)), path: "other.log",
			sample: files.sampleRecords(bytes.SplitAfter([]byte(formatLog(500, 510)), []byte("\n")), false),
		}
		require.NoError(t, (&follower{Loader: files}).storeGap(t.Context(), missing))
	})}
	requireLoad(t, New(Config{Cluster: interrupted, Table: "requests"}), logBanner+formatLog(0, 100), 100)
	require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
}

func TestReplacedOriginalOfAFollowedFileIsNoGap(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, formatLog(0, 100))
		defer startFollower(t, cluster, path)()
		rewriteFile(t, path, formatLog(1, 100))
		waitForPolls(2)
		requireLoad(t, cluster.newLoader(Config{OnDifference: Replace}), formatLog(1, 100), 99)
		appendFile(t, path, formatLog(100, 200))
		waitForPolls(20)
		moveFile(t, path, path+".1")
		appendFile(t, path, formatLog(200, 300))
		waitForPolls(100)
		require.Equal(t, listRange(1, 300), cluster.listNumbers("requests"))
		require.Empty(t, cluster.listOpenStates())
	})
}

func TestCopytruncateOfALogThatWasEmptyIsStoredOrAGap(t *testing.T) {
	for _, test := range []struct {
		isDistant, hasOlderFile bool
		expectedSizes           []int
		expectedStates          []string
	}{
		{hasOlderFile: true, expectedSizes: listRange(0, 20)},
		// Two rotations that keep one file leave the same directory.
		{expectedSizes: listRange(0, 20), expectedStates: []string{client.LoadGap}},
		{isDistant: true, expectedSizes: listRange(10, 20), expectedStates: []string{client.LoadGap}},
	} {
		runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
			copyPath := path + ".1"
			if test.isDistant {
				copyPath = filepath.Join(t.TempDir(), "access.log.1")
			}
			appendFile(t, path, "")
			followBriefly(t, cluster, path)
			require.Empty(t, followBriefly(t, cluster, path))
			if test.hasOlderFile {
				writeArchive(t, path+".2.gz", "", -time.Hour)
			}
			appendFile(t, path, formatLog(0, 10))
			appendFile(t, copyPath, formatLog(0, 10))
			require.NoError(t, os.Truncate(path, 0))
			appendFile(t, path, formatLog(10, 20))
			followBriefly(t, cluster, path)
			require.Equal(t, test.expectedSizes, cluster.listNumbers("requests"))
			require.Equal(t, test.expectedStates, cluster.listOpenStates())
		})
	}
}

// refusingCluster fails each write with refusal, unless that is nil.
type refusingCluster struct {
	*fakeCluster
	refusal atomic.Pointer[client.Error]
}

func (c *refusingCluster) WriteBatch(ctx context.Context, batch client.BatchRequest) (*client.BatchResponse, error) {
	if err := c.refusal.Load(); err != nil {
		return nil, err
	}
	return c.fakeCluster.WriteBatch(ctx, batch)
}

func TestWritingFollowerOutlastsARestore(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		refusing := &refusingCluster{fakeCluster: cluster}
		appendFile(t, path, formatLog(0, 10))
		defer startFollowerWithConfig(t, Config{Cluster: refusing}, path)()
		restore := cluster.backUpLoads()
		appendFile(t, path, formatLog(10, 20))
		waitForPolls(2)
		appendFile(t, path, formatLog(20, 30))
		restore()
		for _, refusal := range []*client.Error{{Code: "not_found"}, {Code: "conflict", Message: "a restore is in progress"}, nil} {
			refusing.refusal.Store(refusal)
			waitForPolls(5)
		}
		require.Equal(t, listRange(0, 30), cluster.listNumbers("requests"))
	})
}

package loader

import (
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
)

func formatStartupLines(count int) (lines string) {
	for index := range count {
		lines += fmt.Sprintf("Starting module %d of the edge proxy\n", index)
	}
	return lines
}

// startFollowerWithLayout starts a follower that needs no record to choose its parser.
func startFollowerWithLayout(t *testing.T, cluster *fakeCluster, path string) (stop func()) {
	options, err := logformat.ParseOptions(url.Values{"log_format": {"common"}, "on_error": {"quarantine"}})
	require.NoError(t, err)
	return startFollowerWithConfig(t, Config{Cluster: cluster, Options: options}, path)
}

func followWithLayout(t *testing.T, cluster *fakeCluster, path string) {
	defer startFollowerWithLayout(t, cluster, path)()
	waitForPolls(100)
}

func rewriteAndLoadFile(t *testing.T, files *Loader, path, content string) error {
	rewriteFile(t, path, content)
	_, err := files.LoadFile(t.Context(), path)
	return err
}

func TestReplaceKeepsAnotherFileWithTheSameBannerAndName(t *testing.T) {
	cluster, path := newFakeCluster(), filepath.Join(t.TempDir(), "access.log.1")
	require.NoError(t, rewriteAndLoadFile(t, cluster.newLoader(Config{}), path, logBanner+formatLog(0, 100)))
	requireLoad(t, cluster.newLoader(Config{OnDifference: LoadAsNew}), logBanner+formatLog(100, 200), 100)
	require.NoError(t, rewriteAndLoadFile(t, cluster.newLoader(Config{OnDifference: Replace}), path, logBanner+formatLog(100, 150)+formatLog(151, 200)))
	require.Equal(t, append(listRange(0, 150), listRange(151, 200)...), cluster.listNumbers("requests"))
}

func TestRotatedFileWithOnlyABannerHidesNoGap(t *testing.T) {
	for _, banner := range []string{logBanner, formatStartupLines(8)} {
		runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
			appendFile(t, path, banner+formatLog(0, 50))
			followWithLayout(t, cluster, path)
			appendFile(t, path+".1", banner)
			rewriteFile(t, path, banner+formatLog(100, 200))
			followWithLayout(t, cluster, path)
			require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
		})
	}
}

func TestLogThatHadOnlyCommentsIsStoredOrAGap(t *testing.T) {
	runWithSchemes(t, []string{"access.log.%d", "old/access.log.%d", "../distant/%d"}, func(t *testing.T, path string, rotateLog func() string) {
		cluster := newFakeCluster()
		appendFile(t, path, logBanner)
		followWithLayout(t, cluster, path)
		appendFile(t, path, formatLog(0, 100))
		rotateLog()
		appendFile(t, path, logBanner+formatLog(100, 200))
		followWithLayout(t, cluster, path)
		require.NoError(t, cluster.checkStoredOrListed(200))
	})
}

func TestFollowersStoreTwoLogsWithTheSameHealthChecks(t *testing.T) {
	for _, constants := range []map[string]string{nil, {"customer": "shop"}} {
		runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
			for size := 5; size < 1000; size += 10 {
				appendFile(t, path, formatLog(size, size+1))
			}
			defer startFollower(t, cluster, path)()
			busyPath := filepath.Join(filepath.Dir(path), "shop.log")
			appendFile(t, busyPath, formatLog(0, 1000))
			defer startFollowerWithConfig(t, Config{Cluster: cluster, Options: logformat.Options{ConstantByColumn: constants}}, busyPath)()
			require.Len(t, cluster.listNumbers("requests"), 1100)
		})
	}
}

func TestFilesWithOneBannerAreFoundAndLoaded(t *testing.T) {
	runWithSchemes(t, []string{"old/access.log.%d", "old/%d", "../distant/%d"}, func(t *testing.T, path string, rotateLog func() string) {
		cluster := newFakeCluster()
		appendFile(t, path, logBanner+formatLog(0, 50))
		followBriefly(t, cluster, path)
		appendFile(t, path, formatLog(50, 100))
		var rotatedPaths []string
		for start := 100; start < 400; start += 100 {
			rotatedPaths = append(rotatedPaths, rotateLog())
			appendFile(t, path, logBanner+formatLog(start, start+100))
		}
		if followBriefly(t, cluster, path); strings.HasSuffix(rotatedPaths[0], "access.log.9") {
			require.Equal(t, listRange(0, 400), cluster.listNumbers("requests"))
		}
		for _, rotatedPath := range rotatedPaths {
			_, err := cluster.newLoader(Config{}).LoadFile(t.Context(), rotatedPath)
			require.NoError(t, err)
		}
		require.Equal(t, listRange(0, 400), cluster.listNumbers("requests"))
		require.Empty(t, cluster.listOpenStates())
	})
}

func TestRestartOmitsHistoryWithTheSameBanner(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		for day, suffix := range []string{".2", ".1"} {
			appendFile(t, path+suffix, logBanner+formatLog(100*day, 100*day+100))
			require.NoError(t, os.Chtimes(path+suffix, time.Time{}, time.Now().AddDate(0, 0, day-2)))
		}
		appendFile(t, path, logBanner+formatLog(200, 300))
		for range 2 {
			followBriefly(t, cluster, path)
			require.Equal(t, listRange(200, 300), cluster.listNumbers("requests"))
		}
	})
}

func TestFollowerLoadsFilesWithTheSameStartupLines(t *testing.T) {
	for _, banner := range []string{formatStartupLines(8), formatStartupLines(40)} {
		runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
			appendFile(t, path, banner+formatLog(0, 8))
			followWithLayout(t, cluster, path)
			moveFile(t, path, path+".1")
			appendFile(t, path, banner+formatLog(8, 500))
			followWithLayout(t, cluster, path)
			require.Equal(t, listRange(0, 500), cluster.listNumbers("requests"))
			require.Empty(t, cluster.listOpenStates())
		})
	}
}

func TestFileWithMostRecordsCorrectedInPlaceClearsItsFailedLoad(t *testing.T) {
	cluster, path := newFakeCluster(), filepath.Join(t.TempDir(), "access.log")
	files := cluster.newLoader(Config{})
	require.ErrorContains(t, rewriteAndLoadFile(t, files, path, formatLog(0, 50)+strings.ReplaceAll(formatLog(50, 1000), "Jan", "Feb")), "line 51")
	require.NoError(t, rewriteAndLoadFile(t, files, path, formatLog(0, 1000)))
	require.Empty(t, cluster.listOpenStates())
}

func TestLogThatHadOnlyStartupLinesIsStoredOrAGap(t *testing.T) {
	for _, rotationCount := range []int{0, 1, 2} {
		runWithSchemes(t, []string{"access.log.%d", "old/access.log.%d", "../distant/%d"}, func(t *testing.T, path string, rotateLog func() string) {
			cluster, isReadable := newFakeCluster(), true
			appendFile(t, path, formatStartupLines(8))
			followWithLayout(t, cluster, path)
			appendFile(t, path, formatLog(0, 100))
			for index := 1; index <= rotationCount; index++ {
				isReadable = strings.HasPrefix(rotateLog(), path)
				appendFile(t, path, formatStartupLines(8)+formatLog(100*index, 100*index+100))
			}
			followWithLayout(t, cluster, path)
			require.NoError(t, cluster.checkStoredOrListed(100*rotationCount+100))
			if rotationCount == 0 { // A copytruncate to a distant directory would leave the same files.
				require.Equal(t, listRange(0, 100), cluster.listNumbers("requests"))
				require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
			} else if isReadable {
				require.Empty(t, cluster.listOpenStates())
			}
		})
	}
}

func TestLogOfOnlyStartupLinesThatAFollowerSawRotatedIsNoGap(t *testing.T) {
	runWithSchemes(t, []string{"access.log.%d", "old/access.log.%d", "../distant/%d"}, func(t *testing.T, path string, rotateLog func() string) {
		cluster := newFakeCluster()
		appendFile(t, path, formatStartupLines(8))
		stop := startFollowerWithLayout(t, cluster, path)
		var expectedStates []string
		if strings.Contains(rotateLog(), "distant") { // Nothing rules out a copytruncate to that directory after the stop.
			expectedStates = []string{client.LoadGap}
		}
		appendFile(t, path, formatStartupLines(8))
		waitForPolls(100)
		stop()
		followWithLayout(t, cluster, path)
		require.Empty(t, cluster.listOpenStates())
		appendFile(t, path, formatLog(0, 100))
		followWithLayout(t, cluster, path)
		require.Equal(t, listRange(0, 100), cluster.listNumbers("requests"))
		require.Equal(t, expectedStates, cluster.listOpenStates())
	})
}

func TestShortFileWithTheBannerOfALongLoadIsStoredOrAGap(t *testing.T) {
	banner := strings.Repeat("# edge access log, configuration line\n", 10)
	for _, isRelease010 := range []bool{false, true} {
		for rowCount := 1; rowCount < 5; rowCount++ {
			runWithSchemes(t, []string{"access.log.%d"}, func(t *testing.T, path string, rotateLog func() string) {
				cluster := newFakeCluster()
				appendFile(t, path, banner+formatLog(100, 10_000))
				defer startFollower(t, cluster, path)()
				if isRelease010 {
					cluster.convertToRelease010()
				}
				rotateLog()
				appendFile(t, path, banner+formatLog(0, rowCount))
				waitForPolls(5)
				rotateLog()
				appendFile(t, path, banner+formatLog(rowCount, 100))
				waitForPolls(100)
				require.NoError(t, errors.Join(cluster.checkStoredOrListed(10_000), cluster.checkNoDuplicates()))
				if !isRelease010 {
					require.Empty(t, cluster.listOpenStates())
				}
			})
		}
	}
}

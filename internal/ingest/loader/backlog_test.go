package loader

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

// formatHealthChecks returns records that differ only in their times.
func formatHealthChecks(start, end int) string {
	return regexp.MustCompile(` 200 \d+`).ReplaceAllString(formatLog(start, end), " 200 2")
}

func TestBacklogWithTheHealthChecksOfAnotherSiteIsStored(t *testing.T) {
	var interleaved strings.Builder
	for start := 200; start < 1200; start += 20 {
		interleaved.WriteString(formatHealthChecks(start/20, start/20+1) + formatLog(start, start+20))
	}
	for name, test := range map[string]struct{ backlog, otherLog string }{
		"isolated":   {interleaved.String(), formatHealthChecks(10, 60)},
		"run":        {formatHealthChecks(200, 205) + formatLog(205, 300), formatLog(5000, 5500) + formatHealthChecks(200, 205)},
		"idle sites": {formatHealthChecks(200, 400) + formatLog(400, 500), formatHealthChecks(200, 400)},
		"scanner":    {formatLog(200, 500), formatLog(200, 400) + formatLog(5000, 5010)},
	} {
		t.Run(name, func(t *testing.T) {
			for _, isRestarted := range []bool{false, true} {
				runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
					appendFile(t, path, formatLog(100, 200))
					stop := startFollower(t, cluster, path)
					defer func() { stop() }()
					if isRestarted {
						stop()
					}
					requireLoad(t, cluster.newLoader(Config{}), test.otherLog, uint64(strings.Count(test.otherLog, "\n")))
					if appendFile(t, path, test.backlog); isRestarted {
						stop = startFollower(t, cluster, path)
					}
					waitForPolls(5)
					require.Empty(t, cluster.listOpenStates())
					require.Len(t, cluster.listNumbers("requests"), 100+strings.Count(test.backlog+test.otherLog, "\n"))
				})
			}
		})
	}
}

func TestCopiedBacklogIsRefusedIfTheLogBeginsInSecondZero(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, setSingleTime(formatLog(0, 100)))
		followBriefly(t, cluster, path)
		appendFile(t, path, formatLog(100, 200))
		requireLoad(t, cluster.newLoader(Config{}), formatLog(100, 200), 100)
		require.Contains(t, followBriefly(t, cluster, path), "--replace does not resolve that. Compare the two files.")
		require.NoError(t, cluster.checkNoDuplicates())
	})
}

func TestConcatenationIsRefusedIfTheLogBeginsInSecondZero(t *testing.T) {
	files, first := newFakeCluster().newLoader(Config{}), setSingleTime(formatLog(0, 100))
	requireLoad(t, files, first, 100)
	requireLoad(t, files, formatLog(100, 101), 1)
	requireLoadError(t, files, first+formatLog(100, 200), "shares records")
}

func TestSlowCopyOfARefusedBacklogIsNotStored(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, formatLog(0, 100))
		followBriefly(t, cluster, path)
		appendFile(t, path, formatLog(100, 300))
		requireLoad(t, cluster.newLoader(Config{}), formatLog(200, 300), 100)
		defer startFollower(t, cluster, path)()
		for start := 0; start < 300; start += 10 {
			appendFile(t, path+".1", formatLog(start, start+10))
			waitForPolls(1)
		}
		require.NoError(t, os.Truncate(path, 0))
		appendFile(t, path, formatLog(300, 400))
		waitForPolls(60)
		require.Equal(t, append(listRange(0, 100), listRange(200, 400)...), cluster.listNumbers("requests"))
		require.Contains(t, cluster.listOpenStates(), client.LoadGap)
	})
}

func TestBacklogThatEndsWithinAnotherLoadIsRefused(t *testing.T) {
	for end := 290; end < 300; end++ {
		runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
			appendFile(t, path, formatLog(0, 100))
			followBriefly(t, cluster, path)
			appendFile(t, path, formatLog(100, end))
			requireLoad(t, cluster.newLoader(Config{}), formatLog(200, 1000), 800)
			followBriefly(t, cluster, path)
			require.NoError(t, cluster.checkNoDuplicates())
			require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
		})
	}
}

func TestFollowerDoesNotStoreABacklogWhoseFilteredCopyIsLoaded(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, formatLog(0, 100))
		followBriefly(t, cluster, path)
		appendFile(t, path, addDistinctTargets(formatLog(100, 300)))
		requireLoad(t, cluster.newLoader(Config{}), addDistinctTargets(formatLog(100, 150)+formatLog(200, 250)), 100)
		require.NotContains(t, followBriefly(t, cluster, path), "both are counted")
		require.NoError(t, cluster.checkNoDuplicates())
		require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
	})
}

// formatEveryNthRecord returns the records of formatLog(start, end) whose distance from start is a multiple of stride.
func formatEveryNthRecord(start, end, stride int) string {
	var content strings.Builder
	for size := start; size < end; size += stride {
		content.WriteString(formatLog(size, size+1))
	}
	return content.String()
}

// followBacklogAfterLoad stores 100 records with a follower, loads other, and restarts the follower with backlog. It returns the notices.
func followBacklogAfterLoad(t *testing.T, cluster *fakeCluster, path, backlog, other string) string {
	appendFile(t, path, formatLog(0, 100))
	followBriefly(t, cluster, path)
	appendFile(t, path, backlog)
	requireLoad(t, cluster.newLoader(Config{}), other, uint64(strings.Count(other, "\n")))
	return followBriefly(t, cluster, path)
}

func TestBacklogWithALargeFilteredCopyIsStoredAfterItsRetraction(t *testing.T) {
	for _, stride := range []int{2, 30} {
		runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
			filtered := addDistinctTargets(formatEveryNthRecord(100, 30_000, stride))
			followBacklogAfterLoad(t, cluster, path, addDistinctTargets(formatLog(100, 30_000)), filtered)
			require.NoError(t, cluster.checkNoDuplicates())
			require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
			retractLoadOf(t, cluster, filtered)
			followBriefly(t, cluster, path)
			require.NoError(t, cluster.checkNoFalseGap(t, 30_000))
		})
	}
}

func TestBacklogWithAllHealthChecksOfAnIdleSiteIsStoredIfTheirTargetsDiffer(t *testing.T) {
	var backlog, idleLog strings.Builder
	for start := 100; start < 2000; start += 10 {
		check := strings.Replace(formatHealthChecks(start, start+1), "/a", fmt.Sprint("/health?time=", start), 1)
		backlog.WriteString(check + formatLog(start, start+10))
		idleLog.WriteString(check)
	}
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		require.Contains(t, followBacklogAfterLoad(t, cluster, path, backlog.String(), idleLog.String()), "both are counted")
		require.Empty(t, cluster.listOpenStates())
		require.Len(t, cluster.listNumbers("requests"), 100+strings.Count(backlog.String()+idleLog.String(), "\n"))
	})
}

func TestFollowerDoesNotStoreABacklogWhoseShortFilteredCopyIsLoaded(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		require.Contains(t, followBacklogAfterLoad(t, cluster, path, formatLog(100, 300), formatEveryNthRecord(100, 300, 10)), "both are counted")
		knownbug.ExpectFailure(t, "stored twice", cluster.checkNoDuplicates())
	})
}

// The evidence is that of TestBacklogWithAMonitoredPageOfVariedSizesIsStored, which needs the opposite result.
func TestFollowerDoesNotStoreABacklogWhoseFilteredCopyOfOneTargetIsLoaded(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		require.Contains(t, followBacklogAfterLoad(t, cluster, path, formatLog(100, 300), formatLog(100, 150)+formatLog(200, 250)), "both are counted")
		knownbug.ExpectFailure(t, "stored twice", cluster.checkNoDuplicates())
	})
}

func TestFollowerDoesNotStoreABacklogWhoseLargeFilteredCopyOfOneTargetIsLoaded(t *testing.T) {
	for _, stride := range []int{2, 30} {
		runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
			followBacklogAfterLoad(t, cluster, path, formatLog(100, 30_000), formatEveryNthRecord(100, 30_000, stride))
			knownbug.ExpectFailure(t, "stored twice", cluster.checkNoDuplicates())
		})
	}
}

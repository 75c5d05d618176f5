package loader

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

// formatMonitorChecks returns one check per second from start to end. The checks cycle through targetCount targets.
func formatMonitorChecks(start, end, targetCount int) string {
	var checks strings.Builder
	for second := start; second < end; second++ {
		checks.WriteString(strings.Replace(formatHealthChecks(second, second+1), "/a", fmt.Sprint("/health/", second%targetCount), 1))
	}
	return checks.String()
}

// addDistinctTargets appends the size of each record of content, a result of formatLog, to its target.
func addDistinctTargets(content string) string {
	return regexp.MustCompile(`/a( HTTP/1.1" 200 )(\d+)`).ReplaceAllString(content, "/a/$2$1$2")
}

// checkAllLinesStored returns an error unless each line of contents is stored and no load is listed.
func (c *fakeCluster) checkAllLinesStored(contents ...string) error {
	storedCount, lineCount := len(c.listNumbers("requests")), strings.Count(strings.Join(contents, ""), "\n")
	if states := c.listOpenStates(); storedCount != lineCount || len(states) > 0 {
		return fmt.Errorf("%d of %d lines are stored, and the listed states are %v", storedCount, lineCount, states)
	}
	return nil
}

func TestFollowerStoresAFileThatBeginsWithTheLastChecksOfAnotherSite(t *testing.T) {
	for _, checkCount := range []int{4, 12, 40} {
		for _, afterTimeJump := range []string{"", formatLog(20_000, 21_000)} {
			runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
				checks := formatMonitorChecks(9000, 9000+checkCount, 4)
				loaded, live := formatLog(0, 9000)+checks+afterTimeJump, checks+formatLog(9100, 9200)
				requireLoad(t, cluster.newLoader(Config{}), loaded, uint64(strings.Count(loaded, "\n")))
				writeFileAtVirtualTime(t, path, live)
				followBriefly(t, cluster, path)
				require.NoError(t, cluster.checkAllLinesStored(loaded, live))
			})
		}
	}
}

// followPipeOfSecondSite follows a pipe that begins with the ten checks of targetCount targets that end an earlier pipe.
func followPipeOfSecondSite(t *testing.T, targetCount int) error {
	cluster, checks := newClusterWithTable(), formatMonitorChecks(9000, 9010, targetCount)
	first, second := formatLog(0, 9000)+checks, checks+formatLog(9100, 9200)
	require.NoError(t, followPipeViews(t, cluster.newLoader(Config{}), first))
	if err := followPipeViews(t, cluster.newLoader(Config{}), second, len(checks)); err != nil {
		return err
	}
	return cluster.checkAllLinesStored(first, second)
}

func TestFollowedPipeThatBeginsWithTheLastChecksOfAnotherSiteIsStored(t *testing.T) {
	for _, targetCount := range []int{4, 5} {
		require.NoError(t, followPipeOfSecondSite(t, targetCount))
	}
}

// A restarted tail -F gives the same evidence, and must be refused.
func TestFollowedPipeThatBeginsWithChecksOfSixTargetsOfAnotherSiteIsStored(t *testing.T) {
	knownbug.ExpectFailure(t, "whose last lines it repeats", followPipeOfSecondSite(t, 6))
}

func TestOpenPipeStoresItsLinesAfterTheChecksOfAnotherLog(t *testing.T) {
	for _, targetCount := range []int{1, 4} {
		checks := formatMonitorChecks(100, 1200, targetCount)
		loaded, own := checks+formatLog(2000, 9000), checks+formatLog(60_000, 60_020)
		for hostName, parts := range map[string][]string{"a": {formatLog(0, 100), own}, "b": {own}} {
			cluster := newClusterWithTable()
			requireLoad(t, cluster.newLoader(newHostConfig(cluster, "a")), loaded, 8100)
			require.NoError(t, storePipeParts(t, cluster.newLoader(newHostConfig(cluster, hostName)), parts...))
			require.NoError(t, cluster.checkAllLinesStored(loaded, strings.Join(parts, "")), "hostName %s", hostName)
		}
	}
}

func TestOpenPipeStoresTheFirstChecksOfAnotherLogWithoutADelay(t *testing.T) {
	cluster, checks := newClusterWithTable(), formatMonitorChecks(100, 104, 4)
	loaded := checks + formatLog(2000, 9000)
	requireLoad(t, cluster.newLoader(Config{}), loaded, 7004)
	require.NoError(t, storePipeParts(t, cluster.newLoader(Config{}), formatLog(0, 100), checks))
	knownbug.ExpectFailure(t, "7104 of 7108 lines are stored", cluster.checkAllLinesStored(loaded, formatLog(0, 100), checks))
}

// checkBacklogWithMonitorIsStored gives the follower a backlog with every record of an idle site's log, which formatCheck returns.
func checkBacklogWithMonitorIsStored(t *testing.T, formatCheck func(second int) string) (err error) {
	var backlog, idleLog strings.Builder
	for second := 100; second < 700; second++ {
		backlog.WriteString(formatCheck(second) + formatLog(second, second+1))
		idleLog.WriteString(formatCheck(second))
	}
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		followBacklogAfterLoad(t, cluster, path, backlog.String(), idleLog.String())
		err = cluster.checkAllLinesStored(formatLog(0, 100), backlog.String(), idleLog.String())
	})
	return err
}

func TestBacklogWithAMonitoredPageOfVariedSizesIsStored(t *testing.T) {
	require.NoError(t, checkBacklogWithMonitorIsStored(t, func(second int) string {
		return strings.Replace(formatLog(second, second+1), "/a", "/status", 1)
	}))
}

func TestBacklogWithChecksOfVariedTargetsAndSizesIsStored(t *testing.T) {
	knownbug.ExpectFailure(t, "the listed states are [gap]", checkBacklogWithMonitorIsStored(t, func(second int) string {
		return addDistinctTargets(formatLog(second, second+1))
	}))
}

// loadShorterLogOfSecondHost loads the logs of two hosts that begin with the same 1100 checks of targetCount targets.
func loadShorterLogOfSecondHost(t *testing.T, targetCount int) error {
	cluster, checks := newClusterWithTable(), formatMonitorChecks(0, 1100, targetCount)
	first, second := checks+formatLog(2000, 9000), checks+formatLog(60_000, 60_020)
	requireLoad(t, cluster.newLoader(newHostConfig(cluster, "a")), first, 8100)
	if _, err := cluster.newLoader(newHostConfig(cluster, "b")).LoadFile(t.Context(), writeFinishedFile(t, second)); err != nil {
		return err
	}
	return cluster.checkAllLinesStored(first, second)
}

func TestShorterLogWithTheChecksOfSeveralTargetsOfAnotherHostIsLoaded(t *testing.T) {
	for _, targetCount := range []int{4, minDistinctiveRecords - 1} {
		require.NoError(t, loadShorterLogOfSecondHost(t, targetCount))
	}
}

func TestShorterLogWithTheChecksOfManyTargetsOfAnotherHostIsLoaded(t *testing.T) {
	knownbug.ExpectFailure(t, `loaded from source "a"`, loadShorterLogOfSecondHost(t, minDistinctiveRecords))
}

func TestShorterCopyWithRepetitiveRowsIsRefusedUnderANewHostName(t *testing.T) {
	cluster := newClusterWithTable()
	requireLoad(t, cluster.newLoader(newHostConfig(cluster, "a")), formatMonitorChecks(0, 2000, 4), 2000)
	_, _ = cluster.newLoader(newHostConfig(cluster, "b")).LoadFile(t.Context(), writeFinishedFile(t, formatMonitorChecks(0, 777, 4)))
	knownbug.ExpectFailure(t, "2777 of 2000 lines are stored", cluster.checkAllLinesStored(formatMonitorChecks(0, 2000, 4)))
}

// The evidence is that of TestFollowedPipeThatBeginsWithTheLastChecksOfAnotherSiteIsStored, which needs the opposite result.
func TestRestartedPipeDoesNotStoreItsRepeatedChecksAgain(t *testing.T) {
	cluster, checks := newClusterWithTable(), formatMonitorChecks(9000, 9010, 4)
	require.NoError(t, followPipeViews(t, cluster.newLoader(Config{}), formatLog(0, 9000)+checks))
	_ = followPipeViews(t, cluster.newLoader(Config{}), checks)
	knownbug.ExpectFailure(t, "9020 of 9010 lines are stored", cluster.checkAllLinesStored(formatLog(0, 9000), checks))
}

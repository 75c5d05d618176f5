package loader

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func TestRestartedFollowerDetectsARestoreFromBeforeItsFirstRecord(t *testing.T) {
	for _, finalCount := range []int{600, 700} {
		runWithSchemes(t, []string{"access.log.%d", "old/access.log.%d"}, func(t *testing.T, path string, rotateLog func() string) {
			cluster, rotatedPath := newClusterWithTable(), ""
			restore := cluster.backUpLoads()
			writeFileAtVirtualTime(t, path, formatLog(0, 100))
			stop := startFollower(t, cluster, path)
			for start := 100; start < 600; start += 100 {
				rotatedPath = rotateLog()
				writeFileAtVirtualTime(t, path, formatLog(start, start+100))
			}
			stop()
			defer startFollower(t, cluster, path)()
			restore()
			appendFile(t, path, formatLog(600, finalCount))
			waitForPolls(2 * rollbackCheckPolls)
			require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
			require.NoError(t, cluster.checkNoDuplicates())
			if rotatedPath == path+".5" {
				require.Equal(t, listRange(300, finalCount), cluster.listNumbers("requests"))
			}
		})
	}
}

func TestLateLinesOfAClosedLoadAreStoredAgainAfterARestore(t *testing.T) {
	for _, liveCounts := range [][2]int{{200, 200}, {200, 300}, {250, 300}} {
		for _, isRestarted := range []bool{false, true} {
			t.Run(fmt.Sprint(liveCounts, isRestarted), func(t *testing.T) {
				runWithSchemes(t, []string{"access.log.%d", "old/access.log.%d"}, func(t *testing.T, path string, rotateLog func() string) {
					cluster := newClusterWithTable()
					appendFile(t, path, formatLog(0, 80))
					stop := startFollower(t, cluster, path)
					defer func() { stop() }()
					rotatedPath := rotateLog()
					appendFile(t, path, formatLog(100, 200))
					waitForPolls(10)
					restore := cluster.backUpLoads()
					appendFile(t, rotatedPath, formatLog(80, 100))
					appendFile(t, path, formatLog(200, liveCounts[0]))
					if waitForPolls(5); isRestarted {
						stop()
						stop = startFollower(t, cluster, path)
						waitForPolls(5)
					}
					restore()
					appendFile(t, path, formatLog(liveCounts[0], liveCounts[1]))
					waitForPolls(2 * rollbackCheckPolls)
					require.NoError(t, cluster.checkNoFalseGap(t, liveCounts[1]))
				})
			})
		}
	}
}

func TestManuallyLoadedHistoryIsNotStoredByAFollowerAfterARestore(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		writeFileAtVirtualTime(t, path+"-20231231", formatLog(0, 100))
		followThroughRotations(t, cluster, path, 100)
		restore := cluster.backUpLoads()
		requireLoad(t, cluster.newLoader(Config{}), formatLog(0, 30)+formatLog(50, 100), 80)
		appendFile(t, path, formatLog(600, 700))
		defer startFollower(t, cluster, path)()
		restore()
		waitForPolls(2 * rollbackCheckPolls)
		require.Equal(t, listRange(100, 700), cluster.listNumbers("requests"))
	})
}

func TestLostLateLinesOfTheHistoryAreAGapAfterARestore(t *testing.T) {
	runWithSchemes(t, []string{"access.log.%d"}, func(t *testing.T, path string, rotateLog func() string) {
		cluster := newClusterWithTable()
		writeFileAtVirtualTime(t, path, formatLog(0, 80))
		stop := startFollower(t, cluster, path)
		rotatedPath := rotateLog()
		writeFileAtVirtualTime(t, path, formatLog(100, 200))
		waitForPolls(5)
		restore := cluster.backUpLoads()
		writeFileAtVirtualTime(t, rotatedPath, formatLog(0, 100))
		writeFileAtVirtualTime(t, path, formatLog(100, 200)) // The search omits files that were modified before that of the open load.
		for start := 200; start < 500; start += 100 {
			rotateLog()
			writeFileAtVirtualTime(t, path, formatLog(start, start+100))
		}
		stop()
		defer startFollower(t, cluster, path)()
		restore()
		waitForPolls(2 * rollbackCheckPolls)
		require.Equal(t, append(listRange(0, 80), listRange(100, 500)...), cluster.listNumbers("requests"))
		require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
	})
}

// rollingBackCluster calls onFirstCommit after its first write.
type rollingBackCluster struct {
	*fakeCluster
	onFirstCommit func()
	once          sync.Once
}

func (c *rollingBackCluster) WriteBatch(ctx context.Context, batch client.BatchRequest) (*client.BatchResponse, error) {
	defer c.once.Do(c.onFirstCommit)
	return c.fakeCluster.WriteBatch(ctx, batch)
}

func TestStoppedFollowerOfAnIdlePipeStoresItAgainAfterARestore(t *testing.T) {
	writer, cluster := replaceStandardInput(t), newClusterWithTable()
	ctx, cancel := context.WithCancel(t.Context())
	restore := cluster.backUpLoads()
	rollingBack := &rollingBackCluster{fakeCluster: cluster, onFirstCommit: func() {
		restore()
		cancel()
	}}
	writeText(t, writer, formatLog(0, 200))
	require.ErrorIs(t, New(Config{Cluster: rollingBack, Table: "requests"}).Follow(ctx, StandardInput), context.Canceled)
	require.Equal(t, listRange(0, 200), cluster.listNumbers("requests"))
}

func TestFollowerOfAPipeFailsIfItStopsWithoutItsTable(t *testing.T) {
	writer, cluster := replaceStandardInput(t), newClusterWithTable()
	ctx, cancel := context.WithCancel(t.Context())
	rollingBack := &rollingBackCluster{fakeCluster: cluster, onFirstCommit: func() {
		clear(cluster.tables)
		cancel()
	}}
	writeText(t, writer, formatLog(0, 200))
	require.ErrorContains(t, New(Config{Cluster: rollingBack, Table: "requests"}).Follow(ctx, StandardInput), "only the first 0 are known")
}

func TestHistoryThatWasEmptyAtTheBackupIsAGapAfterARestore(t *testing.T) {
	runWithSchemes(t, []string{"access.log.%d"}, func(t *testing.T, path string, rotateLog func() string) {
		cluster := newClusterWithTable()
		writeFileAtVirtualTime(t, path, "")
		stop := startFollower(t, cluster, path)
		rotatedPath := rotateLog()
		writeFileAtVirtualTime(t, path, formatLog(100, 200))
		waitForPolls(5)
		restore := cluster.backUpLoads()
		writeFileAtVirtualTime(t, rotatedPath, formatLog(0, 100))
		writeFileAtVirtualTime(t, path, formatLog(100, 200))
		for start := 200; start < 500; start += 100 {
			rotateLog()
			writeFileAtVirtualTime(t, path, formatLog(start, start+100))
		}
		stop()
		require.Equal(t, listRange(0, 500), cluster.listNumbers("requests"))
		defer startFollower(t, cluster, path)()
		restore()
		waitForPolls(2 * rollbackCheckPolls)
		require.Equal(t, listRange(100, 500), cluster.listNumbers("requests"))
		require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
	})
}

// deleteFileWithLateLines rotates a followed log that has formatLog(start, start+80), and returns a backup that lacks 20 late lines of the deleted file.
func deleteFileWithLateLines(t *testing.T, cluster *fakeCluster, path string, start int) (restore func()) {
	moveFile(t, path, path+".1")
	appendFile(t, path, formatLog(start+100, start+180))
	waitForPolls(10)
	restore = cluster.backUpLoads()
	appendFile(t, path+".1", formatLog(start+80, start+100))
	waitForPolls(5)
	require.NoError(t, os.Remove(path+".1"))
	waitForPolls(100)
	require.Equal(t, listRange(start, start+180), cluster.listNumbers("requests"))
	require.Empty(t, cluster.listOpenStates())
	return restore
}

func TestLostLateLinesOfADeletedFileAreAGapAfterARestore(t *testing.T) {
	for _, finalCount := range []int{180, 300} {
		for _, isRestarted := range []bool{false, true} {
			t.Run(fmt.Sprint(finalCount, isRestarted), func(t *testing.T) {
				runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
					appendFile(t, path, formatLog(0, 80))
					stop := startFollower(t, cluster, path)
					defer func() { stop() }()
					restore := deleteFileWithLateLines(t, cluster, path, 0)
					appendFile(t, path, formatLog(180, finalCount))
					if waitForPolls(2 * rollbackCheckPolls); isRestarted {
						stop()
						stop = startFollower(t, cluster, path)
					}
					restore()
					waitForPolls(2 * rollbackCheckPolls)
					require.Equal(t, append(listRange(0, 80), listRange(100, finalCount)...), cluster.listNumbers("requests"))
					require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
				})
			})
		}
	}
}

func TestGapOfARollbackIsListedAgainAfterASecondRestore(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, formatLog(0, 80))
		defer startFollower(t, cluster, path)()
		restore := deleteFileWithLateLines(t, cluster, path, 0)
		for range 3 {
			restore()
			restore = cluster.backUpLoads()
			waitForPolls(2 * rollbackCheckPolls)
			require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
		}
	})
}

func TestGapOfAnEarlierFollowerIsListedAgainAfterARestore(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, formatLog(1000, 1080))
		stop := startFollower(t, cluster, path)
		defer func() { stop() }()
		restore := deleteFileWithLateLines(t, cluster, path, 1000)
		for range 3 {
			restore()
			restore = cluster.backUpLoads()
			waitForPolls(2 * rollbackCheckPolls)
			require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
			stop()
			stop = startFollower(t, cluster, path)
		}
	})
}

func TestGapThatWasAcceptedBeforeTheBackupHidesNoLaterLoss(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		followThroughRotations(t, cluster, path, 0)
		oldestPath := path + "-20240101"
		info, err := os.Stat(oldestPath)
		require.NoError(t, err)
		for start := 500; start < 520; start += 10 {
			restore := cluster.backUpLoads()
			appendFile(t, oldestPath, formatLog(start, start+10))
			require.NoError(t, os.Chtimes(oldestPath, info.ModTime(), info.ModTime()))
			content := formatLog(0, 100) + formatLog(500, start+10)
			requireLoad(t, cluster.newLoader(Config{}), content, 10)
			stop := startFollower(t, cluster, path)
			restore()
			waitForPolls(10 * rollbackCheckPolls)
			stop()
			gaps, err := cluster.selectLoads("requests", func(load client.Load) bool { return load.State == client.LoadGap })
			require.NoError(t, err)
			require.Len(t, gaps, 1)
			requireLoad(t, cluster.newLoader(Config{}), content, 10)
			require.NoError(t, SetAttributes(t.Context(), cluster, "requests", gaps[0], client.LoadAttributes{State: client.LoadComplete}))
		}
	})
}

func TestSecondFollowerDoesNotHideARestoreFromTheFirst(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, formatLog(0, 80))
		defer startFollower(t, cluster, path)()
		restore := deleteFileWithLateLines(t, cluster, path, 0)
		appendFile(t, path, formatLog(180, 300))
		waitForPolls(2 * rollbackCheckPolls)
		restore()
		defer startFollower(t, cluster, path)()
		waitForPolls(3 * rollbackCheckPolls)
		require.Equal(t, append(listRange(0, 80), listRange(100, 300)...), cluster.listNumbers("requests"))
		require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
	})
}

func TestExistingFilesAreStoredAgainWithAnyFollowerCountDuringARestore(t *testing.T) {
	for runningCount := range 3 {
		runWithSchemes(t, []string{"access.log.%d", "old/access.log.%d"}, func(t *testing.T, path string, rotateLog func() string) {
			cluster := newClusterWithTable()
			writeFileAtVirtualTime(t, path, formatLog(0, 80))
			stop := startFollower(t, cluster, path)
			rotatedPath := rotateLog()
			writeFileAtVirtualTime(t, path, formatLog(100, 150))
			restore := cluster.backUpLoads()
			writeFileAtVirtualTime(t, rotatedPath, formatLog(0, 100))
			writeFileAtVirtualTime(t, path, formatLog(100, 200))
			for range runningCount {
				defer startFollower(t, cluster, path)()
			}
			for start := 200; start < 500; start += 100 {
				rotateLog()
				writeFileAtVirtualTime(t, path, formatLog(start, start+100))
			}
			stop()
			if restore(); runningCount == 0 {
				defer startFollower(t, cluster, path)()
			}
			waitForPolls(10 * rollbackCheckPolls)
			require.NoError(t, cluster.checkNoFalseGap(t, 500))
		})
	}
}

func TestRollbackIsAGapOnlyUntilAnUnterminatedLineIsStoredAgain(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, formatLog(0, 80))
		defer startFollower(t, cluster, path)()
		restore := cluster.backUpLoads()
		appendFile(t, path, strings.TrimSpace(formatLog(80, 100)))
		moveFile(t, path, path+".1")
		appendFile(t, path, formatLog(100, 200))
		waitForPolls(100)
		restore()
		appendFile(t, path, formatLog(200, 300))
		waitForPolls(1)
		require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
		waitForPolls(100)
		require.NoError(t, cluster.checkNoFalseGap(t, 300))
	})
}

func TestRestoreFromBeforeARotationAndARestartIsNoGap(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		writeFileAtVirtualTime(t, path, formatLog(0, 50))
		followBriefly(t, cluster, path)
		restore := cluster.backUpLoads()
		followThroughRotations(t, cluster, path, 0)
		defer startFollower(t, cluster, path)()
		restore()
		waitForPolls(2 * rollbackCheckPolls)
		knownbug.ExpectFailure(t, "false gap", cluster.checkNoFalseGap(t, 500))
	})
}

func TestDeletedFileWithoutAClosedTagIsAGapAfterARestore(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		writeFileAtVirtualTime(t, path, formatLog(0, 100))
		followBriefly(t, cluster, path)
		restore := cluster.backUpLoads()
		for day := 1; day <= 2; day++ {
			moveFile(t, path, fmt.Sprint(path, "-2024010", day))
			writeFileAtVirtualTime(t, path, formatLog(100*day, 100*day+100))
		}
		followBriefly(t, cluster, path)
		requireLoad(t, cluster.newLoader(Config{}), formatLog(100, 200)+formatLog(300, 305), 5) // This commit removes the closed tag.
		require.NoError(t, os.Remove(path+"-20240102"))
		defer startFollower(t, cluster, path)()
		require.Empty(t, cluster.listOpenStates())
		restore()
		waitForPolls(2 * rollbackCheckPolls)
		require.Len(t, cluster.listNumbers("requests"), 200)
		require.Contains(t, cluster.listOpenStates(), client.LoadGap)
	})
}

func TestLoadIDThatIsReusedAfterARestoreHidesNoLoss(t *testing.T) {
	runWithLog(t, func(t *testing.T, _ *fakeCluster, path string) {
		cluster := newClusterWithTable()
		writeFileAtVirtualTime(t, path, logBanner+formatLog(0, 100))
		defer startFollower(t, cluster, path)()
		restore := cluster.backUpLoads()
		for day := 1; day <= 3; day++ {
			if moveFile(t, path, fmt.Sprint(path, "-2024010", day)); day == 3 {
				require.NoError(t, os.Remove(path+"-20240102"))
				waitForPolls(100)
				restore()
			}
			writeFileAtVirtualTime(t, path, logBanner+formatLog(100*day, 100*day+100))
		}
		waitForPolls(2 * rollbackCheckPolls)
		require.Equal(t, append(listRange(0, 100), listRange(200, 400)...), cluster.listNumbers("requests"))
		require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
	})
}

func TestFollowerNamesTheRotatedFilesThatANewTableLacks(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		followThroughRotations(t, cluster, path, 0)
		var notices strings.Builder
		stop := startFollowerWithConfig(t, Config{Cluster: cluster, Notify: func(message string) { notices.WriteString(message) }}, path)
		cluster.mu.Lock()
		clear(cluster.tables)
		cluster.mu.Unlock()
		cluster.createTable("requests", logformat.AccessLogColumns)
		appendFile(t, path, formatLog(500, 510))
		waitForPolls(3 * rollbackCheckPolls)
		stop()
		require.Equal(t, listRange(400, 510), cluster.listNumbers("requests"))
		require.Empty(t, cluster.listOpenStates())
		for day := 1; day <= 4; day++ {
			require.Equal(t, 1, strings.Count(notices.String(), fmt.Sprint(path, "-2024010", day, ": not loaded")))
		}
	})
}

func TestGapOfASkippedRotatedFileIsListedAgainAfterARestore(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		writeFileAtVirtualTime(t, path, formatLog(0, 100))
		defer startFollower(t, cluster, path)()
		retractLoadOf(t, cluster, formatLog(0, 100))
		restore := cluster.backUpLoads()
		appendFile(t, path, formatLog(100, 150))
		waitForPolls(2)
		require.NoError(t, os.Rename(path, path+".1"))
		writeFileAtVirtualTime(t, path, "")
		waitForPolls(80)
		require.Contains(t, cluster.listOpenStates(), client.LoadGap)
		restore()
		appendFile(t, path, formatLog(150, 160))
		waitForPolls(80)
		require.Equal(t, listRange(150, 160), cluster.listNumbers("requests"))
		require.Contains(t, cluster.listOpenStates(), client.LoadGap)
	})
}

func TestSecondRestoreOfABackupIsNoGap(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, formatLog(0, 100))
		defer startFollower(t, cluster, path)()
		restores := []func(){cluster.backUpLoads(), cluster.backUpLoads()}
		appendFile(t, path, formatLog(100, 200))
		waitForPolls(2)
		for _, restore := range restores {
			restore()
			waitForPolls(3 * rollbackCheckPolls)
			require.NoError(t, cluster.checkNoFalseGap(t, 200))
		}
	})
}

func TestFollowerStoresAnIdleLiveFileInANewTable(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, formatLog(0, 50))
		defer startFollower(t, cluster, path)()
		waitForPolls(3)
		require.NoError(t, cluster.checkAllLinesStored(formatLog(0, 50)))
		cluster.mu.Lock()
		clear(cluster.tables)
		cluster.mu.Unlock()
		cluster.createTable("requests", logformat.AccessLogColumns)
		waitForPolls(3 * rollbackCheckPolls)
		knownbug.ExpectFailure(t, "0 of 50 lines are stored", cluster.checkAllLinesStored(formatLog(0, 50)))
	})
}

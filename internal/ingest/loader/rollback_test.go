package loader

import (
	"context"
	"fmt"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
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

func TestLostLateLinesOfADeletedFileAreAGapAfterARestore(t *testing.T) {
	runWithSchemes(t, []string{"access.log.%d"}, func(t *testing.T, path string, rotateLog func() string) {
		cluster := newClusterWithTable()
		appendFile(t, path, formatLog(0, 80))
		defer startFollower(t, cluster, path)()
		rotatedPath := rotateLog()
		appendFile(t, path, formatLog(100, 200))
		waitForPolls(10)
		restore := cluster.backUpLoads()
		appendFile(t, rotatedPath, formatLog(80, 100))
		appendFile(t, path, formatLog(200, 300))
		waitForPolls(5)
		require.Equal(t, listRange(0, 300), cluster.listNumbers("requests"))
		require.NoError(t, os.Remove(rotatedPath))
		waitForPolls(100)
		restore()
		waitForPolls(2 * rollbackCheckPolls)
		var err error
		if count := len(cluster.listNumbers("requests")); count < 300 && len(cluster.listOpenStates()) == 0 {
			err = fmt.Errorf("%d records are stored, and no gap is listed", count)
		}
		knownbug.ExpectFailure(t, "280 records are stored", err)
	})
}

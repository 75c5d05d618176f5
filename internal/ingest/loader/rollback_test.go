package loader

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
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
				require.Equal(t, listRange(0, finalCount), cluster.listNumbers("requests"))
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

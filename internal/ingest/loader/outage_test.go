package loader

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
)

// unavailableCluster makes writes wait while isDown is set, as the client's retries do.
type unavailableCluster struct {
	*fakeCluster
	isDown atomic.Bool
}

func (c *unavailableCluster) WriteBatch(ctx context.Context, batch client.BatchRequest) (*client.BatchResponse, error) {
	for c.isDown.Load() {
		if err := clock.Sleep(ctx, pollInterval); err != nil {
			return nil, err
		}
	}
	return c.fakeCluster.WriteBatch(ctx, batch)
}

// startFollowerWithConfig is startFollower for any Config with a Cluster.
func startFollowerWithConfig(t *testing.T, config Config, path string) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	config.Table = "requests"
	go func() { result <- New(config).Follow(ctx, path) }()
	synctest.Wait()
	return func() {
		cancel()
		require.ErrorIs(t, <-result, context.Canceled)
	}
}

// runWithSchemes calls check with the path of a log, and a function that renames it by each scheme in turn.
func runWithSchemes(t *testing.T, schemes []string, check func(t *testing.T, path string, rotateLog func() string)) {
	for _, scheme := range schemes {
		t.Run(scheme, func(t *testing.T) {
			clocktest.RunInBubble(t, func(t *testing.T) {
				directory, rotationCount := filepath.Join(t.TempDir(), "logs"), 0
				require.NoError(t, os.Mkdir(directory, 0o700))
				path := filepath.Join(directory, "access.log")
				check(t, path, func() string {
					rotationCount++
					rotatedPath := filepath.Join(directory, fmt.Sprintf(scheme, 8+rotationCount))
					moveFile(t, path, rotatedPath)
					return rotatedPath
				})
			})
		})
	}
}

func TestFollowerStoresFilesRotatedDuringAnOutage(t *testing.T) {
	runWithSchemes(t, []string{"old/access.log.%d", "../distant/%d", "deleted-%d"}, func(t *testing.T, path string, rotateLog func() string) {
		cluster := &unavailableCluster{fakeCluster: newFakeCluster()}
		appendFile(t, path, formatLog(0, 10))
		defer startFollowerWithConfig(t, Config{Cluster: cluster}, path)()
		cluster.isDown.Store(true)
		for start := 10; start < 40; start += 10 {
			appendFile(t, path, formatLog(start, start+10))
			waitForPolls(2)
			if rotatedPath := rotateLog(); strings.HasPrefix(filepath.Base(rotatedPath), "deleted") {
				require.NoError(t, os.Remove(rotatedPath))
			}
		}
		appendFile(t, path, formatLog(40, 50))
		cluster.isDown.Store(false)
		waitForPolls(10)
		require.Equal(t, listRange(0, 50), cluster.listNumbers("requests"))
		require.Empty(t, cluster.listOpenStates())
	})
}

func TestFollowerFindsFilesRotatedBetweenTwoChecks(t *testing.T) {
	runWithSchemes(t, []string{"old/access.log.%d", "access-0f3a77c%x.log"}, func(t *testing.T, path string, rotateLog func() string) {
		cluster := newFakeCluster()
		appendFile(t, path, formatLog(0, 10))
		defer startFollower(t, cluster, path)()
		for start := 10; start < 40; start += 10 {
			rotateLog()
			appendFile(t, path, formatLog(start, start+10))
		}
		waitForPolls(10)
		require.Equal(t, listRange(0, 40), cluster.listNumbers("requests"))
		require.Empty(t, cluster.listOpenStates())
	})
}

func TestFollowerStoresLateLinesOfADisplacedFile(t *testing.T) {
	runWithSchemes(t, []string{"old/access.log.%d", "access.%d.log"}, func(t *testing.T, path string, rotateLog func() string) {
		cluster := newFakeCluster()
		appendFile(t, path, formatLog(0, 10))
		stop := startFollower(t, cluster, path)
		rotatedPath := rotateLog()
		appendFile(t, path, formatLog(10, 20))
		waitForPolls(100)
		appendFile(t, rotatedPath, formatLog(20, 21))
		waitForPolls(10)
		stop()
		require.Equal(t, listRange(0, 21), cluster.listNumbers("requests"))

		appendFile(t, rotatedPath, formatLog(21, 22))
		require.Empty(t, followBriefly(t, cluster, path))
		require.Equal(t, listRange(0, 22), cluster.listNumbers("requests"))
	})
}

func TestRestartListsLaterFilesOfAnyNameUntilTheyAreLoaded(t *testing.T) {
	for _, names := range [][]string{{"@400000006553f16e1b8003ac.s", "@400000006553ff7e02e9d5fd.s"}, {"qwxz", "ktrp"}, {"current-qwxz", "current-ktrp"}} {
		clocktest.RunInBubble(t, func(t *testing.T) {
			cluster, directory := newFakeCluster(), t.TempDir()
			path := filepath.Join(directory, "current")
			appendFile(t, path, formatLog(0, 10))
			followBriefly(t, cluster, path)
			for index, name := range names {
				moveFile(t, path, filepath.Join(directory, name))
				appendFile(t, path, formatLog(10*index+10, 10*index+20))
			}
			appendFile(t, filepath.Join(directory, "config"), "s1000000\nn10\n")
			require.Contains(t, followBriefly(t, cluster, path), names[1])
			followBriefly(t, cluster, path)
			require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())

			requireLoad(t, cluster.newLoader(Config{}), formatLog(10, 20), 10)
			require.Empty(t, cluster.listOpenStates())
			require.Equal(t, listRange(0, 30), cluster.listNumbers("requests"))
		})
	}
}

func TestFollowerStoppedBeforeItsFirstCommitStoresTheRotatedFileOrListsAGap(t *testing.T) {
	for _, initialCount := range []int{0, 5, 10} {
		runWithSchemes(t, []string{"access.log.%d", "old/access.log.%d", "../distant/%d"}, func(t *testing.T, path string, rotateLog func() string) {
			cluster := newFakeCluster()
			appendFile(t, path+".20", strings.ReplaceAll(formatLog(90, 99), "31/Jan", "30/Jan"))
			require.NoError(t, os.Chtimes(path+".20", time.Time{}, time.Now().Add(-time.Hour)))
			appendFile(t, path, formatLog(0, initialCount))
			if initialCount == 0 {
				followBriefly(t, cluster, path)
			} else {
				cluster.writesUntilKill = 1
				require.ErrorIs(t, cluster.newLoader(Config{}).Follow(t.Context(), path), errKilled)
			}
			appendFile(t, path, formatLog(initialCount, 10))
			hasUsualName := strings.HasPrefix(rotateLog(), path)
			appendFile(t, path, formatLog(10, 20))
			if followBriefly(t, cluster, path); hasUsualName {
				require.Equal(t, listRange(0, 20), cluster.listNumbers("requests"))
				require.Empty(t, cluster.listOpenStates())
			} else {
				require.Equal(t, listRange(10, 20), cluster.listNumbers("requests"))
				require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
			}
			require.Len(t, cluster.marks, 1)
			for id := range cluster.marks {
				require.True(t, strings.HasSuffix(id, "-1"), "only the position in table 1 may remain")
			}
		})
	}
}

// backUpLoads returns a function that restores the loads of the table "requests" and their records.
func (c *fakeCluster) backUpLoads() (restore func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	table := c.tables["requests"]
	loads, batchesByLoad := maps.Clone(table.loads), maps.Clone(table.batchesByLoad)
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		table.loads, table.batchesByLoad = loads, batchesByLoad
	}
}

func TestFollowerStoresRotatedFilesAgainAfterARestore(t *testing.T) {
	for _, backedUpCount := range []int{0, 5} {
		for _, finalCount := range []int{20, 30} {
			runWithSchemes(t, []string{"access.log.%d", "old/access.log.%d", "deleted-%d"}, func(t *testing.T, path string, rotateLog func() string) {
				cluster := newClusterWithTable()
				appendFile(t, path, formatLog(0, backedUpCount))
				defer startFollower(t, cluster, path)()
				restore := cluster.backUpLoads()
				appendFile(t, path, formatLog(backedUpCount, 10))
				rotatedPath := rotateLog()
				appendFile(t, path, formatLog(10, 20))
				expectedSizes, expectedStates := listRange(0, finalCount), []string(nil)
				if strings.HasPrefix(filepath.Base(rotatedPath), "deleted") {
					require.NoError(t, os.Remove(rotatedPath))
					expectedSizes, expectedStates = slices.Delete(expectedSizes, backedUpCount, 10), []string{client.LoadGap}
				}
				waitForPolls(10)
				restore()
				appendFile(t, path, formatLog(20, finalCount))
				waitForPolls(20)
				require.Equal(t, expectedSizes, cluster.listNumbers("requests"))
				require.Equal(t, expectedStates, cluster.listOpenStates())
			})
		}
	}
}

// restoringCluster refuses searches while isRestoring is set.
type restoringCluster struct {
	*fakeCluster
	isRestoring atomic.Bool
}

func (c *restoringCluster) FindLoads(ctx context.Context, table string, tags []string) ([]client.Load, error) {
	if c.isRestoring.Load() {
		return nil, &client.Error{Code: "conflict", Message: "a restore is in progress"}
	}
	return c.fakeCluster.FindLoads(ctx, table, tags)
}

func TestIdleFollowerOutlastsARestore(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		cluster, path := &restoringCluster{fakeCluster: newFakeCluster()}, filepath.Join(t.TempDir(), "access.log")
		appendFile(t, path, formatLog(0, 10))
		defer startFollowerWithConfig(t, Config{Cluster: cluster}, path)()
		cluster.isRestoring.Store(true)
		waitForPolls(2 * rollbackCheckPolls)
		cluster.isRestoring.Store(false)
		appendFile(t, path, formatLog(10, 20))
		waitForPolls(2)
		require.Equal(t, listRange(0, 20), cluster.listNumbers("requests"))
	})
}

func TestFollowerListsACorruptArchiveAsAGap(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		cluster, path, archive := newFakeCluster(), filepath.Join(t.TempDir(), "access.log"), compressGzip(t, formatLog(10, 20))
		appendFile(t, path, formatLog(0, 10))
		followBriefly(t, cluster, path)
		moveFile(t, path, path+".2")
		appendFile(t, path+".1.gz", archive[:len(archive)-20])
		appendFile(t, path, formatLog(20, 30))
		defer startFollower(t, cluster, path)()
		waitForPolls(100)
		require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
	})
}

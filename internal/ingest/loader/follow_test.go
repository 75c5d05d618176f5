package loader

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
)

// startFollower returns a function that stops the follower between two polls.
func startFollower(t *testing.T, cluster *fakeCluster, path string) (stop func()) {
	return startFollowerWithConfig(t, Config{Cluster: cluster, ChunkBytes: 700}, path)
}

func waitForPolls(count int) {
	time.Sleep(time.Duration(count) * pollInterval)
	synctest.Wait()
}

// rotatingLog writes and rotates a log as a server and logrotate do, one step at a time.
type rotatingLog struct {
	t      *testing.T
	random *rand.Rand
	path   string
	// rotatedPrefix begins the paths of the rotated files. It defaults to path.
	rotatedPrefix string
	// interleave runs between the steps of a rotation.
	interleave                 func()
	isFollowed                 func() bool
	recordCount, rotationCount int
}

func (l *rotatingLog) writeRecords(path string) {
	count := 1 + l.random.IntN(30)
	appendFile(l.t, path, formatLog(l.recordCount, l.recordCount+count))
	l.recordCount += count
}

func (l *rotatingLog) readFile(path string) string {
	content, err := os.ReadFile(path)
	require.NoError(l.t, err)
	return string(content)
}

// writeInHalves exposes a partial file to the follower.
func (l *rotatingLog) writeInHalves(path, content string) {
	middle := l.random.IntN(len(content) + 1)
	appendFile(l.t, path, content[:middle])
	l.interleave()
	appendFile(l.t, path, content[middle:])
}

func (l *rotatingLog) rotate() {
	l.rotationCount++
	rotatedPath := fmt.Sprintf("%s-%04d", cmp.Or(l.rotatedPrefix, l.path), l.rotationCount)
	if l.random.IntN(2) == 0 {
		require.NoError(l.t, os.Rename(l.path, rotatedPath))
		l.interleave()
		appendFile(l.t, l.path, "")
		l.interleave()
		l.writeRecords(rotatedPath)
	} else {
		l.writeInHalves(rotatedPath, l.readFile(l.path))
		l.interleave()
		if l.isFollowed() && l.random.IntN(2) == 0 {
			// These records are in no rotated file, so the copy is shorter than its load.
			l.writeRecords(l.path)
			waitForPolls(1)
		}
		require.NoError(l.t, os.Truncate(l.path, 0))
	}
	l.interleave()
	l.writeRecords(l.path)
	if l.random.IntN(2) == 0 {
		l.writeInHalves(rotatedPath+".gz", compressGzip(l.t, l.readFile(rotatedPath)))
		l.interleave()
		require.NoError(l.t, os.Remove(rotatedPath))
	}
}

func TestFollowStoresEachRecordOnceThroughRotationsAndRestarts(t *testing.T) {
	for seed := range uint64(25) {
		clocktest.RunInBubble(t, func(t *testing.T) {
			cluster, random := newFakeCluster(), rand.New(rand.NewPCG(seed, 0))
			log := &rotatingLog{t: t, random: random, path: filepath.Join(t.TempDir(), "access.log")}
			log.writeRecords(log.path)
			stop := startFollower(t, cluster, log.path)
			log.isFollowed = func() bool { return stop != nil }
			log.interleave = func() {
				switch choice := random.IntN(10); {
				case choice < 4:
					waitForPolls(1)
				case choice == 4 && stop != nil:
					stop()
					stop = nil
				case choice == 5 && stop == nil:
					stop = startFollower(t, cluster, log.path)
				}
			}
			for range 6 {
				log.writeInHalves(log.path, formatLog(log.recordCount, log.recordCount+3))
				log.recordCount += 3
				log.interleave()
				log.rotate()
			}
			if stop == nil {
				stop = startFollower(t, cluster, log.path)
			}
			waitForPolls(5)
			stop()
			require.Equal(t, listRange(0, log.recordCount), cluster.listNumbers("requests"), "seed %d", seed)
		})
	}
}

func TestFollowCountsUnterminatedLineOnlyAfterRotation(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		cluster, path := newFakeCluster(), filepath.Join(t.TempDir(), "access.log")
		defer startFollower(t, cluster, path)()
		appendFile(t, path, strings.TrimSuffix(formatLog(0, 3), "\n"))
		waitForPolls(100)
		require.Equal(t, listRange(0, 2), cluster.listNumbers("requests"))

		require.NoError(t, os.Rename(path, path+".old"))
		appendFile(t, path, formatLog(3, 5))
		waitForPolls(2)
		require.Equal(t, listRange(0, 5), cluster.listNumbers("requests"))
	})
}

func TestFollowLeavesOlderArchivesAlone(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		cluster, path := newFakeCluster(), filepath.Join(t.TempDir(), "access.log")
		appendFile(t, path+".1", formatLog(0, 10))
		require.NoError(t, os.Chtimes(path+".1", time.Time{}, time.Now()))
		appendFile(t, path, formatLog(10, 20))
		stop := startFollower(t, cluster, path)

		appendFile(t, path+".2.gz", compressGzip(t, formatLog(0, 10)))
		require.NoError(t, os.Chtimes(path+".2.gz", time.Time{}, time.Now()))
		require.NoError(t, os.Rename(path, path+".1"))
		appendFile(t, path, formatLog(20, 30))
		appendFile(t, path+".bak", formatLog(90, 99))
		waitForPolls(5)
		stop()
		startFollower(t, cluster, path)()
		require.Equal(t, listRange(10, 30), cluster.listNumbers("requests"))
	})
}

func TestFollowerKilledWhileCatchingUpLeavesNoGap(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		cluster, path := newFakeCluster(), filepath.Join(t.TempDir(), "access.log")
		requireLoad(t, cluster.newLoader(Config{}), formatLog(0, 5), 5)
		for index := range 6 {
			rotatedPath := fmt.Sprintf("%s.%d", path, 6-index)
			appendFile(t, rotatedPath, formatLog(10*index, 10*index+10))
			require.NoError(t, os.Chtimes(rotatedPath, time.Time{}, time.Now().Add(time.Duration(index)*time.Hour)))
		}
		cluster.writesUntilKill = 4
		require.ErrorIs(t, cluster.newLoader(Config{}).Follow(t.Context(), path), errKilled)
		startFollower(t, cluster, path)()
		require.Equal(t, listRange(0, 60), cluster.listNumbers("requests"))
	})
}

func TestFollowStopsAtBadRecord(t *testing.T) {
	path := writeFinishedFile(t, formatLog(0, 3)+"garbage\n")
	require.ErrorContains(t, newFakeCluster().newLoader(Config{}).Follow(t.Context(), path), "line 4")
}

package backup

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

func TestFailedCopyMovesToAnotherZoneThanTheOtherCopy(t *testing.T) {
	pairs := [][]snapshot.WorkerID{{0, 2}, {1, 3}, {2, 0}, {3, 1}}
	for _, zones := range [][]string{{"a", "a", "b", "b"}, {"a", "b", "b", "c"}, {"a", "a", "a", "a"}} {
		for failedTask := range 2 {
			job := &restoreJob{holders: make([]snapshot.WorkerID, 2)}
			job.chooseHolders(0, []int{0, 1}, pairs, zones)
			for roundIndex := 1; roundIndex <= len(pairs); roundIndex++ {
				job.chooseHolders(roundIndex, []int{failedTask}, pairs, zones)
				require.NotEqual(t, job.holders[0], job.holders[1])
				require.Equal(t, zones[0] == zones[3], zones[job.holders[0]] == zones[job.holders[1]], "zones %v, holders %v", zones, job.holders)
			}
		}
	}
}

func TestRestoreUsesOneZoneForTheCopiesThatDoNotFitTheOther(t *testing.T) {
	location := t.TempDir()
	clocktest.RunInBubble(t, func(t *testing.T) {
		totalBytes, target := createBackup(t, location, 20), startCluster(t, "a", "a", "a", "a", "b")
		target.setDiskCapacity(totalBytes / 4)
		startTime := time.Now()
		_, err := target.Restore(t.Context(), location, 0)
		require.ErrorContains(t, err, "space")
		require.Equal(t, errcode.ShardUnavailable, errcode.Get(err))
		require.Less(t, time.Since(startTime), maxStall)

		target.setDiskCapacity(totalBytes * 7 / 10)
		// The failed restore may have filled the disk of w4, which gets no copy until a heartbeat has reported its new space.
		waitUntil(t, func() bool {
			pairs, zones, err := target.planReplicaPairs()
			return err == nil && slices.ContainsFunc(slices.Concat(pairs...), func(worker snapshot.WorkerID) bool { return zones[worker] == "b" })
		})
		require.GreaterOrEqual(t, target.requireRestore(location)["w4"], 11)
	})
}

// failAfterFetches runs a restore of location that fetches all extents, and then fails on a missing catalog chunk.
func (c *testCluster) failAfterFetches(location string) {
	chunkDirectory := filepath.Join(location, "catalog")
	require.NoError(c.t, os.Rename(chunkDirectory, chunkDirectory+".moved"))
	_, err := c.Restore(c.t.Context(), location, 0)
	require.ErrorContains(c.t, err, "is missing")
	require.NoError(c.t, os.Rename(chunkDirectory+".moved", chunkDirectory))
}

func TestRestoreReclaimsTheSpaceOfAFailedAttempt(t *testing.T) {
	for _, isFull := range []bool{false, true} {
		failedLocation, location := t.TempDir(), t.TempDir()
		clocktest.RunInBubble(t, func(t *testing.T) {
			createBackup(t, location, 8)
			totalBytes, target := createBackup(t, failedLocation, 10), startCluster(t, "a", "b")
			target.setDiskCapacity(totalBytes * 4 / 3)
			target.failAfterFetches(failedLocation)
			if isFull {
				for _, disk := range target.Disks {
					disk.SetCapacity(disk.GetUsedBytes())
				}
				waitUntil(t, func() bool {
					_, _, err := target.planReplicaPairs()
					return errors.Is(err, errTooFewWorkers)
				})
			}
			target.requireRestore(location)
		})
	}
}

func TestRepeatedRestoreReusesTheFetchedFiles(t *testing.T) {
	location := t.TempDir()
	clocktest.RunInBubble(t, func(t *testing.T) {
		createBackup(t, location, 6)
		target := startCluster(t, "a", "b", "c")
		target.failAfterFetches(location)
		segments, err := filepath.Glob(filepath.Join(location, "extents", "*", "*.segment.*"))
		require.NoError(t, err)
		require.Len(t, segments, 6)
		for _, path := range segments {
			require.NoError(t, os.Remove(path))
		}
		target.requireRestore(location)
	})
}

func TestRestoreOnACoordinatorWithoutACatalogIsRetryable(t *testing.T) {
	location := t.TempDir()
	clocktest.RunInBubble(t, func(t *testing.T) {
		createBackup(t, location, 1)
		_, err := startCluster(t).Restore(t.Context(), location, 0)
		require.Equal(t, errcode.CatalogUnavailable, errcode.Get(err), "error: %v", err)
	})
}

// replaceTokens restarts the workers with tokenField, which is empty or a hyphen and 16 digits, in the names of all their files.
func (c *testCluster) replaceTokens(tokenField string) {
	pattern := regexp.MustCompile(`^(\d+)-[0-9a-f]{16}`)
	for index := range c.Workers { // One that kept its token would repair the others.
		c.StopWorker(index)
	}
	for index := range c.Workers {
		workerName := fmt.Sprint("w", index)
		for name := range strings.FieldsSeq(c.formatFileNames(workerName)) {
			require.Regexp(c.t, pattern, name)
			require.NoError(c.t, c.GetDisk(workerName).Rename("data/extents/"+name, "data/extents/"+pattern.ReplaceAllString(name, "${1}"+tokenField)))
		}
		c.StartWorker(index)
	}
}

func TestRestoreReclaimsTheFilesOfRelease020ThatItsLocationHas(t *testing.T) {
	failedLocation, location := t.TempDir(), t.TempDir()
	clocktest.RunInBubble(t, func(t *testing.T) {
		createBackup(t, location, 8)
		totalBytes, target := createBackup(t, failedLocation, 10), startCluster(t, "a", "b")
		require.NoError(t, os.CopyFS(filepath.Join(location, "extents"), os.DirFS(filepath.Join(failedLocation, "extents"))))
		target.setDiskCapacity(totalBytes * 4 / 3)
		target.failAfterFetches(failedLocation)
		target.replaceTokens("")
		target.requireRestore(location)
	})
}

func TestRepeatedRestoreKeepsTheFetchedCopiesOfLostObjects(t *testing.T) {
	location := t.TempDir()
	clocktest.RunInBubble(t, func(t *testing.T) {
		totalBytes, target := createBackup(t, location, 8), startCluster(t, "a", "b", "c", "d")
		for _, name := range []string{"w2", "w3"} {
			target.GetDisk(name).SetCapacity(totalBytes / 100)
		}
		target.failAfterFetches(location)
		segments, err := filepath.Glob(filepath.Join(location, "extents", "*", "*.segment.*"))
		require.NoError(t, err)
		for _, path := range segments {
			require.NoError(t, os.Remove(path))
		}
		countSegments := func() int {
			return strings.Count(target.formatFileNames("w0")+target.formatFileNames("w1"), ".segment")
		}
		require.Equal(t, 16, countSegments())
		target.setDiskCapacity(10 * totalBytes) // The next attempt assigns extents to w2 and w3.
		_, err = target.Restore(t.Context(), location, 0)
		require.ErrorContains(t, err, "is missing")
		require.Equal(t, 16, countSegments())
	})
}

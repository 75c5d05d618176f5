package backup

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/state"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/storage/archive"
)

// fetchHookTransport calls hook before each fetch of w0. An error of hook fails the fetch.
type fetchHookTransport struct {
	rpc.Transport
	hook func(context.Context) error
}

func (f fetchHookTransport) Call(ctx context.Context, peer rpc.Peer, lane rpc.Lane, method rpc.Method, encoded []byte) ([]byte, error) {
	if method == archive.RestoreProcedure.Method && peer.Name == "w0" {
		if err := f.hook(ctx); err != nil {
			return nil, err
		}
	}
	return f.Transport.Call(ctx, peer, lane, method, encoded)
}

func (c *testCluster) requireFreePercent(minFreePercent int64, workerNames ...string) {
	c.t.Helper()
	for _, name := range workerNames {
		space, err := c.GetDisk(name).GetSpace("data")
		require.NoError(c.t, err)
		require.Greater(c.t, space.FreeBytes, space.TotalBytes*minFreePercent/100, "worker %s", name)
	}
}

func TestRestoreKeepsTheFillLimitWithoutAFailingWorker(t *testing.T) {
	for _, failureLatency := range []time.Duration{0, 5 * time.Second, time.Minute} {
		t.Run(fmt.Sprint(failureLatency), func(t *testing.T) {
			location := t.TempDir()
			clocktest.RunInBubble(t, func(t *testing.T) {
				totalBytes, target := createBackup(t, location, 40), startCluster(t, "a", "a", "a", "a")
				target.setDiskCapacity(totalBytes * 96 / 100)
				target.Disks[0].SetCapacity(4 * totalBytes)
				target.transport = fetchHookTransport{target.transport, func(ctx context.Context) error {
					if err := clock.Sleep(ctx, failureLatency); err != nil {
						return err
					}
					return errcode.New(errcode.DiskUnavailable, "the location is unreachable")
				}}
				require.Zero(t, target.requireRestore(location)["w0"])
				target.requireFreePercent(10, "w1", "w2", "w3")
			})
		})
	}
}

func TestRestoreWaitsForADownWorkerWithALargeDisk(t *testing.T) {
	for _, test := range []struct {
		smallDiskPercent int
		downtime         time.Duration
	}{{45, time.Minute}, {60, time.Minute}, {60, 2 * maxStall}} {
		t.Run(fmt.Sprint(test.smallDiskPercent, test.downtime), func(t *testing.T) {
			location := t.TempDir()
			clocktest.RunInBubble(t, func(t *testing.T) {
				totalBytes, target := createBackup(t, location, 40), startCluster(t, "a", "a", "a", "a", "a")
				target.setDiskCapacity(totalBytes * test.smallDiskPercent / 100)
				target.Disks[0].SetCapacity(4 * totalBytes)
				startPartition := sync.OnceValue(func() *time.Timer {
					target.Network.Partition([]string{"w0"}, []string{"c0", "w1", "w2", "w3", "w4"})
					return time.AfterFunc(test.downtime, target.Network.Heal)
				})
				target.transport = fetchHookTransport{target.transport, func(context.Context) error {
					startPartition()
					return nil
				}}
				copyCounts := target.requireRestore(location)
				isPartitioned := startPartition().Stop()
				require.Equal(t, test.downtime > maxStall, isPartitioned)
				require.Equal(t, isPartitioned, copyCounts["w0"] == 0)
				if !isPartitioned {
					target.requireFreePercent(10, "w1", "w2", "w3", "w4")
				}
			})
		})
	}
}

func TestRestoreWaitsForAWorkerThatIsDownFromTheStart(t *testing.T) {
	location := t.TempDir()
	clocktest.RunInBubble(t, func(t *testing.T) {
		totalBytes, target := createBackup(t, location, 40), startCluster(t, "a", "a", "a", "a", "a")
		target.setDiskCapacity(totalBytes * 45 / 100)
		target.Disks[0].SetCapacity(4 * totalBytes)
		target.Network.Partition([]string{"w0"}, []string{"c0", "w1", "w2", "w3", "w4"})
		waitUntil(t, func() bool {
			pairs, _, _ := target.planReplicaPairs()
			return len(pairs) == 4
		})
		fileNames := make(chan string, 1)
		defer time.AfterFunc(time.Minute, func() {
			fileNames <- target.formatFileNames("w1")
			target.Network.Heal()
		}).Stop()
		target.requireRestore(location)
		target.requireFreePercent(10, "w1", "w2", "w3", "w4")
		require.NotContains(t, <-fileNames, ".segment", "w1 fetched a copy before the size of w0 was known")
	})
}

func TestRestoreMeasuresTheDiskOfEachIncarnation(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		target := startCluster(t, "a", "b")
		job := &restoreJob{Manager: target.Manager, disks: diskSizes{}, isMeasured: map[catalog.Incarnation]bool{}}
		started, err := target.catalog.BeginRestore(t.Context())
		require.NoError(t, err)
		for _, capacityBytes := range []int{8 << 20, 1 << 20} {
			target.Disks[0].SetCapacity(capacityBytes)
			target.StopWorker(0)
			target.StartWorker(0)
			job.measureDisks(t.Context(), started.GetAttempt())
			require.EqualValues(t, capacityBytes, job.disks[0].Disk.TotalBytes)
		}
	})
}

func TestRestoreFitsTheRemainingDisksAfterAPermanentWorkerFailure(t *testing.T) {
	for _, zones := range []string{"aaaa", "aabb"} {
		t.Run(zones, func(t *testing.T) {
			location := t.TempDir()
			clocktest.RunInBubble(t, func(t *testing.T) {
				totalBytes, target := createBackup(t, location, 24), startCluster(t, strings.Split(zones, "")...)
				target.setDiskCapacity(totalBytes * 76 / 100)
				target.transport = fetchHookTransport{target.transport, func(context.Context) error {
					target.Network.Partition([]string{"w0"}, []string{"c0", "w1", "w2", "w3"})
					return nil
				}}
				require.Zero(t, target.requireRestore(location)["w0"])
			})
		})
	}
}

func TestRestoreWaitsOnlyOnceForADownWorkerThatHasFetchedCopies(t *testing.T) {
	for _, fetchedCount := range []int64{2, 4, 8} {
		t.Run(fmt.Sprint(fetchedCount), func(t *testing.T) {
			location := t.TempDir()
			clocktest.RunInBubble(t, func(t *testing.T) {
				totalBytes, target := createBackup(t, location, 40), startCluster(t, "a", "a", "a", "a", "a")
				target.setDiskCapacity(totalBytes * 60 / 100)
				target.Disks[0].SetCapacity(4 * totalBytes)
				var fetchCount atomic.Int64
				target.transport = fetchHookTransport{target.transport, func(context.Context) error {
					if fetchCount.Add(1) > fetchedCount {
						target.Network.Partition([]string{"w0"}, []string{"c0", "w1", "w2", "w3", "w4"})
					}
					return nil
				}}
				startTime := time.Now()
				require.Zero(t, target.requireRestore(location)["w0"])
				require.Less(t, time.Since(startTime), maxStall+time.Minute)
			})
		})
	}
}

func TestDownWorkerStaysExcludedUntilItReturns(t *testing.T) {
	failures, health := newFetchFailures(), []state.WorkerHealth{{IsDown: true}}
	require.False(t, failures.excludeWorkers(health, maxDiskStall))
	require.True(t, failures.excludeWorkers(health, maxStall))
	require.False(t, failures.excludeWorkers(health, maxDiskStall))
	health[0].IsDown = false
	require.True(t, failures.excludeWorkers(health, maxDiskStall))
	health[0].IsDown = true
	require.False(t, failures.excludeWorkers(health, maxDiskStall))
}

func TestRefusedCopyDoesNotMoveToAnExcludedWorker(t *testing.T) {
	for _, capacityBytes := range []int64{1, 1 << 30} { // No plan exists for the first capacity.
		clocktest.RunInBubble(t, func(t *testing.T) {
			const extentCount, fileBytes = 12, 1 << 20
			job := &restoreJob{
				Manager: startCluster(t, "a", "a", "a", "a").Manager, disks: diskSizes{}, failures: newFetchFailures(),
				manifest: &archive.Manifest{Extents: slices.Repeat([]archive.Extent{{FileBytes: fileBytes}}, extentCount)},
				holders:  make([]snapshot.WorkerID, 2*extentCount), incarnations: make([]catalog.Incarnation, 2*extentCount),
			}
			for id := range snapshot.WorkerID(4) {
				job.disks[id] = archive.SpaceReply{Disk: catalog.DiskSpace{FreeBytes: capacityBytes, TotalBytes: capacityBytes}}
			}
			health, err := job.catalog.ListWorkerHealth()
			require.NoError(t, err)
			job.failures.isExcluded = map[catalog.Incarnation]bool{health[0].Incarnation: true}
			job.failures.recordRefusal(1, fileBytes)
			_, err = job.planFetches(1, listPendingTasks(make([]bool, len(job.holders))))
			require.NoError(t, err)
			for index := range extentCount {
				require.ElementsMatch(t, []snapshot.WorkerID{2, 3}, job.getHolders(index))
			}
		})
	}
}

func TestRestartedAttemptDoesNotReplaceALaterRestore(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		coordinator := startCluster(t, "a", "b").catalog
		earlier, err := coordinator.BeginRestore(t.Context())
		require.NoError(t, err)
		later, err := coordinator.BeginRestore(t.Context())
		require.NoError(t, err)
		_, err = earlier.RestartAttempt(t.Context())
		require.Equal(t, errcode.Conflict, errcode.Get(err))
		restarted, err := later.RestartAttempt(t.Context())
		require.NoError(t, err)
		require.Greater(t, restarted.GetAttempt(), later.GetAttempt())
	})
}

func TestRestartedAttemptKeepsTheRefusalsIfItHasAPlan(t *testing.T) {
	// The large extent fits workers 1 and 2 only if the fetched small one leaves them.
	job := &restoreJob{holders: []snapshot.WorkerID{1, 2, 0, 3}, failures: newFetchFailures()}
	job.failures.recordRefusal(0, 8<<20)
	job.failures.recordRefusal(3, 8<<20)
	plan := diskPlan{
		extents: []archive.Extent{{FileBytes: 4 << 20}, {FileBytes: 8 << 20}}, minRefusedBytes: job.failures.minRefusedBytes,
		disks: diskSizes{}, health: make([]state.WorkerHealth, 4), zones: make([]string, 4),
	}
	for id := range snapshot.WorkerID(4) {
		plan.disks[id] = archive.SpaceReply{Disk: catalog.DiskSpace{FreeBytes: 10 << 20, TotalBytes: 10 << 20}}
	}
	pairs := [][]snapshot.WorkerID{{0, 1}, {1, 2}, {2, 3}, {3, 0}}
	require.ErrorIs(t, job.fitHoldersToDisks(1, []int{2, 3}, pairs, plan), errCopiesMustMove)
	require.Len(t, job.failures.minRefusedBytes, 2)
}

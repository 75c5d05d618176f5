package dispatch_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// coldStore needs 45 s from its first read to fill its cache, which exceeds the timeout of testCluster.run.
type coldStore struct {
	sharedStore
	firstRead sync.Once
	readyTime time.Time
}

func (s *coldStore) Acquire(ctx context.Context, ranges []snapshot.BatchRange) (segment.Lease, error) {
	s.firstRead.Do(func() { s.readyTime = time.Now().Add(45 * time.Second) })
	if err := clock.Sleep(ctx, time.Until(s.readyTime)); err != nil {
		return segment.Lease{}, err
	}
	return s.sharedStore.Acquire(ctx, ranges)
}

func TestColdSecondCopyAnswersWithinTheTimeout(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := newFilledCluster(t, 12)
		c.manifest = &snapshot.Manifest{Extents: c.manifest.Extents[:2]} // Worker 2 has only a second copy.
		c.startWorkerWithStore(2, &coldStore{sharedStore: c.store})
		go c.dispatcher.RunWarmups(t.Context())
		c.requireExact(modeQuery)
		time.Sleep(time.Minute)
		c.network.Crash("w1")
		c.requireExactWithin(time.Second)
	})
}

// This differs from TestColdSecondCopyAnswersWithinTheTimeout in that the first query exceeds maxShortDuration.
func TestSecondCopyOfASlowQueryAnswersWithinTheTimeout(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := newFilledCluster(t, 12)
		c.manifest = &snapshot.Manifest{Extents: c.manifest.Extents[:2]} // Worker 2 has only a second copy.
		for index := range 2 {                                           // Both readers are equally slow, so neither is hedged.
			c.startWorkerWithStore(index, slowStore{c.store, 1100 * time.Millisecond, new(atomic.Int64)})
		}
		c.startWorkerWithStore(2, &coldStore{sharedStore: c.store})
		go c.dispatcher.RunWarmups(t.Context())
		c.requireExact(modeQuery)
		time.Sleep(time.Minute)
		c.network.Crash("w1")
		c.requireExactWithin(5 * time.Second)
	})
}

func TestWarmupReadsEachOtherCopyOnceAndNoReader(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := newFilledCluster(t, 6)
		c.manifest = &snapshot.Manifest{Extents: c.manifest.Extents[:1]}
		c.manifest.Extents[0].Replicas = []snapshot.WorkerID{0, 1, 2}
		var scanCounts [3]atomic.Int64
		for index := range scanCounts {
			c.startWorkerWithStore(index, slowStore{c.store, time.Millisecond, &scanCounts[index]})
		}
		go c.dispatcher.RunWarmups(t.Context())
		requireScans := func(queryCount int, expected ...int64) {
			for range queryCount {
				c.requireExact(&plan.Query{Aggregates: []plan.Aggregate{{Function: plan.Count}}})
				time.Sleep(7 * time.Second)
			}
			time.Sleep(time.Minute)
			for index := range scanCounts {
				require.Equal(t, expected[index], scanCounts[index].Swap(0), "worker %d", index)
			}
		}
		requireScans(2, 2, 1, 1)
		c.roster = &snapshot.Roster{Workers: slices.Clone(c.roster.Workers)}
		c.roster.Workers[0].Down, c.roster.Workers[2].Down = true, true
		requireScans(2, 0, 2, 0)
	})
}

func TestWarmupRunsOnAtMost16WorkersOfAHostAndReachesAllInTime(t *testing.T) {
	for _, hostSizes := range [][]int{{16, 16, 4}, {17}, {40, 4}} {
		clocktest.RunInBubble(t, func(t *testing.T) {
			var hosts, expectedCounts []int
			for host, size := range hostSizes {
				hosts, expectedCounts = append(hosts, slices.Repeat([]int{host}, size)...), append(expectedCounts, min(size, 16))
			}
			c := newFilledCluster(t, len(hosts))
			scanCounts, warmedWorkers := make([]atomic.Int64, len(hosts)), map[int]bool{}
			for index, host := range hosts {
				c.roster.Workers[index].Peer.Address = fmt.Sprintf("host%d:%d", host, index)
				c.startWorkerWithStore(index, slowStore{c.store, time.Millisecond, &scanCounts[index]})
			}
			go c.dispatcher.RunWarmups(t.Context())
			// The probability that 60 samples of 16 omit one of 40 workers is below 1e-11.
			for warmupCount := 0; len(warmedWorkers) < len(hosts); warmupCount++ {
				require.Less(t, warmupCount, 60, "host sizes %v", hostSizes)
				c.requireExact(&plan.Query{Aggregates: []plan.Aggregate{{Function: plan.Count}}})
				time.Sleep(time.Minute)
				counts := make([]int, len(hostSizes))
				for index, host := range hosts {
					if warmupScanCount := int(scanCounts[index].Swap(0)) - 1; warmupScanCount > 0 {
						counts[host], warmedWorkers[index] = counts[host]+warmupScanCount, true
					}
				}
				require.Equal(t, expectedCounts, counts, "host sizes %v", hostSizes)
			}
		})
	}
}

// fullStore fails every task as a worker does whose disk has no room for a scratch file.
type fullStore struct{ taskCount *atomic.Int64 }

func (s fullStore) Acquire(context.Context, []snapshot.BatchRange) (segment.Lease, error) {
	s.taskCount.Add(1)
	return segment.Lease{}, errcode.New(errcode.ScratchFull, "the disk is full")
}

func TestWarmupOnAFullDiskIsNotRetriedAndAffectsNoQuery(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := newFilledCluster(t, 6)
		c.manifest = &snapshot.Manifest{Extents: c.manifest.Extents[:1]}
		var taskCount atomic.Int64
		c.startWorkerWithStore(1, fullStore{&taskCount})
		go c.dispatcher.RunWarmups(t.Context())
		for index := range int64(5) {
			c.requireExactWithin(time.Second)
			time.Sleep(time.Minute)
			require.Equal(t, index+1, taskCount.Load())
		}
	})
}

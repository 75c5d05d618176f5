package dispatch_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/dispatch"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// oneCoreStore computes for a time that follows from the number of batches, on a core that runs one morsel at a time.
type oneCoreStore struct {
	sharedStore
	core chan struct{}
}

func (s oneCoreStore) Acquire(ctx context.Context, ranges []snapshot.BatchRange) (segment.Lease, error) {
	morselCount := map[bool]int{false: 20, true: 60_000}[ranges[0].End > 1]
	err := cpu.ForEach(ctx, morselCount, 1, func(int) error {
		s.core <- struct{}{}
		time.Sleep(time.Millisecond)
		<-s.core
		return nil
	})
	if err != nil {
		return segment.Lease{}, err
	}
	return s.sharedStore.Acquire(ctx, ranges)
}

func TestCheapQueryPassesHeavyOnesOnTheCoordinatorAndTheWorkers(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := newTestCluster(t, 1, 2, keyhash.Hasher{})
		for worker := range 2 {
			c.startWorkerWithStore(worker, oneCoreStore{c.store, make(chan struct{}, 1)})
			c.addExtent(worker, []*batch.Batch{c.generateUniformBatch(10, 5), c.generateUniformBatch(100_000, 5)}, 1)
		}
		cheapManifest := c.manifest
		c.changeExtent(0, 2, nil)
		c.changeExtent(1, 2, nil)
		heavyManifest := c.manifest
		c.manifest = cheapManifest
		timeCheapQuery := func() time.Duration {
			startTime := time.Now()
			c.requireExact(modeQuery)
			return time.Since(startTime)
		}
		idleTime := timeCheapQuery()

		var heavyQueries sync.WaitGroup
		defer heavyQueries.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for range 40 {
			heavyQueries.Go(func() {
				_, _ = c.dispatcher.Run(ctx, dispatch.Request{Query: modeQuery, Manifest: heavyManifest, NoCache: true})
			})
		}
		for range 5 {
			time.Sleep(2 * time.Second)
			require.Less(t, timeCheapQuery(), idleTime+10*time.Millisecond)
		}
	})
}

func TestQueryPassesTheEqualOnesOfADominantUserOnTheWorkers(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := newTestCluster(t, 1, 2, keyhash.Hasher{})
		for worker := range 2 {
			c.startWorkerWithStore(worker, oneCoreStore{c.store, make(chan struct{}, 1)})
			c.addExtent(worker, []*batch.Batch{c.generateUniformBatch(10, 5)}, 1)
		}
		timeQuery := func() time.Duration {
			startTime := time.Now()
			c.requireExact(modeQuery)
			return time.Since(startTime)
		}
		idleTime := timeQuery()

		var clients sync.WaitGroup
		defer clients.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for range 40 {
			clients.Go(func() {
				for ctx.Err() == nil {
					_, _ = c.dispatcher.Run(ctx, dispatch.Request{Query: modeQuery, Manifest: c.manifest, User: "dashboards"})
				}
			})
		}
		for range 5 {
			time.Sleep(time.Second)
			require.Less(t, timeQuery(), idleTime+10*time.Millisecond)
		}
	})
}

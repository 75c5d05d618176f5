package dispatch_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/dispatch"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// delayedStore takes delay for each call, and holds no core meanwhile.
type delayedStore struct {
	sharedStore
	delay time.Duration
}

func (s delayedStore) Acquire(ctx context.Context, ranges []snapshot.BatchRange) (_ segment.Lease, err error) {
	cpu.Block(ctx, func() { err = clock.Sleep(ctx, s.delay) })
	if err != nil {
		return segment.Lease{}, err
	}
	return s.sharedStore.Acquire(ctx, ranges)
}

func TestEvictedQueriesGetTheirAnswers(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		const queryCount, heavyCount, recordCount = 28, 24, 100_001
		c := newTestCluster(t, 1, 1, keyhash.Hasher{})
		c.startWorkerWithStore(0, delayedStore{c.store, 6 * time.Second})
		c.addExtent(0, []*batch.Batch{c.generateUniformBatch(recordCount, 5)}, 1)
		startCounts := make([]int, queryCount)
		var clients sync.WaitGroup
		for index := range queryCount {
			clients.Go(func() {
				query := &plan.Query{Aggregates: slices.Repeat([]plan.Aggregate{{Function: plan.Count}}, 1+index)}
				result, err := c.dispatcher.Run(t.Context(), dispatch.Request{Query: query, Manifest: c.manifest, OnState: func(state dispatch.State) {
					if state == dispatch.Running {
						startCounts[index]++
					}
				}})
				if assert.NoError(t, err) {
					assert.Equal(t, [][]value.Value{slices.Repeat([]value.Value{value.NewInt(recordCount)}, 1+index)}, result.Rows)
				}
			})
		}
		clients.Wait()
		slices.Sort(startCounts)
		require.Equal(t, slices.Concat(slices.Repeat([]int{1}, heavyCount), slices.Repeat([]int{2}, queryCount-heavyCount)), startCounts)
	})
}

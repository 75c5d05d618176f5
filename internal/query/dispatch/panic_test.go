package dispatch_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/dispatch"
	"github.com/shardstat/shardstat/internal/query/driver"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// panickingStore recovers its own panic, which the TCP transport would do and the simulated one does not.
type panickingStore struct{ callCount atomic.Int32 }

func (s *panickingStore) Acquire(context.Context, []snapshot.BatchRange) (_ segment.Lease, err error) {
	defer panics.Recover(&err)
	s.callCount.Add(1)
	panic("index out of range")
}

// requirePanicOnOneDriver runs query, which must fail with a panic without reaching a second driver.
func (c *testCluster) requirePanicOnOneDriver(query *plan.Query) {
	var driverCount atomic.Int32
	c.network.SetFilter(func(message simnet.Message) (verdict simnet.Verdict) {
		if message.Method == driver.Run.Method && !message.IsReply {
			driverCount.Add(1)
		}
		return verdict
	})
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
	defer cancel()
	_, err := c.dispatcher.Run(ctx, dispatch.Request{Query: query, Manifest: c.manifest})
	require.Equal(c.t, errcode.Panicked, errcode.Get(err), err)
	require.EqualValues(c.t, 1, driverCount.Load())
}

func TestPanicOfAScanIsNotRetriedOnTheOtherCopy(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c, store := newTestCluster(t, 1, 2, keyhash.Hasher{}), new(panickingStore)
		c.addExtent(0, []*batch.Batch{c.generateUniformBatch(10, 1<<30)}, 1)
		for index, worker := range c.roster.Workers {
			c.network.Crash(worker.Peer.Name)
			c.startWorkerWithStore(index, store)
		}
		c.requirePanicOnOneDriver(modeQuery)
		require.EqualValues(t, 1, store.callCount.Load())
	})
}

func TestPanicOnAGoroutineOfTheDriverFailsOnlyTheQuery(t *testing.T) {
	// The rank of a fraction without a denominator is a division by zero.
	percentile := plan.Aggregate{Function: plan.Percentile, Column: modeQuery.Aggregates[0].Column}
	for _, keys := range [][]plan.GroupKey{nil, {{Column: percentile.Column}}} {
		clocktest.RunInBubble(t, func(t *testing.T) {
			c := newTestCluster(t, 1, 2, keyhash.Hasher{})
			c.addExtent(0, []*batch.Batch{c.generateUniformBatch(10, 1<<30)}, 1)
			c.requirePanicOnOneDriver(&plan.Query{GroupBy: keys, Aggregates: []plan.Aggregate{percentile}})
			c.requireExact(modeQuery)
		})
	}
}

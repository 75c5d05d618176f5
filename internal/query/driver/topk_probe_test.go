package driver

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

// delayedStore calls wait before it serves any extent but the first.
type delayedStore struct {
	extentStore
	wait func() error
}

func (s *delayedStore) Acquire(ctx context.Context, ranges []snapshot.BatchRange) (segment.Lease, error) {
	if ranges[0].Extent > 1 {
		if err := s.wait(); err != nil {
			return segment.Lease{}, err
		}
	}
	return s.extentStore.Acquire(ctx, ranges)
}

func TestFlatExchangeStartsBeforeOtherWorkersHaveAnswered(t *testing.T) {
	t.Parallel()
	const workerCount, matchCount, otherRowCount, otherSegmentCount = 3, 9000, 1 << 16, 64
	keyColumn := segmenttest.Columns[slices.IndexFunc(segmenttest.Columns, func(column schema.Column) bool { return column.Name == "url" })]
	buildSlice := func(rowCount int, formatKey func(row int) string) segment.Slice {
		source := &batch.Batch{RowCount: rowCount, Vectors: []batch.Vector{{Column: keyColumn.ID, Type: value.Text}}}
		for row := range rowCount {
			source.Vectors[0].AppendText([]byte(formatKey(row)))
		}
		return segmenttest.Build(t, []*batch.Batch{source}, segment.Options{}).SliceAll()
	}
	others, store := buildSlice(otherRowCount, func(int) string { return "/other" }), &delayedStore{extentStore: extentStore{}}
	var extents []*snapshot.Extent
	for worker := range workerCount {
		// Consecutive workers share one key.
		matches := buildSlice(matchCount, func(row int) string { return fmt.Sprintf("/%05d?s=1", worker*(matchCount-1)+row) })
		extent := &snapshot.Extent{ID: snapshot.ExtentID(worker + 1), Replicas: []snapshot.WorkerID{snapshot.WorkerID(worker)}, BatchCount: 1}
		extent.RecordCount, extents = matchCount+otherRowCount*otherSegmentCount, append(extents, extent)
		store.extentStore[extent.ID] = append(slices.Repeat([]segment.Slice{others}, otherSegmentCount), matches)
	}
	cluster := new(testCluster)
	config := Config{Store: store, SizeShift: 3, RouteCosts: RouteCosts{MaxTreeBytes: 50 << 10, MessageBytes: 64, MaxNodeBytes: 1 << 20}}
	cluster.startWorkers(t, rand.New(rand.NewPCG(1, 1)), config, workerCount, extents)
	store.wait = sync.OnceValue(func() error { return cluster.services[0].exchange.waitUntilHeld(t.Context()) })

	reply, err := cluster.runQuery(t, bindQuery(t, "SELECT url, count(*) FROM t WHERE url LIKE '%?s=%' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3"), "")
	require.NoError(t, err)
	var methods []string
	for _, round := range reply.Rounds {
		methods = append(methods, strings.Split(round.Method, ",")[0])
	}
	require.ElementsMatch(t, []string{"heavy hitters", "40-bit buckets", "verify", "ties"}, methods)
	newRow := func(key string, count int64) []value.Value {
		return []value.Value{value.New(value.Key(key)), value.NewInt(count)}
	}
	require.Equal(t, [][]value.Value{newRow("/08999?s=1", 2), newRow("/17998?s=1", 2), newRow("/00000?s=1", 1)}, [][]value.Value(reply.Rows))
}

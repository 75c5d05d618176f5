package dedup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/rpc"
)

func TestCacheCoversNoExtentOfAnotherHistory(t *testing.T) {
	type sources = map[snapshot.ExtentID]catalog.IDSource
	original, restored := sources{1: {Token: 1}}, sources{1: {Token: 2}}
	for name, test := range map[string]struct {
		previous, current   sources
		hasMoved, isCovered bool
	}{
		"commit of another worker":      {original, original, true, true},
		"own extent":                    {nil, original, false, true},
		"own extent, or a restored one": {nil, original, true, false},
		"restored extent":               {original, restored, true, false},
		"purged extent":                 {original, nil, false, false},
	} {
		cache := hashCache{covered: catalog.IDRuns{catalog.NewIDRun(catalog.BatchID{Extent: 1}, false)}, sources: test.previous}
		cache.observeSources(test.current, test.hasMoved)
		require.Equal(t, test.isCovered, len(cache.covered) == 1, name)
	}
}

func TestCachesStayWithinBudgetAndYieldToLargeRequest(t *testing.T) {
	budget := memory.NewBudget(memory.MinSize)
	index := NewIndex(Config{Memory: budget}, new(rpc.Mux))
	cache, limitBytes := index.retainShard(shardKey{}).getCache(0), budget.GetMaxReservationBytes(memory.Ingest)
	for hash := uint64(1); cache.maybeMakeRoom(cache.hashes.count + 1); hash++ {
		cache.hashes.add(index.hashID(value.NewIntKey(int64(hash))))
	}
	require.True(t, cache.hashes.contains(index.hashID(value.NewIntKey(1))))
	cacheBytes := budget.GetReservedBytes(memory.Ingest)
	require.EqualValues(t, hashBytes*len(cache.hashes.slots), cacheBytes)
	require.LessOrEqual(t, cacheBytes, budget.GetTotalBytes()/10)

	first := budget.NewReservation(memory.Ingest, "the batch")
	require.NoError(t, first.TryGrow(limitBytes-cacheBytes))
	require.Error(t, budget.NewReservation(memory.Ingest, "the batch").TryGrow(cacheBytes), "overload evicts nothing")
	require.NoError(t, first.TryGrow(cacheBytes))
	require.Empty(t, index.retainShard(shardKey{}).caches)
	require.Zero(t, index.cacheBytes.Load())
}

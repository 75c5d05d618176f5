package driver

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// measureLiveBytes returns the size of the reachable heap.
func measureLiveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // The second cycle empties the pools.
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestPercentilesOfManyGroupsStayWithinTheMemory(t *testing.T) {
	const groupCount, percentileCount, budgetBytes = 500, 199, 4 << 20
	var recordIndex int64
	batches := generateBatches(1, 2*groupCount, func() (ts, object, size int64) {
		recordIndex++
		return 0, recordIndex % groupCount, recordIndex
	})
	cluster := newTestCluster(t, rand.New(rand.NewPCG(1, 0)), Config{Memory: memory.NewBudget(budgetBytes)}, batches, schema.KeyOrder)
	text := "SELECT object, percentile_disc(" + formatFractions(percentileCount) + ") WITHIN GROUP (ORDER BY size) FROM t GROUP BY 1 ORDER BY 1 LIMIT 1"
	query, budget := bindQuery(t, text), cluster.services[0].config.Memory
	initialBytes, peakBytes := measureLiveBytes(), int64(0)
	// The budget calls the resizer under a mutex, whenever the reservations have changed by a step.
	budget.SetCacheResizer(func(int64) {
		if peakBytes <= budgetBytes {
			peakBytes = max(peakBytes, measureLiveBytes()-initialBytes)
		}
	})
	_, err := cluster.runQuery(t, query, "")
	budget.SetCacheResizer(func(int64) {})
	if errcode.Get(err) == errcode.TooLarge {
		err = nil
	}
	require.NoError(t, err)
	if peakBytes > budgetBytes {
		err = fmt.Errorf("the query exceeds the worker's memory: %d reachable bytes of %d", peakBytes, budgetBytes)
	}
	require.NoError(t, err)
}

func TestPercentilesInChunksOfGroupsEqualThoseOfOneSearch(t *testing.T) {
	const groupCount, valueCount, percentileCount = 300, 50, 40
	var recordIndex int64
	batches := generateBatches(3, groupCount*valueCount/3, func() (ts, object, size int64) {
		recordIndex++
		return 0, recordIndex % groupCount, recordIndex * 7919 % 10_007
	})
	query := bindQuery(t, "SELECT object, percentile_disc("+formatFractions(percentileCount)+") WITHIN GROUP (ORDER BY size) FROM t GROUP BY 1")
	var replies []*Reply
	for _, budget := range []*memory.Budget{nil, memory.NewBudget(16 << 20)} {
		cluster := newTestCluster(t, rand.New(rand.NewPCG(1, 0)), Config{Memory: budget}, batches, schema.KeyOrder)
		reply, err := cluster.runQuery(t, query, "")
		require.NoError(t, err)
		replies = append(replies, reply)
	}
	require.Len(t, replies[0].Rows, groupCount)
	require.Equal(t, replies[0].Rows, replies[1].Rows)
	require.Greater(t, replies[1].RoundCount, replies[0].RoundCount)
	for _, round := range replies[1].Rounds[1:] {
		require.Contains(t, round.Method, "grouped")
	}
}

func TestPercentilesDoNotWaitForTheMemoryThatOtherQueriesRetain(t *testing.T) {
	const groupCount, percentileCount = 600, 40
	var recordIndex int64
	batches := generateBatches(1, 2*groupCount, func() (ts, object, size int64) {
		recordIndex++
		return 0, recordIndex % groupCount, recordIndex
	})
	cluster := newTestCluster(t, rand.New(rand.NewPCG(1, 0)), Config{Memory: memory.NewBudget(32 << 20)}, batches, schema.KeyOrder)
	other := cluster.services[0].config.Memory.NewReservation(memory.Query, "another query")
	defer other.Release()
	require.NoError(t, other.TryGrow(other.GetMaxBytes()*3/5))
	query := bindQuery(t, "SELECT object, percentile_disc("+formatFractions(percentileCount)+") WITHIN GROUP (ORDER BY size) FROM t GROUP BY 1 ORDER BY 1 LIMIT 1")
	reply, err := cluster.runQuery(t, query, "")
	require.NoError(t, err)
	require.Len(t, reply.Rows, 1)
}

// formatFractions returns an SQL array of count evenly spaced fractions.
func formatFractions(count int) string {
	var fractions []string
	for index := range count {
		fractions = append(fractions, fmt.Sprint(float64(index+1)/float64(count+1)))
	}
	return "ARRAY[" + strings.Join(fractions, ", ") + "]"
}

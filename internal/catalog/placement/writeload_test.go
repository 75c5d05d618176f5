package placement

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/snapshot"
)

const (
	simulatedWorkerCount = 1_000
	simulatedBatchSize   = 50_000
)

// simulatedLoad is the outcome of simulateLoad.
type simulatedLoad struct {
	// primaries[writer] lists the primary of each of the writer's batches, in order.
	primaries    [][]snapshot.WorkerID
	stripedCount int
}

// simulateLoad runs concurrency writers at a time, at random speeds, as a bulk load does.
func simulateLoad(t *testing.T, batchCounts []int, concurrency int) simulatedLoad {
	random, topology, now := rand.New(rand.NewPCG(1, 2)), newTestTopology(simulatedWorkerCount, 1), time.Unix(1e9, 0)
	var load WriteLoad
	result := simulatedLoad{primaries: make([][]snapshot.WorkerID, len(batchCounts))}
	stripeCounts, stripes := make([]int, len(batchCounts)), make([][]snapshot.WorkerID, len(batchCounts))
	nextStripes := make([]int, len(batchCounts))
	var running []snapshot.WorkerID
	for nextWriter := 0; nextWriter < len(batchCounts) || len(running) > 0; {
		for ; len(running) < concurrency && nextWriter < len(batchCounts); nextWriter++ {
			running = append(running, snapshot.WorkerID(nextWriter))
		}
		index := random.IntN(len(running))
		writer := running[index]
		primary := writer
		if stripeCounts[writer] > 0 {
			stripe := nextStripes[writer] % stripeCounts[writer]
			if stripe == len(stripes[writer]) {
				stripes[writer] = append(stripes[writer], openExtent(t, topology, Request{Writer: writer, IsStripe: true}).Copies[0].Worker)
			}
			primary, nextStripes[writer] = stripes[writer][stripe], stripe+1
			result.stripedCount++
		}
		result.primaries[writer] = append(result.primaries[writer], primary)
		load.AddRecords(writer, simulatedBatchSize, now)
		stripeCounts[writer] = load.GetStripeCount(writer, primary != writer, simulatedWorkerCount)
		if len(result.primaries[writer]) == batchCounts[writer] {
			running = slices.Delete(running, index, index+1)
		}
	}
	return result
}

func TestHotWriterIsSpreadEvenlyInEveryWindow(t *testing.T) {
	const windowCount = 10
	batchCounts := slices.Repeat([]int{2}, simulatedWorkerCount)
	batchCounts[0] = 18_000
	for _, concurrency := range []int{32, simulatedWorkerCount} {
		hot := simulateLoad(t, batchCounts, concurrency).primaries[0]
		localCount := len(slices.DeleteFunc(slices.Clone(hot), func(primary snapshot.WorkerID) bool { return primary != 0 }))
		meanBatchCount, worstRatio := 20_000.0/windowCount/simulatedWorkerCount, 0.0
		for window := range slices.Chunk(hot[localCount:], len(hot)/windowCount) {
			counts := make([]int, simulatedWorkerCount)
			for _, primary := range window {
				counts[primary]++
			}
			worstRatio = max(worstRatio, float64(slices.Max(counts))/meanBatchCount)
		}
		t.Logf("concurrency %d: %d local batches; the busiest worker has %.1fx the mean of a window", concurrency, localCount, worstRatio)
		require.LessOrEqual(t, localCount, 20, "the mean of the whole load is 20 batches")
		require.LessOrEqual(t, worstRatio, 2.0)
	}
}

func TestOrdinaryWritersStayLocal(t *testing.T) {
	uneven := make([]int, simulatedWorkerCount)
	for index := range uneven {
		uneven[index] = 10 + 10*(index%3)
	}
	for name, batchCounts := range map[string][]int{"balanced": slices.Repeat([]int{20}, simulatedWorkerCount), "3x uneven": uneven, "one shipper": {5_000}} {
		for _, concurrency := range []int{1, 32, simulatedWorkerCount} {
			require.Zero(t, simulateLoad(t, batchCounts, concurrency).stripedCount, "%s, concurrency %d", name, concurrency)
		}
	}
}

func TestHotWriterCoolsDown(t *testing.T) {
	var load WriteLoad
	now := time.Unix(1e9, 0)
	addRound := func(hotRecordCount uint64) {
		load.AddRecords(0, hotRecordCount, now)
		for writer := range snapshot.WorkerID(9) {
			load.AddRecords(writer+1, 1e6, now)
		}
	}
	addRound(81e6)
	require.Equal(t, 7, load.GetStripeCount(0, false, 10))
	require.Zero(t, load.GetStripeCount(1, false, 10))
	for range 6 {
		now = now.Add(halfLife)
		addRound(1e6)
	}
	require.Zero(t, load.GetStripeCount(0, true, 10))
}

package catalog

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// drawRuns adds random batches with one ID each, in random order.
func drawRuns(random *rand.Rand) (runs IDRuns, isAdded map[BatchID]bool) {
	isAdded = map[BatchID]bool{}
	for range random.IntN(40) {
		id := BatchID{Extent: snapshot.ExtentID(1 + random.IntN(3)), Sequence: snapshot.Sequence(random.IntN(12))}
		if !isAdded[id] {
			isAdded[id] = true
			run := NewIDRun(id, false)
			run.IDCount, run.MinTime, run.MaxTime = 1, int64(id.Sequence), int64(id.Sequence)
			runs.Add(run)
		}
	}
	return runs, isAdded
}

func listRunBatches(runs IDRuns) map[BatchID]bool {
	isListed := map[BatchID]bool{}
	for _, run := range runs {
		for sequence := run.Span.Start; sequence < run.Span.End; sequence++ {
			isListed[BatchID{Extent: run.Extent, Sequence: sequence}] = true
		}
	}
	return isListed
}

func TestIDRunsEqualSetsOfBatches(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		runs, expected := drawRuns(random)
		require.Equal(t, expected, listRunBatches(runs), "seed %d", seed)
		require.EqualValues(t, len(expected), runs.CountIDs(), "seed %d", seed)
		for _, run := range runs {
			require.False(t, expected[BatchID{Extent: run.Extent, Sequence: run.Span.End}], "seed %d: adjacent runs", seed)
			require.Equal(t, []int64{int64(run.Span.Start), int64(run.Span.End - 1)}, []int64{run.MinTime, run.MaxTime}, "seed %d", seed)
		}
		other, isSubtracted := drawRuns(random)
		for id := range isSubtracted {
			delete(expected, id)
		}
		require.Equal(t, expected, listRunBatches(runs.Subtract(other)), "seed %d", seed)
	}
}

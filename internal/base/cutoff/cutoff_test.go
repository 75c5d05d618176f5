package cutoff

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestResidualIsCloseAboveTheFirstDroppedWeight(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		limit, minShift := random.IntN(20), random.IntN(64)
		largest, weights := New(limit), make([]uint64, limit+1)
		var histogram Histogram
		for range random.IntN(60) {
			weight := (random.Uint64() | -uint64(random.IntN(2))) >> (minShift + random.IntN(4))
			largest.AddWeight(weight)
			histogram.AddWeight(weight)
			weights = append(weights, weight)
		}
		require.Equal(t, largest.GetResidual(), histogram.FindResidual(limit))
		slices.Sort(weights)
		expected := weights[len(weights)-1-limit]
		require.GreaterOrEqual(t, largest.GetResidual(), expected)
		require.LessOrEqual(t, largest.GetResidual()-expected, expected>>mantissaBits)
	}
}

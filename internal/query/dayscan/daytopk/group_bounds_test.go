package daytopk

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLargestWeightsReturnTheKthLargest(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for k := 1; k <= 12; k++ {
		var largest largestWeights
		var weights []uint64
		kthWeight := uint64(0)
		for range 100 {
			weight := 1 + random.Uint64N(60)
			if weights = append(weights, weight); weight > kthWeight {
				kthWeight = largest.addWeight(weight, k)
			}
			expected := uint64(0)
			if slices.Sort(weights); len(weights) >= k {
				expected = weights[len(weights)-k]
			}
			require.Equal(t, expected, kthWeight, "k = %d", k)
		}
	}
}

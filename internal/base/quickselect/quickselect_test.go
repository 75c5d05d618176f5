package quickselect

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSelectEqualsSorting(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		values, limit := make([]int, 1+random.IntN(300)), 1<<random.IntN(12)
		for index := range values {
			values[index] = random.IntN(limit)
		}
		sorted, index := slices.Sorted(slices.Values(values)), random.IntN(len(values))
		require.Equal(t, sorted[index], Select(values, index))
		require.Equal(t, sorted, slices.Sorted(slices.Values(values)))
	}
}

package radix

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSortNumbersEqualsComparisonSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		numbers, shift := make([]uint32, random.IntN(1<<random.IntN(15))), random.IntN(33)
		for index := range numbers {
			numbers[index] = random.Uint32() >> shift
		}
		expected := slices.Sorted(slices.Values(numbers))
		SortNumbers(numbers, make([]uint32, len(numbers)))
		require.True(t, slices.Equal(expected, numbers))
	}
}

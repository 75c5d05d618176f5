package radix

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSortEqualsStableSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	distributions := []func(index int) uint64{
		func(int) uint64 { return random.Uint64() },
		func(int) uint64 { return random.Uint64() >> random.IntN(64) },
		func(int) uint64 { return random.Uint64N(5) << 61 },
		func(index int) uint64 { return uint64(index) },
		func(index int) uint64 { return ^uint64(index / 3) },
	}
	for _, size := range []int{0, 1, maxInsertionSize, maxInsertionSize + 1, 1000, 60_000} {
		for _, drawKey := range distributions {
			items := make([]Item, size)
			for index := range items {
				items[index] = Item{Key: drawKey(index), Index: uint32(index)}
			}
			expected := slices.Clone(items)
			slices.SortStableFunc(expected, func(a, b Item) int { return cmp.Compare(a.Key, b.Key) })
			Sort(items, make([]Item, size))
			require.True(t, slices.Equal(expected, items), "size %d", size)
		}
	}
}

package keyindex

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIndexNumbersKeysAsAMapDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var index Index
	for _, keyCount := range []int{1, 20, 5000, 3} {
		numbers := map[string]int{}
		for range 3 * keyCount {
			key := strconv.Itoa(10 + random.IntN(keyCount))[random.IntN(3):]
			expected, isKnown := numbers[key]
			if _, found := index.Find([]byte(key)); !isKnown {
				require.False(t, found)
				expected, numbers[key] = len(numbers), len(numbers)
			}
			number, isNew := index.Add([]byte(key))
			require.Equal(t, []any{expected, !isKnown, key}, []any{number, isNew, string(index.GetKey(number))})
			number, found := index.Find([]byte(key))
			require.True(t, found && number == expected)
		}
		require.Equal(t, len(numbers), index.CountKeys())
		index.Reset(random.IntN(100))
	}
}

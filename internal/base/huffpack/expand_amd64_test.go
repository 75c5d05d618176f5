//go:build !purego

package huffpack

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVectorizedExpansionEqualsThePortableOne(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 8))
	for trial := range 600 {
		portable := expansion{dictionary: new([256]uint32), isDelta: trial%2 == 0, previous: random.Uint32N(maxValue), exceptions: []uint32{0}}
		for symbol := range escapeSymbol {
			portable.dictionary[symbol] = random.Uint32N(maxValue + 1)
		}
		for range random.IntN(200) {
			symbol := byte(min(random.IntN([]int{32, 34, 400}[trial%3]), escapeSymbol))
			if portable.symbols = append(portable.symbols, symbol); symbol == escapeSymbol {
				portable.exceptions = append(portable.exceptions, random.Uint32N(maxValue+1))
			}
		}
		expected, actual, vectorized := make([]uint32, len(portable.symbols)), make([]uint32, len(portable.symbols)), portable
		portable.values, vectorized.values = expected, actual
		portable.finish()
		vectorized.advanceVectorized()
		vectorized.finish()
		require.True(t, slices.Equal(expected, actual), "trial %d", trial)
	}
}

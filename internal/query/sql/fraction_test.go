package sql

import (
	"math"
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLongFractionKeepsEveryRank(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 2000 {
		denominator := 1 + random.Int64N(1<<(1+random.IntN(61)))
		text := big.NewRat(random.Int64N(denominator+1), denominator).FloatString(1 + random.IntN(45))
		bound, err := bindText("SELECT percentile_disc("+text+") WITHIN GROUP (ORDER BY size) FROM t", newEnvironment())
		require.NoError(t, err)
		fraction, _ := new(big.Rat).SetString(text)
		for _, count := range []uint64{1, uint64(denominator), 3 * uint64(denominator), random.Uint64(), math.MaxUint64} {
			rank, remainder := new(big.Int).SetUint64(count), new(big.Int)
			rank.QuoRem(rank.Mul(rank, fraction.Num()), fraction.Denom(), remainder)
			expected := max(1, rank.Uint64()+uint64(remainder.Sign()))
			require.Equal(t, expected, bound.Query.Aggregates[0].GetRank(count), "%s of %d values", text, count)
		}
	}
}

package value

import (
	"math/big"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestInt128MatchesBigIntegers(t *testing.T) {
	// The high halves are small enough that no sum or difference overflows.
	generator := rapid.Custom(func(t *rapid.T) Int128 {
		return Int128{High: rapid.Int64().Draw(t, "high") >> 1, Low: rapid.Uint64().Draw(t, "low")}
	})
	rapid.Check(t, func(t *rapid.T) {
		a, b := generator.Draw(t, "a"), generator.Draw(t, "b")
		bigA, bigB := a.ToBigInt(), b.ToBigInt()
		require.Equal(t, new(big.Int).Add(bigA, bigB).String(), a.Add(b).String())
		require.Equal(t, new(big.Int).Sub(bigA, bigB).String(), a.Subtract(b).String())
		require.Equal(t, bigA.Cmp(bigB), a.Compare(b))
		require.Equal(t, bigA.Cmp(bigB), strings.Compare(string(a.Key()), string(b.Key())))
		require.Equal(t, a, a.Key().Int128())
	})
}

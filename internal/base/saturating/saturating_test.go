package saturating

import (
	"math"
	"math/big"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestMatchesClampedBigIntegers(t *testing.T) {
	clamp := func(exact *big.Int) uint64 {
		if exact.IsUint64() {
			return exact.Uint64()
		}
		return math.MaxUint64
	}
	rapid.Check(t, func(t *rapid.T) {
		a, b := rapid.Uint64().Draw(t, "a"), rapid.Uint64().Draw(t, "b")
		bigA, bigB := new(big.Int).SetUint64(a), new(big.Int).SetUint64(b)
		require.Equal(t, clamp(new(big.Int).Add(bigA, bigB)), Add(a, b))
		require.Equal(t, clamp(new(big.Int).Mul(bigA, bigB)), Multiply(a, b))
	})
}

package value

import (
	"cmp"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/apd/v3"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestNumericKeysKeepOrderValueAndScale(t *testing.T) {
	generator := rapid.Custom(func(t *rapid.T) *apd.Decimal {
		number, _, err := apd.NewFromString(rapid.StringMatching(`-?([1-9][019]{0,25}|0)(\.[019]{1,6})?|-?Infinity`).Draw(t, "text"))
		require.NoError(t, err)
		number.Negative = number.Negative && !number.IsZero()
		return number
	})
	rapid.Check(t, func(t *rapid.T) {
		a, b := generator.Draw(t, "a"), generator.Draw(t, "b")
		keyA, keyB := NewNumericKey(a), NewNumericKey(b)
		require.Equal(t, a.Text('f'), Numeric.Format(keyA))
		require.Equal(t, a.Cmp(b), cmp.Compare(Numeric.TrimDisplaySuffix(keyA), Numeric.TrimDisplaySuffix(keyB)))
		require.Equal(t, cmp.Or(a.Cmp(b), cmp.Compare(b.Exponent, a.Exponent)), cmp.Compare(keyA, keyB))
	})
}

func TestInetKeysHavePostgresOrder(t *testing.T) {
	generator := rapid.Custom(func(t *rapid.T) netip.Prefix {
		length := rapid.SampledFrom([]int{4, 16}).Draw(t, "length")
		address, _ := netip.AddrFromSlice(rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 128, 255}), length, length).Draw(t, "address"))
		return netip.PrefixFrom(address, rapid.IntRange(0, 8*length).Draw(t, "mask length"))
	})
	rapid.Check(t, func(t *rapid.T) {
		a, b := generator.Draw(t, "a"), generator.Draw(t, "b")
		commonLength := min(a.Bits(), b.Bits())
		networkA, networkB := netip.PrefixFrom(a.Addr(), commonLength).Masked(), netip.PrefixFrom(b.Addr(), commonLength).Masked()
		expected := cmp.Or(networkA.Addr().Compare(networkB.Addr()), cmp.Compare(a.Bits(), b.Bits()), a.Addr().Compare(b.Addr()))
		require.Equal(t, expected, strings.Compare(string(NewInetKey(a)), string(NewInetKey(b))))
		parsed, isValid := ParseInet(Inet.Format(NewInetKey(a)))
		require.True(t, isValid)
		require.Equal(t, a, parsed)
	})
}

func TestArrayKeysSortByElement(t *testing.T) {
	element := rapid.OneOf(rapid.Just(Value{}), rapid.Map(rapid.StringMatching(`[\x00-\x03]{0,3}`), NewText))
	rapid.Check(t, func(t *rapid.T) {
		a, b := rapid.SliceOfN(element, 1, 3).Draw(t, "a"), rapid.SliceOfN(element, 0, 3).Draw(t, "b")
		require.Equal(t, a, NewArrayKey(a).ListElements())
		require.Equal(t, slices.CompareFunc(a, b, Compare), cmp.Compare(NewArrayKey(a), NewArrayKey(b)))
	})
}

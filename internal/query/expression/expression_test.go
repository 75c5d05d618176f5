package expression

import (
	"math"
	"math/big"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/apd/v3"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/value"
)

// Package test/postgres compares every function with PostgreSQL. These tests cover what it draws too rarely.

func evaluateCall(t require.TestingT, name string, operands ...*Node) (value.Value, error) {
	var builder Builder
	call := builder.Call(name, operands...)
	require.NoError(t, builder.Err)
	return EvaluateConstant(call)
}

func TestBigintArithmeticFailsExactlyOnOverflow(t *testing.T) {
	operations := map[string]func(result, a, b *big.Int) *big.Int{"+": (*big.Int).Add, "-": (*big.Int).Sub, "*": (*big.Int).Mul, "/": (*big.Int).Quo}
	operand := rapid.OneOf(rapid.Int64(), rapid.SampledFrom([]int64{math.MinInt64, math.MaxInt64, -1, 1 << 32, -1 << 31, 3037000500}))
	rapid.Check(t, func(t *rapid.T) {
		a, b := operand.Draw(t, "a"), operand.Filter(func(b int64) bool { return b != 0 }).Draw(t, "b")
		for operator, apply := range operations {
			expected := apply(new(big.Int), big.NewInt(a), big.NewInt(b))
			actual, err := evaluateCall(t, operator, NewInteger(value.Bigint, a), NewInteger(value.Bigint, b))
			if require.Equal(t, expected.IsInt64(), err == nil, operator); err == nil {
				require.Equal(t, expected.Int64(), actual.Key.Int(), operator)
			}
		}
	})
}

func TestLikeMatchesRegularExpression(t *testing.T) {
	replacer := strings.NewReplacer(`\%`, "%", `\_`, "_", "%", ".*", "_", ".", "[", `\[`)
	rapid.Check(t, func(t *rapid.T) {
		text := rapid.StringMatching("[aAzZé%@`\\[{]{0,12}").Draw(t, "text")
		pattern := rapid.StringMatching(`([aAzZé%%_@\[]|\\%){0,6}`).Draw(t, "pattern")
		for operator, fold := range map[string]func(string) string{Like: strings.Clone, "~~*": ToLower} {
			expected := regexp.MustCompile("^" + replacer.Replace(fold(pattern)) + "$").MatchString(fold(text))
			actual, err := evaluateCall(t, operator, NewText(text), NewText(pattern))
			require.NoError(t, err)
			require.Equal(t, NewBoolean(expected).Constant, actual, operator)
		}
	})
}

// A backtracking matcher would need about 2^100000 steps for each of these.
func TestPatternsDoNotBacktrack(t *testing.T) {
	text := NewText(strings.Repeat("a", 100_000))
	for operator, pattern := range map[string]string{"~": "^(a+)+b", "~*": "(a|aa)*b", Like: strings.Repeat("%a", 1000) + "b"} {
		actual, err := evaluateCall(t, operator, text, NewText(pattern))
		require.NoError(t, err)
		require.Equal(t, NewBoolean(false).Constant, actual)
	}
}

func TestTranscendentalFunctionsAreCorrectlyRounded(t *testing.T) {
	context := apd.BaseContext.WithPrecision(60)
	toDecimal := func(number float64) *apd.Decimal {
		decimal, _, _ := apd.NewFromString(strconv.FormatFloat(number, 'e', 59, 64))
		return decimal
	}
	rapid.Check(t, func(t *rapid.T) {
		base, exponent := rapid.Float64Range(1e-9, 1e9).Draw(t, "base"), float64(rapid.IntRange(-9000, 9000).Draw(t, "exponent"))/301.7
		var logarithm, exponential, power apd.Decimal
		decimals := apd.MakeErrDecimal(context)
		for expected, actual := range map[*apd.Decimal]float64{
			decimals.Ln(&logarithm, toDecimal(base)):                   computeLog(base),
			decimals.Exp(&exponential, toDecimal(exponent)):            computeExp(exponent),
			decimals.Pow(&power, toDecimal(base), toDecimal(exponent)): computePower(base, exponent),
		} {
			rounded, err := expected.Float64()
			require.NoError(t, err)
			require.Equal(t, rounded, actual)
		}
		require.NoError(t, decimals.Err())
	})
	for exponent := -15; exponent <= 22; exponent++ {
		require.Equal(t, float64(exponent), computeLog10(math.Pow10(exponent)))
	}
}

func TestFunctionOfLaterReleaseIsRefused(t *testing.T) {
	_, err := Compile(&Node{Type: value.Text, Function: "lower", Operands: []*Node{NewInput(value.Inet, 1)}})
	require.Equal(t, errcode.Unsupported, errcode.Get(err))
}

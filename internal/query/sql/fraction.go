package sql

import (
	"math"
	"math/big"
	"slices"

	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/sql/syntax"
)

// roundFractionUp returns the smallest plan.Fraction that is at least exact, which is in [0, 1]. The rank ceil(p*n) is the
// smallest k with k/n >= p, and each k/n is a plan.Fraction too, so both fractions give the same rank for every n.
func roundFractionUp(exact *big.Rat) plan.Fraction {
	// These are the last two convergents of the continued fraction, which lie on opposite sides of exact.
	earlier, latest := plan.Fraction{Denominator: 1}, plan.Fraction{Numerator: 1}
	dividend, divisor := exact.Num(), exact.Denom()
	for isLatestAbove := true; divisor.Sign() != 0; isLatestAbove = !isLatestAbove {
		advance := func(term uint64) plan.Fraction {
			return plan.Fraction{Numerator: earlier.Numerator + term*latest.Numerator, Denominator: earlier.Denominator + term*latest.Denominator}
		}
		term, remainder := new(big.Int).QuoRem(dividend, divisor, new(big.Int))
		if maxTerm := (math.MaxUint64 - earlier.Denominator) / max(latest.Denominator, 1); !term.IsUint64() || term.Uint64() > maxTerm {
			if isLatestAbove {
				return latest
			}
			return advance(maxTerm)
		}
		earlier, latest, dividend, divisor = latest, advance(term.Uint64()), divisor, remainder
	}
	return latest
}

// mayBeRounded reports whether fraction, the value of node, may be a quotient such as 2/3 that a division or a client has rounded.
func mayBeRounded(fraction *big.Rat, node *syntax.Node) bool {
	const maxExactDenominator = 1_000_000_000
	isComputed := func(node *syntax.Node) bool { return node.Kind != syntax.NumberLiteral }
	isLiteral := !isComputed(node) || node.IsCall(expression.Array) && !slices.ContainsFunc(node.Operands, isComputed)
	return !isLiteral && fraction.Denom().Cmp(big.NewInt(maxExactDenominator)) > 0
}

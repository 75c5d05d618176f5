package expression

import (
	"math"

	"github.com/cockroachdb/apd/v3"

	"github.com/shardstat/shardstat/internal/model/value"
)

// HasOneScalePerQuotient reports whether node divides an integer by a numeric constant such that equal quotients are certain to have equal scales.
//
// The scale changes only at a dividend whose leading digit in base 10,000 becomes 1, or first exceeds that of the divisor. The quotient
// is monotonic between those boundaries, so no two ranges share a value if its magnitude increases strictly at each boundary.
func HasOneScalePerQuotient(node *Node) bool {
	const base = 10_000
	if !node.IsCall("/") || node.Type != value.Numeric {
		return false
	}
	dividend, constant := node.Operands[0], node.Operands[1]
	if !dividend.IsCall(Cast) || !dividend.Operands[0].Type.IsInteger() || !constant.IsConstant() || !constant.Constant.Valid {
		return false
	}
	divisor, _, err := apd.NewFromString(value.Numeric.Format(constant.Constant.Key))
	if err != nil || divisor.Form != apd.Finite || divisor.IsZero() {
		return false
	}
	divisor.Negative = false
	_, divisorDigit := getLeadingGroup(divisor)
	for _, digit := range []int64{1, divisorDigit + 1} {
		for power := int64(1); power <= math.MaxInt64/digit; power *= base {
			if !isQuotientIncreasingAt(digit*power, divisor) {
				return false
			}
			if power > math.MaxInt64/base {
				break
			}
		}
	}
	return true
}

// isQuotientIncreasingAt reports whether dividend has a greater quotient than dividend - 1.
func isQuotientIncreasingAt(dividend int64, divisor *apd.Decimal) bool {
	previous, previousErr := divideNumerics(apd.New(dividend-1, 0), divisor)
	current, currentErr := divideNumerics(apd.New(dividend, 0), divisor)
	return previousErr == nil && currentErr == nil && previous.Cmp(current) < 0
}

package sql

import (
	"cmp"
	"math"
	"slices"
	"strconv"

	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
)

// parseConstant returns the value of a constant number, or NaN for any other node.
func parseConstant(node *expression.Node) float64 {
	if !node.IsConstant() || !node.Constant.Valid || !expression.IsNumberType(node.Type) {
		return math.NaN()
	}
	number, _ := strconv.ParseFloat(node.Type.Format(node.Constant.Key), 64)
	return number
}

func isPositiveConstant(node *expression.Node) bool {
	number := parseConstant(node)
	return number > 0 && !math.IsInf(number, 0)
}

// findMonotonicOperand returns the operand of which node is a non-decreasing function that
// is NULL only for NULL, or nil. No overflow of such a function changes the order of the others.
func findMonotonicOperand(node *expression.Node) *expression.Node {
	switch operands := node.Operands; {
	case node.TrimRelabeling() != node:
		return operands[0]
	case !expression.IsNumberType(node.Type):
	case node.IsCall(expression.Cast) && expression.IsNumberType(operands[0].Type) && (!node.CanFail() || !node.Type.IsInteger() && node.Type != value.Real):
		return operands[0]
	case node.IsCall(expression.Cast) && operands[0].Type == value.WideInteger:
		return operands[0]
	case node.IsCall("/") && isPositiveConstant(operands[1]), node.IsCall("*") && isPositiveConstant(operands[1]) && !node.Type.IsInteger():
		return operands[0]
	case node.IsCall("*") && isPositiveConstant(operands[0]) && !node.Type.IsInteger():
		return operands[1]
	case node.IsCall("round", "trunc", "floor", "ceil", "ceiling") && (len(operands) == 1 || !math.IsNaN(parseConstant(operands[1]))):
		return operands[0]
	case isEpoch(node) && operands[1].Type == value.Timestamp:
		return operands[1]
	}
	return nil
}

// splitMonotonic returns the innermost expression of which node is a non-decreasing function, and that function.
func splitMonotonic(node *expression.Node) (inner *expression.Node, apply func(*expression.Node) *expression.Node) {
	for inner = node; findMonotonicOperand(inner) != nil; {
		inner = findMonotonicOperand(inner)
	}
	return inner, func(replacement *expression.Node) *expression.Node {
		return node.Rewrite(func(part *expression.Node) *expression.Node {
			if part == inner {
				return replacement
			}
			return nil
		})
	}
}

func isNumericQuotient(node *expression.Node) bool {
	return node.IsCall("/") && node.Type == value.Numeric
}

// checkQuotientRanks adds expression.RankedDividend to each numeric quotient in node, a function of selected from splitMonotonic.
func (b *binder) checkQuotientRanks(node, selected *expression.Node) *expression.Node {
	return node.Rewrite(func(part *expression.Node) *expression.Node {
		// No other type has two values that agree in 15 digits as numerics.
		if !isNumericQuotient(part) || !slices.Contains([]value.Type{value.Bigint, value.WideInteger, value.Timestamp}, selected.Type) {
			return nil
		}
		integer := selected
		if selected.Type == value.Timestamp { // Microseconds are safely apart until the year 2286, which has 10^16 of them.
			integer = b.Call("*", b.Call("extract", expression.NewText("epoch"), selected), expression.NewInteger(value.Integer, 100_000))
		}
		dividend, divisor := b.checkQuotientRanks(part.Operands[0], selected), part.Operands[1]
		return part.WithOperands(b.Call(expression.RankedDividend, dividend, divisor, b.Cast(integer, value.Numeric)), divisor)
	})
}

// isStepFunction reports whether node is a plan.DerivedColumn.IsStepFunction, as the key of a histogram usually is.
func isStepFunction(node *expression.Node) (isRounded bool) {
	for node != nil && node.Input == 0 {
		isRounded = isRounded || node.IsCall("round", "trunc", "floor", "ceil", "ceiling", "width_bucket") || node.IsCall("/") && node.Type.IsInteger()
		node = cmp.Or(findMonotonicOperand(node), findPartiallyMonotonicOperand(node))
	}
	return isRounded && node != nil && expression.IsNumber(node.Type)
}

// findPartiallyMonotonicOperand returns the operand of which node is a monotonic function, on an interval outside which it fails, or nil.
func findPartiallyMonotonicOperand(node *expression.Node) *expression.Node {
	isVariable := func(operand *expression.Node) bool { return math.IsNaN(parseConstant(operand) * 0) } // Infinity is no constant here.
	index := slices.IndexFunc(node.Operands, isVariable)
	if index < 0 || slices.ContainsFunc(node.Operands[index+1:], isVariable) || !expression.IsNumberType(node.Type) {
		return nil
	}
	// The scale of a numeric logarithm follows that of its argument, and a varying scale could reverse the order of two results.
	switch operand := node.Operands[index]; {
	case node.IsCall("*") && parseConstant(node.Operands[1-index]) == 0: // It is NaN for both infinities, and 0 between them.
	case node.IsCall("+", "-", "*"), node.IsCall("width_bucket") && index == 0, node.IsCall(expression.Cast) && expression.IsNumberType(operand.Type),
		node.IsCall("ln", "log", "log10", "sqrt") && index == len(node.Operands)-1 && (node.Type == value.Double || hasFixedScale(operand)):
		return operand
	}
	return nil
}

// invertible is a function of one int64 input that never fails, and that is NULL only for NULL.
// It does not decrease, except at a transition of zone, where it steps back by less than a day.
type invertible struct {
	input *expression.Node
	zone  calendar.Zone
	// isPlain is whether the function so far leaves the input unchanged.
	isPlain bool
	// isWholeDays is whether it only returns the instants at which days of zone start.
	isWholeDays bool
}

// findInvertible returns node as an invertible, if it is one.
func findInvertible(node *expression.Node) (invertible, bool) {
	if node.Input > 0 {
		return invertible{input: node, isPlain: true}, expression.IsNumber(node.Type) && node.Type.GetStorageType() != value.Double
	}
	operand := findMonotonicOperand(node)
	if operand != nil {
		// These functions of an integer cannot fail, unless a product leaves the range of its type.
		inner, found := findInvertible(operand)
		return invertible{input: inner.input, zone: inner.zone}, found && !node.IsCall("*") && (!node.IsCall("/") || node.Type.IsInteger())
	}
	bucket, isBucket := expression.FindBucket(node)
	switch {
	case node.IsCall(expression.Cast) && expression.IsTimeType(node.Type):
		operand = node.Operands[0]
	case (isBucket || node.IsCall("timezone") || getField(node) == "year") && !node.IsCall("date_part") && !node.CanFail():
		operand = node.Operands[1]
	}
	if operand == nil || !expression.IsTimeType(operand.Type) {
		return invertible{}, false
	}
	inner, found := findInvertible(operand)
	zone, _ := expression.FindZone(node) // CanFail has loaded it.
	switch {
	case zone == calendar.Zone{}, operand.Type == value.Date, inner.isWholeDays && zone == inner.zone:
		return invertible{input: inner.input, zone: inner.zone}, found
	case inner.isPlain && operand.Type == value.Timestamp:
		return invertible{input: inner.input, zone: zone, isWholeDays: isBucket && isWholeDays(bucket)}, found
	}
	return invertible{}, false
}

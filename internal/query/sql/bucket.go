package sql

import (
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
)

func isInstantInput(node *expression.Node) bool {
	return node.Input > 0 && node.Type == value.Timestamp
}

// findInputBucket returns the bucket of date_trunc or date_bin of a plain timestamptz input.
func findInputBucket(node *expression.Node) (calendar.Bucket, bool) {
	bucket, found := expression.FindBucket(node)
	return bucket, found && isInstantInput(node.Operands[1])
}

func isWholeDays(bucket calendar.Bucket) bool {
	return bucket.Months > 0 || bucket.Stride >= calendar.Day
}

// findBucketKey returns a time bucket that forms the same groups as key, in the same order, or nil. Scans
// group by a bucket without reading each timestamp. key is computed with the bucket's start in place of replaced.
func (b *binder) findBucketKey(key *expression.Node) (bucket, replaced *expression.Node) {
	if _, found := findInputBucket(key); found {
		return key, key
	}
	switch truncation, isBucket := expression.FindBucket(key); {
	case key.IsCall(expression.Cast) && key.Type == value.Date:
		if inner, isBucket := expression.FindBucket(key.Operands[0]); isBucket && isWholeDays(inner) && key.Operands[0].IsCall("date_trunc") &&
			key.Operands[0].Zone == key.Zone && len(key.Operands[0].Operands) == 2 {
			return b.findBucketKey(key.Operands[0])
		}
		if isInstantInput(key.Operands[0]) {
			return b.Call("date_trunc", expression.NewText("day"), key.Operands[0]), key.Operands[0]
		}
		return b.findLocalTruncation(expression.NewText("day"), key.Operands[0])
	case isBucket && key.IsCall("date_trunc") && isWholeDays(truncation):
		return b.findLocalTruncation(key.Operands[0], key.Operands[1])
	case key.IsCall("floor") && key.Type == value.Numeric:
		return b.findEpochBin(key.Operands[0])
	case isEpoch(key) && key.Type == value.Numeric && key.Operands[1].Type == value.Timestamp:
		return b.findBucketKey(key.Operands[1])
	case key.IsCall("*") && key.Type == value.Numeric && isPositiveConstant(key.Operands[1]):
		return b.findBucketKey(key.Operands[0])
	case key.IsCall("to_timestamp") && key.Operands[0].IsCall(expression.Cast) && key.Operands[0].Operands[0].IsCall("*"):
		// This is Grafana's to_timestamp(floor(extract(epoch FROM ts) / n) * n), whose seconds are exact as doubles.
		if product := key.Operands[0].Operands[0]; product.Operands[0].IsCall("floor") && product.Operands[0].Operands[0].IsCall("/") &&
			product.Operands[0].Operands[0].Operands[1].Equal(product.Operands[1]) {
			return b.findBucketKey(product)
		}
	}
	return nil, nil
}

// findLocalTruncation returns date_trunc(unit, input, zone) if local is the local time of an input in a zone.
func (b *binder) findLocalTruncation(unit, local *expression.Node) (bucket, input *expression.Node) {
	switch {
	case local.IsCall(expression.Cast) && local.Type == value.LocalTimestamp && isInstantInput(local.Operands[0]):
		return b.Call("date_trunc", unit, local.Operands[0]), local.Operands[0]
	case local.IsCall("timezone") && isInstantInput(local.Operands[1]) && !local.CanFail():
		return b.Call("date_trunc", unit, local.Operands[1], local.Operands[0]), local.Operands[1]
	}
	return nil, nil
}

// findEpochBin returns date_bin(n seconds, input, 'epoch') if quotient is extract(epoch FROM input) / n.
func (b *binder) findEpochBin(quotient *expression.Node) (bucket, input *expression.Node) {
	// With a larger divisor, the quotient can have too few decimal places to tell adjacent microseconds apart.
	const maxSeconds = 1_000_000
	if !quotient.IsCall("/") || !isEpoch(quotient.Operands[0]) || !isInstantInput(quotient.Operands[0].Operands[1]) || !isPositiveConstant(quotient.Operands[1]) {
		return nil, nil
	}
	seconds, err := value.Integer.ParseNumber(value.Numeric.Format(quotient.Operands[1].Constant.Key))
	if input = quotient.Operands[0].Operands[1]; err != nil || seconds > maxSeconds {
		return nil, nil
	}
	stride := expression.NewConstant(value.Interval, value.New(value.NewIntervalKey(0, 0, seconds*calendar.Second)))
	return b.Call("date_bin", stride, input, expression.NewInteger(value.Timestamp, 0)), input
}

// getField returns the constant field of extract or date_part, or "".
func getField(node *expression.Node) string {
	if !node.IsCall("extract", "date_part") {
		return ""
	}
	return expression.NormalizeField(string(node.Operands[0].Constant.Key))
}

func isEpoch(node *expression.Node) bool { return getField(node) == "epoch" }

// findTimeStride returns the plan.DerivedColumn.TimeStride of node: a minute, a second or 0.
func findTimeStride(node *expression.Node) int64 {
	if dependsOnWholeStrides(node, calendar.Minute) {
		return calendar.Minute
	}
	return calendar.Second * value.EncodeBoolean(dependsOnWholeStrides(node, calendar.Second))
}

// dependsOnWholeStrides reports whether no fraction of stride in a timestamptz input affects node, given that UTC offsets are multiples of stride.
func dependsOnWholeStrides(node *expression.Node, stride int64) bool {
	finerPatterns := []string{"ms", "us", "ss"}[:2+value.EncodeBoolean(stride > calendar.Second)]
	bucket, isBucket := expression.FindBucket(node)
	ignoresFraction := node.IsCall(expression.Cast) && node.Type == value.Date ||
		isBucket && bucket.Stride%stride == 0 && bucket.Phase%stride == 0 ||
		slices.Contains([]string{"year", "quarter", "month", "week", "day", "doy", "dow", "isodow", "isoyear", "hour", "minute"}, getField(node)) ||
		node.IsCall("to_char") && node.Operands[1].IsConstant() && !containsAny(expression.ToLower(string(node.Operands[1].Constant.Key)), finerPatterns...)
	for _, operand := range node.Operands {
		if ignoresFraction && (operand.IsCall("timezone") && operand.Operands[0].IsConstant() || operand.IsCall(expression.Cast) && operand.Type == value.LocalTimestamp) {
			operand = operand.Operands[len(operand.Operands)-1]
		}
		if (!ignoresFraction || !isInstantInput(operand)) && !dependsOnWholeStrides(operand, stride) {
			return false
		}
	}
	return !isInstantInput(node)
}

func containsAny(text string, parts ...string) bool {
	return slices.ContainsFunc(parts, func(part string) bool { return strings.Contains(text, part) })
}

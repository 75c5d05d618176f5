package sql

import (
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/sql/syntax"
)

// bindValueRange returns plan.WindowCall.Range for a frame "RANGE BETWEEN ..." that has an offset.
func (b *binder) bindValueRange(order []plan.SortKey, frame *syntax.FrameClause) []*expression.Node {
	if len(order) != 1 {
		b.Fail(newInvalidError("RANGE with an offset requires exactly one ORDER BY expression, not %d", len(order)))
		return nil
	}
	// The types of the key and of the offset. An integer becomes a numeric, so that no limit overflows.
	key, offsetType := order[0].Expression, value.Interval
	switch {
	case key.Type.IsInteger():
		key, offsetType = b.Cast(key, value.Numeric), value.Bigint
	case key.Type.GetStorageType() == value.Double:
		key, offsetType = b.Cast(key, value.Double), value.Double
	case expression.IsNumberType(key.Type):
		key, offsetType = b.Cast(key, value.Numeric), value.Numeric
	case key.Type == value.Date:
		key = b.Cast(key, value.LocalTimestamp)
	case !expression.IsTimeType(key.Type) && key.Type != value.Interval:
		b.Fail(newUnsupportedError("RANGE with an offset is not supported for the type %s", key.Type))
	}
	limits := []*expression.Node{key, key, key}
	for index, bound := range []syntax.FrameBound{frame.Start, frame.End} {
		if bound.Distance == nil {
			continue
		}
		const role = "the frame offset"
		offset := b.bindConstant(bound.Distance, role)
		if keyType := order[0].Expression.Type; keyType.IsInteger() && isUntypedParameter(offset) {
			offset = b.Cast(offset, keyType)
		}
		offset = b.Coerce(offset, offsetType, role)
		isValid := b.evaluateConstant(b.Call(">=", offset, b.Call("-", offset, offset)), role)
		if !offset.HasPlaceholder() && isValid != value.NewInt(1) {
			b.Fail(newInvalidError("the frame offset %s must not be negative or NULL", bound.Distance))
		}
		operator := "+"
		if (bound.Direction < 0) != order[0].Descending {
			operator = "-"
		}
		limits[1+index] = b.Call(operator, key, offset)
	}
	return limits
}

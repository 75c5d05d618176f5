package sql

import (
	"reflect"
	"slices"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// bindInput resolves an expression on the rows of the source: a column or, on computed rows, a coalesce of one.
func (b *selectBinder) bindInput(e *expression) (plan.Column, error) {
	switch {
	case e.kind == columnReference:
		return b.source.findColumn(e)
	case e.hasAggregate:
		return plan.Column{}, newInvalidError(
			"%s: an aggregate function is not allowed in WHERE, GROUP BY or another aggregate function", e)
	case e.isCall("coalesce") && !b.source.isTable:
		column, err := b.bindInput(e.operands[0])
		if err != nil {
			return plan.Column{}, err
		}
		operand, err := b.bindDefault(b.source.projection[column.ID-1], column.Type, e)
		if err != nil {
			return plan.Column{}, err
		}
		return addComputedColumn(&b.source.projection, operand, column.Type)
	}
	return plan.Column{}, newUnsupportedError("%s is not supported here: expected a column", e)
}

// bindDefault applies the call coalesce(operand, constant).
func (b *selectBinder) bindDefault(operand plan.Operand, columnType value.Type, e *expression) (plan.Operand, error) {
	fallback, err := b.evaluate(e.operands[1])
	if err == nil {
		fallback, err = b.convertImplicitly(fallback, getConstantType(columnType))
	}
	switch {
	case err != nil:
		return operand, newInvalidError("%s: %w", e, err)
	case operand.Default.Valid || fallback.isNull:
	case columnType != value.WideInteger:
		operand.Default, _, err = fallback.toCell()
	case fallback.scale == 0 && fallback.exact.Num().IsInt64():
		operand.Default = value.New(value.NewInt128(fallback.exact.Num().Int64()).Key())
	default:
		err = newUnsupportedError("%s is not supported: the default of a sum must be a bigint", e)
	}
	return operand, err
}

// bindGroupKey resolves an input, or date_bin or date_trunc of one.
func (b *selectBinder) bindGroupKey(e *expression) (plan.GroupKey, error) {
	operand := getTimeOperand(e)
	if operand == nil {
		column, err := b.bindInput(e)
		return plan.GroupKey{Column: column}, err
	}
	if !e.isCall("date_bin", "date_trunc") || getTimeOperand(operand) != nil {
		return plan.GroupKey{}, newUnsupportedError("%s is not supported outside WHERE: use date_trunc(unit, column, zone)", e)
	}
	column, err := b.bindInput(operand)
	if err != nil {
		return plan.GroupKey{}, err
	}
	if column.Type != value.Timestamp {
		return plan.GroupKey{}, newInvalidError("%s: expected a timestamptz column, found %s", e, column.Type)
	}
	function, err := b.bindTimeFunction(e, Timestamp)
	return plan.GroupKey{Column: column, Bucket: function.bucket}, err
}

func (b *selectBinder) findGroupKey(key plan.GroupKey) int {
	return slices.IndexFunc(b.groupBy, func(other plan.GroupKey) bool { return reflect.DeepEqual(key, other) })
}

// bindOutput resolves an expression on the group rows or, without grouping, on the rows of the source.
func (b *selectBinder) bindOutput(e *expression) (plan.Operand, value.Type, error) {
	switch {
	case e.isConstant():
		return b.bindConstantOutput(e)
	case e.isAggregate():
		aggregate, err := b.bindAggregate(e)
		if !slices.Contains(b.aggregates, aggregate) {
			b.aggregates = append(b.aggregates, aggregate)
		}
		return plan.Operand{Position: len(b.groupBy) + slices.Index(b.aggregates, aggregate) + 1}, aggregate.GetResultType(), err
	case !b.isGrouped:
		column, err := b.bindInput(e)
		return plan.Operand{Position: int(column.ID)}, column.Type, err
	}
	key, keyErr := b.bindGroupKey(e)
	switch index := b.findGroupKey(key); {
	case keyErr == nil && index >= 0:
		return plan.Operand{Position: index + 1}, key.Column.Type, nil
	case e.isCall("coalesce") && !e.operands[0].isConstant():
		operand, columnType, err := b.bindOutput(e.operands[0])
		if err == nil {
			operand, err = b.bindDefault(operand, columnType, e)
		}
		return operand, columnType, err
	case e.hasAggregate:
		return plan.Operand{}, 0, newUnsupportedError("%s is not supported: an aggregate function can be wrapped only in coalesce", e)
	case keyErr != nil:
		return plan.Operand{}, 0, keyErr
	}
	return plan.Operand{}, 0, newInvalidError("%s must appear in the GROUP BY clause or be used in an aggregate function", e)
}

func (b *selectBinder) bindConstantOutput(e *expression) (plan.Operand, value.Type, error) {
	result, err := b.evaluate(e)
	if err != nil {
		return plan.Operand{}, 0, err
	}
	cell, cellType, err := result.toCell()
	if cellType == value.Text && result.dataType != Text && result.dataType != Unknown && len(b.source.columns) > 0 {
		// An outer query would compare the constant's text instead of its value.
		err = newUnsupportedError("the %s constant %s is supported only in a SELECT without FROM", result.dataType, e)
	}
	return plan.Operand{Default: cell}, cellType, err
}

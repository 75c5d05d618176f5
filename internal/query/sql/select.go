package sql

import (
	"math"
	"slices"
	"strconv"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// maxComputedColumns bounds the distinct expressions of one SELECT, those of HAVING and ORDER BY included.
const maxComputedColumns = 1024

// selectBinder binds the clauses of one SELECT, not those of its subquery.
type selectBinder struct {
	*binder
	source    *relation
	isGrouped bool

	filter     *plan.Predicate
	groupBy    []plan.GroupKey
	aggregates []plan.Aggregate
	// columns describes the first len(columns) operands of finish.Projection.
	columns []Column
	finish  *plan.Finish
}

func (s *Select) hasAggregate() bool {
	return s.having != nil && s.having.hasAggregate ||
		slices.ContainsFunc(s.items, func(item selectItem) bool { return item.expression.hasAggregate }) ||
		slices.ContainsFunc(s.orderBy, func(item orderItem) bool { return item.expression.hasAggregate })
}

func (s *Select) isGrouped() bool { return s.isDistinct || len(s.groupBy) > 0 || s.hasAggregate() }

func (b *selectBinder) bindClauses(query *Select) (err error) {
	b.isGrouped = query.isGrouped()
	if query.having != nil && !b.isGrouped {
		return newUnsupportedError("HAVING without GROUP BY or an aggregate function is not supported")
	}
	if b.filter, err = (conditionBinder{b.binder, b.bindInput, b.source.isTable}).bindClause(query.where); err != nil {
		return err
	}
	items := b.expandStars(query.items)
	if len(items) == 0 || len(items) > MaxListLength {
		return newInvalidError("the select list has %d columns: expected 1 to %d", len(items), MaxListLength)
	}
	if err := b.bindGroupBy(query, items); err != nil {
		return err
	}
	for _, item := range items {
		operand, columnType, err := b.bindOutput(item.expression)
		if err != nil {
			return err
		}
		b.finish.Projection = append(b.finish.Projection, operand)
		b.columns = append(b.columns, Column{Name: item.getName(), Type: columnType})
	}
	if b.finish.Having, err = (conditionBinder{b.binder, b.bindHiddenOutput, false}).bindClause(query.having); err != nil {
		return err
	}
	if b.finish.Order, err = mapSlice(query.orderBy, b.bindSortKey); err != nil {
		return err
	}
	b.finish.HiddenCount = len(b.finish.Projection) - len(b.columns)
	return b.bindLimit(query)
}

func (b *selectBinder) expandStars(items []selectItem) []selectItem {
	var expanded []selectItem
	for _, item := range items {
		if item.expression.kind != star {
			expanded = append(expanded, item)
			continue
		}
		for _, column := range b.source.columns {
			if !column.needsQualifier {
				reference := &expression{name: column.name, qualifier: column.qualifier, source: column.name, hasColumn: true}
				expanded = append(expanded, selectItem{expression: reference})
			}
		}
	}
	return expanded
}

// getName returns the name that PostgreSQL gives the item's column.
func (i selectItem) getName() string {
	inner := i.expression
	for inner.kind == cast {
		inner = inner.operands[0]
	}
	switch {
	case i.alias != "":
		return i.alias
	case inner.kind == columnReference || inner.kind == call:
		return inner.name
	case i.expression.kind == cast:
		return i.expression.name
	}
	return "?column?"
}

func (b *selectBinder) bindGroupBy(query *Select, items []selectItem) error {
	expressions, err := mapSlice(query.groupBy, func(e *expression) (*expression, error) { return b.resolveGroupItem(e, items) })
	if err != nil {
		return err
	}
	if query.isDistinct {
		if len(expressions) > 0 || query.having != nil || query.hasAggregate() {
			return newUnsupportedError("DISTINCT together with GROUP BY, HAVING or an aggregate function is not supported")
		}
		for _, item := range items {
			expressions = append(expressions, item.expression)
		}
	}
	for _, e := range expressions {
		key, err := b.bindGroupKey(e)
		if err != nil {
			return err
		}
		if b.findGroupKey(key) < 0 {
			b.groupBy = append(b.groupBy, key)
		}
	}
	return nil
}

// resolveGroupItem replaces an ordinal or an output name by its select item. An input column takes precedence.
func (b *selectBinder) resolveGroupItem(e *expression, items []selectItem) (*expression, error) {
	if e.kind == numberLiteral {
		position, err := parseOrdinal(e, "GROUP BY", len(items))
		if err != nil {
			return nil, err
		}
		return items[position-1].expression, nil
	}
	if !e.isBareName() || slices.ContainsFunc(b.source.columns, func(column namedColumn) bool { return column.name == e.name }) {
		return e, nil
	}
	resolved := e
	for _, item := range items {
		if item.getName() != e.name {
			continue
		}
		if resolved != e && resolved.source != item.expression.source {
			return nil, newInvalidError("GROUP BY %q is ambiguous", e.name)
		}
		resolved = item.expression
	}
	return resolved, nil
}

func parseOrdinal(e *expression, clause string, columnCount int) (int, error) {
	position, err := strconv.Atoi(e.name)
	if err != nil || position < 1 || position > columnCount {
		return 0, newInvalidError("%s position %s is not in the select list of %d columns", clause, e, columnCount)
	}
	return position, nil
}

func (b *selectBinder) bindSortKey(item orderItem) (plan.SortKey, error) {
	position, err := b.resolveSortPosition(item.expression)
	return plan.SortKey{Position: position, Descending: item.descending, NullsFirst: item.nullsFirst}, err
}

// resolveSortPosition returns a position in the projection. An output name takes precedence over an input column.
func (b *selectBinder) resolveSortPosition(e *expression) (int, error) {
	switch e.kind {
	case numberLiteral:
		return parseOrdinal(e, "ORDER BY", len(b.columns))
	case stringLiteral, nullLiteral:
		return 0, newInvalidError("ORDER BY %s is a constant that is not an integer", e)
	}
	position := 0
	for index, column := range b.columns {
		if !e.isBareName() || column.Name != e.name {
			continue
		}
		if position > 0 && b.finish.Projection[position-1] != b.finish.Projection[index] {
			return 0, newInvalidError("ORDER BY %q is ambiguous", e.name)
		}
		position = index + 1
	}
	if position > 0 {
		return position, nil
	}
	column, err := b.bindHiddenOutput(e)
	return int(column.ID), err
}

// bindHiddenOutput returns the position of e in the projection, which it extends if necessary.
func (b *selectBinder) bindHiddenOutput(e *expression) (plan.Column, error) {
	operand, columnType, err := b.bindOutput(e)
	if err != nil {
		return plan.Column{}, err
	}
	return addComputedColumn(&b.finish.Projection, operand, columnType)
}

func addComputedColumn(projection *[]plan.Operand, operand plan.Operand, columnType value.Type) (plan.Column, error) {
	position := addOperand(projection, operand)
	if position > maxComputedColumns {
		return plan.Column{}, errcode.New(errcode.TooLarge, "the query computes more than %d distinct expressions", maxComputedColumns)
	}
	return newRowColumn(position, columnType), nil
}

func (b *selectBinder) bindLimit(query *Select) (err error) {
	offset, err := b.evaluateRowCount(query.offset, "OFFSET")
	if err != nil {
		return err
	}
	if offset != nil {
		b.finish.Offset = *offset
	}
	b.finish.Limit, err = b.evaluateRowCount(query.limit, "LIMIT")
	return err
}

// evaluateRowCount returns nil for an absent or NULL count. It caps the count, so that counts can be added.
func (b *selectBinder) evaluateRowCount(e *expression, clause string) (*int, error) {
	if e == nil {
		return nil, nil
	}
	count, err := b.evaluate(e)
	if err == nil {
		count, err = b.convert(count, Integer)
	}
	switch {
	case err != nil || count.isNull:
		return nil, err
	case count.exact.Sign() < 0:
		return nil, newInvalidError("%s %s must not be negative", clause, e)
	}
	return new(int(min(count.exact.Num().Int64(), math.MaxInt32))), nil
}

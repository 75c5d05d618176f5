package sql

import (
	"cmp"
	"slices"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/postprocess"
	"github.com/shardstat/shardstat/internal/query/sql/syntax"
)

// bindRowMembership binds "(a, b, ...) IN (SELECT ...)". The subquery runs now, and its rows become conditions that can use indexes.
func (s *scope) bindRowMembership(row, subquery *syntax.Node) *expression.Node {
	s.UsesSession = true // Its value is that of one snapshot.
	inner := s.newInnerBinder(func(reference *syntax.Node) *expression.Node {
		if s.findVisibleColumn(reference) == nil {
			return nil
		}
		return s.Fail(newUnsupportedError("a subquery that refers to the outer column %s is not supported", reference))
	})
	result := inner.bindQuery(subquery.Query)
	inner.resolveUnknownColumns(result)
	fields := mapSlice(row.Operands, s.bindExpression) // As in PostgreSQL, the subquery implies the types of parameters first.
	if s.Err == nil && len(result.columns) != len(fields) {
		return s.Fail(newInvalidError("%w %d columns, not %d", ErrSubqueryColumnCount, len(fields), len(result.columns)))
	}
	s.readsTable = s.readsTable || inner.readsTable
	if s.Err != nil {
		return expression.NewNull(value.Boolean)
	}
	inner.maybeRemoveDuplicates(result)
	rows, origins := inner.materialize(result, 0)
	if s.Err != nil {
		return cmp.Or(s.deferValueError(subquery, value.Boolean), expression.NewNull(value.Boolean))
	}
	if slices.ContainsFunc(origins, func(origin timeOrigin) bool { return origin != unrelatedToTime }) {
		return s.failExpired()
	}
	// The comparison with placeholders checks the types, also of an empty result.
	columns, equalities := result.listColumns(), make([]*expression.Node, len(fields))
	for index, field := range fields {
		if columns[index].Type.IsArray() {
			return s.Fail(newUnsupportedError("a field of type %s in a row is not supported", columns[index].Type))
		}
		equalities[index] = s.Call("=", field, expression.NewPlaceholder(subquery.Location.GetText(), new(columns[index].Type)))
	}
	if s.isDryRun {
		return s.Call(expression.And, equalities...)
	}
	if !slices.ContainsFunc(fields, (*expression.Node).CanFail) { // An earlier field may guard a later one against an error.
		order := orderByDistinctCount(rows, len(fields))
		fields, columns = postprocess.SelectElements(fields, order), postprocess.SelectElements(columns, order)
		rows = mapSlice(rows, func(row []value.Value) []value.Value { return postprocess.SelectElements(row, order) })
	}
	rows = slices.SortedFunc(slices.Values(rows), func(a, b []value.Value) int { return slices.CompareFunc(a, b, value.Compare) })
	return s.newRowCondition(fields, columns, rows)
}

// orderByDistinctCount returns the indexes of the first columnCount cells of rows, by ascending
// number of distinct values. In that order, newRowCondition tends to need the fewest alternatives.
func orderByDistinctCount(rows [][]value.Value, columnCount int) []int {
	order, distinctCounts := make([]int, columnCount), make([]int, columnCount)
	for index := range order {
		cells := map[value.Value]bool{}
		for _, row := range rows {
			cells[row[index]] = true
		}
		order[index], distinctCounts[index] = index, len(cells)
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(distinctCounts[a], distinctCounts[b]) })
	return order
}

// newRowCondition returns the condition that fields equal the last cells of one of rows, which are sorted and equal in their other cells.
// It tests each distinct value of a field once, and the last field with one IN list.
func (b *binder) newRowCondition(fields []*expression.Node, columns []Column, rows [][]value.Value) *expression.Node {
	index := len(columns) - len(fields)
	if len(fields) == 1 {
		cells := slices.Compact(mapSlice(rows, func(row []value.Value) value.Value { return row[index] }))
		return b.Call(expression.In, b.chargeExpansion(fields[0]), b.NewArrayConstant(columns[index].Type.GetArrayType(), cells))
	}
	alternatives := []*expression.Node{expression.NewBoolean(false)}
	for start, end := 0, 1; start < len(rows) && b.Err == nil; end++ {
		if end == len(rows) || rows[end][index] != rows[start][index] {
			const alternativeNodeCount = 5 // AND, two comparisons and their constants.
			b.reserveNodes(alternativeNodeCount)
			isEqual := b.Call("=", b.chargeExpansion(fields[0]), expression.NewConstant(columns[index].Type, rows[start][index]))
			alternatives, start = append(alternatives, b.Call(expression.And, isEqual, b.newRowCondition(fields[1:], columns, rows[start:end]))), end
		}
	}
	return b.Call(expression.Or, alternatives...)
}

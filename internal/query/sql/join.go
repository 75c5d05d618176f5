package sql

import (
	"slices"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/postprocess"
	"github.com/shardstat/shardstat/internal/query/sql/syntax"
)

// bindJoin joins two results, never records. It runs on the coordinator, except for a series that fills the gaps of a subquery.
func (b *binder) bindJoin(clause *syntax.JoinClause) *relation {
	left, right := b.bindFrom(clause.Left), b.bindFrom(clause.Right)
	if b.inference == nil && (left.isRecords() || right.isRecords()) { // The inference also visits WITH queries that never run.
		b.Fail(newUnsupportedError("a JOIN of a table's records is not supported: join a subquery that has GROUP BY or LIMIT, or filter with IN (SELECT ...)"))
	}
	left.removeSumCasts()
	right.removeSumCasts()
	joined := newRowRelation(slices.Concat(left.listColumns(), right.listColumns()), nil)
	b.restoreSumCasts(joined)
	for index, column := range slices.Concat(left.columns, right.columns) {
		joined.columns[index].qualifier, joined.columns[index].needsQualifier = column.qualifier, column.needsQualifier
		isLeft := index < len(left.columns)
		joined.columns[index].isOuterJoined = column.isOuterJoined || isLeft && clause.KeepsRight || !isLeft && clause.KeepsLeft
	}
	condition := b.bindJoinCondition(clause, joined, len(left.columns))
	if b.Err != nil {
		return joined
	}
	join := postprocess.Join{
		LeftWidth: len(left.columns), RightWidth: len(right.columns), Condition: condition, KeepsLeft: clause.KeepsLeft, KeepsRight: clause.KeepsRight,
	}
	findJoinKeys(&join)
	if series := findSeries(&join, left, right); series != nil {
		b.addSeries(right, *series, join.RightKeys[0].Input)
		right.columns = joined.columns
		return right
	}
	leftID, rightID := intermediateID{item: clause.Left, expressionCount: join.LeftWidth}, intermediateID{item: clause.Right, expressionCount: join.RightWidth}
	if b.readColumns != nil {
		b.deferFailingColumns(&join, left, right, joined)
	}
	left, right = b.computeIntermediate(leftID, left), b.computeIntermediate(rightID, right)
	joined.origins, joined.sources = slices.Concat(left.origins, right.origins), slices.Concat(left.sources, right.sources)
	for _, input := range join.Condition.ListInputs() {
		b.recordReads(joined, input.Input)
	}
	b.traceSteps([]plan.Step{{Filter: join.Condition}}, joined.origins)
	if b.Err == nil && !b.isDryRun {
		joined.rows, b.Err = join.Apply(b.ctx, left.rows, right.rows)
	}
	return joined
}

// bindJoinCondition binds ON or USING. For USING, it puts the merged columns first in joined.
func (b *binder) bindJoinCondition(clause *syntax.JoinClause, joined *relation, leftWidth int) *expression.Node {
	if clause.Condition != nil {
		return (&scope{binder: b, source: joined, clause: "JOIN"}).bindCondition(clause.Condition)
	}
	var merged []namedColumn
	var equalities []*expression.Node
	for _, name := range clause.UsingColumns {
		var sides []*expression.Node
		var modifiers []TypeModifiers
		for _, columns := range [][]namedColumn{joined.columns[:leftWidth], joined.columns[leftWidth:]} {
			node := b.findColumn(&relation{columns: columns}, &syntax.Node{Name: name})
			if node == nil {
				return b.Fail(newInvalidError("column %q of USING %w on both sides", name, ErrUndefinedColumn))
			}
			modifiers = append(modifiers, (&relation{columns: columns}).findColumnModifiers(&syntax.Node{Name: name}))
			for index := range columns {
				columns[index].needsQualifier = columns[index].needsQualifier || columns[index].name == name
			}
			sides = append(sides, node)
		}
		equalities = append(equalities, b.Call("=", sides...))
		merged = append(merged, namedColumn{name: name, node: b.mergeJoinColumn(clause, sides[0], sides[1]), modifiers: modifiers[0].intersect(modifiers[1])})
	}
	joined.columns = append(merged, joined.columns...)
	return b.Call(expression.And, equalities...)
}

// mergeJoinColumn returns a column of USING. It takes the same side as PostgreSQL, which matters for equal values such as 1 and 1.0.
func (b *binder) mergeJoinColumn(clause *syntax.JoinClause, left, right *expression.Node) *expression.Node {
	switch sides := b.Unify("USING", left, right); {
	case clause.KeepsLeft && clause.KeepsRight:
		return b.Call(expression.Coalesce, sides...)
	case clause.KeepsRight, !clause.KeepsLeft && sides[0] != left && sides[1] == right:
		return sides[1]
	default:
		return sides[0]
	}
}

// findJoinKeys sets the keys of join from the equalities in its condition.
func findJoinKeys(join *postprocess.Join) {
	readsLeft := func(node *expression.Node) bool { return node.Input > 0 && node.Input <= join.LeftWidth }
	readsRight := func(node *expression.Node) bool { return node.Input > join.LeftWidth }
	for _, conjunct := range listConjuncts(join.Condition) {
		if !conjunct.IsCall("=") || conjunct.CanFail() {
			continue
		}
		left, right := conjunct.Operands[0], conjunct.Operands[1]
		if left.Contains(readsRight) {
			left, right = right, left
		}
		if !left.Contains(readsRight) && !right.Contains(readsLeft) {
			join.LeftKeys = append(join.LeftKeys, left)
			join.RightKeys = append(join.RightKeys, right.ReplaceInputs(func(input *expression.Node) *expression.Node {
				return expression.NewInput(input.Type, input.Input-join.LeftWidth)
			}))
		}
	}
}

// findSeries returns the series if join is "generate_series(...) LEFT JOIN (subquery) ON series = column".
func findSeries(join *postprocess.Join, left, right *relation) *plan.Series {
	isPlainSeries := left.table == nil && left.rows == nil && len(left.steps) == 1 && len(left.columns) == 1 && left.columns[0].node.Input == 1
	isPlainEquality := join.Condition.IsCall("=") && len(join.LeftKeys) == 1 && join.LeftKeys[0].Input > 0 && join.RightKeys[0].Input > 0
	if !isPlainSeries || !isPlainEquality || right.table == nil || !join.KeepsLeft || join.KeepsRight {
		return nil
	}
	return left.steps[0].Series
}

// addSeries joins series with the column of r at a 1-based position.
func (b *binder) addSeries(r *relation, series plan.Series, position int) {
	// No earlier row can match, and saying so may spare the scan older and expired records.
	joinColumn := r.columns[position-1].node
	b.addFilter(r, b.Call(">=", joinColumn, expression.NewConstant(joinColumn.Type, value.NewInt(series.Start))))
	r.addProjection()
	series.JoinPosition, series.ColumnCount = position, r.width
	r.steps, r.width = append(r.steps, plan.Step{Series: &series}), r.width+1
}

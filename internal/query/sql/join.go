package sql

import (
	"cmp"
	"slices"
	"sync"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/plan/choice"
	"github.com/shardstat/shardstat/internal/query/postprocess"
	"github.com/shardstat/shardstat/internal/query/sql/syntax"
)

// bindJoin returns a join as a lookup of one side by the other, as a series that fills the gaps of a subquery, or else as a resultJoin.
func (b *binder) bindJoin(item *syntax.FromItem, where whereClause) *relation {
	clause := item.Join
	left, right := b.bindFrom(clause.Left, where.passToSide(clause, clause.KeepsRight)), b.bindFrom(clause.Right, where.passToSide(clause, clause.KeepsLeft))
	left.removeSumCasts()
	right.removeSumCasts()
	joined := newRowRelation(slices.Concat(left.listColumns(), right.listColumns()), nil)
	b.restoreSumCasts(joined)
	for index, column := range slices.Concat(left.columns, right.columns) {
		isLeft := index < len(left.columns)
		column.node, column.isOuterJoined = joined.columns[index].node, column.isOuterJoined || isLeft && clause.KeepsRight || !isLeft && clause.KeepsLeft
		joined.columns[index] = column
	}
	joined.mayJoinRecords = left.isRecords() || right.isRecords()
	condition := b.bindJoinCondition(clause, joined, len(left.columns))
	var offered []*syntax.Node
	extended, isOuter := []*expression.Node{condition}, clause.KeepsLeft || clause.KeepsRight
	switch {
	case !isOuter && (left.table != nil || right.table != nil):
		var conjuncts []*expression.Node
		offered, conjuncts = b.bindOffered(where, joined)
		extended = append(extended, conjuncts...)
	case clause.KeepsLeft && !clause.KeepsRight && (b.isPartlyExpired(right) || choice.Force(choice.FilterNullableSide)):
		extended = append(extended, b.listNullRejectingConjuncts(where, joined, right, len(left.columns)+1)...)
	case clause.KeepsRight && !clause.KeepsLeft && (b.isPartlyExpired(left) || choice.Force(choice.FilterNullableSide)):
		extended = append(extended, b.listNullRejectingConjuncts(where, joined, left, 1)...)
	}
	if joined.mayJoinRecords = false; b.Err != nil {
		return joined
	}
	extendedCondition := b.Call(expression.And, extended...)
	choose := func(b *binder) *relation { return b.chooseProbingSide(clause, left, right, extendedCondition) }
	probing := choose(b)
	orderErr := b.findJoinOrderError(left, right, probing, choose)
	if probing == nil {
		joined = b.joinResults(item, left, right, joined, condition)
	} else {
		for _, conjunct := range offered {
			where.taken[conjunct] = true
		}
		joined = b.joinLookup(left, right, probing, joined.columns, extendedCondition, isOuter)
	}
	joined.joinOrderErr = cmp.Or(joined.joinOrderErr, orderErr)
	return joined
}

// resultJoin is a join of two results on the coordinator. Nothing runs until its rows are needed, so a later clause can still rewrite it.
type resultJoin struct {
	postprocess.Join
	left, right *relation
	// computeRows returns the rows, the origins and the sources of the join. It computes them once.
	computeRows func() *relation
}

// computeJoin replaces r.join, if that is set, by its rows.
func (r *relation) computeJoin() {
	if r.join != nil {
		computed := r.join.computeRows()
		r.join, r.rows, r.origins, r.sources = nil, computed.rows, computed.origins, computed.sources
	}
}

// joinResults completes joined, which has the columns of left and right.
func (b *binder) joinResults(item *syntax.FromItem, left, right, joined *relation, condition *expression.Node) *relation {
	clause := item.Join
	join := postprocess.Join{
		LeftWidth: len(left.columns), RightWidth: len(right.columns), Condition: condition, KeepsLeft: clause.KeepsLeft, KeepsRight: clause.KeepsRight,
	}
	findJoinKeys(&join)
	if series := findSeries(&join, left, right); series != nil && choice.Allow(choice.JoinSeries) {
		b.addSeries(right, *series, join.RightKeys[0].Input)
		right.columns = joined.columns
		return right
	}
	b.boundKeysBySeries(&join, left, right)
	leftID, rightID := intermediateID{item: clause.Left, expressionCount: join.LeftWidth}, intermediateID{item: clause.Right, expressionCount: join.RightWidth}
	if b.readColumns != nil {
		b.deferFailingColumns(&join, left, right, joined)
	}
	joined.join = &resultJoin{Join: join, left: left, right: right, computeRows: sync.OnceValue(func() *relation {
		hadError := b.Err != nil
		left, right := b.computeIntermediate(leftID, left), b.computeIntermediate(rightID, right)
		computed := &relation{origins: slices.Concat(left.origins, right.origins), sources: slices.Concat(left.sources, right.sources)}
		for _, input := range join.Condition.ListInputs() {
			b.recordReads(computed, input.Input)
		}
		b.traceSteps([]plan.Step{{Filter: join.Condition}}, computed.origins)
		if b.Err == nil && !b.isDryRun {
			computed.rows, b.Err = b.applyJoin(&join, left.rows, right.rows)
		}
		if !hadError {
			b.Err = item.Location.WrapError(b.Err)
		}
		return computed
	})}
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
		var sideColumns []namedColumn
		for _, columns := range [][]namedColumn{joined.columns[:leftWidth], joined.columns[leftWidth:]} {
			node := b.findColumn(&relation{columns: columns}, &syntax.Node{Name: name})
			if node == nil {
				return b.Fail(newInvalidError("column %q of USING %w on both sides", name, ErrUndefinedColumn))
			}
			sideColumns = append(sideColumns, columns[slices.IndexFunc(columns, func(column namedColumn) bool { return column.name == name && column.isVisibleAs("") })])
			for index := range columns {
				columns[index].needsQualifier = columns[index].needsQualifier || columns[index].name == name
			}
			sides = append(sides, node)
		}
		equalities = append(equalities, b.Call("=", sides...))
		column := namedColumn{name: name, node: b.mergeJoinColumn(clause, sides[0], sides[1]), modifiers: sideColumns[0].modifiers.intersect(sideColumns[1].modifiers)}
		for index, side := range slices.Backward(sideColumns) { // An inner join prefers its left side.
			if isNullable := index == 0 && clause.KeepsRight || index == 1 && clause.KeepsLeft; !isNullable && side.node.Type == column.node.Type && side.modifiers == column.modifiers {
				column.sideQualifier = cmp.Or(side.qualifier, side.sideQualifier)
			}
		}
		merged = append(merged, column)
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

// applyJoin first takes the equalities that can fail as keys too, as in "a.day = b.day + 1", which would otherwise be tested on every pair.
// A key is computed for each row, also for one that no evaluated pair has, so only the error of join itself counts.
func (b *binder) applyJoin(join *postprocess.Join, leftRows, rightRows [][]value.Value) ([][]value.Value, error) {
	keyed := *join
	keyed.LeftKeys, keyed.RightKeys = nil, nil
	addJoinKeys(&keyed, listConjuncts(join.Condition))
	if len(keyed.LeftKeys) > len(join.LeftKeys) {
		if rows, err := keyed.Apply(b.ctx, leftRows, rightRows); err == nil || b.ctx.Err() != nil {
			return rows, err
		}
	}
	return join.Apply(b.ctx, leftRows, rightRows)
}

// findJoinKeys sets the keys of join from the equalities in its condition that cannot fail.
func findJoinKeys(join *postprocess.Join) {
	addJoinKeys(join, slices.DeleteFunc(slices.Clone(listConjuncts(join.Condition)), func(conjunct *expression.Node) bool {
		return !conjunct.IsCall("=") || conjunct.CanFail()
	}))
}

// addJoinKeys adds a key for each of conjuncts that equates an expression of one side with one of the other.
func addJoinKeys(join *postprocess.Join, conjuncts []*expression.Node) {
	readsLeft := func(node *expression.Node) bool { return node.Input > 0 && node.Input <= join.LeftWidth }
	readsRight := func(node *expression.Node) bool { return node.Input > join.LeftWidth }
	for _, conjunct := range conjuncts {
		if !conjunct.IsCall("=") {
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
	b.omitRowsBefore(r, r.columns[position-1].node, &series)
	r.addProjection()
	series.JoinPosition, series.ColumnCount = position, r.width
	r.steps, r.width = append(r.steps, plan.Step{Series: &series}), r.width+1
}

// omitRowsBefore filters r, whose key must equal a time of series. No earlier row can match, and saying so may spare the scan older and expired records.
func (b *binder) omitRowsBefore(r *relation, key *expression.Node, series *plan.Series) {
	b.addFilter(r, b.Call(">=", key, expression.NewConstant(key.Type, value.NewInt(series.Start))))
}

// boundKeysBySeries applies omitRowsBefore to the right side of join, for each of its keys that equals a time of a series on the left.
func (b *binder) boundKeysBySeries(join *postprocess.Join, left, right *relation) {
	if join.KeepsRight || right.table == nil {
		return
	}
	for index, key := range join.LeftKeys {
		if series := findColumnSeries(left, key.Input); series != nil {
			b.omitRowsBefore(right, b.toSide(join.RightKeys[index], right, 1), series)
		}
	}
}

// findColumnSeries returns the series whose times the column of r at a 1-based position has, or nil. position may be 0.
func findColumnSeries(r *relation, position int) *plan.Series {
	if position == 0 {
		return nil
	}
	switch cell := r.columns[position-1].node.Input; {
	case r.isSeries() && len(r.steps) == 1 && cell == 1:
		return r.steps[0].Series
	case r.join == nil || countLeadingFilters(r.steps) < len(r.steps):
		return nil
	case cell <= r.join.LeftWidth:
		return findColumnSeries(r.join.left, cell)
	default:
		return findColumnSeries(r.join.right, cell-r.join.LeftWidth)
	}
}

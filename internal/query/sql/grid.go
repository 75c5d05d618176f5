package sql

import (
	"slices"

	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/plan/choice"
	"github.com/shardstat/shardstat/internal/query/postprocess"
)

// grid is "subjects CROSS JOIN intervals LEFT JOIN totals", by which a bill gives each customer a row for each interval, also an idle one.
// A month has 45 million such rows. Aggregates for each subject follow from the groups of totals alone, padded to the number of intervals.
type grid struct {
	*binder
	subjects, intervals, totals *relation
	// The cells of a joined row are those of subjects and intervals, in either order, and then those of totals.
	firstSubject, firstInterval, firstTotal int
	// subjectKeys and intervalKey read the rows of their side. They equal subjectTotals and intervalTotal, which read the groups of totals.
	subjectKeys, subjectTotals []*expression.Node
	intervalKey, intervalTotal *expression.Node
}

// maybeGroupGrid replaces r by rows that the returned grouping turns into the groups of step, if r is a grid and each group is one subject.
// results has the result of each call of step. Otherwise it leaves r unchanged, and returns nil.
func (b *binder) maybeGroupGrid(r *relation, step *plan.Grouping) (_ *plan.Grouping, results []*expression.Node) {
	g := b.findGrid(r, step)
	if g == nil || !choice.Allow(choice.PadGrid) {
		return nil, nil
	}
	subjects, intervals := b.computeRelation(g.subjects, readsLookup), b.computeRelation(g.intervals, readsLookup)
	keys := mapSlice(step.Keys, func(key *expression.Node) *expression.Node { return shiftInputs(g.toCells(r, key), 1-g.firstSubject) })
	instants := g.listDistinct(intervals, g.intervalKey)
	if g.listDistinct(subjects, keys...) == nil || instants == nil || slices.Max(slices.Concat(subjects.origins, intervals.origins)) != unrelatedToTime {
		return nil, nil
	}
	padded := &plan.Grouping{Keys: g.subjectTotals}
	for _, call := range step.Calls {
		replacement, found := g.padCall(r, call, len(instants))
		if !found {
			return nil, nil
		}
		padded.Calls = append(padded.Calls, replacement)
	}
	g.restrictTotals(slices.Concat(instants...), subjects)
	*r = *g.joinSubjects(subjects, padded, r.columns)
	outer := &plan.Grouping{Keys: keys}
	for index, call := range step.Calls {
		cell := expression.NewInput(getResultType(padded.Calls[index]), len(subjects.columns)+len(padded.Keys)+index+1)
		argument := b.Call(expression.Coalesce, cell, expression.NewConstant(cell.Type, g.computeIdleResult(padded.Calls[index])))
		outer.Calls = append(outer.Calls, newAggregateCall(plan.Aggregate{Function: plan.Min}, argument)) // The group has one row.
		results = append(results, b.Cast(expression.NewInput(cell.Type, len(keys)+index+1), getResultType(call)))
	}
	return outer, results
}

func shiftInputs(node *expression.Node, distance int) *expression.Node {
	return node.ReplaceInputs(func(input *expression.Node) *expression.Node {
		return expression.NewInput(input.Type, input.Input+distance)
	})
}

// toCells returns an expression on the rows of r, which is a grid, as one on the cells of all three sides.
func (g *grid) toCells(r *relation, node *expression.Node) *expression.Node {
	pairs := r.join.left
	return node.ReplaceInputs(func(input *expression.Node) *expression.Node {
		if input.Input <= len(pairs.columns) {
			return g.chargeExpansion(pairs.columns[input.Input-1].node)
		}
		return expression.NewInput(input.Type, input.Input-len(pairs.columns)+pairs.width)
	})
}

// readsOnly reports whether node reads nothing but the columns of side, whose first one is at firstPosition.
func readsOnly(node *expression.Node, side *relation, firstPosition int) bool {
	return !node.Contains(func(part *expression.Node) bool {
		return part.Input > 0 && (part.Input < firstPosition || part.Input >= firstPosition+len(side.columns))
	})
}

// toSide returns node, for which readsOnly holds, as an expression on the rows of the last step of side.
func (b *binder) toSide(node *expression.Node, side *relation, firstPosition int) *expression.Node {
	return node.ReplaceInputs(func(input *expression.Node) *expression.Node {
		return b.chargeExpansion(side.columns[input.Input-firstPosition].node)
	})
}

// findGrid returns nil unless r is a grid, and the keys of step read only its subjects.
func (b *binder) findGrid(r *relation, step *plan.Grouping) *grid {
	outer := r.join
	if outer == nil || !outer.KeepsLeft || outer.KeepsRight || countLeadingFilters(r.steps) < len(r.steps) || len(step.Keys) == 0 ||
		b.Err != nil || b.isDryRun || b.readColumns != nil {
		return nil
	}
	cross := outer.left.join
	if cross == nil || len(outer.left.steps) > 0 || cross.KeepsLeft || cross.KeepsRight || !cross.Condition.Equal(expression.NewBoolean(true)) {
		return nil
	}
	g := &grid{
		binder: b, subjects: cross.left.clone(), intervals: cross.right.clone(), totals: outer.right.clone(),
		firstSubject: 1, firstInterval: cross.LeftWidth + 1, firstTotal: outer.left.width + 1,
	}
	if !readsOnly(g.toCells(r, step.Keys[0]), g.subjects, g.firstSubject) {
		g.subjects, g.intervals, g.firstSubject, g.firstInterval = g.intervals, g.subjects, g.firstInterval, g.firstSubject
	}
	readsOtherSide := func(key *expression.Node) bool { return !readsOnly(g.toCells(r, key), g.subjects, g.firstSubject) }
	if slices.ContainsFunc(step.Keys, readsOtherSide) || !g.moveFilters(r) || !g.findKeys(r) {
		return nil
	}
	return g
}

// moveFilters applies the filters of r to the subjects or the intervals. It reports whether each reads only one of those.
func (g *grid) moveFilters(r *relation) bool {
	for _, step := range r.steps {
		switch condition := g.toCells(r, step.Filter); {
		case condition.CanFail():
			return false
		case readsOnly(condition, g.subjects, g.firstSubject):
			g.addFilter(g.subjects, g.toSide(condition, g.subjects, g.firstSubject))
		case readsOnly(condition, g.intervals, g.firstInterval):
			g.addFilter(g.intervals, g.toSide(condition, g.intervals, g.firstInterval))
		default:
			return false
		}
	}
	return true
}

// findKeys reports whether the outer join equates every key of the groups of totals, one of them with the interval. At most one group then matches a row.
func (g *grid) findKeys(r *relation) bool {
	g.totals.removeTrailingSorts()
	groupIndex := len(g.totals.steps) - 1
	for groupIndex >= 0 && g.totals.steps[groupIndex].Filter != nil {
		groupIndex--
	}
	if groupIndex < 0 || g.totals.steps[groupIndex].Group == nil || len(listConjuncts(r.join.Condition)) != len(r.join.LeftKeys) {
		return false
	}
	groups := g.totals.steps[groupIndex].Group
	leftKeys, rightKeys := make([]*expression.Node, len(groups.Keys)), make([]*expression.Node, len(groups.Keys))
	for index, key := range r.join.RightKeys {
		key = g.toSide(key, g.totals, 1)
		position := key.TrimRelabeling().Input
		if slices.ContainsFunc(groups.BucketLabels, key.Equal) {
			position = key.ListInputs()[0].Input
		}
		if position == 0 || position > len(groups.Keys) || leftKeys[position-1] != nil {
			return false
		}
		leftKeys[position-1], rightKeys[position-1] = g.toCells(r, r.join.LeftKeys[index]), key
	}
	for index, key := range leftKeys {
		switch {
		case key == nil:
			return false
		case readsOnly(key, g.subjects, g.firstSubject):
			g.subjectKeys, g.subjectTotals = append(g.subjectKeys, shiftInputs(key, 1-g.firstSubject)), append(g.subjectTotals, rightKeys[index])
		case readsOnly(key, g.intervals, g.firstInterval) && g.intervalKey == nil && !key.Type.IsArray():
			g.intervalKey, g.intervalTotal = shiftInputs(key, 1-g.firstInterval), rightKeys[index]
		default:
			return false
		}
	}
	if g.intervalKey == nil || g.subjectKeys == nil {
		return false
	}
	g.moveIntervalKeyLast(groupIndex)
	return true
}

// moveIntervalKeyLast reorders the keys of the grouping of totals at groupIndex. Groups travel as series only if their time bucket is last.
func (g *grid) moveIntervalKeyLast(groupIndex int) {
	groups, position := *g.totals.steps[groupIndex].Group, g.intervalTotal.ListInputs()[0].Input
	reorder := plan.Mapper(func(node *expression.Node) *expression.Node {
		return node.ReplaceInputs(func(input *expression.Node) *expression.Node {
			switch {
			case input.Input == position:
				return expression.NewInput(input.Type, len(groups.Keys))
			case input.Input > position && input.Input <= len(groups.Keys):
				return expression.NewInput(input.Type, input.Input-1)
			}
			return input
		})
	})
	groups.Keys = slices.Concat(groups.Keys[:position-1], groups.Keys[position:], groups.Keys[position-1:position])
	groups.BucketLabels, g.totals.steps[groupIndex].Group = reorder.MapList(groups.BucketLabels), &groups
	for index := groupIndex + 1; index < len(g.totals.steps); index++ {
		g.totals.steps[index].Filter = reorder(g.totals.steps[index].Filter)
	}
	for index, column := range g.totals.columns {
		g.totals.columns[index].node = reorder(column.node)
	}
	g.subjectTotals, g.intervalTotal = reorder.MapList(g.subjectTotals), reorder(g.intervalTotal)
}

// listDistinct returns the values of nodes in the rows of computed, sorted, or nil if there is no row or two are equal.
func (g *grid) listDistinct(computed *relation, nodes ...*expression.Node) [][]value.Value {
	if g.Err != nil {
		return nil
	}
	groups, err := postprocess.ApplySteps(g.ctx, []plan.Step{{Group: &plan.Grouping{Keys: nodes}}}, computed.rows)
	if g.Fail(err); len(groups) == 0 || len(groups) != len(computed.rows) {
		return nil
	}
	return groups
}

// padCall returns the call on the groups of totals that equals call on the intervalCount rows of one subject.
func (g *grid) padCall(r *relation, call plan.Call, intervalCount int) (_ plan.Call, found bool) {
	if call.Filter != nil || call.NeedsAllValues() {
		return call, false
	}
	if call.Argument == nil {
		call = newAggregateCall(call.Aggregate, expression.NewNull(value.Bigint))
		call.Padding = &plan.Padding{Count: intervalCount, Value: value.NewIntKey(0)}
		// Any total will do, and only a call on one keeps the groups a series.
		if index := slices.IndexFunc(g.totals.columns, func(column namedColumn) bool { return column.node.Type == value.WideInteger }); index >= 0 {
			call.Argument = g.totals.columns[index].node
		}
		return call, true
	}
	argument := g.toCells(r, call.Argument)
	if !readsOnly(argument, g.totals, g.firstTotal) {
		return call, false
	}
	var padding *plan.Padding
	if argument.IsCall(expression.Coalesce) && len(argument.Operands) == 2 && argument.Operands[1].IsConstant() && argument.Operands[1].Constant.Valid {
		padding, argument = &plan.Padding{Count: intervalCount, Value: argument.Operands[1].Constant.Key}, argument.Operands[0]
		if isIntegerSum(argument) && value.Numeric.Format(padding.Value) == "0" {
			padding.Value, argument = value.Int128{}.Key(), argument.Operands[0]
		}
	}
	idle, err := expression.EvaluateConstantContext(g.ctx, argument.ReplaceInputs(func(input *expression.Node) *expression.Node { return expression.NewNull(input.Type) }))
	call = newAggregateCall(call.Aggregate, g.toSide(argument, g.totals, g.firstTotal))
	call.Padding = padding
	return call, err == nil && !idle.Valid
}

// computeIdleResult returns the result of a padded call for a subject without any group.
func (g *grid) computeIdleResult(call plan.Call) value.Value {
	rows, err := postprocess.ApplySteps(g.ctx, []plan.Step{{Group: &plan.Grouping{Calls: []plan.Call{call}}}}, nil)
	if g.Fail(err); err != nil {
		return value.Value{}
	}
	return rows[0][0]
}

// restrictTotals drops the groups of other intervals than instants, which are sorted, and those of other subjects if these are few.
func (g *grid) restrictTotals(instants []value.Value, subjects *relation) {
	const maxListedSubjects = 1000
	isAmong := func(node *expression.Node, cells []value.Value) *expression.Node {
		return g.Call(expression.In, node, g.NewArrayConstant(node.Type.GetArrayType(), cells))
	}
	condition := isAmong(g.intervalTotal, instants)
	if g.areAdjacentBuckets(instants) { // Two bounds cost less to plan than thousands of points.
		newInstant := func(index int) *expression.Node { return expression.NewConstant(value.Timestamp, instants[index]) }
		condition = g.Call(expression.And, g.Call(">=", g.intervalTotal, newInstant(0)), g.Call("<=", g.intervalTotal, newInstant(len(instants)-1)))
	}
	g.addFilter(g.totals, condition)
	if keyType := g.subjectKeys[0].Type; len(subjects.rows) <= maxListedSubjects && !keyType.IsArray() && keyType != value.WideInteger {
		cells, err := postprocess.ApplySteps(g.ctx, []plan.Step{{Project: g.subjectKeys[:1]}}, subjects.rows)
		g.Fail(err)
		g.addFilter(g.totals, isAmong(g.subjectTotals[0], slices.Concat(cells...)))
	}
}

// areAdjacentBuckets reports whether instants are all the values that the key of the interval has between the first and the last.
func (g *grid) areAdjacentBuckets(instants []value.Value) bool {
	index := slices.IndexFunc(g.totals.steps, replacesCells)
	if keys := g.totals.steps[index].Group; keys != nil && g.intervalTotal.Input > 0 && !slices.ContainsFunc(g.totals.steps[index+1:], replacesCells) {
		bucket, found := findInputBucket(keys.Keys[g.intervalTotal.Input-1])
		if !found || bucket.Zone.Name != "" || bucket.Stride == 0 || !instants[len(instants)-1].Valid {
			return false
		}
		bucketer, _ := calendar.NewBucketer(bucket) // findInputBucket has validated it.
		first := bucketer.FindSpan(instants[0].Key.Int()).Start
		for number, instant := range instants {
			if instant.Key.Int() != first+int64(number)*bucket.Stride {
				return false
			}
		}
		return true
	}
	return false
}

// joinSubjects returns each subject, followed by the keys and the results of its group in padded, or by NULLs.
func (g *grid) joinSubjects(subjects *relation, padded *plan.Grouping, columns []namedColumn) *relation {
	g.totals.steps, g.totals.width, g.totals.columns = append(g.totals.steps, plan.Step{Group: padded}), len(padded.Keys)+len(padded.Calls), nil
	for index, cellType := range slices.Concat(mapSlice(padded.Keys, func(key *expression.Node) value.Type { return key.Type }), mapSlice(padded.Calls, getResultType)) {
		g.totals.columns = append(g.totals.columns, namedColumn{node: expression.NewInput(cellType, index+1)})
	}
	totals := g.computeRelation(g.totals, 0)
	join := postprocess.Join{
		LeftWidth: subjects.width, RightWidth: totals.width, LeftKeys: g.subjectKeys, RightKeys: totals.listNodes()[:len(padded.Keys)],
		Condition: expression.NewBoolean(true), KeepsLeft: true,
	}
	joined := &relation{width: subjects.width + totals.width, origins: slices.Concat(subjects.origins, totals.origins), columns: columns}
	if g.checkUnrelatedToTime(totals.origins[:len(padded.Keys)]) {
		joined.rows, g.Err = join.Apply(g.ctx, subjects.rows, totals.rows)
	}
	return joined
}

package sql

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/plan/choice"
)

// planner divides the steps of a table's relation into the part that scans compute and the rest.
type planner struct {
	*binder
	// Table and Retention hide those of the Environment.
	Table     *schema.Table
	Retention Retention
	query     *plan.Query
	// groupKeys are those of the grouping that follows the filter.
	groupKeys []*expression.Node
	// generations has the expression of each generated column that has a valid one.
	generations map[schema.ColumnID]*expression.Node
	// regexpCount <= maxRegexpCount is the number of regular expressions that translateTextTest has compiled.
	regexpCount int
}

func countLeadingFilters(steps []plan.Step) int {
	if index := slices.IndexFunc(steps, func(step plan.Step) bool { return step.Filter == nil }); index >= 0 {
		return index
	}
	return len(steps)
}

// mergeSorts returns a copy of steps without consecutive sorts. Sorts are stable, so an earlier one breaks the ties of the next.
func mergeSorts(steps []plan.Step) (merged []plan.Step) {
	for _, step := range steps {
		if last := len(merged) - 1; step.Sort != nil && last >= 0 && merged[last].Sort != nil {
			merged[last].Sort = slices.Concat(step.Sort, merged[last].Sort)
		} else {
			merged = append(merged, step)
		}
	}
	return merged
}

// planOptions is a set of flags.
type planOptions uint8

const (
	// readsLookup lets the plan select as many records as a lookup may have.
	readsLookup planOptions = 1 << iota
	// mayExpectFewGroups states that the caller has another plan made if the plan fails because of plan.Query.ExpectsFewGroups.
	mayExpectFewGroups
	// keepsJoinOrder keeps the steps of the relation in their order, from which an export derives its pages, unless that order needs single records for a grouping.
	keepsJoinOrder
)

// planQuery returns the plan that computes the columns of r, and describes each of them.
func (b *binder) planQuery(r *relation, options planOptions) (*plan.Query, []timeOrigin) {
	p := b.newPlanner(r.table, &plan.Query{Table: r.table.ID})
	steps := append(mergeSorts(r.steps), plan.Step{Project: r.listNodes()})
	b.checkExpiredColumns(steps)
	b.Fail(r.joinOrderErr)
	for _, step := range steps {
		for _, node := range step.ListExpressions() {
			b.checkPlannable(node)
		}
	}
	if b.Err != nil {
		return p.query, make([]timeOrigin, len(r.columns))
	}
	planned := steps
	if options&keepsJoinOrder == 0 {
		planned = mergeJoinedGroupings(planned)
	}
	if rewritten, isOptional := b.aggregateBeforeJoin(r.table, planned); rewritten != nil && (!isOptional || options&mayExpectFewGroups != 0) {
		planned, p.query.ExpectsFewGroups = rewritten, isOptional
	}
	p.planSteps(planned, r.tieBreakers)
	conditions, steps := splitLeadingFilters(steps)
	origins := p.applyRetention(conditions, steps)
	// This subquery needs the filter that hides the expired records.
	if p.restrictToTiedRecords(steps) && b.IsExport {
		p.maybeOmitRank(steps, r.tieBreakers)
	} else if b.IsExport {
		p.maybeReplaceLargeLimit(steps, r.tieBreakers)
	}
	if p.query.Attachments = listAttachments(p.query); p.query.Records != nil {
		p.query.Records.IsLookup = options&readsLookup != 0
	}
	return p.query, origins
}

func splitLeadingFilters(steps []plan.Step) (conditions []*expression.Node, rest []plan.Step) {
	filterCount := countLeadingFilters(steps)
	return mapSlice(steps[:filterCount], func(step plan.Step) *expression.Node { return step.Filter }), steps[filterCount:]
}

func (p *planner) planSteps(steps []plan.Step, tieBreakers []int) {
	conditions, steps := splitLeadingFilters(steps)
	if steps[0].Group != nil {
		p.groupKeys = steps[0].Group.Keys
	}
	p.planFilter(conditions)
	if steps[0].Group == nil || slices.ContainsFunc(steps[0].Group.Calls, plan.Call.NeedsAllValues) {
		p.planRecords(steps, tieBreakers)
		return
	}
	groupSteps := disableUnreadCalls(steps, 0)
	p.planGroups(groupSteps[0].Group)
	p.query.Steps = partitionByBuckets(p.orderByNormalizedKeys(groupSteps[0].Group, groupSteps[1:]), steps[0].Group.BucketLabels)
	p.query.TopK, p.query.RankLimit = findTopK(p.query), findGroupRankLimit(p.query)
	if p.query.TopK != nil && !choice.Allow(choice.TopK) {
		p.query.TopK = nil
	}
	setOuterRankLimits(p.query.Steps)
}

// checkPlannable reports what would fail on every worker: a call of the coordinator's state, or a constant that could not be folded.
func (b *binder) checkPlannable(node *expression.Node) {
	if node.IsLocal() {
		b.Fail(newUnsupportedError("a system function is not supported in a query that reads a table"))
	}
	node.Contains(func(part *expression.Node) bool {
		if isUnfoldedCall(part) {
			b.evaluateConstant(part, "a constant")
		}
		return !b.ReserveConstant(len(part.Constant.Key)) // The encoded plan has a copy for each use.
	})
}

func (p *planner) planGroups(grouping *plan.Grouping) {
	for _, key := range grouping.Keys {
		if bucket, found := findInputBucket(key); found && p.useGeneratedColumns(key).Input == 0 {
			p.query.GroupBy = append(p.query.GroupBy, plan.GroupKey{Column: p.planColumn(key.Operands[1], nil), Bucket: &bucket})
		} else {
			p.query.GroupBy = append(p.query.GroupBy, plan.GroupKey{Column: p.planColumn(key, nil)})
		}
	}
	for _, call := range grouping.Calls {
		p.query.Aggregates = append(p.query.Aggregates, p.planAggregate(call))
	}
}

// planAggregate returns the aggregate of a column that computes call on the table's records.
func (p *planner) planAggregate(call plan.Call) plan.Aggregate {
	if call.Argument == nil && call.Filter != nil {
		call.Argument = expression.NewBoolean(true)
	}
	if call.Argument != nil {
		call.Aggregate.Column = p.planColumn(call.Argument, call.Filter)
	}
	return call.Aggregate
}

// planRecords reads the columns that steps use and those at the positions tieBreakers, and renumbers the inputs of steps to match.
func (p *planner) planRecords(steps []plan.Step, tieBreakers []int) {
	lastIndex := slices.IndexFunc(steps, replacesCells)
	width, positions := newTableRelation(p.Table).width, slices.Clone(tieBreakers)
	for _, step := range steps[:lastIndex+1] {
		for _, input := range slices.Concat(mapSlice(step.ListExpressions(), (*expression.Node).ListInputs)...) {
			positions = append(positions, input.Input)
		}
	}
	if positions = listInTableOrder(p.Table, positions); positions == nil {
		positions = []int{int(p.Table.Columns[0].ID)}
	}
	p.query.Records = &plan.Records{Columns: mapSlice(positions, p.planStoredColumn)}
	p.planRecordOrder(steps, width)
	p.query.Steps = slices.Clone(steps)
	for index, step := range steps[:lastIndex+1] {
		p.query.Steps[index] = step.MapExpressions(func(node *expression.Node) *expression.Node {
			return node.ReplaceInputs(func(input *expression.Node) *expression.Node {
				if input.Input > width { // It is the result of a window function.
					return expression.NewInput(input.Type, input.Input-width+len(positions))
				}
				return expression.NewInput(input.Type, slices.Index(positions, input.Input)+1)
			})
		})
		if step.Expand != nil {
			p.query.Steps[index].Expand.InputWidth += len(positions) - width
		}
		if step.Group != nil { // disableUnreadCalls needs only their number.
			p.query.Steps[index].Group.KeyCalls = step.Group.KeyCalls
		}
	}
	p.query.Steps = disableUnreadCalls(p.query.Steps, len(positions)) // The columns of those calls still order tied records.
}

// listInTableOrder returns each column of table that is among positions once. Their order breaks the ties between records.
// It is not always that of their IDs, because the migration of a generated column gives it a higher one.
func listInTableOrder(table *schema.Table, positions []int) (ordered []int) {
	for _, column := range table.Columns {
		if slices.Contains(positions, int(column.ID)) {
			ordered = append(ordered, int(column.ID))
		}
	}
	return ordered
}

// planRecordOrder copies a leading ORDER BY and LIMIT into the scan, or a leading row_number that a filter bounds. Its cell follows the first width cells.
func (p *planner) planRecordOrder(steps []plan.Step, width int) {
	records := p.query.Records
	if records.Limit = findRankLimit(steps, "row_number", width); records.Limit > 0 {
		window := steps[0].Window
		partition := p.planColumnOrder(mapSlice(window.Partition, func(key *expression.Node) plan.SortKey { return plan.SortKey{Expression: key} }))
		order := slices.DeleteFunc(slices.Clone(window.Order), func(key plan.SortKey) bool { return slices.ContainsFunc(window.Partition, key.Expression.Equal) })
		records.PartitionKeyCount, records.Order = len(partition), slices.Concat(partition, p.planColumnOrder(order))
		return
	}
	if records.Order = p.planColumnOrder(steps[0].Sort); steps[0].Sort != nil {
		steps = steps[1:]
	}
	if limit := steps[0].Limit; limit != nil && limit.Count < plan.Unlimited {
		records.Limit = max(1, limit.Offset+limit.Count)
	}
}

// planColumnOrder omits the constant keys of order.
func (p *planner) planColumnOrder(order []plan.SortKey) (keys []plan.ColumnOrder) {
	for _, key := range order {
		if len(key.Expression.ListInputs()) > 0 {
			keys = append(keys, plan.ColumnOrder{Column: p.planColumn(p.normalizeKey(key.Expression), nil), Descending: key.Descending, NullsFirst: key.NullsFirst})
		}
	}
	return keys
}

// planColumn returns the stored or derived column that holds node, or NULL where filter is not true. filter may be nil.
func (p *planner) planColumn(node, filter *expression.Node) plan.Column {
	derived := plan.DerivedColumn{Column: plan.Column{Type: node.Type.GetStorageType()}}
	if filter != nil {
		if predicate, found := p.translateStored(filter); found {
			derived.Filter = &predicate
		} else {
			node = p.Call(expression.Case, filter, node, expression.NewNull(node.Type))
		}
	}
	if node = p.useGeneratedColumns(node).TrimRelabeling(); node.Input > 0 && derived.Filter == nil {
		return p.planStoredColumn(node.Input)
	}
	return p.addDerivedColumn(derived, node)
}

// planStoredColumn returns the table's column at a position.
func (p *planner) planStoredColumn(position int) plan.Column {
	column := p.getColumn(position)
	stored := plan.Column{ID: column.ID, Type: column.Type.GetStorageType()}
	if column.HasOlderRecords {
		return p.addDerivedColumn(plan.DerivedColumn{Column: stored, StoredID: column.ID}, p.getGeneration(column))
	}
	return stored
}

func (p *planner) getColumn(position int) schema.Column {
	return p.Table.Columns[slices.IndexFunc(p.Table.Columns, func(column schema.Column) bool { return int(column.ID) == position })]
}

// readsComputedColumn reports whether node uses a generated column that some records do not store.
func (p *planner) readsComputedColumn(node *expression.Node) bool {
	return node.Contains(func(part *expression.Node) bool { return part.Input > 0 && p.getColumn(part.Input).HasOlderRecords })
}

// useGeneratedColumns replaces each part of node that a generated column stores by that column.
func (p *planner) useGeneratedColumns(node *expression.Node) *expression.Node {
	if len(p.generations) == 0 {
		return node
	}
	return node.Rewrite(func(part *expression.Node) *expression.Node {
		for _, column := range p.Table.Columns {
			if len(part.Operands) > 0 && part.Equal(p.generations[column.ID]) {
				return expression.NewInput(column.Type, int(column.ID))
			}
		}
		return nil
	})
}

// addDerivedColumn completes derived with node, an expression on the table's records, and adds it unless the plan has an equal one.
func (p *planner) addDerivedColumn(derived plan.DerivedColumn, node *expression.Node) plan.Column {
	if derived.Column.Type == value.WideInteger {
		p.Fail(errcode.New(errcode.Internal, "the plan needs a derived column of 128-bit integers, which a scan cannot store"))
	}
	width := newTableRelation(p.Table).width
	isTotal := func(input *expression.Node) bool { return input.Input > width }
	node = node.ReplaceInputs(func(input *expression.Node) *expression.Node {
		if !isTotal(input) && p.getColumn(input.Input).HasOlderRecords {
			return p.getGeneration(p.getColumn(input.Input))
		}
		return input
	})
	inputs := slices.DeleteFunc(node.ListInputs(), isTotal)
	derived.Inputs = mapSlice(inputs, func(input *expression.Node) plan.Column { return p.planStoredColumn(input.Input) })
	derived.Expression = node.ReplaceInputs(func(input *expression.Node) *expression.Node {
		if isTotal(input) {
			return expression.NewInput(input.Type, input.Input-width+len(inputs))
		}
		return expression.NewInput(input.Type, slices.IndexFunc(inputs, input.Equal)+1)
	})
	if slices.ContainsFunc(inputs, isInstantInput) && !node.Contains(isTotal) {
		derived.TimeStride = findTimeStride(node)
	}
	if len(inputs) == 1 && !node.Contains(isTotal) {
		derived.Boundaries = p.findBoundaries(node)
		derived.IsStepFunction = derived.Boundaries == nil && derived.TimeStride == 0 && isStepFunction(node)
	}
	if derived.IsConfined = p.tables[p.Table.ID].RowCondition != nil && node.CanFail(); derived.IsConfined {
		derived.IsStepFunction = false // The search for a step evaluates other records' inputs.
	}
	for _, other := range p.query.Derived {
		if other.StoredID == derived.StoredID && slices.Equal(other.Inputs, derived.Inputs) &&
			other.Expression.Equal(derived.Expression) && isSamePredicate(other.Filter, derived.Filter) {
			return other.Column
		}
	}
	if len(p.query.Derived) == maxCallCount {
		p.Fail(newTooLargeError("the query computes more than %d distinct expressions of the table's columns", maxCallCount))
		return plan.Column{Type: value.Bigint}
	}
	derived.Column.ID = schema.FirstComputedID + schema.ColumnID(len(p.query.Derived))
	p.query.Derived = append(p.query.Derived, derived)
	return derived.Column
}

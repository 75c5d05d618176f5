package sql

import (
	"slices"
	"unicode/utf8"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// groupPager finds the plan.GroupPaging of a grouped query.
type groupPager struct {
	*planner
	split plan.Split
	// first is the grouping of the records, and last the one that the result's rows come from. first is nil if aggregateBeforeJoin has added it.
	first, last *plan.Grouping
	// omitsGroups states that a filter follows first.
	omitsGroups bool
}

// planGroupPaging returns nil unless query, the plan of r, gives groups that are ordered first by a key or not at all, or suits planPartitionPaging.
// It adds the columns that the result needs to query.Derived.
func (b *binder) planGroupPaging(r *relation, query *plan.Query) *plan.GroupPaging {
	if b.Err != nil {
		return nil
	}
	ending, found := query.FindEnding()
	if found && query.Records != nil && ending.StartIndex > 0 {
		return b.planPartitionPaging(r, query, ending.StartIndex)
	} else if !found || len(query.GroupBy) == 0 {
		return nil
	}
	first := r.steps[countLeadingFilters(r.steps)].Group
	p := &groupPager{planner: b.newPlanner(r.table, query), split: query.SplitSteps(), first: first, last: first}
	if len(query.Steps)-len(p.split.Final) < ending.StartIndex { // A later grouping has no key that a record determines.
		p.split.Origins = nil
	}
	// An expansion after the last grouping repeats each group, so only its cells distinguish those rows.
	var expandedCells []*expression.Node
	for _, step := range query.Steps[:ending.StartIndex] {
		switch {
		case step.Filter != nil:
			p.omitsGroups = true
		case step.Group != nil:
			p.last, expandedCells = step.Group, nil
		case step.Expand != nil:
			expandedCells = append(expandedCells, listExpandedCells(step.Expand)...)
		}
	}
	replacePrintedKey := b.newPrintedKeyMapper(p.last)
	order := slices.DeleteFunc(replacePrintedKey.MapOrder(ending.Order), func(key plan.SortKey) bool { return len(key.Expression.ListInputs()) == 0 })
	for index, key := range p.last.Keys {
		order = append(order, plan.SortKey{Expression: expression.NewInput(key.Type, index+1)})
	}
	for _, cell := range expandedCells {
		order = append(order, plan.SortKey{Expression: cell})
	}
	if order[0].Expression.Contains(func(node *expression.Node) bool { return replacePrintedKey(node).Input > len(p.last.Keys) }) {
		return nil
	}
	toText := func(node *expression.Node) *expression.Node { return b.Call(expression.ComparisonKey, node) }
	return &plan.GroupPaging{Keys: p.listPageKeys(order), Order: plan.Mapper(toText).MapOrder(order)}
}

// listExpandedCells returns the cells that expansion appends to each row.
func listExpandedCells(expansion *plan.Expansion) (cells []*expression.Node) {
	for index, array := range expansion.Arrays {
		cellType := array.Type.GetElementType()
		if expansion.ReturnsSubscripts[index] {
			cellType = value.Integer
		}
		cells = append(cells, expression.NewInput(cellType, expansion.InputWidth+index+1))
	}
	return cells
}

// planPartitionPaging is planGroupPaging for records on which the first stepCount steps of query compute and test window functions,
// as DISTINCT ON does. Its keys are the leading sort keys by which every window is partitioned, so that each page has whole partitions.
func (b *binder) planPartitionPaging(r *relation, query *plan.Query, stepCount int) *plan.GroupPaging {
	p, paging := &partitionPager{planner: b.newPlanner(r.table, query)}, &plan.GroupPaging{}
	steps := append(mergeSorts(r.steps[countLeadingFilters(r.steps):]), plan.Step{Project: r.listNodes()})
	steps = disableUnreadCalls(steps, newTableRelation(r.table).width)
	p.windowSteps = steps[:stepCount]
	order, keyCount := steps[stepCount].Sort, 0
	if steps[0].Expand != nil {
		return p.planExpansionPaging(order)
	}
	for keyCount < len(order) && !slices.ContainsFunc(steps[:stepCount], func(step plan.Step) bool {
		return step.Window != nil && !slices.ContainsFunc(step.Window.Partition, order[keyCount].Expression.Equal)
	}) {
		keyCount++
	}
	if paging.Keys = mapSlice(p.planPageOrder(order[:keyCount]), newPageKey); paging.Keys == nil {
		return nil
	}
	p.planWindowPaging(paging, order)
	return paging
}

// partitionPager finds the plan.GroupPaging of a query with window functions on records.
type partitionPager struct {
	*planner
	// windowSteps are the steps before the query's plan.Ending.
	windowSteps []plan.Step
}

// planPageOrder is planColumnOrder for the keys of pages, which are also computed for the records that a filter among windowSteps removes.
// The records for which a key fails get the first page of its range, so that the error precedes the other rows if the filters keep one.
func (p *partitionPager) planPageOrder(order []plan.SortKey) (keys []plan.ColumnOrder) {
	for _, key := range order {
		filters := p.listFiltersBefore(key.Expression)
		if filters == nil || len(key.Expression.ListInputs()) == 0 || !key.Expression.CanFail() {
			keys = append(keys, p.planColumnOrder([]plan.SortKey{key})...)
			continue
		}
		node := p.normalizeKey(key.Expression).ReplaceInputs(p.maybeIsolateColumn)
		isError := newErrorTest(node)
		guarded := p.Call(expression.Case, isError, expression.NewNull(node.Type), p.limitRemovedKey(node, filters))
		keys = append(keys, plan.ColumnOrder{Column: p.planColumn(isError, nil), Descending: true})
		if (node.Type == value.Text || node.Type == value.Varchar) && slices.ContainsFunc(filters, p.readsWindowResult) {
			// No scan can tell which records that filter removes. The whole key is computed only for more than a page of records with one prefix.
			prefix := p.Call("left", guarded, expression.NewInteger(value.Integer, maxRemovedKeyBytes/utf8.UTFMax))
			keys = append(keys, plan.ColumnOrder{Column: p.planColumn(prefix, nil), Descending: key.Descending, NullsFirst: key.NullsFirst})
		}
		keys = append(keys, plan.ColumnOrder{Column: p.planColumn(guarded, nil), Descending: key.Descending, NullsFirst: key.NullsFirst})
	}
	return keys
}

// maybeIsolateColumn keeps the text arguments of a generated column apart from those of the page key that it is inlined in.
// A page computes the column by itself, and must fail for each record for which that key does.
func (p *partitionPager) maybeIsolateColumn(input *expression.Node) *expression.Node {
	if p.readsWindowResult(input) || !p.readsComputedColumn(input) {
		return input
	}
	return &expression.Node{Type: input.Type, Function: expression.Isolate, Operands: []*expression.Node{input}}
}

// listFiltersBefore returns the filters among windowSteps that a record must pass before the query evaluates the sort key node.
func (p *partitionPager) listFiltersBefore(node *expression.Node) (filters []*expression.Node) {
	isNode := func(key plan.SortKey) bool { return node.Equal(key.Expression) }
	for _, step := range p.windowSteps {
		if step.Filter != nil {
			filters = append(filters, step.Filter)
		} else if step.Window != nil && (slices.ContainsFunc(step.Window.Partition, node.Equal) || slices.ContainsFunc(step.Window.Order, isNode)) {
			break
		}
	}
	return filters
}

// maxRemovedKeyBytes bounds a page key of a record that a filter removes. Shorter keys are kept, because they divide those records among pages.
const maxRemovedKeyBytes = 4096

// limitRemovedKey returns key, or NULL if that exceeds maxRemovedKeyBytes for a record which one of filters is certain to remove.
func (p *partitionPager) limitRemovedKey(key *expression.Node, filters []*expression.Node) *expression.Node {
	if key.Type != value.Text && key.Type != value.Varchar && !key.Type.IsArray() {
		return key
	}
	var mayPass []*expression.Node
	for _, filter := range filters {
		if !p.readsWindowResult(filter) && !filter.IsLocal() {
			mayPass = append(mayPass, p.Call(expression.Or, newErrorTest(filter), filter))
		}
	}
	if mayPass == nil {
		return key
	}
	isShort := p.Call("<=", p.Call("octet_length", p.Call(expression.ComparisonKey, key)), expression.NewInteger(value.Integer, maxRemovedKeyBytes))
	return p.Call(expression.Case, p.Call(expression.Or, p.Call(expression.And, mayPass...), isShort), key, expression.NewNull(key.Type))
}

func newErrorTest(node *expression.Node) *expression.Node {
	return &expression.Node{Type: value.Boolean, Function: expression.IsError, Operands: []*expression.Node{node}}
}

func newPageKey(order plan.ColumnOrder) plan.PageKey {
	return plan.PageKey{Key: plan.GroupKey{Column: order.Column}, Descending: order.Descending, NullsFirst: order.NullsFirst}
}

// listPageKeys stops at the first sort key that no record determines, because ranges of a later one would not follow the order.
func (p *groupPager) listPageKeys(order []plan.SortKey) (keys []plan.PageKey) {
	for _, sortKey := range order {
		key, found := p.planPageKey(sortKey.Expression)
		if !found {
			break
		}
		if !slices.ContainsFunc(keys, func(other plan.PageKey) bool { return other.Key == key }) {
			keys = append(keys, plan.PageKey{Key: key, Descending: sortKey.Descending, NullsFirst: sortKey.NullsFirst})
		}
	}
	return keys
}

// planPageKey returns a key that orders the records as node orders their groups.
func (p *groupPager) planPageKey(node *expression.Node) (_ plan.GroupKey, found bool) {
	origins := p.split.Origins
	if node.Contains(func(part *expression.Node) bool {
		return part.Input > len(origins) || part.Input > 0 && !slices.Contains(p.split.KeyIndexes, origins[part.Input-1])
	}) {
		return plan.GroupKey{}, false
	}
	if position := node.TrimRelabeling().Input; position > 0 {
		// A bucket in a zone can consist of several spans of time, so its start is computed like any other expression.
		if key := p.query.GroupBy[origins[position-1]]; key.Bucket == nil || key.Bucket.Zone.Name == "" {
			return key, true
		}
	}
	if bucket, _ := p.findBucketKey(node); p.first == nil || bucket == nil && p.omitsGroups && node.CanFail() { // The filter may guard it.
		return plan.GroupKey{}, false
	}
	node = node.ReplaceInputs(func(input *expression.Node) *expression.Node { return p.first.Keys[origins[input.Input-1]] })
	return plan.GroupKey{Column: p.planColumn(p.normalizeKey(node), nil)}, true
}

package sql

import (
	"iter"
	"slices"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/plan/choice"
	"github.com/shardstat/shardstat/internal/query/sql/syntax"
)

// relation is a list of rows that is yet to be computed: a source, and the steps to apply to it.
//
// A select list adds no step. It only replaces columns, which are expressions on the rows
// of the last step. An outer query thereby merges with its subquery, and the planner sees
// the same steps however the statement is nested.
type relation struct {
	// The source is the records of table, in which a column's ID is its position, or else rows.
	table *schema.Table
	rows  [][]value.Value
	// generatedRows, if not nil, replaces rows, which may not fit in memory before the first steps have reduced them.
	generatedRows iter.Seq[[]value.Value]
	// join, if not nil, replaces rows, origins and sources until computeJoin is called.
	join *resultJoin
	// origins describes each cell of rows.
	origins []timeOrigin
	// sources identifies each cell of rows if computeIntermediate may have omitted it, and is otherwise nil.
	sources []intermediateColumn
	steps   []plan.Step
	// mayJoinRecords marks the rows of a join whose condition is being bound, and may be evaluated by workers.
	mayJoinRecords bool
	// width is the number of cells in a row of the last step.
	width   int
	columns []namedColumn
	// tieBreakers are the positions of columns of table by which tied records are ordered, even if no step reads them.
	tieBreakers []int
	// joinOrderErr, unless it is nil, fails the statement if it depends on the order of the rows, which another run on the snapshot may not repeat.
	joinOrderErr error
}

type namedColumn struct {
	qualifier, name string
	node            *expression.Node
	modifiers       TypeModifiers
	// needsQualifier marks the two columns that USING has merged into a third.
	needsQualifier bool
	// sideQualifier, in that third column, is the qualifier of the one that it is another name of. It is empty after a conversion or a full join.
	sideQualifier string
	// isOuterJoined marks a column of a source that an outer join may replace by NULLs.
	isOuterJoined bool
	// isUsed, unless it is nil, is set when the query of a new view names the column.
	isUsed *bool
}

func newTableRelation(table *schema.Table) *relation {
	source := &relation{table: table}
	for _, column := range table.Columns {
		source.width = max(source.width, int(column.ID))
		source.columns = append(source.columns, namedColumn{
			name: column.Name, node: expression.NewInput(column.Type, int(column.ID)), modifiers: GetColumnModifiers(column),
		})
	}
	return source
}

func newRowRelation(columns []Column, rows [][]value.Value) *relation {
	source := &relation{rows: rows, width: len(columns), origins: make([]timeOrigin, len(columns))}
	for index, column := range columns {
		source.columns = append(source.columns, namedColumn{name: column.Name, node: expression.NewInput(column.Type, index+1), modifiers: column.Modifiers})
	}
	return source
}

func (r *relation) listColumns() []Column {
	return mapSlice(r.columns, func(column namedColumn) Column {
		return Column{Name: column.name, Type: column.node.Type, Modifiers: column.modifiers}
	})
}

func (r *relation) listNodes() []*expression.Node {
	return mapSlice(r.columns, func(column namedColumn) *expression.Node { return column.node })
}

// isRecords reports whether the rows are a table's records, of which no step has limited the number.
func (r *relation) isRecords() bool {
	return r.table != nil && !slices.ContainsFunc(r.steps, func(step plan.Step) bool { return step.Group != nil || step.Limit != nil })
}

func (r *relation) hasLimit() bool {
	return slices.ContainsFunc(r.steps, func(step plan.Step) bool { return step.Limit != nil })
}

// isSeries reports whether the rows come from a series of timestamps.
func (r *relation) isSeries() bool {
	return r.table == nil && len(r.steps) > 0 && r.steps[0].Series != nil
}

// clone returns a copy of r that can be changed without changing r.
func (r *relation) clone() *relation {
	copied := *r
	copied.steps, copied.columns = slices.Clone(r.steps), slices.Clone(r.columns)
	return &copied
}

// addTieBreakers makes all plans that continue r, and that read no more than nodes of it, choose the same of any tied records.
// A plan orders those by the columns that it reads, so all such plans have to read the same columns.
func (r *relation) addTieBreakers(nodes []*expression.Node) {
	if !slices.ContainsFunc(r.steps, dependsOnOrder) || slices.ContainsFunc(r.steps, replacesCells) {
		return
	}
	for _, input := range slices.Concat(mapSlice(nodes, (*expression.Node).ListInputs)...) {
		r.tieBreakers = append(r.tieBreakers, input.Input)
	}
}

// dependsOnOrder reports whether the order of tied input rows can change which rows step returns.
func dependsOnOrder(step plan.Step) bool { return step.Limit != nil || step.Window != nil }

// replacesCells reports whether the steps after step no longer see the cells of its input.
func replacesCells(step plan.Step) bool { return step.Project != nil || step.Group != nil }

// addProjection computes the columns, so that each becomes a plain cell.
func (r *relation) addProjection() {
	r.steps, r.width = append(r.steps, plan.Step{Project: r.listNodes()}), len(r.columns)
	for index := range r.columns {
		r.columns[index].node = expression.NewInput(r.columns[index].node.Type, index+1)
	}
}

// isIntegerSum reports whether node is a sum of integers that is cast to numeric, its type in SQL.
func isIntegerSum(node *expression.Node) bool {
	return node.Type == value.Numeric && node.IsCall(expression.Cast) && node.Operands[0].Type == value.WideInteger
}

// removeSumCasts makes each column for which isIntegerSum holds a WideInteger, which no expression may read before restoreSumCasts.
func (r *relation) removeSumCasts() {
	for index, column := range r.columns {
		if isIntegerSum(column.node) {
			r.columns[index].node = column.node.Operands[0]
		}
	}
}

func (b *binder) restoreSumCasts(r *relation) {
	for index, column := range r.columns {
		if column.node.Type == value.WideInteger {
			r.columns[index].node = b.Cast(column.node, value.Numeric)
		}
	}
}

// listConjuncts returns the operands of nested ANDs, in order.
func listConjuncts(condition *expression.Node) []*expression.Node {
	if condition.IsCall(expression.Not) && condition.Operands[0].IsCall(expression.Or) && condition.CanFail() { // One operand may guard another.
		return slices.Concat(mapSlice(condition.Operands[0].Operands, func(operand *expression.Node) []*expression.Node {
			return listConjuncts(condition.WithOperands(operand))
		})...)
	}
	if !condition.IsCall(expression.And) {
		return []*expression.Node{condition}
	}
	return slices.Concat(mapSlice(condition.Operands, listConjuncts)...)
}

// moveFailingLast returns conjuncts in the order of their evaluation: those that can fail follow the others, which may guard them.
func moveFailingLast(conjuncts []*expression.Node, canFail func(*expression.Node) bool) []*expression.Node {
	var safe, failing []*expression.Node
	for _, conjunct := range conjuncts {
		if canFail(conjunct) {
			failing = append(failing, conjunct)
		} else {
			safe = append(safe, conjunct)
		}
	}
	return append(safe, failing...)
}

// maxFilterGrowth bounds the nodes that moving a condition adds to it. Each grouping that it passes can multiply its size.
const maxFilterGrowth = 50_000

// countNodes returns the size of node as a tree, in which shared operands count at each use. It stops counting above maxCount.
func countNodes(node *expression.Node, maxCount int) (nodeCount int) {
	node.Contains(func(*expression.Node) bool {
		nodeCount++
		return nodeCount > maxCount
	})
	return nodeCount
}

// addFilter adds one step for each conjunct of condition, as early as that gives the same rows.
// A condition on the keys of a subquery or in HAVING thereby reaches the scan and its indexes.
func (b *binder) addFilter(r *relation, condition *expression.Node) {
	canFail := func(conjunct *expression.Node) bool { return b.ctx.Err() != nil || conjunct.CanFail() } // CanFail compiles patterns.
	for _, conjunct := range moveFailingLast(listConjuncts(condition), canFail) {
		if b.Fail(b.ctx.Err()); b.Err != nil || conjunct.Equal(expression.NewBoolean(true)) {
			continue
		}
		// A conjunct that can fail stays behind the earlier ones, which may guard it.
		position, isMovable := len(r.steps), !conjunct.CanFail()
		maxNodeCount := maxFilterGrowth + countNodes(conjunct, maxWorkCount)
		for index := position - 1; index >= 0 && isMovable && b.Err == nil; index-- {
			if step := r.steps[index]; step.Filter == nil {
				moved := moveFilterBefore(step, conjunct)
				if isMovable = moved != nil && countNodes(moved, maxNodeCount) <= maxNodeCount && choice.Allow(choice.MoveFilter); isMovable {
					b.checkComplexity(moved, 0)
					position, conjunct, isMovable = index, moved, !moved.CanFail()
				}
			}
		}
		r.steps = slices.Insert(r.steps, position, plan.Step{Filter: conjunct})
	}
}

// moveFilterBefore returns the condition on the input of step that equals condition on its output, or nil.
func moveFilterBefore(step plan.Step, condition *expression.Node) *expression.Node {
	switch {
	case step.Sort != nil:
		return condition
	case step.Expand != nil && !condition.Contains(func(node *expression.Node) bool { return node.Input > step.Expand.InputWidth }):
		return condition
	case step.Window != nil:
		// The condition must keep or drop whole partitions.
		remainder := condition.Rewrite(func(node *expression.Node) *expression.Node {
			if slices.ContainsFunc(step.Window.Partition, node.Equal) && hasOneKeyPerValue(node) {
				return expression.NewNull(node.Type)
			}
			return nil
		})
		if len(remainder.ListInputs()) == 0 {
			return condition
		}
	case step.Group != nil && len(step.Group.Keys) > 0:
		keys := step.Group.Keys
		if !condition.Contains(func(node *expression.Node) bool { return node.Input > len(keys) }) {
			return condition.ReplaceInputs(func(input *expression.Node) *expression.Node { return keys[input.Input-1] })
		}
	}
	return nil
}

// resolveUnknownColumns makes the literals among a relation's columns text.
func (b *binder) resolveUnknownColumns(r *relation) {
	for index := range r.columns {
		r.columns[index].node = b.resolveUnknown(r.columns[index].node)
	}
}

func (b *binder) resolveUnknown(node *expression.Node) *expression.Node {
	if node.Type == expression.Unknown {
		return b.Cast(node, value.Text)
	}
	return node
}

// findColumn returns the column that reference names, or nil.
func (b *binder) findColumn(r *relation, reference *syntax.Node) (found *expression.Node) {
	for _, candidate := range r.columns {
		if candidate.name != reference.Name || !candidate.isVisibleAs(reference.Qualifier) {
			continue
		}
		if found != nil {
			return b.Fail(newInvalidError("column reference %q is ambiguous", reference.Name))
		}
		found = candidate.node
		candidate.markUsed()
	}
	return found
}

func (c namedColumn) isVisibleAs(qualifier string) bool {
	return qualifier == "" && !c.needsQualifier || qualifier != "" && qualifier == c.qualifier
}

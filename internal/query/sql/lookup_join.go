package sql

import (
	"cmp"
	"errors"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/plan/choice"
	"github.com/shardstat/shardstat/internal/query/sql/syntax"
)

// chooseProbingSide returns the side of a join that stays a plan, while the other one becomes a lookup. It returns nil if the coordinator has to join both results.
func (b *binder) chooseProbingSide(clause *syntax.JoinClause, left, right *relation, condition *expression.Node) *relation {
	links := slices.DeleteFunc(listConjuncts(condition), func(conjunct *expression.Node) bool {
		return readsOnly(conjunct, left, 1) || readsOnly(conjunct, right, len(left.columns)+1)
	})
	switch {
	case b.inference != nil, clause.KeepsLeft && clause.KeepsRight:
		return nil
	case !left.isRecords() && !right.isRecords():
		// Any number of groups can probe rows that cost little to compute. The order of the joined rows is the same as on the coordinator.
		if left.table != nil && !left.hasLimit() && !clause.KeepsRight && (right.table == nil || right.table.ID != left.table.ID) &&
			hasOnlyKeys(links, clause.KeepsLeft) && !condition.IsLocal() && !slices.ContainsFunc(append(right.listNodes(), condition), (*expression.Node).CanFail) &&
			choice.Allow(choice.ProbeWithGroups) {
			return left
		}
		return nil
	case len(links) == 0 && (left.isSeries() || right.isSeries()): // This is the grid of a bill; see maybeGroupGrid.
		return nil
	case clause.KeepsLeft && b.isGroupingOfLargerTable(right, left), clause.KeepsRight && b.isGroupingOfLargerTable(left, right):
		return nil // The groups need not travel to the workers of the small table.
	case choice.Force(choice.JoinOnCoordinator):
		return nil
	case clause.KeepsLeft, clause.Left.ReadsWorkingTable() && !clause.KeepsRight: // Each round of a recursion then finds the same lookup.
		return left
	case clause.KeepsRight, clause.Right.ReadsWorkingTable():
		return right
	}
	leftCount, rightCount, keyOrder := b.estimateRowCount(left, right), b.estimateRowCount(right, left), 0
	if min(leftCount, rightCount) > 0 && max(leftCount, rightCount) <= plan.MaxLookupRows+1 {
		// Either table can be the lookup, but only the one with the bounds of a range can be searched by it.
		keyOrder = b.countLookupKeys(left, 1, links) - b.countLookupKeys(right, len(left.columns)+1, links)

	}
	probing, other, probingCount, otherCount := left, right, leftCount, rightCount
	if prefersRight := cmp.Or(keyOrder, cmp.Compare(rightCount, leftCount)) > 0; prefersRight != choice.Force(choice.SwapJoinSides) {
		probing, other, probingCount, otherCount = right, left, rightCount, leftCount
	}
	if otherCount > probingCount && b.avoidError(errcode.TooLarge) ||
		b.isPartlyExpired(other) && !b.isPartlyExpired(probing) && probingCount <= plan.MaxLookupRows+1 && b.avoidError(errcode.Expired) {
		return other
	}
	return probing
}

// countLookupKeys returns the number of keys that links give a lookup of source, whose columns are the inputs from firstInput on.
func (b *binder) countLookupKeys(source *relation, firstInput int, links []*expression.Node) int {
	m := b.newMatcher(source)
	m.divideCondition(b.Call(expression.And, links...).ReplaceInputs(func(input *expression.Node) *expression.Node {
		if index := input.Input - firstInput; index >= 0 && index < len(source.columns) {
			return m.newColumnSlot(index)
		}
		return input
	}))
	return len(m.probes)
}

// hasOnlyKeys reports whether links, the conjuncts that read both sides of a join, are likely to be the keys of a lookup.
// A lookup repeats a row for each candidate before it tests the other conjuncts, which the coordinator's join does not.
func hasOnlyKeys(links []*expression.Node, isOuter bool) bool {
	boundCount := 0
	for _, link := range links {
		switch {
		case link.IsCall("="):
		case isOuter || !link.IsCall("<", "<=", ">", ">=", "<<", "<<=", ">>", ">>="):
			return false
		case link.IsCall("<", "<=", ">", ">="):
			boundCount++
		}
	}
	return len(links) > 0 && (boundCount == 0 || boundCount == 2)
}

func (b *binder) isGroupingOfLargerTable(r, other *relation) bool {
	return !r.isRecords() && b.estimateRowCount(r, other) > b.estimateRowCount(other, r)
}

// estimateRowCount only has to tell whether r or other is the worse lookup.
func (b *binder) estimateRowCount(r, other *relation) uint64 {
	if r.table == nil || r.hasLimit() {
		return 0
	}
	var otherTable *Table
	if other.table != nil && !other.hasLimit() {
		otherTable = b.tables[other.table.ID]
	}
	recordCount := b.estimateRecordCount(b.tables[r.table.ID], otherTable)
	if r.isRecords() {
		return recordCount + 1
	}
	return min(recordCount, plan.MaxLookupRows)
}

// joinLookup rewrites the join of left and right, whose columns and condition read a joined row, as expressions on the rows of probing, which is one of them.
func (b *binder) joinLookup(left, right, probing *relation, columns []namedColumn, condition *expression.Node, isOuter bool) *relation {
	m, firstProbing, firstLookup := b.newMatcher(right), 1, len(left.columns)+1
	if probing == right {
		m.source, firstProbing, firstLookup = left, firstLookup, firstProbing
	}
	// A scan may read the lookup's columns, and has no WideInteger. So the lookup stores each sum as a numeric, which needs no cast.
	b.restoreSumCasts(m.source)
	lookupColumns := m.listJoinedColumns(isOuter)
	isLookupColumn := func(node *expression.Node) bool {
		return node.Input >= firstLookup && node.Input < firstLookup+len(lookupColumns)
	}
	separateSides := func(node *expression.Node) *expression.Node {
		return node.Rewrite(func(part *expression.Node) *expression.Node {
			switch {
			case isIntegerSum(part) && isLookupColumn(part.Operands[0]):
				return b.chargeExpansion(lookupColumns[part.Operands[0].Input-firstLookup])
			case isLookupColumn(part):
				return b.chargeExpansion(lookupColumns[part.Input-firstLookup])
			case part.Input > 0:
				return b.chargeExpansion(probing.columns[part.Input-firstProbing].node)
			}
			return nil
		})
	}
	m.divideCondition(separateSides(condition))
	hadError := b.Err != nil
	var row *expression.Node
	if isOuter {
		row = m.addOuterMatch(probing)
	} else {
		row = m.addInnerMatch(probing)
	}
	b.recordFailedIntermediate(hadError)
	for index, column := range columns {
		columns[index].node = m.replaceSlots(separateSides(column.node), func(index int) *expression.Node {
			if probe := m.findEqualProbe(index); probe != nil && !isOuter {
				return probe
			}
			return m.getColumn(row, index)
		})
		b.checkComplexity(columns[index].node, 0)
	}
	probing.columns = columns
	return probing
}

// findEqualProbe returns the probe that has the same keys as the column of m.source at index in every matched row, or nil.
func (m *matcher) findEqualProbe(index int) *expression.Node {
	position := slices.IndexFunc(m.keys.Equal, func(key *expression.Node) bool { return key.Input == index+1 && !key.Type.HasDisplaySuffix() })
	if position < 0 || len(m.probes[position].ListInputs()) == 0 { // A constant would not count as a column.
		return nil
	}
	return m.probes[position]
}

// addInnerMatch leaves r with a row for each match, and returns the matched row of the lookup.
func (m *matcher) addInnerMatch(r *relation) (row *expression.Node) {
	m.addFilter(r, m.Call(expression.And, m.guards...))
	if row = m.findSlot(); m.lookup.rowLists != nil {
		m.addFilter(r, m.newNotNullTest(row))
		// The ranges that a lookup could not hold are now residuals. Without this test, every record would travel to the expansion.
		if len(m.residuals) > 0 && (errors.Is(m.firstPassErr, errExcessOverlap) || choice.Force(choice.FilterUnmatched)) {
			m.addFilter(r, m.testAnyRow(row))
		}
		row = m.addRowExpansion(r, m.listRows(row))
	}
	m.addFilter(r, m.testRow(row))
	return row
}

// addOuterMatch is addInnerMatch, but keeps each unmatched row of r once. The result is NULL in such a row.
func (m *matcher) addOuterMatch(r *relation) (row *expression.Node) {
	slot, null := m.guardSlot(m.findSlot()), expression.NewNull(value.Bigint)
	switch {
	case m.lookup.rowLists == nil && len(m.residuals) == 0:
		return slot
	case m.lookup.rowLists == nil:
		return m.Call(expression.Case, m.testRow(slot), slot, null)
	}
	row = m.addRowExpansion(r, m.Call(expression.Case, m.testAnyRow(slot), m.listRows(slot), m.Call(expression.Array, null)))
	if len(m.residuals) > 0 {
		m.addFilter(r, m.Call(expression.Or, m.Call(expression.IsNull, row), m.testRow(row)))
	}
	return row
}

// addRowExpansion repeats each row of r for each element of rows, and returns that element.
func (m *matcher) addRowExpansion(r *relation, rows *expression.Node) *expression.Node {
	expansion := &plan.Expansion{Arrays: []*expression.Node{rows}, ReturnsSubscripts: []bool{false}, InputWidth: r.width}
	r.steps, r.width = append(r.steps, plan.Step{Expand: expansion}), r.width+1
	if m.repeatedKey = m.lookup.repeatedKey; len(m.probes) == 0 {
		m.repeatedKey = ""
	}
	return expression.NewInput(value.Bigint, r.width)
}

// whereClause offers the conjuncts of a WHERE clause to the inner joins of its FROM clause, for which they are part of the condition.
// A key that is only unique under such a conjunct, or that only WHERE names, then finds one row.
type whereClause struct {
	offered []*syntax.Node
	// taken is shared by the clauses of all joins.
	taken map[*syntax.Node]bool
	// enclosing has the conjuncts of outer queries, which no join takes.
	enclosing enclosingWhere
}

func newWhereClause(condition *syntax.Node) whereClause {
	return whereClause{offered: listWrittenConjuncts(condition), taken: map[*syntax.Node]bool{}}
}

func listWrittenConjuncts(condition *syntax.Node) []*syntax.Node {
	switch {
	case condition == nil:
		return nil
	case condition.IsCall(expression.And):
		return slices.Concat(mapSlice(condition.Operands, listWrittenConjuncts)...)
	}
	return []*syntax.Node{condition}
}

func containsWrittenNode(node *syntax.Node, matches func(*syntax.Node) bool) bool {
	return matches(node) || slices.ContainsFunc(node.Operands, func(operand *syntax.Node) bool { return containsWrittenNode(operand, matches) })
}

// passToSide returns the conjuncts that mean the same on one side of clause as on its joined rows.
func (w whereClause) passToSide(clause *syntax.JoinClause, isNullable bool) whereClause {
	isMergedColumn := func(node *syntax.Node) bool {
		return node.IsBareName() && slices.Contains(clause.UsingColumns, node.Name)
	}
	w.offered = slices.DeleteFunc(slices.Clone(w.offered), func(conjunct *syntax.Node) bool { return isNullable || containsWrittenNode(conjunct, isMergedColumn) })
	w.enclosing = w.enclosing.passToSide(clause, isNullable)
	return w
}

// bindOffered binds the conjuncts that are not taken yet, that read only columns of joined, and that cannot fail.
func (b *binder) bindOffered(w whereClause, joined *relation) (written []*syntax.Node, bound []*expression.Node) {
	for _, conjunct := range w.offered {
		if w.taken[conjunct] || !containsColumnReference(conjunct) || containsWrittenNode(conjunct, func(node *syntax.Node) bool {
			return node.Kind == syntax.Subquery || node.Kind == syntax.ColumnReference && b.findColumn(joined, node) == nil
		}) {
			continue
		}
		if condition := (&scope{binder: b, source: joined, clause: "WHERE"}).bindCondition(conjunct); !condition.CanFail() {
			written, bound = append(written, conjunct), append(bound, condition)
		}
	}
	return written, bound
}

// listNullRejectingConjuncts returns the offered and enclosing conjuncts that read only side, the nullable one of an outer join, and that no row without a match
// satisfies. WHERE still has to test them, but they may filter side first, and so bound its times. Its columns are the inputs from firstInput on.
func (b *binder) listNullRejectingConjuncts(w whereClause, joined, side *relation, firstInput int) []*expression.Node {
	_, conjuncts := b.bindOffered(w, joined)
	conjuncts = append(conjuncts, b.bindEnclosing(w.enclosing, joined.columns)...)
	return slices.DeleteFunc(conjuncts, func(conjunct *expression.Node) bool {
		if !readsOnly(conjunct, side, firstInput) || conjunct.HasPlaceholder() || conjunct.IsLocal() {
			return true
		}
		unmatched, err := expression.EvaluateConstantContext(b.ctx, conjunct.ReplaceInputs(func(input *expression.Node) *expression.Node { return expression.NewNull(input.Type) }))
		return err != nil || unmatched == expression.NewBoolean(true).Constant
	})
}

// bindRemaining binds the condition without the conjuncts that joins have taken.
func (s *scope) bindRemaining(w whereClause, condition *syntax.Node) *expression.Node {
	if len(w.taken) == 0 {
		return s.bindCondition(condition)
	}
	var remaining []*expression.Node
	for _, conjunct := range w.offered {
		if bound := s.bindCondition(conjunct); !w.taken[conjunct] { // A name in a taken conjunct may be ambiguous among all joined rows.
			remaining = append(remaining, bound)
		}
	}
	return s.Call(expression.And, remaining...)
}

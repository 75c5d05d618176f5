package sql

import (
	"slices"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/postprocess"
	"github.com/shardstat/shardstat/internal/query/sql/syntax"
)

func (b *binder) bindUnion(branches []syntax.UnionBranch) *relation {
	union, id := b.bindQuery(branches[0].Query), intermediateID{query: branches[0].Query, role: "first branch"}
	for _, branch := range branches[1:] {
		next := b.bindBranch(branch, union)
		if b.Err != nil {
			break
		}
		for index := range union.columns {
			unified := b.Unify(branch.Operator, union.columns[index].node, next.columns[index].node)
			if isIntegerSum(unified[0]) && isIntegerSum(unified[1]) {
				unified[0], unified[1] = unified[0].Operands[0], unified[1].Operands[0]
			}
			union.columns[index].node, next.columns[index].node = unified[0], unified[1]
			union.columns[index].modifiers = union.columns[index].modifiers.intersect(next.columns[index].modifiers)
		}
		if branch.Operator == "UNION" && !branch.IsDistinct {
			union = b.concatenate(b.computeIntermediate(id, union), b.computeIntermediate(id, next))
			b.restoreSumCasts(union)
			continue
		}
		id = intermediateID{query: branch.Query, role: "preceding branch"} // This operator reads all columns of the branches so far.
		if branch.IsDistinct {
			b.maybeRemoveDuplicates(union)
			b.maybeRemoveDuplicates(next)
		}
		if union, next = b.computeRelation(union, 0), b.computeRelation(next, 0); branch.Operator == "UNION" {
			union = b.concatenate(union, next)
		} else {
			union = b.matchRows(union, next, branch)
		}
		if branch.IsDistinct {
			b.addDistinct(union)
		}
		b.restoreSumCasts(union)
	}
	return union
}

// matchRows returns the rows of first that second has, for INTERSECT, or lacks, for EXCEPT. Both are results of computeRelation.
func (b *binder) matchRows(first, second *relation, branch syntax.UnionBranch) *relation {
	if slices.ContainsFunc(slices.Concat(first.origins, second.origins), func(origin timeOrigin) bool { return origin != unrelatedToTime }) {
		b.failExpired()
	}
	index, counts := new(postprocess.RowIndex), map[int]int{}
	for _, row := range second.rows {
		key, _ := b.addDistinctRow(index, first, row)
		counts[key]++
	}
	first.rows = slices.DeleteFunc(slices.Clone(first.rows), func(row []value.Value) bool {
		key, _ := b.addDistinctRow(index, first, row)
		isMatched := counts[key] > 0
		if isMatched && !branch.IsDistinct {
			counts[key]--
		}
		return isMatched == (branch.Operator == "EXCEPT")
	})
	return first
}

// addDistinctRow is index.AddRow for a row of the columns of r. Two rows get one number exactly if they are not distinct.
func (b *binder) addDistinctRow(index *postprocess.RowIndex, r *relation, row []value.Value) (number int, isNew bool) {
	cells := slices.Clone(row)
	for column := range cells {
		if cells[column].Valid {
			cells[column].Key = r.columns[column].node.Type.TrimDisplaySuffix(cells[column].Key)
		}
	}
	if b.Err == nil {
		number, isNew, b.Err = index.AddRow(b.ctx, cells)
	}
	return number, isNew
}

// bindBranch binds a query whose rows are to follow those of earlier.
func (b *binder) bindBranch(branch syntax.UnionBranch, earlier *relation) *relation {
	next := b.bindQuery(branch.Query)
	if len(next.columns) != len(earlier.columns) {
		b.Fail(newInvalidError("each query of %s %w", branch.Operator, ErrUnequalColumnCounts))
		return earlier
	}
	return next
}

// computeRelation returns r as plain rows, without steps.
func (b *binder) computeRelation(r *relation, options planOptions) *relation {
	computed := newRowRelation(r.listColumns(), nil)
	computed.rows, computed.origins = b.materialize(r, options)
	computed.rows = slices.Clip(computed.rows) // The rows of a subquery are shared by all of its uses.
	return computed
}

// concatenate joins two results of computeRelation, or of computeIntermediate with one ID. It may reuse the spare capacity of first.
func (b *binder) concatenate(first, second *relation) *relation {
	whole := newRowRelation(first.listColumns(), append(first.rows, second.rows...))
	whole.sources = first.sources
	b.Fail(postprocess.CheckCellCount(len(whole.rows), whole.width))
	for index := range whole.origins {
		whole.origins[index] = max(first.origins[index], second.origins[index])
	}
	return whole
}

// bindRecursion evaluates WITH RECURSIVE: it repeats the last branch on the rows that its previous run has added.
func (b *binder) bindRecursion(item *syntax.FromItem) *relation {
	last := item.Branches[len(item.Branches)-1]
	start := b.bindUnion(item.Branches[:len(item.Branches)-1])
	b.resolveUnknownColumns(start)
	var seen postprocess.RowIndex
	isRepeated := func(row []value.Value) bool {
		_, isNew := b.addDistinctRow(&seen, start, row)
		return last.IsDistinct && !isNew
	}
	computeNewRows := func(r *relation) *relation {
		computed := b.computeRelation(r, 0)
		computed.rows = slices.DeleteFunc(slices.Clone(computed.rows), isRepeated)
		return computed
	}
	whole := computeNewRows(start)
	defer func(outer *relation) { b.workingTables[item.Recursion] = outer }(b.workingTables[item.Recursion])
	for added, isFirst := whole, true; b.Err == nil && (isFirst || len(added.rows) > 0); isFirst = false {
		b.workingTables[item.Recursion] = added
		closeScope := b.openExpansionScope()
		next := b.bindBranch(last, whole)
		for index, column := range whole.columns {
			next.columns[index].node, next.columns[index].name = b.Coerce(next.columns[index].node, column.node.Type, "a recursive column"), column.name
			whole.columns[index].modifiers = column.modifiers.intersect(next.columns[index].modifiers)
		}
		added = computeNewRows(next)
		closeScope()
		whole = b.concatenate(whole, added)
		b.Fail(postprocess.CheckSize(len(whole.rows), whole.width))
	}
	return whole
}

// bindWorkingTable binds the reference of a recursive query to itself.
func (b *binder) bindWorkingTable(item *syntax.FromItem) *relation {
	added := b.workingTables[item.Recursion]
	if added == nil {
		b.Fail(newInvalidError("the recursive reference to %q must be in the last query of a UNION", item.Name))
		return newSingleRow()
	}
	reference := newRowRelation(added.listColumns(), added.rows)
	reference.origins = added.origins
	return reference
}

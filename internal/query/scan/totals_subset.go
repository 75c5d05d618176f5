package scan

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// rowSubset is the rows that satisfy one condition of a part's filter, if the segment has directories for exactly those.
type rowSubset struct {
	segment.Subset
	rowCount int
	// share estimates the part of these rows that the other conditions keep.
	share float64
	// rejected is the rows that the other conditions remove, which hasFewRejectedRows compares with the whole segment.
	rejected           lazyRows
	hasFewRejectedRows bool
}

// findSubset returns the smallest subset that has all matching rows, or nil.
func (p *totalsPart) findSubset(ctx context.Context, slice segment.Slice) *rowSubset {
	source, conjuncts := slice.Segment, listConjuncts(p.query.rowFilter)
	if p.runs == nil || p.rows.maxCount == 0 {
		return nil
	}
	best, bestIndex := &rowSubset{rowCount: source.CountRows()}, -1
	for index := range conjuncts {
		if stored, rowCount := p.findStoredSubset(ctx, &conjuncts[index]); rowCount > 0 && rowCount < best.rowCount {
			best.Subset, best.rowCount, bestIndex = stored, rowCount, index
		}
	}
	if bestIndex < 0 {
		return nil
	}
	members := compileLeaf(ctx, source, &conjuncts[bestIndex])
	others := compileFilter(ctx, slice, &plan.Predicate{Operator: plan.And, Children: slices.Delete(conjuncts, bestIndex, bestIndex+1)})
	best.share, best.hasFewRejectedRows = float64(others.maxRows)/float64(source.CountRows()), areRejectedRowsFew(source, others.minRows)
	best.rejected = newLazyRows(&rowFilter{source, newConjunction([]condition{members, others.invert().condition}, source.CountRows())})
	return best
}

// findStoredSubset returns a rowCount of 0 unless the rows that satisfy conjunct are a subset with the part's weights.
func (p *totalsPart) findStoredSubset(ctx context.Context, conjunct *plan.Predicate) (_ segment.Subset, rowCount int) {
	if conjunct.Operator != plan.InIntervals {
		return segment.Subset{}, 0
	}
	column := p.rows.segment.GetColumn(conjunct.Column.ID)
	if !p.key.HasSubsets(column) {
		return segment.Subset{}, 0
	}
	codes := listCodeRanges(ctx, column, conjunct.Intervals)
	if len(codes) != 1 || codes[0].Min != codes[0].Max {
		return segment.Subset{}, 0
	}
	stored, isStored := p.key.FindSubset(column, codes[0].Min)
	if !isStored || p.weight != nil && !stored.HasSums(p.weight) {
		return segment.Subset{}, 0
	}
	return stored, column.CountRows(codes[0].Min)
}

// listConjuncts returns a new list of the conditions that filter requires, which is empty for nil.
func listConjuncts(filter *plan.Predicate) (conjuncts []plan.Predicate) {
	if filter == nil {
		return nil
	}
	if filter.Operator != plan.And {
		return []plan.Predicate{*filter}
	}
	for index := range filter.Children {
		conjuncts = append(conjuncts, listConjuncts(&filter.Children[index])...)
	}
	return conjuncts
}

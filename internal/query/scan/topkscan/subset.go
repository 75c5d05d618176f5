package topkscan

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/saturating"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// rowSubset is the rows that satisfy one condition of a part's filter, if the segment has directories for exactly those.
type rowSubset struct {
	// A condition on a column with few values has an element of stored for each. One on the measure or on the key has computed instead.
	stored   []segment.Subset
	computed computedSubset
	rowCount int
	// share estimates the part of these rows that the other conditions keep.
	share float64
	// rejected is the rows that the other conditions remove.
	rejected lazyRows
	// hasExactTotals states that those are few, and that there is one directory, whose weights are totals.
	hasExactTotals bool
}

// findSubset returns the smallest subset that has all matching rows, or nil.
func (p *totalsPart) findSubset(ctx context.Context, slice segment.Slice) *rowSubset {
	source, conjuncts := slice.Segment, plan.ListConjuncts(p.query.rowFilter)
	if p.runs == nil || p.rows.maxCount == 0 {
		return nil
	}
	best, bestIndex := &rowSubset{rowCount: source.CountRows()}, -1
	for index := range conjuncts {
		if found := p.findConjunctSubset(ctx, &conjuncts[index]); found.rowCount > 0 && found.rowCount < best.rowCount {
			best, bestIndex = &found, index
		}
	}
	if bestIndex < 0 {
		return nil
	}
	members := rowfilter.CompileLeaf(ctx, source, &conjuncts[bestIndex])
	others := rowfilter.Compile(ctx, slice, &plan.Predicate{Operator: plan.And, Children: slices.Delete(conjuncts, bestIndex, bestIndex+1)})
	best.share = float64(others.MaxRows) / float64(source.CountRows())
	best.hasExactTotals = areRejectedRowsFew(source, others.MinRows) && len(best.stored) <= 1 && p.getCellKind() != wideCell
	best.rejected = newLazyRows(rowfilter.New(source, []rowfilter.Condition{members, others.Invert().Condition}))
	return best
}

// findConjunctSubset returns a rowCount of 0 unless the segment has directories with the part's weights for the rows that satisfy conjunct.
func (p *totalsPart) findConjunctSubset(ctx context.Context, conjunct *plan.Predicate) (subset rowSubset) {
	if conjunct.Operator != plan.InIntervals {
		return subset
	}
	column := p.rows.segment.GetColumn(conjunct.Column.ID)
	histograms, isMeasure := p.key.OpenHistograms(column)
	isMeasure = isMeasure && (p.weight == nil || p.query.weight == conjunct.Column)
	if !isMeasure && (conjunct.Column != p.query.key || p.weight != nil) {
		subset.stored, subset.rowCount = p.findStoredSubsets(ctx, column, conjunct)
		return subset
	}
	ranges := rowfilter.ListCodeRanges(ctx, column, conjunct.Intervals)
	if len(ranges) != 1 {
		return subset
	}
	codes := ranges[0]
	subset.rowCount = column.CountRowsBelow(int(codes.Max)+1) - column.CountRowsBelow(int(codes.Min))
	if subset.computed = (&keyRangeSubset{p, codes}); isMeasure {
		subset.computed = &measuredSubset{histograms, segment.MeasureQuery{
			MinNumber: uint64(column.GetNumber(codes.Min)), MaxNumber: uint64(column.GetNumber(codes.Max)), IsSum: p.weight != nil,
		}}
	}
	return subset
}

// findStoredSubsets returns a rowCount of 0 unless each value of column that satisfies conjunct has a subset with the part's weights.
func (p *totalsPart) findStoredSubsets(ctx context.Context, column *segment.Column, conjunct *plan.Predicate) (subsets []segment.Subset, rowCount int) {
	if !p.key.HasSubsets(column) {
		return nil, 0
	}
	for _, codes := range rowfilter.ListCodeRanges(ctx, column, conjunct.Intervals) {
		for code := codes.Min; code <= codes.Max; code++ {
			stored, isStored := p.key.FindSubset(column, code)
			if !isStored || p.weight != nil && !stored.HasSums(p.weight) {
				return nil, 0
			}
			subsets, rowCount = append(subsets, stored), rowCount+column.CountRows(code)
		}
	}
	// The directory of the whole segment bounds most of its rows as well as a merged one does.
	if len(subsets) > 1 && rowCount > p.rows.segment.CountRows()/2 {
		return nil, 0
	}
	return subsets, rowCount
}

// readStoredDirectory is for a subset that is not computed. If there are several stored subsets, their weights are only bounds.
func (s *rowSubset) readStoredDirectory(isSum bool) directory {
	read := segment.Subset.ReadCounts
	if isSum {
		read = segment.Subset.ReadSums
	}
	keys := directory{Directory: read(s.stored[0]), subset: s, isExact: s.hasExactTotals}
	for _, other := range s.stored[1:] {
		keys.Directory = addDirectories(&keys, &directory{Directory: read(other)})
	}
	return keys
}

// addDirectories bounds the keys of two disjoint sets of rows. A key that one of them does not list counts with its residual there.
func addDirectories(left, right *directory) segment.Directory {
	capacity := len(left.Digests) + len(right.Digests)
	sum := segment.Directory{
		Digests: make([]segment.Digest, 0, capacity), Sums: make([]uint64, 0, capacity), Residual: saturating.Add(left.Residual, right.Residual),
	}
	for leftIndex, rightIndex := 0, 0; leftIndex+rightIndex < capacity; {
		var digest segment.Digest
		leftCode, rightCode, leftWeight, rightWeight := left.getCode(leftIndex), right.getCode(rightIndex), left.Residual, right.Residual
		if leftCode <= rightCode {
			digest, leftWeight, leftIndex = left.Digests[leftIndex], left.getWeight(leftIndex), leftIndex+1
		}
		if rightCode <= leftCode {
			digest, rightWeight, rightIndex = right.Digests[rightIndex], right.getWeight(rightIndex), rightIndex+1
		}
		sum.Digests, sum.Sums = append(sum.Digests, digest), append(sum.Sums, saturating.Add(leftWeight, rightWeight))
	}
	return sum
}

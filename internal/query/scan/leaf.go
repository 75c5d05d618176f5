package scan

import (
	"context"
	"slices"
	"sort"
	"sync"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// maxMatchRanges is the number of code ranges above which a set of codes is faster to test.
const maxMatchRanges = 4

// compileLeaf turns a predicate on one column into a condition on its codes.
func compileLeaf(ctx context.Context, source *segment.Segment, predicate *plan.Predicate) condition {
	column := source.GetColumn(predicate.Column.ID)
	switch predicate.Operator {
	case plan.IsNull:
		return newRangeCondition(source, column, codeRanges{column.GetNullRange()}, column.NullCount)
	case plan.Like, plan.NotLike:
		return condition{matcher: newPatternMatcher(column, predicate), cost: patternCost, maxRows: source.CountRows() - column.NullCount}
	}
	ranges, rowCount := listCodeRanges(ctx, column, predicate.Intervals), 0
	for _, bounds := range ranges {
		rowCount += column.CountRowsBelow(int(bounds.Max)+1) - column.CountRowsBelow(int(bounds.Min))
	}
	return newRangeCondition(source, column, ranges, rowCount)
}

// codeRanges is a set of codes, as ascending ranges that are neither adjacent nor overlapping.
type codeRanges []bitpack.Range

func listCodeRanges(ctx context.Context, column *segment.Column, intervals []plan.Interval) (ranges codeRanges) {
	const intervalsPerYield = 512
	for index, interval := range intervals {
		if (index+1)%intervalsPerYield == 0 {
			_ = cpu.Yield(ctx) // A filter may outlive ctx, so it is always compiled whole.
		}
		switch codes, last := findInterval(column, interval), len(ranges)-1; {
		case codes.start >= codes.end:
		case last >= 0 && int(ranges[last].Max)+1 == codes.start:
			ranges[last].Max = uint32(codes.end - 1)
		default:
			ranges = append(ranges, bitpack.Range{Min: uint32(codes.start), Max: uint32(codes.end - 1)})
		}
	}
	return ranges
}

func findInterval(column *segment.Column, interval plan.Interval) codeInterval {
	codes := codeInterval{end: column.DistinctCount}
	if interval.Start != "" {
		codes.start, _ = column.FindCode(interval.Start)
	}
	if interval.End != "" {
		codes.end, _ = column.FindCode(interval.End)
	}
	return codes
}

// classifyCodes tells how many of the codes in bounds are in the set.
func (r codeRanges) classifyCodes(bounds bitpack.Range) coverage {
	switch index := sort.Search(len(r), func(index int) bool { return r[index].Max >= bounds.Min }); {
	case index == len(r) || r[index].Min > bounds.Max:
		return matchesNone
	case r[index].Min <= bounds.Min && r[index].Max >= bounds.Max:
		return matchesAll
	}
	return matchesSome
}

// newRangeCondition returns the condition of ranges, which rowCount rows satisfy.
func newRangeCondition(source *segment.Segment, column *segment.Column, ranges codeRanges, rowCount int) condition {
	result, byCodes := condition{cost: rangeCost, minRows: rowCount, maxRows: rowCount}, &rangeMatcher{column: column, codes: &column.Codes, ranges: ranges}
	switch {
	case rowCount == 0:
		return condition{matcher: disjunction{}}
	case rowCount == source.CountRows():
		return newConjunction(nil, rowCount)
	case len(ranges) > maxMatchRanges:
		result.cost = lookupCost
	case column.GetID() == source.GetTimeColumn():
		if late := newLateRowMatcher(source, column, ranges); late != nil {
			result.matcher, result.cost = late, indexCost
			return result
		}
	case column.GetID() == source.GetKeyColumn():
		if runs := source.OpenRuns(); runs != nil && len(ranges) == 1 && ranges[0].Max < column.GetNullCode() {
			result.matcher = &keyRangeMatcher{byCodes: byCodes, runs: runs, rowCount: rowCount}
			return result
		}
	case column.GetID() == source.GetClusterColumn():
		// Rows are sorted by this column, so bounds decide nearly all of its blocks.
		result.cost = indexCost
	}
	result.matcher = byCodes
	return result
}

// rangeMatcher matches the rows whose code in column is in ranges.
type rangeMatcher struct {
	column *segment.Column
	// codes are those of column, or their copy for the late rows.
	codes  *segment.Array
	ranges codeRanges
	// set replaces more than maxMatchRanges ranges. It is built when the first row is tested.
	set     bitpack.Set
	setOnce sync.Once
}

func (m *rangeMatcher) classifyPage(pageIndex int) coverage {
	return m.ranges.classifyCodes(m.codes.GetPageBounds(pageIndex))
}

func (m *rangeMatcher) prefetchPages(pageIndexes []int) {
	m.codes.PrefetchPages(slices.DeleteFunc(slices.Clone(pageIndexes), func(pageIndex int) bool {
		return m.classifyPage(pageIndex) != matchesSome
	}))
}

func (m *rangeMatcher) matchBlocks(firstBlock int, masks []bitpack.Mask) {
	pageIndex, offset := firstBlock/segment.PageBlocks, firstBlock%segment.PageBlocks
	if known := m.classifyPage(pageIndex); known != matchesSome {
		if known == matchesNone {
			clear(masks)
		}
		return
	}
	switch page := m.codes.ReadPage(pageIndex); {
	case len(m.ranges) == 1:
		page.MatchBlocks(offset, m.ranges[0], masks)
	case len(m.ranges) <= maxMatchRanges:
		var buffer, union [segment.PageBlocks]bitpack.Mask
		for _, bounds := range m.ranges {
			page.MatchBlocks(offset, bounds, append(buffer[:0], masks...))
			for index := range masks {
				union[index].Add(&buffer[index])
			}
		}
		copy(masks, union[:])
	default:
		m.matchSet(&page, offset, masks)
	}
}

func (m *rangeMatcher) matchSet(page *bitpack.Array, offset int, masks []bitpack.Mask) {
	m.setOnce.Do(func() {
		m.set = make(bitpack.Set, bitpack.CountSetWords(m.column.DistinctCount+1))
		for _, bounds := range m.ranges {
			m.set.AddRange(bounds)
		}
	})
	for index := range masks {
		block := page.Blocks[offset+index]
		switch known := m.ranges.classifyCodes(bitpack.Range{Min: block.Min, Max: block.Max}); known {
		case matchesNone:
			masks[index] = bitpack.Mask{}
		case matchesSome:
			page.MatchSet(offset+index, m.set, &masks[index])
		}
	}
}

package rowfilter

import (
	"context"
	"slices"
	"sort"
	"sync"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// maxMatchRanges is the number of code ranges above which a set of codes is faster to test.
const maxMatchRanges = 4

// CompileLeaf turns a predicate on one column into a condition on its codes.
func CompileLeaf(ctx context.Context, source *segment.Segment, predicate *plan.Predicate) Condition {
	column := source.GetColumn(predicate.Column.ID)
	switch predicate.Operator {
	case plan.IsNull:
		return newRangeCondition(source, column, CodeRanges{column.GetNullRange()}, column.NullCount)
	case plan.Like, plan.NotLike:
		return Condition{Matcher: NewPatternMatcher(column, predicate), Cost: PatternCost, MaxRows: source.CountRows() - column.NullCount}
	}
	ranges, rowCount := ListCodeRanges(ctx, column, predicate.Intervals), 0
	for _, bounds := range ranges {
		rowCount += column.CountRowsBelow(int(bounds.Max)+1) - column.CountRowsBelow(int(bounds.Min))
	}
	return newRangeCondition(source, column, ranges, rowCount)
}

// CodeRanges is a set of codes, as ascending ranges that are neither adjacent nor overlapping.
type CodeRanges []bitpack.Range

// ListCodeRanges returns the codes of the values of column that lie in intervals, which must be ascending and disjoint.
func ListCodeRanges(ctx context.Context, column *segment.Column, intervals []plan.Interval) (ranges CodeRanges) {
	const intervalsPerYield = 512
	findInterval := newIntervalFinder(column, len(intervals))
	for index, interval := range intervals {
		if (index+1)%intervalsPerYield == 0 {
			_ = cpu.Yield(ctx) // A filter may outlive ctx, so it is always compiled whole.
		}
		switch codes, last := findInterval(interval), len(ranges)-1; {
		case codes.Start >= codes.End:
		case last >= 0 && int(ranges[last].Max)+1 == codes.Start:
			ranges[last].Max = uint32(codes.End - 1)
		default:
			ranges = append(ranges, bitpack.Range{Min: uint32(codes.Start), Max: uint32(codes.End - 1)})
		}
	}
	return ranges
}

// newIntervalFinder returns FindInterval for intervalCount ascending intervals. If they are many, as the keys of a lookup
// are, it reads a dictionary of texts once in its order, because each search would decode a block of it from the start.
func newIntervalFinder(column *segment.Column, intervalCount int) func(plan.Interval) CodeInterval {
	const readsPerSearch = 32
	if !column.IsText() || intervalCount*readsPerSearch < column.DistinctCount {
		return func(interval plan.Interval) CodeInterval { return FindInterval(column, interval) }
	}
	texts, code := column.NewTextReader(), 0
	var current []byte
	advanceTo := func(key value.Key) int {
		for ; code < column.DistinctCount; code, current = code+1, nil {
			if current == nil {
				current = texts.ReadText(uint32(code))
			}
			if string(current) >= string(key) {
				break
			}
		}
		return code
	}
	return func(interval plan.Interval) CodeInterval {
		if interval.End == "" {
			return CodeInterval{Start: advanceTo(interval.Start), End: column.DistinctCount}
		}
		return CodeInterval{Start: advanceTo(interval.Start), End: advanceTo(interval.End)}
	}
}

// FindInterval returns the codes of the values of column that lie in interval.
func FindInterval(column *segment.Column, interval plan.Interval) CodeInterval {
	codes := CodeInterval{End: column.DistinctCount}
	if interval.Start != "" {
		codes.Start, _ = column.FindCode(interval.Start)
	}
	if interval.End != "" {
		codes.End, _ = column.FindCode(interval.End)
	}
	return codes
}

// classifyCodes tells how many of the codes in bounds are in the set.
func (r CodeRanges) classifyCodes(bounds bitpack.Range) Coverage {
	switch index := sort.Search(len(r), func(index int) bool { return r[index].Max >= bounds.Min }); {
	case index == len(r) || r[index].Min > bounds.Max:
		return MatchesNone
	case r[index].Min <= bounds.Min && r[index].Max >= bounds.Max:
		return MatchesAll
	}
	return matchesSome
}

// newRangeCondition returns the condition of ranges, which rowCount rows satisfy.
func newRangeCondition(source *segment.Segment, column *segment.Column, ranges CodeRanges, rowCount int) Condition {
	result, byCodes := Condition{Cost: rangeCost, MinRows: rowCount, MaxRows: rowCount}, &RangeMatcher{Column: column, Codes: &column.Codes, Ranges: ranges}
	switch {
	case rowCount == 0:
		return Condition{Matcher: disjunction{}}
	case rowCount == source.CountRows():
		return NewConjunction(nil, rowCount)
	case len(ranges) > maxMatchRanges:
		result.Cost = lookupCost
	case column.GetID() == source.GetTimeColumn():
		if late := newLateRowMatcher(source, column, ranges); late != nil {
			result.Matcher, result.Cost = late, indexCost
			return result
		}
	case column.GetID() == source.GetKeyColumn():
		if runs := source.OpenRuns(); runs != nil && len(ranges) == 1 && ranges[0].Max < column.GetNullCode() {
			result.Matcher = &keyRangeMatcher{byCodes: byCodes, runs: runs, rowCount: rowCount}
			return result
		}
	case column.GetID() == source.GetClusterColumn():
		// Rows are sorted by this column, so bounds decide nearly all of its blocks.
		result.Cost = indexCost
	}
	result.Matcher = byCodes
	return result
}

// RangeMatcher matches the rows whose code in Column is in Ranges.
type RangeMatcher struct {
	Column *segment.Column
	// Codes is either the array of Column, or a copy of it for the late rows or in rank order.
	Codes  *segment.Array
	Ranges CodeRanges
	// set replaces more than maxMatchRanges ranges. It is built when the first row is tested.
	set     bitpack.Set
	setOnce sync.Once
}

// ClassifyPage implements Matcher.
func (m *RangeMatcher) ClassifyPage(pageIndex int) Coverage {
	return m.Ranges.classifyCodes(m.Codes.GetPageBounds(pageIndex))
}

// PrefetchPages implements Matcher.
func (m *RangeMatcher) PrefetchPages(pageIndexes []int) {
	m.Codes.PrefetchPages(slices.DeleteFunc(slices.Clone(pageIndexes), func(pageIndex int) bool {
		return m.ClassifyPage(pageIndex) != matchesSome
	}))
}

// MatchBlocks implements Matcher.
func (m *RangeMatcher) MatchBlocks(firstBlock int, masks []bitpack.Mask) {
	pageIndex, offset := firstBlock/segment.PageBlocks, firstBlock%segment.PageBlocks
	if known := m.ClassifyPage(pageIndex); known != matchesSome {
		if known == MatchesNone {
			clear(masks)
		}
		return
	}
	switch page := m.Codes.ReadPage(pageIndex); {
	case len(m.Ranges) == 1:
		page.MatchBlocks(offset, m.Ranges[0], masks)
	case len(m.Ranges) <= maxMatchRanges:
		var buffer, union [segment.PageBlocks]bitpack.Mask
		for _, bounds := range m.Ranges {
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

func (m *RangeMatcher) matchSet(page *bitpack.Array, offset int, masks []bitpack.Mask) {
	m.setOnce.Do(func() {
		m.set = make(bitpack.Set, bitpack.CountSetWords(m.Column.DistinctCount+1))
		for _, bounds := range m.Ranges {
			m.set.AddRange(bounds)
		}
	})
	for index := range masks {
		block := page.Blocks[offset+index]
		switch known := m.Ranges.classifyCodes(bitpack.Range{Min: block.Min, Max: block.Max}); known {
		case MatchesNone:
			masks[index] = bitpack.Mask{}
		case matchesSome:
			page.MatchSet(offset+index, m.set, &masks[index])
		}
	}
}

package aggregatescan

import (
	"math/bits"

	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan/grouping"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
)

// filteredAccumulator passes only the rows that match a FILTER clause to the accumulators of another aggregation.
type filteredAccumulator struct {
	*Aggregation
	rows      *rowfilter.Selection
	spanIndex int
	current   grouping.BlockRows
}

// addFilteredOutput adds an aggregate of a streamed column, in the rows that match the column's Filter.
func (s *streamer) addFilteredOutput(a *Aggregation, rows *rowfilter.Selection, column *plan.DerivedColumn, function plan.Function) aggregateOutput {
	filter, releaseMatchers := rowfilter.CompileReserved(s.ctx, rows.Segment.SliceAll(), column.Filter)
	defer releaseMatchers()
	matches := filter.Refine(s.ctx, rows)
	if matches.RowCount == rows.RowCount {
		matches.Release()
		return s.addOutput(a, rows, column, function)
	}
	added := &filteredAccumulator{Aggregation: newAggregation(matches, a.Grouping, nil, nil), rows: matches}
	added.current.SegmentRowCount, a.accumulators = rows.Segment.CountRows(), append(a.accumulators, added)
	return s.addOutput(added.Aggregation, matches, column, function)
}

func (*filteredAccumulator) maybeAddSegment(int) bool { return false }

// seekBlock reports whether the block has a matching row, and sets f.current to those.
func (f *filteredAccumulator) seekBlock(block int) bool {
	spans := f.rows.Spans
	if f.spanIndex < len(spans) && int(spans[f.spanIndex].EndBlock) <= block {
		f.spanIndex++
	}
	if f.spanIndex = f.rows.FindSpan(block, f.spanIndex); f.spanIndex == len(spans) || int(spans[f.spanIndex].StartBlock) > block {
		return false
	}
	f.current.Block, f.current.Mask = block, &spans[f.spanIndex].Mask
	return true
}

func (f *filteredAccumulator) addToGroup(rows *grouping.BlockRows, group uint32) {
	if f.seekBlock(rows.Block) {
		for _, each := range f.accumulators {
			each.addToGroup(&f.current, group)
		}
	}
}

func (f *filteredAccumulator) addToGroups(rows *grouping.BlockRows, groups []uint32) {
	if !f.seekBlock(rows.Block) {
		return
	}
	kept, count := &f.current.Groups, 0
	for wordIndex, selected := range rows.Mask {
		for word := f.current.Mask[wordIndex]; word != 0; word &= word - 1 {
			kept[count] = groups[bits.OnesCount64(selected&(word&-word-1))]
			count++
		}
		groups = groups[bits.OnesCount64(selected):]
	}
	for _, each := range f.accumulators {
		each.addToGroups(&f.current, kept[:count])
	}
}

func (f *filteredAccumulator) release() {
	f.Release()
	f.rows.Release()
}

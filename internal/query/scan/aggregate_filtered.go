package scan

import (
	"math/bits"

	"github.com/shardstat/shardstat/internal/query/plan"
)

// filteredAccumulator passes only the rows that match a FILTER clause to the accumulators of another aggregation.
type filteredAccumulator struct {
	*aggregation
	rows      *selection
	spanIndex int
	current   blockRows
}

// addFilteredOutput adds an aggregate of a streamed column, in the rows that match the column's Filter.
func (s *streamer) addFilteredOutput(a *aggregation, rows *selection, column *plan.DerivedColumn, function plan.Function) aggregateOutput {
	matches := compileFilter(s.ctx, rows.segment.SliceAll(), column.Filter).refine(s.ctx, rows)
	if matches.rowCount == rows.rowCount {
		matches.release()
		return s.addOutput(a, rows, column, function)
	}
	added := &filteredAccumulator{aggregation: newAggregation(matches, a.grouping, nil, nil), rows: matches}
	added.current.segmentRowCount, a.accumulators = rows.segment.CountRows(), append(a.accumulators, added)
	return s.addOutput(added.aggregation, matches, column, function)
}

func (*filteredAccumulator) maybeAddSegment(int) bool { return false }

// seekBlock reports whether the block has a matching row, and sets f.current to those.
func (f *filteredAccumulator) seekBlock(block int) bool {
	spans := f.rows.spans
	if f.spanIndex < len(spans) && int(spans[f.spanIndex].endBlock) <= block {
		f.spanIndex++
	}
	if f.spanIndex = f.rows.findSpan(block, f.spanIndex); f.spanIndex == len(spans) || int(spans[f.spanIndex].startBlock) > block {
		return false
	}
	f.current.block, f.current.mask = block, &spans[f.spanIndex].mask
	return true
}

func (f *filteredAccumulator) addToGroup(rows *blockRows, group uint32) {
	if f.seekBlock(rows.block) {
		for _, each := range f.accumulators {
			each.addToGroup(&f.current, group)
		}
	}
}

func (f *filteredAccumulator) addToGroups(rows *blockRows, groups []uint32) {
	if !f.seekBlock(rows.block) {
		return
	}
	kept, count := &f.current.groups, 0
	for wordIndex, selected := range rows.mask {
		for word := f.current.mask[wordIndex]; word != 0; word &= word - 1 {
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
	f.aggregation.release()
	f.rows.release()
}

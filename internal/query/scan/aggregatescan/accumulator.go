package aggregatescan

import (
	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/query/scan/grouping"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// accumulator computes one aggregate for every group of one selection.
type accumulator interface {
	// maybeAddSegment adds a whole segment of rowCount rows to group 0, if its indexes suffice.
	maybeAddSegment(rowCount int) bool
	addToGroup(rows *grouping.BlockRows, group uint32)
	// addToGroups adds the i-th of rows to groups[i].
	addToGroups(rows *grouping.BlockRows, groups []uint32)
	release()
}

// evaluatingAccumulator is an accumulator of an expression.
type evaluatingAccumulator interface {
	// finish must follow the last row. It returns an error of the expression, if there was one.
	finish() error
}

// aggregateOutput is the results of one aggregate, once its accumulator has seen all rows.
type aggregateOutput interface {
	addToState(group int, state *aggregate.State)
}

// addToEachRow is addToGroup for an accumulator that gains nothing from a block with one group.
func addToEachRow(target accumulator, rows *grouping.BlockRows, group uint32) {
	groups := rows.Groups[:rows.Mask.Count()]
	grouping.FillGroups(groups, group)
	target.addToGroups(rows, groups)
}

// countAccumulator counts the rows in which column is not NULL, or all rows if column is nil.
type countAccumulator struct {
	column *segment.Column
	counts []uint32
}

func newCountAccumulator(column *segment.Column, groupLimit int) *countAccumulator {
	return &countAccumulator{column: column, counts: bufferpool.GetZeroed[uint32](groupLimit)}
}

func (a *countAccumulator) maybeAddSegment(rowCount int) bool {
	if a.column != nil {
		rowCount -= a.column.NullCount
	}
	a.counts[0] += uint32(rowCount)
	return true
}

func (a *countAccumulator) addToGroup(rows *grouping.BlockRows, group uint32) {
	count := rows.Mask.Count()
	if a.column != nil {
		nulls := *rows.Mask
		a.column.Codes.Match(rows.Block, a.column.GetNullRange(), &nulls)
		count -= nulls.Count()
	}
	a.counts[group] += uint32(count)
}

func (a *countAccumulator) addToGroups(rows *grouping.BlockRows, groups []uint32) {
	counts := a.counts
	if a.column == nil && len(counts) <= maxLaneGroups {
		groups = countInLanes(counts, groups)
	}
	if a.column == nil {
		for _, group := range groups {
			counts[group]++
		}
		return
	}
	a.addCodes(rows.ReadCodes(a.column), groups)
}

const maxLaneGroups = 32

// countInLanes counts the groups of one block, and returns the last few, which it has left out. With few groups
// most increments would wait for the previous one, so adjacent rows use separate counters.
func countInLanes(counts, groups []uint32) (remaining []uint32) {
	var lanes [maxLaneGroups][4]uint8
	for ; len(groups) >= 4; groups = groups[4:] {
		lanes[groups[0]%maxLaneGroups][0]++
		lanes[groups[1]%maxLaneGroups][1]++
		lanes[groups[2]%maxLaneGroups][2]++
		lanes[groups[3]%maxLaneGroups][3]++
	}
	for group, lane := range lanes[:len(counts)] {
		counts[group] += uint32(lane[0]) + uint32(lane[1]) + uint32(lane[2]) + uint32(lane[3])
	}
	return groups
}

func (a *countAccumulator) addToState(group int, state *aggregate.State) {
	state.AddCount(uint64(a.counts[group]))
}

func (a *countAccumulator) release() { bufferpool.Put(a.counts) }

// sumAccumulator sums a bigint column.
type sumAccumulator struct {
	scan.NumberReader
	sums []value.Int128
	// valueCounts tells a sum of 0 from NULL.
	valueCounts *countAccumulator
}

func newSumAccumulator(rows *rowfilter.Selection, column *segment.Column, valueCounts *countAccumulator) *sumAccumulator {
	return &sumAccumulator{scan.NewNumberReader(column, rows.CountDecodedRows()), bufferpool.GetZeroed[value.Int128](len(valueCounts.counts)), valueCounts}
}

func (a *sumAccumulator) maybeAddSegment(int) bool {
	a.sums[0] = a.Column.Sum
	return true
}

// addToGroup decodes the selected rows or the unselected ones, whichever are fewer.
func (a *sumAccumulator) addToGroup(rows *grouping.BlockRows, group uint32) {
	var sum value.Int128
	switch count := rows.Mask.Count(); {
	case count == bitpack.BlockSize:
		sum = a.Column.GetBlockSum(rows.Block)
	case count > bitpack.BlockSize/2:
		unselected := bitpack.NewMask(rows.SegmentRowCount - rows.Block*bitpack.BlockSize)
		unselected.Remove(rows.Mask)
		excess := scan.SumNumbers(a.ReadNumbers(rows.Codes.ReadCodes(a.Column, rows.Block, &unselected)))
		sum = a.Column.GetBlockSum(rows.Block).Subtract(excess)
	default:
		sum = scan.SumNumbers(a.ReadNumbers(rows.ReadCodes(a.Column)))
	}
	a.sums[group] = a.sums[group].Add(sum)
}

func (a *sumAccumulator) addToGroups(rows *grouping.BlockRows, groups []uint32) {
	sums := a.sums
	for index, number := range a.ReadNumbers(rows.ReadCodes(a.Column))[:len(groups)] {
		sum := &sums[groups[index]]
		*sum = sum.Add(value.NewInt128(number))
	}
}

func (a *sumAccumulator) addToState(group int, state *aggregate.State) {
	if a.valueCounts.counts[group] > 0 {
		state.AddSum(a.sums[group])
	}
}

func (a *sumAccumulator) release() { bufferpool.Put(a.sums) }

// doubleAccumulator sums a double precision column.
type doubleAccumulator struct {
	scan.NumberReader
	sums *aggregate.DoubleSums
	// valueCounts tells a sum of 0 from NULL.
	valueCounts *countAccumulator
}

func newDoubleAccumulator(column *segment.Column, valueCounts *countAccumulator) *doubleAccumulator {
	return &doubleAccumulator{scan.NewNumberReader(column, 0), aggregate.NewDoubleSums(len(valueCounts.counts)), valueCounts}
}

func (a *doubleAccumulator) maybeAddSegment(int) bool { return false }

func (a *doubleAccumulator) addToGroup(rows *grouping.BlockRows, group uint32) {
	addToEachRow(a, rows, group)
}

func (a *doubleAccumulator) addToGroups(rows *grouping.BlockRows, groups []uint32) {
	a.sums.AddNumbers(groups, a.ReadNumbers(rows.ReadCodes(a.Column)))
}

func (a *doubleAccumulator) addToState(group int, state *aggregate.State) {
	if a.valueCounts.counts[group] > 0 {
		a.sums.AddToState(group, state)
	}
}

func (*doubleAccumulator) release() {}

// extremeAccumulator finds the minimum or the maximum.
type extremeAccumulator struct {
	scan.NumberReader
	function plan.Function
	// inversion turns a code into a score, of which the highest is the best, and back.
	inversion int64
	extremes  []extreme
}

type extreme struct {
	score int64
	isSet bool
}

func (e *extreme) addScore(score int64) {
	if !e.isSet || score > e.score {
		*e = extreme{score, true}
	}
}

func newExtremeAccumulator(column *segment.Column, function plan.Function, groupLimit int) *extremeAccumulator {
	a := &extremeAccumulator{NumberReader: scan.NewNumberReader(column, 0), function: function, extremes: bufferpool.GetZeroed[extreme](groupLimit)}
	if function == plan.Min {
		a.inversion = -1
	}
	return a
}

func (a *extremeAccumulator) computeScore(code uint32) int64 {
	return int64(code) ^ a.inversion
}

func (a *extremeAccumulator) maybeAddSegment(int) bool {
	if count := a.Column.DistinctCount; count > 0 {
		a.extremes[0].addScore(max(a.computeScore(0), a.computeScore(uint32(count-1))))
	}
	return true
}

func (a *extremeAccumulator) addToGroup(rows *grouping.BlockRows, group uint32) {
	best, nullCode := &a.extremes[group], a.Column.GetNullCode()
	if bounds := a.Column.Codes.GetBlock(rows.Block); bounds.Max != nullCode {
		reachable := max(a.computeScore(bounds.Min), a.computeScore(bounds.Max))
		if rows.Mask.IsFull() {
			best.addScore(reachable)
		}
		if best.isSet && best.score >= reachable {
			return
		}
	}
	for _, code := range rows.ReadCodes(a.Column) {
		if code != nullCode {
			best.addScore(a.computeScore(code))
		}
	}
}

func (a *extremeAccumulator) addToGroups(rows *grouping.BlockRows, groups []uint32) {
	for index, code := range rows.ReadCodes(a.Column) {
		if code != a.Column.GetNullCode() {
			a.extremes[groups[index]].addScore(a.computeScore(code))
		}
	}
}

func (a *extremeAccumulator) addToState(group int, state *aggregate.State) {
	best := a.extremes[group]
	if code := uint32(best.score ^ a.inversion); best.isSet && a.Column.IsText() {
		state.AddExtreme(a.function, a.Column.GetKey(code))
	} else if best.isSet {
		state.AddExtreme(a.function, value.NewIntKey(a.ReadNumbers([]uint32{code})[0]))
	}
}

func (a *extremeAccumulator) release() { bufferpool.Put(a.extremes) }

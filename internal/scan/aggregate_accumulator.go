package scan

import (
	"github.com/shardstat/shardstat/internal/aggregate"
	"github.com/shardstat/shardstat/internal/bitpack"
	"github.com/shardstat/shardstat/internal/plan"
	"github.com/shardstat/shardstat/internal/segment"
	"github.com/shardstat/shardstat/internal/value"
)

// accumulator computes one aggregate for every group of one selection.
type accumulator interface {
	// maybeAddSegment adds a whole segment of rowCount rows to group 0, if its indexes suffice.
	maybeAddSegment(rowCount int) bool
	addToGroup(rows *blockRows, group uint32)
	// addToGroups adds the i-th of rows to groups[i].
	addToGroups(rows *blockRows, groups []uint32)
	addToState(group int, state *aggregate.State)
	release()
}

// countAccumulator counts the rows in which column is not NULL, or all rows if column is nil.
type countAccumulator struct {
	column *segment.Column
	counts []uint32
}

func newCountAccumulator(column *segment.Column, groupLimit int) *countAccumulator {
	return &countAccumulator{column: column, counts: getZeroedBuffer[uint32](groupLimit)}
}

func (a *countAccumulator) maybeAddSegment(rowCount int) bool {
	if a.column != nil {
		rowCount -= a.column.NullCount
	}
	a.counts[0] += uint32(rowCount)
	return true
}

func (a *countAccumulator) addToGroup(rows *blockRows, group uint32) {
	count := rows.mask.Count()
	if a.column != nil {
		nulls := *rows.mask
		a.column.Codes.Match(rows.block, a.column.GetNullRange(), &nulls)
		count -= nulls.Count()
	}
	a.counts[group] += uint32(count)
}

func (a *countAccumulator) addToGroups(rows *blockRows, groups []uint32) {
	counts := a.counts
	if a.column == nil {
		for _, group := range groups {
			counts[group]++
		}
		return
	}
	nullCode := a.column.GetNullCode()
	for index, code := range rows.readCodes(a.column) {
		counts[groups[index]] += (code - nullCode) >> 31 // 1 for every code below nullCode.
	}
}

func (a *countAccumulator) addToState(group int, state *aggregate.State) {
	state.AddCount(uint64(a.counts[group]))
}

func (a *countAccumulator) release() { putBuffer(a.counts) }

// sumAccumulator sums a bigint column.
type sumAccumulator struct {
	numberReader
	sums []value.Int128
	// valueCounts tells a sum of 0 from NULL.
	valueCounts *countAccumulator
}

func newSumAccumulator(rows *selection, column *segment.Column, valueCounts *countAccumulator) *sumAccumulator {
	useCount := 0
	for index := range rows.spans {
		count := rows.spans[index].mask.Count()
		useCount += min(count, bitpack.BlockSize-count)
	}
	return &sumAccumulator{newNumberReader(column, useCount), getZeroedBuffer[value.Int128](len(valueCounts.counts)), valueCounts}
}

func (a *sumAccumulator) maybeAddSegment(int) bool {
	a.sums[0] = a.column.Sum
	return true
}

// addToGroup decodes the selected rows or the unselected ones, whichever are fewer.
func (a *sumAccumulator) addToGroup(rows *blockRows, group uint32) {
	var sum value.Int128
	switch count := rows.mask.Count(); {
	case count == bitpack.BlockSize:
		sum = a.column.GetBlockSum(rows.block)
	case count > bitpack.BlockSize/2:
		unselected := bitpack.NewMask(rows.segmentRowCount - rows.block*bitpack.BlockSize)
		unselected.Remove(rows.mask)
		excess := sumNumbers(a.readNumbers(rows.codes.readCodes(a.column, rows.block, &unselected)))
		sum = a.column.GetBlockSum(rows.block).Subtract(excess)
	default:
		sum = sumNumbers(a.readNumbers(rows.readCodes(a.column)))
	}
	a.sums[group] = a.sums[group].Add(sum)
}

// sumNumbers adds the halves of one block's numbers apart, so that no addition needs a carry.
func sumNumbers(numbers []int64) value.Int128 {
	var high, low int64
	for _, number := range numbers {
		high, low = high+number>>32, low+int64(uint32(number))
	}
	return value.Int128{High: high >> 32, Low: uint64(high) << 32}.Add(value.NewInt128(low))
}

func (a *sumAccumulator) addToGroups(rows *blockRows, groups []uint32) {
	sums := a.sums
	for index, number := range a.readNumbers(rows.readCodes(a.column))[:len(groups)] {
		sum := &sums[groups[index]]
		*sum = sum.Add(value.NewInt128(number))
	}
}

func (a *sumAccumulator) addToState(group int, state *aggregate.State) {
	if a.valueCounts.counts[group] > 0 {
		state.AddSum(a.sums[group])
	}
}

func (a *sumAccumulator) release() {
	putBuffer(a.sums)
	a.numberReader.release()
}

// doubleAccumulator sums a double precision column.
type doubleAccumulator struct {
	numberReader
	states []aggregate.State
}

func newDoubleAccumulator(column *segment.Column, groupLimit int) *doubleAccumulator {
	return &doubleAccumulator{newNumberReader(column, 0), make([]aggregate.State, groupLimit)}
}

func (a *doubleAccumulator) maybeAddSegment(int) bool { return false }

func (a *doubleAccumulator) addToGroup(rows *blockRows, group uint32) {
	var buffer codeBuffer
	groups := buffer[:rows.mask.Count()]
	fillGroups(groups, group)
	a.addToGroups(rows, groups)
}

func (a *doubleAccumulator) addToGroups(rows *blockRows, groups []uint32) {
	for index, number := range a.readNumbers(rows.readCodes(a.column)) {
		if rows.codes[index] != a.column.GetNullCode() {
			a.states[groups[index]].AddDouble(value.DecodeDouble(number))
		}
	}
}

func (a *doubleAccumulator) addToState(group int, state *aggregate.State) {
	state.Merge(plan.Sum, &a.states[group])
}

// extremeAccumulator finds the minimum or the maximum. It keeps the highest score
// of each group, where the best value scores DistinctCount, the worst 1, and NULL 0.
type extremeAccumulator struct {
	column   *segment.Column
	function plan.Function
	scores   []uint32
}

func newExtremeAccumulator(column *segment.Column, function plan.Function, groupLimit int) *extremeAccumulator {
	return &extremeAccumulator{column: column, function: function, scores: getZeroedBuffer[uint32](groupLimit)}
}

func (a *extremeAccumulator) computeScore(ordinal uint32) uint32 {
	if nullCode := a.column.GetNullCode(); a.function == plan.Min || ordinal == nullCode {
		return nullCode - ordinal
	}
	return ordinal + 1
}

func (a *extremeAccumulator) readOrdinals(rows *blockRows) []uint32 {
	ordinals := rows.readCodes(a.column)
	a.column.ConvertToOrdinals(ordinals)
	return ordinals
}

func (a *extremeAccumulator) maybeAddSegment(int) bool {
	a.scores[0] = uint32(a.column.DistinctCount)
	return true
}

func (a *extremeAccumulator) addToGroup(rows *blockRows, group uint32) {
	best, reachable := a.scores[group], uint32(a.column.DistinctCount)
	if bounds := a.column.Codes.Blocks[rows.block]; !a.column.IsHashed() && bounds.Max != a.column.GetNullCode() {
		reachable = max(a.computeScore(bounds.Min), a.computeScore(bounds.Max))
		if rows.mask.IsFull() {
			best = max(best, reachable)
		}
	}
	if best < reachable {
		for _, ordinal := range a.readOrdinals(rows) {
			best = max(best, a.computeScore(ordinal))
		}
	}
	a.scores[group] = best
}

func (a *extremeAccumulator) addToGroups(rows *blockRows, groups []uint32) {
	for index, ordinal := range a.readOrdinals(rows) {
		score := &a.scores[groups[index]]
		*score = max(*score, a.computeScore(ordinal))
	}
}

func (a *extremeAccumulator) addToState(group int, state *aggregate.State) {
	switch score := int(a.scores[group]); {
	case score == 0:
	case a.function == plan.Min:
		state.AddExtreme(plan.Min, a.column.GetKeyAt(a.column.DistinctCount-score))
	default:
		state.AddExtreme(plan.Max, a.column.GetKeyAt(score-1))
	}
}

func (a *extremeAccumulator) release() { putBuffer(a.scores) }

package scan

import (
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// numericAccumulator sums a derived column of type numeric. Adding a numeric is slow,
// so it counts the rows of each pair of a group and a value, and adds each pair once.
type numericAccumulator struct {
	column    *segment.Column
	states    []aggregate.State
	rowCounts map[groupedCode]uint64
}

type groupedCode struct{ group, code uint32 }

// maxCountedPairs bounds the memory of a numericAccumulator.
const maxCountedPairs = 1 << 14

func newNumericAccumulator(column *segment.Column, groupLimit int) *numericAccumulator {
	return &numericAccumulator{column: column, states: make([]aggregate.State, groupLimit), rowCounts: map[groupedCode]uint64{}}
}

func (a *numericAccumulator) maybeAddSegment(int) bool {
	for code := range a.column.GetNullCode() {
		a.states[0].AddNumeric(a.column.GetKey(code), uint64(a.column.CountRows(code)))
	}
	return true
}

func (a *numericAccumulator) addToGroup(rows *blockRows, group uint32) { addToEachRow(a, rows, group) }

func (a *numericAccumulator) addToGroups(rows *blockRows, groups []uint32) {
	for index, code := range rows.readCodes(a.column) {
		if code != a.column.GetNullCode() {
			a.rowCounts[groupedCode{groups[index], code}]++
		}
	}
	if len(a.rowCounts) >= maxCountedPairs {
		a.addCountedPairs()
	}
}

func (a *numericAccumulator) addCountedPairs() {
	for pair, rowCount := range a.rowCounts {
		a.states[pair.group].AddNumeric(a.column.GetKey(pair.code), rowCount)
	}
	clear(a.rowCounts)
}

func (a *numericAccumulator) addToState(group int, state *aggregate.State) {
	if len(a.rowCounts) > 0 {
		a.addCountedPairs()
	}
	state.Merge(plan.Sum, &a.states[group])
}

func (*numericAccumulator) release() {}

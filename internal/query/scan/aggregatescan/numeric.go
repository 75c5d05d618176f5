package aggregatescan

import (
	"github.com/cockroachdb/apd/v3"

	"github.com/shardstat/shardstat/internal/base/radix"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan/grouping"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// numericAccumulator sums a derived column of type numeric. Adding a numeric is slow,
// so it counts the rows of each pair of a group and a value, and adds each pair once.
type numericAccumulator struct {
	column *segment.Column
	states []aggregate.State
	// rowCounts has an element for each pair of the table.
	grouping.PairTable
	rowCounts []uint32
}

// maxCountedPairs bounds the memory of a numericAccumulator.
const maxCountedPairs = 1 << 16

func newNumericAccumulator(column *segment.Column, groupLimit int) *numericAccumulator {
	return &numericAccumulator{column: column, states: make([]aggregate.State, groupLimit)}
}

func (a *numericAccumulator) maybeAddSegment(int) bool {
	for code := range a.column.GetNullCode() {
		a.states[0].AddNumeric(a.column.GetKey(code), uint64(a.column.CountRows(code)))
	}
	return true
}

func (a *numericAccumulator) addToGroup(rows *grouping.BlockRows, group uint32) {
	addToEachRow(a, rows, group)
}

func (a *numericAccumulator) addToGroups(rows *grouping.BlockRows, groups []uint32) {
	codes := rows.ReadCodes(a.column)
	a.NumberPairs(codes, groups)
	a.rowCounts = append(a.rowCounts, make([]uint32, len(a.Pairs)-len(a.rowCounts))...)
	for _, pair := range codes {
		a.rowCounts[pair]++
	}
	if len(a.Pairs) >= maxCountedPairs {
		a.addCountedPairs()
	}
}

// addCountedPairs sorts the pairs by their codes, so that it decodes each numeric once.
func (a *numericAccumulator) addCountedPairs() {
	items := make([]radix.Item, 2*len(a.Pairs))
	for index, pair := range a.Pairs {
		items[index] = radix.Item{Key: pair >> 32, Index: uint32(index)}
	}
	radix.Sort(items[:len(a.Pairs)], items[len(a.Pairs):])
	reader, previousCode := a.column.NewTextReader(), a.column.GetNullCode()
	var number apd.Decimal
	for _, item := range items[:len(a.Pairs)] {
		code, group := uint32(item.Key), uint32(a.Pairs[item.Index])
		if code == a.column.GetNullCode() {
			break
		}
		if code != previousCode {
			previousCode = code
			value.Key(reader.ReadText(code)).ReadNumeric(&number)
		}
		a.states[group].AddMultiple(&number, uint64(a.rowCounts[item.Index]))
	}
	a.PairTable, a.rowCounts = grouping.PairTable{}, a.rowCounts[:0]
}

func (a *numericAccumulator) addToState(group int, state *aggregate.State) {
	if len(a.rowCounts) > 0 {
		a.addCountedPairs()
	}
	state.Merge(plan.Sum, &a.states[group])
}

func (*numericAccumulator) release() {}

package postprocess

import (
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
)

// frameAggregator aggregates a sliding frame in amortized constant time per row, also for
// min and max, which cannot remove a value. It divides the frame at boundary: it has the
// state of each suffix of the rows before that, and one state for the rows from there to end.
type frameAggregator struct {
	*partition
	values []value.Value
	// suffixes[n] holds the n rows before boundary.
	suffixes      []aggregate.State
	boundary, end int
	tail          aggregate.State
}

func newFrameAggregator(rows *partition, values []value.Value) *frameAggregator {
	return &frameAggregator{partition: rows, values: values, suffixes: make([]aggregate.State, 1)}
}

// computeValue must be called with ascending indexes.
func (f *frameAggregator) computeValue(index int) (value.Value, error) {
	function := f.call.Call.Aggregate.Function
	start, end := f.findFrame(index)
	if start > f.boundary {
		f.boundary, f.end, f.tail, f.suffixes = end, end, aggregate.State{}, make([]aggregate.State, end-start+1)
		for length := 1; length < len(f.suffixes); length++ {
			f.suffixes[length].Merge(function, &f.suffixes[length-1])
			f.addRow(&f.suffixes[length], end-length)
		}
	}
	for ; f.end < end; f.end++ {
		f.addRow(&f.tail, f.end)
	}
	var total aggregate.State
	total.Merge(function, &f.suffixes[f.boundary-start])
	total.Merge(function, &f.tail)
	return total.GetResult(function)
}

func (f *frameAggregator) addRow(state *aggregate.State, index int) {
	if f.values[index].Valid {
		state.Add(f.call.Call.Aggregate, f.values[index].Key)
	}
}

package keyed

import (
	"bytes"
	"slices"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// Fold computes any aggregates from groups that the exchange has divided further, by the columns of the
// modes, percentiles and distinct counts. A group is thus sent whole, as a histogram of those columns.
type Fold struct {
	KeyCount   int              `cbor:"1,keyasint,omitempty"`
	Aggregates []plan.Aggregate `cbor:"2,keyasint"`
}

// NewTable returns the table whose groups f folds into those of groupBy, without HashKeys. Its last aggregate is count(*).
func (f *Fold) NewTable(groupBy []plan.GroupKey) Table {
	table := Table{GroupBy: slices.Clone(groupBy), Aggregates: append(f.listMergeable(), plan.Aggregate{Function: plan.Count})}
	for _, column := range f.listColumns() {
		table.GroupBy = append(table.GroupBy, plan.GroupKey{Column: column})
	}
	return table
}

func (f *Fold) listMergeable() []plan.Aggregate {
	return slices.DeleteFunc(slices.Clone(f.Aggregates), func(call plan.Aggregate) bool { return !call.Function.IsMergeable() })
}

// listColumns returns the distinct columns of the aggregates that are not mergeable.
func (f *Fold) listColumns() (columns []plan.Column) {
	for _, call := range f.Aggregates {
		if !call.Function.IsMergeable() && !slices.Contains(columns, call.Column) {
			columns = append(columns, call.Column)
		}
	}
	return columns
}

func (f *Fold) foldGroups(allowance *memory.Allowance, divided *groupSet) ([][]value.Value, error) {
	columns, folded := f.listColumns(), newGroupSet(f.listMergeable(), 0)
	// The histogram of a folded group and a column is at group*len(columns) + the column's index.
	var histograms []histogram
	for index := range divided.countGroups() {
		key, states := divided.getKey(index), divided.getStates(index)
		cells := skipCells(key, f.KeyCount)
		group := folded.findGroup(key[:len(key)-len(cells)])
		for call, target := 0, folded.getStates(group); call < len(target); call++ {
			target[call].Merge(folded.aggregates[call].Function, &states[call])
		}
		if len(histograms) == group*len(columns) {
			histograms = append(histograms, make([]histogram, len(columns))...)
		}
		count, _ := states[len(states)-1].GetTotal(plan.Count)
		for column := range columns {
			var cell aggregate.GroupKey
			cell, cells = cells.Cut()
			histograms[group*len(columns)+column].add(cell, count.Low)
		}
	}
	rows, err := folded.listRows(folded.listGroups(), f.KeyCount)
	if err != nil {
		return nil, err
	}
	for group := range rows {
		// A group of one value can have a thousand percentiles. Each is a cell with a key, and is then encoded.
		const resultBytes = 48
		if err := allowance.Add(int64(len(f.Aggregates)) * resultBytes); err != nil {
			return nil, err
		}
		rows[group] = slices.Grow(rows[group], len(f.Aggregates))
		for index, call := range f.Aggregates {
			if !call.Function.IsMergeable() {
				values := &histograms[group*len(columns)+slices.Index(columns, call.Column)]
				rows[group] = slices.Insert(rows[group], f.KeyCount+index, values.computeAggregate(call, len(columns) == 1))
			}
		}
	}
	return rows, nil
}

func skipCells(key aggregate.GroupKey, count int) aggregate.GroupKey {
	for range count {
		_, key = key.Cut()
	}
	return key
}

// histogram is a multiset of non-NULL values.
type histogram struct {
	bins []bin
	// isSorted states that the bins ascend strictly.
	isSorted bool
}

type bin struct {
	content []byte
	count   uint64
}

// add includes a cell count times, unless it is NULL. It keeps cell.
func (h *histogram) add(cell aggregate.GroupKey, count uint64) {
	if content, isValid := cell.GetContent(); isValid {
		h.bins = append(h.bins, bin{content, count})
	}
}

func (h *histogram) sortBins() {
	slices.SortFunc(h.bins, func(a, b bin) int { return bytes.Compare(a.content, b.content) })
	distinct := h.bins[:0]
	for _, current := range h.bins {
		if last := len(distinct) - 1; last >= 0 && bytes.Equal(distinct[last].content, current.content) {
			distinct[last].count += current.count
		} else {
			distinct = append(distinct, current)
		}
	}
	h.bins, h.isSorted = distinct, true
}

// computeAggregate returns a mode, a percentile or a distinct count. isDistinct states that no value was added twice.
func (h *histogram) computeAggregate(call plan.Aggregate, isDistinct bool) value.Value {
	if !h.isSorted && (call.Function != plan.CountDistinct || !isDistinct) {
		h.sortBins()
	}
	switch {
	case call.Function == plan.CountDistinct:
		return value.NewInt(int64(len(h.bins)))
	case len(h.bins) == 0:
		return value.Value{}
	case call.Function == plan.Mode:
		return h.findMode(call.Descending)
	}
	valueCount, index := uint64(0), 0
	for _, current := range h.bins {
		valueCount += current.count
	}
	for rank := call.GetRank(valueCount); rank > h.bins[index].count; index++ {
		rank -= h.bins[index].count
	}
	return value.New(value.Key(h.bins[index].content))
}

func (h *histogram) findMode(prefersLargest bool) value.Value {
	best := h.bins[0]
	for _, current := range h.bins {
		if current.count > best.count || current.count == best.count && prefersLargest {
			best = current
		}
	}
	return value.New(value.Key(best.content))
}

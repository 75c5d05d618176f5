package dayaggregate

import (
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/projection"
)

// argument is one aggregate in one day file.
type argument struct {
	function plan.Function
	// source is nil for count(*).
	source *dayfile.Source
}

func (a argument) hasNulls() bool { return a.source != nil && a.source.HasNulls }

func (a argument) isExtreme() bool { return a.function == plan.Min || a.function == plan.Max }

// newArguments returns false if no projection can have one of aggregates.
func newArguments(day *dayscan.Day, aggregates []plan.Aggregate) (arguments []argument, isSupported bool) {
	for _, call := range aggregates {
		added := argument{function: call.Function}
		if call.Column.ID != 0 {
			if added.source = dayscan.FindSource(day.File, call.Column); added.source == nil {
				return nil, false
			}
		}
		// An extreme cannot be subtracted.
		if added.isExtreme() && day.HasExcludedBatches() {
			return nil, false
		}
		arguments = append(arguments, added)
	}
	return arguments, true
}

// argumentReader reads an argument from the cells of one projection.
type argumentReader struct {
	argument
	// measure serves a sum, and a count for which the projection stores the number of values.
	measure dayscan.Measure
	// column, unless it is -1, replaces measure. It has the extremes of the cells, and null in the cells whose value is NULL.
	column      int
	null        int64
	valueCounts []int64
}

// newReader returns false if target lacks the columns.
func (a argument) newReader(file *dayfile.File, target *dayfile.Projection) (_ argumentReader, isStored bool) {
	r := argumentReader{argument: a, column: -1}
	if a.function == plan.Count && !a.hasNulls() {
		return r, true
	}
	if r.measure, isStored = dayscan.NewMeasure(file, target, a.source); a.function == plan.Sum || a.function == plan.Count && isStored {
		return r, isStored
	}
	kinds := []dayfile.Kind{dayfile.CodeKind, dayfile.ValueKind, dayfile.MaxKind}
	switch a.function { //nolint:exhaustive // The other functions have returned.
	case plan.Count:
		kinds = []dayfile.Kind{dayfile.BucketKind, dayfile.TimeSlotKind, dayfile.ZoneKind, dayfile.CodeKind, dayfile.ValueKind}
	case plan.Min:
		kinds[2] = dayfile.MinKind
	}
	for _, kind := range kinds {
		if r.column = target.FindColumn(kind, a.source.ID); r.column >= 0 {
			r.null = file.GetNull(target.Columns[r.column])
			return r, true
		}
	}
	return r, false
}

// readValueCounts returns the number of non-NULL values in each selected cell, which has counts records. It requires hasNulls.
func (r *argumentReader) readValueCounts(page *projection.Page, counts []int64) []int64 {
	if r.column < 0 {
		return r.measure.ReadValueCounts(page)
	}
	r.valueCounts = append(r.valueCounts[:0], counts...)
	for index, number := range page.ReadColumn(r.column) {
		if number == r.null {
			r.valueCounts[index] = 0
		}
	}
	return r.valueCounts
}

// addPage adds the selected cells of page, which have counts records, to the elements of totals at indexes.
func (r *argumentReader) addPage(page *projection.Page, counts []int64, indexes groupIndexes, totals *argumentTotals) {
	if r.hasNulls() {
		indexes.addNumbers(totals.valueCounts, r.readValueCounts(page, counts))
	}
	if r.function == plan.Sum {
		indexes.addNumbers(totals.numbers, r.measure.ReadSums(page))
	} else if r.isExtreme() {
		// The complement reverses the order, so that a maximum serves both functions. The sign bit makes 0 the smallest number.
		mask, hasNulls := r.getExtremeMask(), r.hasNulls()
		for position, number := range page.ReadColumn(r.column) {
			if extreme := &totals.numbers[indexes.getIndex(position)]; uint64(number^mask) > uint64(*extreme) && (!hasNulls || number != r.null) {
				*extreme = number ^ mask
			}
		}
	}
}

// getExtremeMask returns the bits that are inverted in argumentTotals.numbers.
func (a argument) getExtremeMask() int64 {
	if a.function == plan.Min {
		return math.MaxInt64
	}
	return math.MinInt64
}

// addToState adds a group's number of non-NULL values and its element of argumentTotals.numbers.
func (a argument) addToState(file *dayfile.File, state *aggregate.State, valueCount, number int64) {
	switch {
	case a.function == plan.Count:
		state.AddCount(uint64(valueCount))
	case valueCount == 0:
	case a.function == plan.Sum:
		state.AddSum(value.NewInt128(number))
	case a.source.Role.IsCoded():
		state.AddExtreme(a.function, file.OpenDictionary(a.source.ID).GetKey(uint32(number^a.getExtremeMask())))
	default:
		state.AddExtreme(a.function, value.NewIntKey(number^a.getExtremeMask()))
	}
}

// groupIndexes has the index in the totals of each selected cell of a page.
type groupIndexes struct {
	// byCell is nil if all cells have the index common.
	byCell []int64
	common int64
}

func (g groupIndexes) getIndex(position int) int64 {
	if g.byCell == nil {
		return g.common
	}
	return g.byCell[position]
}

func (g groupIndexes) addNumbers(sums, numbers []int64) {
	if g.byCell == nil {
		sums[g.common] += dayscan.SumNumbers(numbers)
		return
	}
	for position, index := range g.byCell[:len(numbers)] {
		sums[index] += numbers[position]
	}
}

// hasArguments reports whether target stores the counts of its records, and all arguments.
func hasArguments(file *dayfile.File, target *dayfile.Projection, arguments []argument) bool {
	return target.FindColumn(dayfile.CountKind, 0) >= 0 && !slices.ContainsFunc(arguments, func(each argument) bool {
		_, isStored := each.newReader(file, target)
		return !isStored
	})
}

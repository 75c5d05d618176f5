package dayscan

import (
	"context"
	"slices"
	"sort"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
)

// maxEvaluations of an expression take about as long as ranking one day.
const maxEvaluations = 1 << 17

// Derivation is the values that a derived column has in one day file, by those of its only input.
type Derivation struct {
	Source *dayfile.Source
	// Runs divides the non-NULL codes or times of Source, in ascending order. The column is Values[i] throughout Runs[i].
	Runs   []Range
	Values []value.Value
	// NullValue is the column's value where Source is NULL.
	NullValue value.Value
	// leafMatches replaces Runs and Values if those would be too many. It has the matching codes of each condition on the column.
	leafMatches map[*plan.Predicate]bitpack.Set
	// isOfIdentifier states that Source has too many codes for an array with an element for each.
	isOfIdentifier bool
}

func (d *Derivation) addRun(run Range, result value.Value) {
	if last := len(d.Values) - 1; last >= 0 && d.Values[last] == result {
		d.Runs[last].Max = run.Max
	} else {
		d.Runs, d.Values = append(d.Runs, run), append(d.Values, result)
	}
}

// GetDerivation returns nil unless the derived column with the given ID depends only on a small dictionary, or on strides of the time.
func (d *Day) GetDerivation(id schema.ColumnID) *Derivation {
	if derived := d.derivations[id]; derived != nil && !derived.isOfIdentifier {
		return derived
	}
	return nil
}

// DeriveRuns is GetDerivation that also evaluates a column of an identifier, and returns it if its values form few runs.
// It may be called only from the newPart of Divide.
func (d *Day) DeriveRuns(id schema.ColumnID) *Derivation {
	if derive := d.deferredDerivations[id]; derive != nil {
		d.derivations[id] = derive()
		delete(d.deferredDerivations, id)
	}
	if derived := d.derivations[id]; derived != nil && derived.leafMatches == nil {
		return derived
	}
	return nil
}

// deriveColumns returns false if an expression may fail for a record. Only the segments tell whether the filter selects that record.
func (d *Day) deriveColumns(ctx context.Context) (cannotFail bool) {
	d.derivations, d.deferredDerivations = map[schema.ColumnID]*Derivation{}, map[schema.ColumnID]func() *Derivation{}
	for index := range d.task.Derived {
		column := &d.task.Derived[index]
		// A large dictionary takes seconds, which an operator that cannot use the result must not spend.
		if !column.Expression.CanFail() && len(column.Inputs) == 1 && d.hasManyTexts(FindSource(d.File, column.Inputs[0])) &&
			listLeaves(nil, d.task.Filter, column.Column) == nil {
			d.deferredDerivations[column.Column.ID] = func() *Derivation { return d.derive(ctx, column) }
		} else if d.derivations[column.Column.ID] = d.derive(ctx, column); d.derivations[column.Column.ID] == nil && column.Expression.CanFail() {
			return false
		}
	}
	return true
}

// derive returns nil if the column has too many inputs, if its expression fails for one, or if its caches exceed the spare memory.
func (d *Day) derive(ctx context.Context, column *plan.DerivedColumn) *Derivation {
	if len(column.Inputs) != 1 || column.Filter != nil || column.IsConfined {
		return nil
	}
	derived := &Derivation{Source: FindSource(d.File, column.Inputs[0])}
	program, err := expression.CompileContext(ctx, column.Expression)
	defer program.Release()
	if derived.Source == nil || err != nil {
		return nil
	}
	program.UseOnlySpareMemory() // Days are evaluated in parallel, and their segments are the fallback.
	if derived.Source.HasNulls {
		derived.NullValue, err = program.EvaluateRow([]value.Value{{}})
	}
	if derived.isOfIdentifier = err == nil && d.hasManyTexts(derived.Source) && d.leavesManyRecords(ctx, derived.Source); derived.isOfIdentifier {
		if !d.deriveTexts(ctx, derived, column, program) {
			return nil
		}
		return derived
	}
	runs, inputs, areFew := d.listInputs(derived.Source, column.TimeStride)
	if !areFew {
		return nil
	}
	d.ChargeEvaluations(ctx, len(runs))
	for index := 0; index < len(runs) && err == nil; index++ {
		var result value.Value
		result, err = program.EvaluateRow(inputs[index : index+1])
		derived.addRun(runs[index], result)
	}
	if Yield(ctx); err != nil {
		return nil
	}
	return derived
}

// listInputs divides the codes or times of source into runs on which an expression is constant, and returns a value of each.
func (d *Day) listInputs(source *dayfile.Source, timeStride int64) (runs []Range, inputs []value.Value, areFew bool) {
	if source.Role.IsCoded() {
		if source.DistinctCount > maxEvaluations {
			return nil, nil, false
		}
		runs, inputs = make([]Range, source.DistinctCount), make([]value.Value, source.DistinctCount)
		for code, key := range d.OpenDictionary(source.ID).ScanAllKeys() {
			runs[code], inputs[code] = Range{Min: int64(code), Max: int64(code)}, value.New(value.Key(key))
		}
		return runs, inputs, true
	}
	if source.Min < plan.WholeMinuteOffsetsSince {
		timeStride = min(timeStride, calendar.Second)
	}
	if source.Role != dayfile.TimeRole || timeStride <= 0 || uint64(source.Max-source.Min)/uint64(timeStride) >= maxEvaluations {
		return nil, nil, false
	}
	grid := newSlotGrid(timeStride)
	for offset := range grid.FindCell(source.Max) - grid.FindCell(source.Min) + 1 {
		run := grid.GetBounds(grid.FindCell(source.Min) + offset)
		runs, inputs = append(runs, run), append(inputs, value.NewInt(max(run.Min, source.Min)))
	}
	return runs, inputs, true
}

// newFilter returns the filter of the records in which the derived column satisfies leaf.
func (d *Derivation) newFilter(leaf *plan.Predicate) Filter {
	isMatch, runs := newValueTest(leaf), slices.Clone(d.Runs)
	if d.leafMatches != nil {
		return newSetFilter(d.Source, d.leafMatches[leaf], isMatch(d.NullValue))
	}
	for index, result := range d.Values {
		if !isMatch(result) {
			runs[index] = Range{Max: -1}
		}
	}
	return NewRangeFilter(d.Source, NewRangeSet(runs), isMatch(d.NullValue))
}

// newValueTest returns the function that evaluates a predicate without children.
func newValueTest(leaf *plan.Predicate) func(value.Value) bool {
	if leaf.Operator == plan.IsNull {
		return func(cell value.Value) bool { return !cell.Valid }
	}
	if intervals := leaf.Intervals; leaf.Operator == plan.InIntervals {
		return func(cell value.Value) bool {
			index := sort.Search(len(intervals), func(index int) bool { return intervals[index].End == "" || cell.Key < intervals[index].End })
			return cell.Valid && index < len(intervals) && intervals[index].Start <= cell.Key
		}
	}
	pattern := rowfilter.CompileTextPattern(leaf)
	return func(cell value.Value) bool {
		return cell.Valid && pattern.MatchText([]byte(cell.Key)) == (leaf.Operator == plan.Like)
	}
}

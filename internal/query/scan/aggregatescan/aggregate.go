// Package aggregatescan computes the mergeable aggregates of each group, such as counts, sums and extremes, from a task's segments.
//
// Aggregate returns an aggregate.Table for the whole task. An Aggregation holds the results of one segment, and also serves keyedscan.
// Where a segment stores the counts and sums of a superset of the matching rows, only the other rows are read and subtracted. That is
// exact because it is done only for counts and for sums of integers. The guarantees of package scan apply.
package aggregatescan

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/keyed"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/query/scan/grouping"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// Aggregate computes count, sum, min and max per group over the matching records.
// The result does not refer to the input's slices.
func Aggregate(ctx context.Context, input scan.Input, groupBy []plan.GroupKey, aggregates []plan.Aggregate) (_ *aggregate.Table, err error) {
	defer segment.RecoverReadError(&err)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	tables, streams := newTablePool(ctx, &input, groupBy, aggregates), &streamer{Streaming: input.Streaming, ctx: ctx}
	scan.RunParallel(ctx, len(input.Slices), input.Parallelism, func(index int) {
		if err := aggregateSlice(ctx, &input, input.Slices[index], groupBy, aggregates, streams, tables); err != nil {
			cancel(err)
		}
	})
	if err := context.Cause(ctx); err != nil {
		return nil, err
	}
	table, err := tables.mergeTables()
	if err != nil {
		return nil, err
	}
	// For groups with more rows than this, a search by samples sends fewer bytes than the collected values would.
	const maxCollectedPerGroup = 256
	if !streams.isCollecting() || streams.matchedCount.Load() > int64(maxCollectedPerGroup*table.CountGroups()) {
		table.DiscardCollected()
	}
	return table, nil
}

func aggregateSlice(ctx context.Context, input *scan.Input, slice segment.Slice, groupBy []plan.GroupKey, aggregates []plan.Aggregate,
	streams *streamer, tables tablePool,
) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if len(groupBy) == 0 && areSubtractable(aggregates, streams) {
		totals := computeTotals(ctx, input, slice, aggregates)
		return tables.updateTable(func(table *pooledTable) error {
			states, err := table.FindStates(nil)
			for index := range states {
				states[index].Merge(aggregates[index].Function, &totals[index])
			}
			return err
		})
	}
	filter, releaseMatchers := rowfilter.CompileReserved(ctx, slice, input.Filter)
	defer releaseMatchers()
	defer scan.ReserveScratch(ctx, filter.EstimateScratchBytes())()
	if partial, err := maybeAggregateLateRows(ctx, filter, groupBy, aggregates, streams); err != nil {
		return err
	} else if partial != nil {
		defer partial.Release()
		return partial.addToTable(tables)
	}
	rows := filter.SelectRowsInParallel(ctx, input.Parallelism)
	defer rows.Release()
	if rows.RowCount == 0 {
		return nil
	}
	groups, err := grouping.NewNumberingForArrays(rows, groupBy, plan.MaxResultRows, len(aggregates))
	if err != nil {
		return err
	}
	defer scan.ReserveScratch(ctx, groups.GroupLimit*(accumulatorBytes*(len(aggregates)+1)+grouping.EstimateExtraPairBytes(groups.CountSparseKeys())))()
	streams.matchedCount.Add(int64(rows.RowCount))
	partial, err := aggregateGroups(ctx, rows, groups, aggregates, streams)
	if err != nil {
		return err
	}
	defer partial.Release()
	if input.MayRefuseEarly && len(input.Slices) > 1 && partial.suggestsTooManyGroups(rows) {
		return aggregate.NewTooManyGroupsError()
	}
	return partial.addToTable(tables)
}

// accumulatorBytes is the memory per group of a sum and its count, the usual aggregate. The result's table reserves the larger states of the others.
const accumulatorBytes = 20

// suggestsTooManyGroups predicts from one segment that the task has more groups than a result may have. That is likely if the segment
// alone has half of them, and if they have so few rows each that other segments will have different groups.
func (a *Aggregation) suggestsTooManyGroups(rows *rowfilter.Selection) bool {
	const maxRowsPerGroup = 4
	if a.Grouping.GroupLimit <= plan.MaxResultRows/2 {
		return false
	}
	groups := a.Grouping.ListGroups(a.rowCounts.counts)
	defer bufferpool.Put(groups)
	return len(groups) > max(plan.MaxResultRows/2, rows.RowCount/maxRowsPerGroup)
}

// Aggregation holds the aggregates of one selection, in arrays indexed by group number.
type Aggregation struct {
	Grouping *grouping.Numbering
	// rowCounts tells which group numbers are in use.
	rowCounts *countAccumulator
	// outputs has one element per aggregate. Several can be the same accumulator.
	outputs []aggregateOutput
	// accumulators holds each of them once, and those that they depend on.
	accumulators []accumulator
	// expressions are among accumulators.
	expressions []*expressionAccumulator
}

// AggregateSelection returns the aggregates of rows. It fails if the hash table of their groups exceeds maxGroupCount.
func AggregateSelection(
	ctx context.Context, rows *rowfilter.Selection, groupBy []plan.GroupKey, aggregates []plan.Aggregate, maxGroupCount int,
) (*Aggregation, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	groups, err := grouping.NewNumberingForArrays(rows, groupBy, maxGroupCount, len(aggregates))
	if err != nil {
		return nil, err
	}
	return aggregateGroups(ctx, rows, groups, aggregates, nil)
}

// NewAggregation returns an aggregation to which no row has been added yet. The aggregates must read only columns of the segment.
func NewAggregation(rows *rowfilter.Selection, groups *grouping.Numbering, aggregates []plan.Aggregate) *Aggregation {
	return newAggregation(rows, groups, aggregates, nil)
}

// newAggregation also accepts aggregates of the columns of streams, which may be nil.
func newAggregation(rows *rowfilter.Selection, groups *grouping.Numbering, aggregates []plan.Aggregate, streams *streamer) *Aggregation {
	a := &Aggregation{Grouping: groups, rowCounts: newCountAccumulator(nil, groups.GroupLimit)}
	a.accumulators = []accumulator{a.rowCounts}
	for _, call := range aggregates {
		if column := streams.findColumn(call); column != nil && column.Filter != nil {
			a.outputs = append(a.outputs, streams.addFilteredOutput(a, rows, column, call.Function))
		} else if column != nil {
			a.outputs = append(a.outputs, streams.addOutput(a, rows, column, call.Function))
		} else {
			a.outputs = append(a.outputs, a.addAccumulator(rows, call))
		}
	}
	return a
}

func aggregateGroups(ctx context.Context, rows *rowfilter.Selection, groups *grouping.Numbering, aggregates []plan.Aggregate, streams *streamer) (*Aggregation, error) {
	a := newAggregation(rows, groups, aggregates, streams)
	a.limitDictionaries(ctx)
	pending, err := slices.Clone(a.accumulators), error(nil)
	if rows.IsComplete() {
		pending, err = a.addStoredResults(ctx, rows.Segment, pending)
	}
	if err == nil && len(pending) > 0 {
		err = scanGroups(ctx, rows, groups, pending)
	}
	if err == nil {
		err = a.finish()
	}
	return a.keepUnlessFailed(err)
}

// limitDictionaries bounds the decoded dictionaries that the accumulators keep alive outside any reservation. One always fits.
func (a *Aggregation) limitDictionaries(ctx context.Context) {
	const memoryDivisor = 4
	remainingBytes := max(memory.GetReservation(ctx).GetMaxBytes()/memoryDivisor, 8*segment.MaxLoadedNumbers)
	for _, each := range a.accumulators {
		if sum, isSum := each.(*sumAccumulator); isSum {
			remainingBytes -= sum.LimitDictionary(remainingBytes)
		} else if sum, isSum := each.(*doubleAccumulator); isSum {
			remainingBytes -= sum.LimitDictionary(remainingBytes)
		}
	}
}

func (a *Aggregation) addAccumulator(rows *rowfilter.Selection, call plan.Aggregate) aggregateOutput {
	if call.Column.ID == 0 {
		return a.rowCounts
	}
	column, groupLimit := rows.Segment.GetColumn(call.Column.ID), a.Grouping.GroupLimit
	var added interface {
		accumulator
		aggregateOutput
	}
	switch {
	case call.Function == plan.Count && column.NullCount == 0:
		return a.rowCounts
	case call.Function == plan.Count:
		added = newCountAccumulator(column, groupLimit)
	case call.Function != plan.Sum:
		added = newExtremeAccumulator(column, call.Function, groupLimit)
	case call.Column.Type == value.Text:
		added = newNumericAccumulator(column, groupLimit)
	case call.Column.Type == value.Double:
		added = newDoubleAccumulator(column, a.addValueCounts(rows, call.Column))
	default:
		added = newSumAccumulator(rows, column, a.addValueCounts(rows, call.Column))
	}
	a.accumulators = append(a.accumulators, added)
	return added
}

func (a *Aggregation) addValueCounts(rows *rowfilter.Selection, column plan.Column) *countAccumulator {
	return a.addAccumulator(rows, plan.Aggregate{Function: plan.Count, Column: column}).(*countAccumulator)
}

// scanGroups adds every selected row to accumulators. Rows are stored by time and
// by cluster column, so most blocks belong to one group and are added as a whole.
func scanGroups(ctx context.Context, rows *rowfilter.Selection, groups *grouping.Numbering, accumulators []accumulator) error {
	current := &grouping.BlockRows{SegmentRowCount: rows.Segment.CountRows()}
	var groupBuffer rowfilter.CodeBuffer
	for current.Block, current.Mask = range rows.ScanBlocksUntilDone(ctx) {
		rowGroups, isUniform := groups.NumberRows(current, &groupBuffer)
		if groups.HasOverflowed {
			return aggregate.NewTooManyGroupsError()
		}
		for _, each := range accumulators {
			if isUniform {
				each.addToGroup(current, rowGroups[0])
			} else {
				each.addToGroups(current, rowGroups)
			}
		}
	}
	return ctx.Err()
}

func (a *Aggregation) finish() (err error) {
	for _, each := range a.accumulators {
		if evaluating, isEvaluating := each.(evaluatingAccumulator); isEvaluating && err == nil {
			err = evaluating.finish()
		}
	}
	return err
}

func (a *Aggregation) isCollecting() bool {
	return slices.ContainsFunc(a.expressions, func(each *expressionAccumulator) bool { return each.isCollecting })
}

// Release recycles the memory of a.
func (a *Aggregation) Release() {
	for _, each := range a.accumulators {
		each.release()
	}
}

// ReadStates sets states to the aggregates of group.
func (a *Aggregation) ReadStates(group uint32, states []aggregate.State) {
	for index, output := range a.outputs {
		states[index] = aggregate.State{}
		output.addToState(int(group), &states[index])
	}
}

// AddRows adds the selected rows of one block, where groups has the group number of each.
func (a *Aggregation) AddRows(rows *grouping.BlockRows, groups []uint32) {
	for _, each := range a.accumulators {
		each.addToGroups(rows, groups)
	}
}

// GetRowCounts returns the number of rows of each group number. It is 0 for a number that is not in use.
func (a *Aggregation) GetRowCounts() []uint32 { return a.rowCounts.counts }

// CountGroupRows adds the number of selected rows of each group to counts, which is indexed by group number.
func CountGroupRows(ctx context.Context, rows *rowfilter.Selection, groups *grouping.Numbering, counts []uint32) error {
	return scanGroups(ctx, rows, groups, []accumulator{&countAccumulator{counts: counts}})
}

// ListTotals returns the results of the aggregate at index, which must be a count or a sum of integers. IsNull is a pooled buffer.
func (a *Aggregation) ListTotals(index int) (totals keyed.Totals) {
	output := a.outputs[index]
	if sum, isSum := output.(*sumAccumulator); isSum {
		totals = keyed.Totals{Sums: sum.sums, IsNull: bufferpool.Get[bool](len(sum.sums))[:len(sum.sums)]}
		for group, count := range sum.valueCounts.counts {
			totals.IsNull[group] = count == 0
		}
		return totals
	}
	counts := output.(*countAccumulator).counts
	totals = keyed.Totals{Sums: make([]value.Int128, len(counts)), IsNull: bufferpool.GetZeroed[bool](len(counts))}
	for group, count := range counts {
		totals.Sums[group].Low = uint64(count)
	}
	return totals
}

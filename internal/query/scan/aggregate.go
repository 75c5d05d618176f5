package scan

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// Aggregate computes count, sum, min and max per group over the matching records.
// The result does not refer to the input's slices.
func Aggregate(ctx context.Context, input Input, groupBy []plan.GroupKey, aggregates []plan.Aggregate) (_ *aggregate.Table, err error) {
	defer segment.RecoverReadError(&err)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	tables, streams := newTablePool(ctx, &input, groupBy, aggregates), &streamer{Streaming: input.Streaming, ctx: ctx}
	runParallel(ctx, len(input.Slices), input.Parallelism, func(index int) {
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
	// A search would sample larger groups, and so send less.
	const maxCollectedPerGroup = 256
	if !streams.isCollecting() || streams.matchedCount.Load() > int64(maxCollectedPerGroup*table.CountGroups()) {
		table.DiscardCollected()
	}
	return table, nil
}

func aggregateSlice(ctx context.Context, input *Input, slice segment.Slice, groupBy []plan.GroupKey, aggregates []plan.Aggregate,
	streams *streamer, tables tablePool,
) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if len(groupBy) == 0 && areSubtractable(aggregates, streams) {
		totals := computeTotals(ctx, input, slice, aggregates)
		return tables.updateTable(func(table *aggregate.Table) error {
			states, err := table.FindStates(nil)
			for index := range states {
				states[index].Merge(aggregates[index].Function, &totals[index])
			}
			return err
		})
	}
	filter := compileFilter(ctx, slice, input.Filter)
	defer reserveScratch(ctx, filter.estimateScratchBytes())()
	if partial, err := maybeAggregateLateRows(ctx, filter, groupBy, aggregates, streams); err != nil {
		return err
	} else if partial != nil {
		defer partial.release()
		return partial.addToTable(tables)
	}
	rows := filter.selectRowsInParallel(ctx, input.Parallelism)
	defer rows.release()
	if rows.rowCount == 0 {
		return nil
	}
	groups, err := newGrouping(rows, groupBy, plan.MaxResultRows)
	if err != nil {
		return err
	}
	defer reserveScratch(ctx, groups.groupLimit*accumulatorBytes*(len(aggregates)+1))()
	streams.matchedCount.Add(int64(rows.rowCount))
	partial, err := aggregateGroups(ctx, rows, groups, aggregates, streams)
	if err != nil {
		return err
	}
	defer partial.release()
	if input.MayRefuseEarly && len(input.Slices) > 1 && partial.suggestsTooManyGroups(rows) {
		return aggregate.NewTooManyGroupsError()
	}
	return partial.addToTable(tables)
}

// accumulatorBytes is the memory per group of a sum and its count, the usual aggregate. The result's table reserves the larger states of the others.
const accumulatorBytes = 20

// suggestsTooManyGroups reports whether one segment has half the groups of a table, and so few rows in each that another segment has many others.
func (a *aggregation) suggestsTooManyGroups(rows *selection) bool {
	const maxRowsPerGroup = 4
	if a.grouping.groupLimit <= plan.MaxResultRows/2 {
		return false
	}
	groups := a.grouping.listGroups(a.rowCounts.counts)
	defer putBuffer(groups)
	return len(groups) > max(plan.MaxResultRows/2, rows.rowCount/maxRowsPerGroup)
}

// aggregation holds the aggregates of one selection, in arrays indexed by group number.
type aggregation struct {
	grouping *grouping
	// rowCounts tells which group numbers are in use.
	rowCounts *countAccumulator
	// outputs has one element per aggregate. Several can be the same accumulator.
	outputs []aggregateOutput
	// accumulators holds each of them once, and those that they depend on.
	accumulators []accumulator
	// expressions are among accumulators.
	expressions []*expressionAccumulator
}

func aggregateSelection(
	ctx context.Context, rows *selection, groupBy []plan.GroupKey, aggregates []plan.Aggregate, maxGroupCount int,
) (*aggregation, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	groups, err := newGrouping(rows, groupBy, maxGroupCount)
	if err != nil {
		return nil, err
	}
	return aggregateGroups(ctx, rows, groups, aggregates, nil)
}

// newAggregation returns the aggregation of no rows yet. streams may be nil.
func newAggregation(rows *selection, groups *grouping, aggregates []plan.Aggregate, streams *streamer) *aggregation {
	a := &aggregation{grouping: groups, rowCounts: newCountAccumulator(nil, groups.groupLimit)}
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

func aggregateGroups(ctx context.Context, rows *selection, groups *grouping, aggregates []plan.Aggregate, streams *streamer) (*aggregation, error) {
	a := newAggregation(rows, groups, aggregates, streams)
	pending, err := slices.Clone(a.accumulators), error(nil)
	if rows.isComplete() {
		pending, err = a.addStoredResults(ctx, rows.segment, pending)
	}
	if err == nil && len(pending) > 0 {
		err = scanGroups(ctx, rows, groups, pending)
	}
	if err == nil {
		err = a.finish()
	}
	return a.keepUnlessFailed(err)
}

func (a *aggregation) addAccumulator(rows *selection, call plan.Aggregate) aggregateOutput {
	if call.Column.ID == 0 {
		return a.rowCounts
	}
	column, groupLimit := rows.segment.GetColumn(call.Column.ID), a.grouping.groupLimit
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

func (a *aggregation) addValueCounts(rows *selection, column plan.Column) *countAccumulator {
	return a.addAccumulator(rows, plan.Aggregate{Function: plan.Count, Column: column}).(*countAccumulator)
}

// scanGroups adds every selected row to accumulators. Rows are stored by time and
// by cluster column, so most blocks belong to one group and are added as a whole.
func scanGroups(ctx context.Context, rows *selection, groups *grouping, accumulators []accumulator) error {
	current := &blockRows{segmentRowCount: rows.segment.CountRows()}
	var groupBuffer codeBuffer
	for current.block, current.mask = range rows.scanBlocksUntilDone(ctx) {
		rowGroups, isUniform := groups.numberRows(current, &groupBuffer)
		if groups.hasOverflowed {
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

// blockRows is the selected rows of one block, with scratch space to decode them.
type blockRows struct {
	segmentRowCount int
	block           int
	mask            *bitpack.Mask

	codes, groups codeBuffer
}

func (b *blockRows) readCodes(column *segment.Column) []uint32 {
	return b.codes.readCodes(column, b.block, b.mask)
}

func (a *aggregation) finish() (err error) {
	for _, each := range a.accumulators {
		if evaluating, isEvaluating := each.(evaluatingAccumulator); isEvaluating && err == nil {
			err = evaluating.finish()
		}
	}
	return err
}

func (a *aggregation) isCollecting() bool {
	return slices.ContainsFunc(a.expressions, func(each *expressionAccumulator) bool { return each.isCollecting })
}

func (a *aggregation) release() {
	for _, each := range a.accumulators {
		each.release()
	}
}

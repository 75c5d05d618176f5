package scan

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/memory"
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
	table, tableMemory := aggregate.NewTable(groupBy, aggregates), memory.NewAllowance(ctx)
	var tableMutex sync.Mutex
	addToTable := func(add func(*aggregate.Table) error) error {
		tableMutex.Lock()
		defer tableMutex.Unlock()
		return cmp.Or(add(table), tableMemory.Cover(int64(table.GetMemoryBytes())))
	}
	runParallel(ctx, len(input.Slices), input.Parallelism, func(index int) {
		if err := aggregateSlice(ctx, &input, input.Slices[index], groupBy, aggregates, addToTable); err != nil {
			cancel(err)
		}
	})
	if err := context.Cause(ctx); err != nil {
		return nil, err
	}
	return table, nil
}

// aggregateSlice passes to addToTable a function that adds the aggregates of slice to a table.
func aggregateSlice(ctx context.Context, input *Input, slice segment.Slice, groupBy []plan.GroupKey, aggregates []plan.Aggregate,
	addToTable func(func(*aggregate.Table) error) error,
) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if len(groupBy) == 0 && !slices.ContainsFunc(aggregates, func(call plan.Aggregate) bool { return !isSubtractable(call) }) {
		totals := computeTotals(ctx, input, slice, aggregates)
		return addToTable(func(table *aggregate.Table) error {
			states, err := table.FindStates(nil)
			for index := range states {
				states[index].Merge(aggregates[index].Function, &totals[index])
			}
			return err
		})
	}
	rows := compileFilter(slice, input.Filter).selectRowsInParallel(ctx, input.Parallelism)
	defer rows.release()
	if rows.rowCount == 0 {
		return nil
	}
	partial, err := aggregateSelection(ctx, rows, groupBy, aggregates)
	if err != nil {
		return err
	}
	defer partial.release()
	return addToTable(partial.addToTable)
}

// aggregation holds the aggregates of one selection, in arrays indexed by group number.
type aggregation struct {
	grouping *grouping
	// rowCounts tells which group numbers are in use.
	rowCounts *countAccumulator
	// outputs has one element per aggregate. Several can be the same accumulator.
	outputs []accumulator
	// accumulators holds each of them once, and those that they depend on.
	accumulators []accumulator
}

func aggregateSelection(ctx context.Context, rows *selection, groupBy []plan.GroupKey, aggregates []plan.Aggregate) (*aggregation, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	groups, err := newGrouping(rows, groupBy, plan.MaxResultRows)
	if err != nil {
		return nil, err
	}
	a := &aggregation{grouping: groups, rowCounts: newCountAccumulator(nil, groups.groupLimit)}
	a.accumulators = []accumulator{a.rowCounts}
	for _, call := range aggregates {
		a.outputs = append(a.outputs, a.addAccumulator(rows, call))
	}
	pending := slices.Clone(a.accumulators)
	switch {
	case !rows.isComplete():
	case len(groupBy) == 0:
		pending = slices.DeleteFunc(pending, func(each accumulator) bool { return each.maybeAddSegment(rows.rowCount) })
	case len(groupBy) == 1 && !groups.keys[0].isSparse:
		groups.keys[0].readRowCounts(rows.rowCount, a.rowCounts.counts)
		pending = pending[1:]
	}
	if len(pending) > 0 {
		if err := scanGroups(ctx, rows, groups, pending); err != nil {
			a.release()
			return nil, err
		}
	}
	return a, nil
}

func (a *aggregation) addAccumulator(rows *selection, call plan.Aggregate) accumulator {
	if call.Column.ID == 0 {
		return a.rowCounts
	}
	column, groupLimit := rows.segment.GetColumn(call.Column.ID), a.grouping.groupLimit
	var added accumulator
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
		added = newDoubleAccumulator(column, groupLimit)
	default:
		valueCounts := a.addAccumulator(rows, plan.Aggregate{Function: plan.Count, Column: call.Column})
		added = newSumAccumulator(rows, column, valueCounts.(*countAccumulator))
	}
	a.accumulators = append(a.accumulators, added)
	return added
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

	codes codeBuffer
}

func (b *blockRows) readCodes(column *segment.Column) []uint32 {
	return b.codes.readCodes(column, b.block, b.mask)
}

func (a *aggregation) addToTable(table *aggregate.Table) error {
	groups := a.grouping.listGroups(a.rowCounts.counts)
	defer putBuffer(groups)
	table.Reserve(len(groups))
	var key aggregate.GroupKey
	for _, group := range groups {
		key = a.grouping.appendKey(key[:0], len(a.grouping.keys), group)
		states, err := table.FindStates(key)
		if err != nil {
			return err
		}
		for index, output := range a.outputs {
			output.addToState(int(group), &states[index])
		}
	}
	return nil
}

func (a *aggregation) release() {
	for _, each := range a.accumulators {
		each.release()
	}
}

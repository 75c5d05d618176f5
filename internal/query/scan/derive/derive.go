// Package derive evaluates expressions on a task's segments and attaches the results as columns, so that no other operator needs to
// know about expressions.
//
// A derived column has a sorted dictionary, as a stored one does. It has the value of its expression in every row that can still match
// the filter, and is NULL in the other rows. An expression fails the query only if it fails for a row that the preceding conditions
// have selected. The guarantees of package scan apply.
package derive

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// AddColumns returns input with segments that also have columns, so that every operator reads those like stored ones.
// A derived column is computed only for the rows that can still match input.Filter, and is NULL in the others.
// The columns take spare memory until release is called, and go to the spiller's files when there is none.
func AddColumns(ctx context.Context, input scan.Input, columns []plan.DerivedColumn) (_ scan.Input, release func(), err error) {
	if len(columns) == 0 {
		return input, func() {}, nil
	}
	d := &deriver{
		columns: columns, stages: splitFilter(input.Filter, columns),
		spiller: cmp.Or(input.Spiller, scan.NewSpiller(nil)), reservation: memory.GetReservation(ctx).NewSibling("the values of the query's expressions"),
	}
	results := make([][]derivedSlice, len(input.Slices))
	release = func() { releaseSlices(slices.Concat(results...)) }
	if err := d.deriveSlices(ctx, input, results); err != nil {
		release()
		return input, func() {}, err
	}
	if input.Slices = nil; columns[0].IsOnlyColumn {
		input.Filter = nil
	}
	for _, result := range slices.Concat(results...) {
		input.Slices = append(input.Slices, result.Slice)
	}
	return input, release, nil
}

// splitFilter returns, for each of columns, the conjuncts of filter that need the column before it and no later one.
// A condition is thereby computed only for the rows that the conditions before it have left.
func splitFilter(filter *plan.Predicate, columns []plan.DerivedColumn) []plan.Predicate {
	stages := slices.Repeat([]plan.Predicate{{Operator: plan.And}}, len(columns)+1)
	var addConjuncts func(predicate *plan.Predicate)
	addConjuncts = func(predicate *plan.Predicate) {
		if predicate.Operator == plan.And {
			for index := range predicate.Children {
				addConjuncts(&predicate.Children[index])
			}
			return
		}
		stage := len(columns)
		for stage > 0 && !predicate.ReadsColumn(columns[stage-1].Column.ID) {
			stage--
		}
		stages[stage].Children = append(stages[stage].Children, *predicate)
	}
	if filter != nil {
		addConjuncts(filter)
	}
	return stages[:len(columns)]
}

// deriver adds the derived columns to the segments of one task.
type deriver struct {
	columns []plan.DerivedColumn
	stages  []plan.Predicate
	// limits changes between the passes of deriveSlices.
	limits  chunkLimits
	spiller *scan.Spiller
	// reservation covers the columns that stay in memory.
	reservation *memory.Reservation
}

// derivedSlice is a slice whose segment has the columns in storage.
type derivedSlice struct {
	segment.Slice
	storage *columnStorage
}

func releaseSlices(results []derivedSlice) {
	for _, result := range results {
		result.storage.release()
	}
}

// deriveSlice returns slice with the derived columns, in one or more parts. After an error it holds no memory.
func (d *deriver) deriveSlice(ctx context.Context, slice segment.Slice) (results []derivedSlice, err error) {
	err = d.appendDerivedSlice(ctx, &results, slice, false)
	if errors.Is(err, errScratchExceeded) {
		err = d.spiller.RunExclusively(ctx, func() error { return d.appendDerivedParts(ctx, &results, slice) })
	}
	if err != nil {
		releaseSlices(results)
		return nil, err
	}
	return results, nil
}

// appendDerivedParts halves the batches of slice until the scratch space suffices. The caller holds the spiller's lock.
func (d *deriver) appendDerivedParts(ctx context.Context, results *[]derivedSlice, slice segment.Slice) error {
	err := d.appendDerivedSlice(ctx, results, slice, true)
	if !errors.Is(err, errScratchExceeded) || slice.EndBatch-slice.StartBatch == 1 {
		return err
	}
	first, second := slice, slice
	first.EndBatch = (slice.StartBatch + slice.EndBatch) / 2
	second.StartBatch = first.EndBatch
	if err := d.appendDerivedParts(ctx, results, first); err != nil {
		return err
	}
	return d.appendDerivedParts(ctx, results, second)
}

// appendDerivedSlice appends nothing if no row can match.
func (d *deriver) appendDerivedSlice(ctx context.Context, results *[]derivedSlice, slice segment.Slice, isExclusive bool) (err error) {
	defer segment.RecoverReadError(&err)
	derived, isAppended := derivedSlice{slice, &columnStorage{spiller: d.spiller, reservation: d.reservation}}, false
	defer func() {
		if !isAppended {
			derived.storage.release()
		}
	}()
	rows := selectRows(ctx, slice, &d.stages[0])
	for index := range d.columns {
		if index > 0 && len(d.stages[index].Children) > 0 {
			rows = derived.refineRows(ctx, rows, &d.stages[index])
		}
		if err := ctx.Err(); err != nil || rows.RowCount == 0 {
			return err
		}
		scratch := &scratchSpace{reservation: memory.GetReservation(ctx), isExclusive: isExclusive}
		if err := derived.addColumn(ctx, &ColumnEvaluation{DerivedColumn: &d.columns[index], rows: rows, chunkLimits: d.limits, scratch: scratch}); err != nil {
			return err
		}
	}
	*results, isAppended = append(*results, derived), true
	return nil
}

func (d *derivedSlice) refineRows(ctx context.Context, rows *rowfilter.Selection, predicate *plan.Predicate) *rowfilter.Selection {
	rows.Segment = d.Segment
	filter, releaseMatchers := rowfilter.CompileReserved(ctx, d.Segment.SliceAll(), predicate)
	defer releaseMatchers()
	return filter.Refine(ctx, rows)
}

func selectRows(ctx context.Context, slice segment.Slice, predicate *plan.Predicate) *rowfilter.Selection {
	filter, releaseMatchers := rowfilter.CompileReserved(ctx, slice, predicate)
	defer releaseMatchers()
	return filter.SelectRows(ctx)
}

func (d *derivedSlice) addColumn(ctx context.Context, evaluation *ColumnEvaluation) error {
	defer evaluation.release()
	if evaluation.StoredID != 0 && d.Segment.GetColumn(evaluation.StoredID).NullCount == 0 {
		d.Segment = d.Segment.WithColumn(evaluation.Column.ID, d.Segment.GetColumn(evaluation.StoredID))
		return nil
	}
	rowCount := d.Segment.CountRows()
	if evaluation.IsOnlyColumn {
		rowCount = evaluation.rows.RowCount
	}
	if evaluation.Filter != nil {
		evaluation.rows = d.refineRows(ctx, evaluation.rows, evaluation.Filter)
		defer evaluation.rows.Release()
	}
	for _, input := range evaluation.Inputs {
		evaluation.InputColumns = append(evaluation.InputColumns, d.Segment.GetColumn(input.ID))
	}
	// Such an expression is NULL wherever an input is, and excluding those rows costs less than evaluating them.
	if len(evaluation.InputColumns) > 1 && evaluation.rows.RowCount > expression.VectorSize && !evaluation.Expression.CanFail() &&
		expression.CompileVectorProgram(evaluation.Expression) != nil {
		present := plan.Predicate{Operator: plan.And}
		for _, input := range evaluation.Inputs {
			present.Children = append(present.Children, plan.Predicate{Operator: plan.InIntervals, Column: input, Intervals: []plan.Interval{{}}})
		}
		evaluation.rows = d.refineRows(ctx, evaluation.rows, &present)
		defer evaluation.rows.Release()
	}
	computed, err := evaluation.computeColumn(ctx, rowCount)
	if err != nil {
		return err
	}
	if evaluation.IsOnlyColumn {
		computed.AssignCodes = nil
	}
	file, err := d.storage.storeColumn(ctx, computed)
	if err != nil {
		return err
	}
	holder, err := d.Segment.OpenComputedColumn(file)
	if err == nil && evaluation.IsOnlyColumn {
		d.Slice = holder.SliceAll()
	} else if err == nil {
		d.Segment = d.Segment.WithColumn(evaluation.Column.ID, holder.GetColumn(evaluation.Column.ID))
	}
	return err
}

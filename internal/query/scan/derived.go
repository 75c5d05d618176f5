package scan

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// Derive returns input with segments that also have columns, so that every operator reads those like stored ones.
// A derived column is computed only for the rows that can still match input.Filter, and is NULL in the others.
// reservation grows by the memory of the result.
func Derive(ctx context.Context, input Input, columns []plan.DerivedColumn, reservation *memory.Reservation) (Input, error) {
	if len(columns) == 0 {
		return input, nil
	}
	input.Slices = slices.Clone(input.Slices)
	stages := splitFilter(input.Filter, columns)
	err := cpu.ForEach(ctx, len(input.Slices), input.Parallelism, func(index int) (err error) {
		defer segment.RecoverReadError(&err)
		deriver := sliceDeriver{slice: &input.Slices[index], reservation: reservation, parallelism: input.Parallelism}
		return deriver.deriveColumns(ctx, columns, stages)
	})
	input.Slices = slices.DeleteFunc(input.Slices, func(slice segment.Slice) bool { return slice.Segment == nil })
	return input, err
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

// sliceDeriver adds the derived columns to the segment of one slice.
type sliceDeriver struct {
	slice       *segment.Slice
	reservation *memory.Reservation
	parallelism int
}

// deriveColumns sets the slice's segment to nil if no row can match.
func (d sliceDeriver) deriveColumns(ctx context.Context, columns []plan.DerivedColumn, stages []plan.Predicate) error {
	rows := compileFilter(*d.slice, &stages[0]).selectRows(ctx)
	for index := range columns {
		if index > 0 && len(stages[index].Children) > 0 {
			rows = d.refineRows(ctx, rows, &stages[index])
		}
		if err := ctx.Err(); err != nil || rows.rowCount == 0 {
			d.slice.Segment = nil
			return err
		}
		if err := d.deriveColumn(ctx, &columns[index], rows); err != nil {
			return err
		}
	}
	return nil
}

func (d sliceDeriver) refineRows(ctx context.Context, rows *selection, predicate *plan.Predicate) *selection {
	rows.segment = d.slice.Segment
	return compileFilter(d.slice.Segment.SliceAll(), predicate).refine(ctx, rows)
}

func (d sliceDeriver) deriveColumn(ctx context.Context, column *plan.DerivedColumn, rows *selection) error {
	source := d.slice.Segment
	if column.StoredID != 0 && source.GetColumn(column.StoredID).NullCount == 0 {
		d.slice.Segment = source.WithColumn(column.Column.ID, source.GetColumn(column.StoredID))
		return nil
	}
	if column.Filter != nil {
		rows = d.refineRows(ctx, rows, column.Filter)
		defer rows.release()
	}
	scratch := memory.NewAllowance(ctx)
	defer scratch.Release()
	evaluation := &columnEvaluation{DerivedColumn: column, rows: rows, parallelism: d.parallelism, scratch: scratch}
	for _, input := range column.Inputs {
		evaluation.inputs = append(evaluation.inputs, source.GetColumn(input.ID))
	}
	computed, err := evaluation.computeColumn(ctx)
	if err != nil {
		return err
	}
	extended, byteCount, err := source.WithComputedColumn(ctx, computed)
	if err != nil {
		return err
	}
	d.slice.Segment = extended
	return d.reservation.TryGrow(int64(byteCount))
}

package postprocess

import (
	"context"
	"iter"
	"slices"
	"unsafe"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// generatedBatchRowCount is the number of generated rows that exist at once without a reservation.
const generatedBatchRowCount = 256

// ApplyToGeneratedRows is ApplySteps for new rows, whose keys are shared with other data. It applies
// the leading filters and a projection after them in batches, and reserves memory only for the results of those.
func ApplyToGeneratedRows(ctx context.Context, steps []plan.Step, source iter.Seq[[]value.Value]) ([][]value.Value, error) {
	stepCount := 0
	for stepCount < len(steps) && steps[stepCount].Filter != nil {
		stepCount++
	}
	hasProjection := stepCount < len(steps) && steps[stepCount].Project != nil
	if hasProjection {
		stepCount++
	}
	var rows, batch []row
	allowance := memory.NewAllowance(ctx)
	flushBatch := func() error {
		kept, err := reduceBatch(ctx, steps[:stepCount], batch)
		if rows, batch = append(rows, kept...), batch[:0]; err != nil || len(rows) == 0 {
			return err
		}
		if err := CheckSize(len(rows), len(rows[0])); hasProjection && err != nil {
			return err
		}
		return allowance.Cover(int64(len(rows)*len(rows[0]))*cellBytes + int64(cap(rows))*int64(unsafe.Sizeof(row{})))
	}
	for generated := range source {
		if batch = append(batch, generated); len(batch) == generatedBatchRowCount {
			if err := flushBatch(); err != nil {
				return nil, err
			}
		}
	}
	if err := flushBatch(); err != nil {
		return nil, err
	}
	return ApplySteps(ctx, steps[stepCount:], slices.Clip(rows))
}

// reduceBatch applies steps, each of which is a filter or a projection.
func reduceBatch(ctx context.Context, steps []plan.Step, rows []row) (_ []row, err error) {
	for index := 0; index < len(steps) && err == nil; index++ {
		if step := steps[index]; step.Filter != nil {
			rows, err = filterRows(ctx, step.Filter, rows)
		} else {
			rows, err = projectRows(ctx, step.Project, rows)
		}
	}
	return rows, err
}

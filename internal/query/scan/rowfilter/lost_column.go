package rowfilter

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// HideLostColumns returns acquired with segments that have each of columns only with its type.
//
// A catalog that has lost an ADD COLUMN can issue that ID again for another type, while a segment still has the lost
// column for the batches that were lost with it. The batches of a slice are older than both columns, so both are NULL in them.
func HideLostColumns(ctx context.Context, acquired []segment.Slice, columns []plan.Column) (_ []segment.Slice, err error) {
	defer segment.RecoverReadError(&err)
	visible := slices.Clone(acquired)
	for index, slice := range acquired {
		if slice.EndBatch == slice.Segment.CountBatches() {
			continue
		}
		for _, column := range columns {
			if column.ID == 0 || column.ID >= schema.FirstComputedID {
				continue
			}
			if storedType := visible[index].Segment.GetColumn(column.ID).GetType(); storedType == 0 || storedType == column.Type {
				continue
			}
			isNull := &plan.Predicate{Operator: plan.IsNull, Column: column}
			if Compile(ctx, slice, isNull).CountRows(ctx) == int(slice.CountRecords()) {
				visible[index].Segment = visible[index].Segment.WithoutColumn(column.ID)
			}
		}
	}
	return visible, ctx.Err()
}

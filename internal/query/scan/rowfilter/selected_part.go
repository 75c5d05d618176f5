package rowfilter

import (
	"cmp"
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// SelectedPart is the matching rows of one slice. A selection takes up to a bit per row, which for
// months of records can exceed the memory, so one that is not kept is computed again for each use.
type SelectedPart struct {
	segment.Slice
	RowCount int
	// Kept is nil unless memory allows.
	Kept *Selection
}

// SelectParts returns the slices that have matching rows. The caller releases their kept selections,
// which are charged to input.CacheMemory, or without that to the reservation of ctx.
func SelectParts(ctx context.Context, input scan.Input) (_ []SelectedPart, err error) {
	defer segment.RecoverReadError(&err)
	parts, reservation := make([]SelectedPart, len(input.Slices)), cmp.Or(input.CacheMemory, memory.GetReservation(ctx))
	scan.RunParallel(ctx, len(parts), input.Parallelism, func(index int) {
		part := &parts[index]
		part.Slice = input.Slices[index]
		rows, releaseMemory := part.computeRows(ctx, &input)
		defer releaseMemory()
		if part.RowCount = rows.RowCount; rows.RowCount > 0 && reservation.MaybeGrow(int64(bufferpool.CountBytes(rows.Spans))) {
			part.Kept = rows
		} else {
			rows.Release()
		}
	})
	return slices.DeleteFunc(parts, func(part SelectedPart) bool { return part.RowCount == 0 }), ctx.Err()
}

// computeRows evaluates the filter. The end of ctx, which leaves a selection incomplete, reaches the caller as a failed read does.
func (p *SelectedPart) computeRows(ctx context.Context, input *scan.Input) (_ *Selection, releaseMemory func()) {
	segment.RaiseReadError(ctx.Err())
	filter, releaseMatchers := CompileReserved(ctx, p.Slice, input.Filter)
	defer releaseMatchers()
	releaseMemory = scan.ReserveScratch(ctx, filter.EstimateScratchBytes())
	rows := filter.SelectRowsInParallel(ctx, input.Parallelism)
	segment.RaiseReadError(ctx.Err())
	return rows, releaseMemory
}

// LoadRows returns the part's selection, which is valid until release is called. input must be the one that was passed to SelectParts.
func (p *SelectedPart) LoadRows(ctx context.Context, input *scan.Input) (_ *Selection, release func()) {
	if p.Kept != nil {
		return p.Kept, func() {}
	}
	rows, releaseMemory := p.computeRows(ctx, input)
	return rows, func() { rows.Release(); releaseMemory() }
}

package scan

import (
	"cmp"
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// selectedPart is the matching rows of one slice. A selection takes up to a bit per row, which for
// months of records can exceed the memory, so one that is not kept is computed again for each use.
type selectedPart struct {
	segment.Slice
	rowCount int
	// kept is nil unless memory allows.
	kept *selection
}

// selectParts returns the slices that have matching rows. The caller releases their kept selections,
// which are charged to input.CacheMemory, or without that to the reservation of ctx.
func selectParts(ctx context.Context, input Input) (_ []selectedPart, err error) {
	defer segment.RecoverReadError(&err)
	parts, reservation := make([]selectedPart, len(input.Slices)), cmp.Or(input.CacheMemory, memory.GetReservation(ctx))
	runParallel(ctx, len(parts), input.Parallelism, func(index int) {
		part := &parts[index]
		part.Slice = input.Slices[index]
		rows, releaseMemory := part.computeRows(ctx, &input)
		defer releaseMemory()
		if part.rowCount = rows.rowCount; rows.rowCount > 0 && reservation.MaybeGrow(int64(countBytes(rows.spans))) {
			part.kept = rows
		} else {
			rows.release()
		}
	})
	return slices.DeleteFunc(parts, func(part selectedPart) bool { return part.rowCount == 0 }), ctx.Err()
}

// computeRows evaluates the filter. The end of ctx, which leaves a selection incomplete, reaches the caller as a failed read does.
func (p *selectedPart) computeRows(ctx context.Context, input *Input) (_ *selection, releaseMemory func()) {
	segment.RaiseReadError(ctx.Err())
	filter := compileFilter(ctx, p.Slice, input.Filter)
	releaseMemory = reserveScratch(ctx, filter.estimateScratchBytes())
	rows := filter.selectRowsInParallel(ctx, input.Parallelism)
	segment.RaiseReadError(ctx.Err())
	return rows, releaseMemory
}

// loadRows returns the part's selection, which is valid until release is called. input is that of selectParts.
func (p *selectedPart) loadRows(ctx context.Context, input *Input) (_ *selection, release func()) {
	if p.kept != nil {
		return p.kept, func() {}
	}
	rows, releaseMemory := p.computeRows(ctx, input)
	return rows, func() { rows.release(); releaseMemory() }
}

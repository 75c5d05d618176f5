package daytopk

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/projection"
)

// A window has only late records in the day that follows it. The bounds of that day's tiers describe all its records, so they would add
// as much to the residual as a whole day does, and a lookup would search its light tiers. This file reads its outlying rows instead.

// maybeSwitchToOutlying reads all keys from the outlying rows, if those have all matching records and cost at most maxCost cells.
func (r *tierReader) maybeSwitchToOutlying(ctx context.Context, maxCost int) (hasSwitched bool) {
	// A cell of the outlying rows usually has a key of its own, which costs more than a cell that the filter rejects.
	const costRatio = 4
	late := *r.day
	if late.cells = r.cells.MoveToOutlying(); r.isOutlying || late.cells == nil {
		return false
	}
	late.tierCount, late.isOutlying = 1, true
	lateScans, isCovered := late.cells.FindScans(ctx, func(candidate *dayfile.Projection) (projection.Condition, bool) {
		return nil, late.hasTotals(candidate, dayfile.TierCount)
	})
	if !isCovered || costRatio*countCells(lateScans) > maxCost {
		return false
	}
	reader := newTierReader(ctx, &late, r.cacheMemory)
	reader.readUntil(ctx, func() bool { return false })
	r.release()
	*r = *reader
	return true
}

// maybeSwitchLateDays removes the residuals of the days with only late records, if that costs less than the next tier of another day.
func (t *Totals) maybeSwitchLateDays(days []*tierReader) (hasSwitched bool) {
	late := slices.DeleteFunc(slices.Clone(days), func(day *tierReader) bool { return day.getResidual() == 0 || day.cells.MoveToOutlying() == nil })
	if len(late) == 0 {
		return false
	}
	maxCellCount := slices.Max(t.listNextCellCounts(days))
	for _, day := range late {
		hasSwitched = day.maybeSwitchToOutlying(t.ctx, maxCellCount) || hasSwitched
	}
	return hasSwitched
}

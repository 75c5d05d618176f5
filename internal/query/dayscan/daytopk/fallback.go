package daytopk

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/projection"
)

// The light tiers are not sorted by time, and their bounds describe the whole day. A short window that needs them would read more
// cells than its segments have rows. All costs in this file are in units of one cell; journal/month-tuning.md has their measurements.

const (
	// A segment has the hashes and the heaviest keys of its key column, and of no other.
	keyRowCost, otherRowCost = 3, 8
	hashedTextCost           = 96
)

// areSegmentsCheaper reports whether ranking the days' hours from their segments costs less than lowering the days' residuals to goal.
func (t *Totals) areSegmentsCheaper(days []*tierReader, goal uint64) bool {
	const minCellCount, minNextShare = 1 << 18, 16
	days = slices.DeleteFunc(slices.Clone(days), func(day *tierReader) bool { return day.isOutlying })
	// A day that an OR has divided has two readers.
	rowCosts, rowCost, maxCellCost := map[*dayscan.Day]float64{}, 0.0, 0.0
	for _, day := range days {
		rowCosts[day.Day] = max(rowCosts[day.Day], day.estimateRowCost())
		maxCellCost += day.countRecords(min(len(day.tiers), day.tierCount-1), day.tierCount)
	}
	for _, cost := range rowCosts {
		rowCost += cost
	}
	minCost := max(rowCost/minNextShare, float64(int(minCellCount)>>(t.task.SizeShift/2)))
	// The goal is still too low, because it comes from excesses over the residuals.
	const goalFactor = 2
	dayGoal, costs := goal/uint64(max(len(days), 1))*goalFactor, make([]float64, len(days))
	sumCosts := func(estimate func(*tierReader) float64) (sum float64) {
		t.task.ForEach(t.ctx, len(days), func(index int) {
			if days[index].getResidual() > dayGoal {
				costs[index] = estimate(days[index])
			}
		})
		for _, cost := range costs {
			sum += cost
		}
		return sum
	}
	// The heavy tiers cost little, and the goal says little before they have been read.
	return maxCellCost > minCost && sumCosts(func(day *tierReader) float64 { return float64(day.countNextCells(t.ctx)) }) > minCost &&
		sumCosts(func(day *tierReader) float64 { return day.estimateCellCost(t.ctx, dayGoal) }) > rowCost
}

// estimateRowCost returns the cost of the rows in the time slots of the day, if those of the file are spread evenly over its punctual times.
func (d *day) estimateRowCost() float64 {
	cost := float64(d.RecordCount) * otherRowCost
	if d.key.Role == dayfile.KeyRole {
		cost = float64(d.RecordCount) * keyRowCost
	}
	time := d.FindRole(dayfile.TimeRole)
	if time == nil {
		return cost
	}
	sumDurations := func(times dayscan.RangeSet) (duration float64) {
		for _, each := range times {
			duration += float64(each.Max) - float64(each.Min) + 1
		}
		return duration
	}
	punctual := d.ListPunctualTimes()
	return cost * sumDurations(punctual.Intersect(d.cells.Cells.BoundValues(time))) / max(sumDurations(punctual), 1)
}

// estimateCellCost returns the cost of lowering the residual to goal.
func (r *tierReader) estimateCellCost(ctx context.Context, goal uint64) (cost float64) {
	for tier := min(len(r.tiers), r.tierCount-1); tier < r.tierCount && r.residuals[tier] > goal; tier++ {
		scans := r.chooseTierScans(ctx, tier)
		if cost += float64(countCells(scans)); goal == 0 && !r.hasHashes(scans) && r.findStoredHashes(tier) == nil {
			cost += hashedTextCost * estimateSelectedCells(ctx, scans)
		}
	}
	return cost
}

// estimateSelectedCells reads a few pages of each scan.
func estimateSelectedCells(ctx context.Context, scans []dayscan.Scan) (cellCount float64) {
	const samplePageCount = 8
	for _, scan := range scans {
		step := scan.Pages.CountPages()/samplePageCount + 1
		for index := step / 2; index < scan.Pages.CountPages(); index += step {
			scan.Pages.Slice(index, index+1).Scan(ctx, func(page *projection.Page) bool {
				cellCount += float64(step * page.CountSelected())
				return true
			})
		}
	}
	return cellCount
}

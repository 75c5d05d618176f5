package daytopk

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/projection"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// The light tiers are not sorted by time, and their bounds describe the whole day. A short window that needs them would read more
// cells than its segments have rows. All costs in this file are in units of one cell; journal/month-tuning.md has their measurements.

const (
	// The cells of an identifier have hashes, and take three times the bytes of those of the key column.
	keyRowCost, countedRowCost, summedRowCost = 3, 0.5, 1
	hashedTextCost                            = 96
	// tableCellCost is that of adding a cell to a table that exceeds the processor's cache.
	tableCellCost = 16
)

// switchToSegments leaves the punctual records of the window to the segments. The late ones stay with the outlying rows: segments
// have a copy of them only for their key column, so any other would be read whole from each segment that follows the window.
func (t *Totals) switchToSegments() {
	if t.cutsAllSlots || t.days[0].key.Role == dayfile.KeyRole {
		segment.RaiseReadError(dayscan.ErrUnused)
	}
	replacement := &Totals{&totalsState{task: t.task, key: t.key, weight: t.weight, division: division{cutsAllSlots: true}}, t.ctx}
	if _, err := replacement.openDays(); err != nil {
		replacement.Close()
		segment.RaiseReadError(err)
	}
	t.Close()
	t.task.CacheMemory.Shrink(t.lastLookup.reservedBytes)
	t.division, t.lastLookup = replacement.division, dayKeys{}
}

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
	dayGoal, costs := goal/uint64(max(len(days), 1)), make([]float64, len(days))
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
		sumCosts(func(day *tierReader) float64 { return day.estimateCellCost(t.ctx, dayGoal, rowCost) }) > rowCost
}

// refuseFlatTiers raises dayscan.ErrUnused if lowering the residuals to goal needs a large table of an identifier, and the segments cost less.
// The first round of flat keys ends above their last tier, so only a later one meets it.
func (t *Totals) refuseFlatTiers(goal uint64) {
	dayGoal := goal / uint64(len(t.days))
	needsLargeTable := slices.ContainsFunc(t.days, func(day *tierReader) bool {
		tier := min(len(day.tiers), day.tierCount-1)
		return day.key.Role != dayfile.KeyRole && day.getResidual() > dayGoal && day.needsLargeTable(tier, day.findTierScans(t.ctx, tier), dayGoal)
	})
	if needsLargeTable && t.areSegmentsCheaper(t.days, goal) {
		segment.RaiseReadError(dayscan.ErrUnused)
	}
}

// estimateRowCost returns the cost of the rows in the time slots of the day.
func (d *day) estimateRowCost() float64 {
	recordCount := d.estimateWindowRecords()
	if d.key.Role == dayfile.KeyRole {
		return recordCount * keyRowCost
	}
	// The segments share one residual, so each lists and hashes more keys the more of them there are.
	const wholeDayFactor = 4
	cost := recordCount * (1 + (wholeDayFactor-1)*recordCount/float64(max(d.RecordCount, 1)))
	if d.weight == nil {
		return cost * countedRowCost
	}
	return cost * summedRowCost
}

// estimateWindowRecords returns the number of records in the time slots of the day, if those of the file are spread evenly over its punctual times.
func (d *day) estimateWindowRecords() float64 {
	time := d.FindRole(dayfile.TimeRole)
	if time == nil {
		return float64(d.RecordCount)
	}
	sumDurations := func(times dayscan.RangeSet) (duration float64) {
		for _, each := range times {
			duration += float64(each.Max) - float64(each.Min) + 1
		}
		return duration
	}
	punctual := d.ListPunctualTimes()
	return float64(d.RecordCount) * sumDurations(punctual.Intersect(d.cells.Cells.BoundValues(time))) / max(sumDurations(punctual), 1)
}

// estimateCellCost returns the cost of lowering the residual to goal, or any cost above maxCost.
func (r *tierReader) estimateCellCost(ctx context.Context, goal uint64, maxCost float64) (cost float64) {
	for tier := min(len(r.tiers), r.tierCount-1); tier < r.tierCount && r.residuals[tier] > goal && cost <= maxCost; tier++ {
		scans := r.chooseTierScans(ctx, tier)
		if cost += float64(countCells(scans)); goal == 0 && !r.hasHashes(scans) && r.findStoredHashes(tier) == nil {
			cost += hashedTextCost * estimateSelectedCells(ctx, scans)
		} else if r.needsLargeTable(tier, scans, goal) {
			cost += tableCellCost * estimateSelectedCells(ctx, scans)
		}
	}
	return cost
}

// needsLargeTable reports whether scans have many unsorted keys, of which a sketch excludes few, because goal is near their mean weight.
func (r *tierReader) needsLargeTable(tier int, scans []dayscan.Scan, goal uint64) bool {
	const minKeyCount, maxRatio = 1 << 20, 4
	if !r.prefersSketch(tier, scans) || r.countMaxKeys(tier, scans[0]) <= minKeyCount>>(r.sizeShift/2) {
		return false
	}
	recordCount, weight := r.estimateTotal()
	keyRecordCount := r.countRecords(tier, tier+1) / float64(max(r.key.Tiers[tier].KeyCount, 1))
	return float64(goal) < maxRatio*keyRecordCount*float64(weight)/float64(max(recordCount, 1))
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

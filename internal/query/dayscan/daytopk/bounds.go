package daytopk

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/saturating"
	"github.com/shardstat/shardstat/internal/query/topk"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// leaderList bounds every key of the task, if isValid.
type leaderList struct {
	hashList
	isValid bool
	// reservedBytes is its share of the task's CacheMemory.
	reservedBytes int64
}

// mergeDays returns the merger of others and of the tiers that have been read of days.
func mergeDays(others *merger, days []*tierReader) *merger {
	merged := others.clone()
	for _, day := range days {
		merged.addDay(day, day.getResidual())
	}
	return merged
}

func (t *Totals) sumDayResiduals() (sum uint64) {
	for _, day := range t.days {
		sum = saturating.Add(sum, day.getResidual())
	}
	return sum
}

// readNextTiers reads one more tier of as many days as lower the sum of their residuals to goal, or else of all days.
// The days keep their light keys only as far as expectedGoal needs them.
func (t *Totals) readNextTiers(goal, expectedGoal uint64) {
	days := slices.DeleteFunc(slices.Clone(t.days), func(day *tierReader) bool { return day.getResidual() == 0 })
	sufficientResidual, expectedResidual, maxResidual := goal/uint64(len(days)), expectedGoal/uint64(len(days)), uint64(0)
	for _, day := range days {
		maxResidual = max(maxResidual, day.getResidual())
	}
	// A day with a far smaller residual than another waits, because the goal rises with what that one shows.
	const maxResidualRatio = 8
	days = slices.DeleteFunc(days, func(day *tierReader) bool {
		return day.getResidual() <= sufficientResidual || day.getResidual() < maxResidual/maxResidualRatio
	})
	getGain := func(day *tierReader) uint64 { return day.getResidual() - day.getNextResidual() }
	slices.SortStableFunc(days, func(a, b *tierReader) int { return cmp.Compare(getGain(b), getGain(a)) })
	count := 0
	for excess := t.sumDayResiduals() - goal; excess > 0 && count < len(days); count++ {
		excess -= min(excess, getGain(days[count]))
	}
	days = t.postponeLargeTiers(days[:count])
	maxCellCount, knownKeyCount := 0.0, 0
	for _, day := range days {
		if maxCellCount = max(maxCellCount, day.estimateNextCells()); day.getNextResidual() == 0 {
			knownKeyCount += day.countDroppedKeys()
		}
	}
	// If the keys cannot fit, it is better to leave the round to the segments before hashing any.
	days[0].reserveKeys(knownKeyCount)
	days[0].unreserveKeys(knownKeyCount)
	// Half of the memory is left for the later tiers, and for the other rounds.
	spareBytes := max(t.task.CacheMemory.GetMaxBytes()>>t.task.SizeShift-t.task.CacheMemory.GetBytes(), 0) / 2
	t.chooseLoop(maxCellCount)(t.ctx, len(days), func(index int) { days[index].lowerResidual(t.ctx, expectedResidual, spareBytes/int64(len(days))) })
}

// postponeLargeTiers returns the days whose next tiers are far smaller than the largest, as on one side of an OR, or else all days.
// Reading those may suffice.
func (t *Totals) postponeLargeTiers(days []*tierReader) []*tierReader {
	const minLargeCellCount, minRatio = 1 << 20, 64
	cellCounts := t.listNextCellCounts(days)
	maxCellCount, small := slices.Max(cellCounts), []*tierReader(nil)
	for index, day := range days {
		if maxCellCount > minLargeCellCount>>t.task.SizeShift && cellCounts[index] < maxCellCount/minRatio {
			small = append(small, day)
		}
	}
	if len(small) == 0 {
		return days
	}
	return small
}

// listNextCellCounts returns countNextCells of each of days, or 0 for one without a residual.
func (t *Totals) listNextCellCounts(days []*tierReader) []int {
	cellCounts := make([]int, len(days))
	t.task.ForEach(t.ctx, len(days), func(index int) {
		if days[index].getResidual() > 0 {
			cellCounts[index] = days[index].countNextCells(t.ctx)
		}
	})
	return cellCounts
}

// chooseLoop returns the loop over days each of which adds up about cellCount cells. Their tables must not be in memory all at once.
func (t *Totals) chooseLoop(cellCount float64) func(context.Context, int, func(index int)) {
	const maxSmallCellCount = 1 << 15
	if cellCount > maxSmallCellCount {
		return t.task.ForEachLarge
	}
	return t.task.ForEach
}

// FindResidual implements topk.Source.
func (t *Totals) FindResidual(limit, rank int) uint64 {
	t.lock()
	defer t.mu.Unlock()
	for {
		if residual, isFound := t.maybeFindResidual(limit, rank); isFound {
			return residual
		}
		t.switchToSegments()
	}
}

// maybeFindResidual is FindResidual, unless the segments are cheaper than the tiers that it would need.
func (t *Totals) maybeFindResidual(limit, rank int) (_ uint64, isFound bool) {
	allowance, coveredBytes, all := memory.NewAllowance(t.ctx), int64(0), []keyhash.Range{keyhash.All}
	defer allowance.Release()
	major, minor, minorShares := t.divideAdded()
	majorRows := new(merger)
	for _, source := range major {
		majorRows.addList(listSource(source, all, source.FindResidual(limit, rank), allowance, &coveredBytes))
	}
	// The entries beyond the limit let the next round lower the residual, and the minor rows change the order, without another merge.
	const keptFactor, minKeptCount = 4, 1 << 15
	keptCount := max(keptFactor*max(limit, rank), minKeptCount>>t.task.SizeShift)
	segment.RaiseReadError(allowance.Cover(coveredBytes + int64(keptCount)*keptFactor*hashEntryBytes))
	merged, goal := t.descendTiers(majorRows, limit, rank, keptCount)
	if merged == nil {
		return 0, false
	}
	// If the leaders have only a few records each, the one of a late record matters.
	const maxLateShare = 16
	if merged.Residual-min(saturating.Add(majorRows.residual, t.sumDayResiduals()), merged.Residual) > merged.findExcess(max(rank, 1)-1)/maxLateShare {
		merged = mergeDays(majorRows, t.days).findLeaders(t.ctx, keptCount)
	}
	// The shares rest on estimates. Whatever those are, the residual has to stay below the excess at rank, or it would exclude no key.
	rankExcess, totalShare := float64(merged.findExcess(max(rank, 1)-1)), 0.0
	for _, share := range minorShares {
		totalShare += share
	}
	minorResidual := min(float64(goal)*totalShare, max(rankExcess*3/4-float64(merged.Residual), float64(goal)*minTotalShare))
	if merged.Deduct(merged.droppedExcess); len(minor) > 0 {
		others := new(merger)
		others.addList(merged.hashList)
		for index, source := range minor {
			residual := uint64(min(minorResidual*minorShares[index]/totalShare, math.MaxInt64))
			if residual == 0 {
				residual = source.FindResidual(limit, rank)
			}
			others.addList(listSource(source, all, residual, allowance, &coveredBytes))
		}
		merged = others.findLeaders(t.ctx, keptCount)
		merged.Deduct(merged.droppedExcess)
	}
	t.keepLeaders(merged.hashList)
	return saturating.Add(merged.Residual, merged.findExcess(limit)-merged.droppedExcess), true
}

// The added rows whose residual follows from that of the days get at least minTotalShare times that. Each has at most maxTotalShare times their records.
const minTotalShare, maxTotalShare = 0.25, 4.0

// divideAdded separates the added rows whose residual can follow from that of the days, as with the cut hours of a window. A segment
// lists the keys above a given residual from its directory, whereas finding its own leaders under a filter may take a scan.
// minorShares has the ratio of each residual to that of the days.
func (t *Totals) divideAdded() (major, minor []topk.Source, minorShares []float64) {
	cellRecordCount, addedRecordCount := 1.0, 1.0
	for _, day := range t.days {
		recordCount, _ := day.estimateTotal()
		cellRecordCount += float64(recordCount)
	}
	for _, rows := range t.added {
		source := rows.WithContext(t.ctx)
		if recordCount := float64(source.GetSummary().RecordCount); recordCount > maxTotalShare*cellRecordCount {
			major = append(major, source)
		} else {
			minor, minorShares, addedRecordCount = append(minor, source), append(minorShares, recordCount), addedRecordCount+recordCount
		}
	}
	// A segment's estimate of few rows is coarse, so part of the residual is divided evenly.
	for index, recordCount := range minorShares {
		minorShares[index] = max(addedRecordCount/cellRecordCount, minTotalShare) * (3*recordCount/addedRecordCount + 1/float64(len(minor))) / 4
	}
	return major, minor, minorShares
}

// separateOutlying returns the merger of rows and of the heavier outlying records, and the days that have tiers.
func (t *Totals) separateOutlying(rows *merger, limit int) (others *merger, tiered []*tierReader) {
	others = rows.clone()
	for _, day := range t.days {
		if day.isOutlying {
			// Late records are mostly one per key. Listing them all would dominate each merge of a descent.
			const limitFactor = 4
			others.addDay(day, day.findWeightAtRank(limitFactor*limit+1))
		} else {
			tiered = append(tiered, day)
		}
	}
	return others, tiered
}

// descendTiers reads the tiers of the days until their residuals add up to at most a goal that follows from the merged list.
// It returns nil if the segments are cheaper.
func (t *Totals) descendTiers(rows *merger, limit, rank, keptCount int) (merged *leaderSummary, goal uint64) {
	others, days := t.separateOutlying(rows, limit)
	for {
		merged = mergeDays(others, days).findLeaders(t.ctx, keptCount)
		if goal = merged.findExcess(limit); rank > 0 {
			goal = max(goal, merged.findExcess(rank-1)/getRankMargin(rank))
		}
		// Lowering the days' residual far below that of the others would gain nothing.
		const maxOtherRatio = 4
		if goal = max(goal-min(goal, rows.residual), others.residual/maxOtherRatio); t.sumDayResiduals() <= goal {
			return merged, goal
		}
		// A residual of up to two fifths of the weight at rank still excludes the unlisted keys, if the tasks have the same leaders. It
		// costs more candidates, and otherwise another round. Both are cheaper than a large tier.
		areTiersLarge := rank > 0 && t.areNextTiersLarge(limit)
		if areTiersLarge && saturating.Add(t.sumDayResiduals(), rows.residual) <= merged.findExcess(rank-1)/3*2 {
			return merged, t.sumDayResiduals()
		}
		if t.maybeSwitchLateDays(days) {
			others, days = t.separateOutlying(rows, limit)
			continue
		}
		// The goal is still too low, because it comes from excesses over the residuals.
		rankWeight := t.predictRankWeight(days, rank, keptCount)
		likelyGoal := saturating.Add(goal, goal)
		// The cost of a row of the key column is that of a cold one. With the prediction too, it would keep warm windows on the light tiers.
		if t.days[0].key.Role != dayfile.KeyRole {
			likelyGoal = max(likelyGoal, rankWeight/5*2)
		}
		if t.areSegmentsCheaper(days, likelyGoal) {
			return nil, 0
		}
		// Only as many days read a large tier as that residual takes.
		expectedGoal, tolerable := max(goal, rankWeight/(getRankMargin(rank)+1)), rankWeight/3+rankWeight/24
		if tolerable -= min(tolerable, rows.residual); areTiersLarge && goal < tolerable && tolerable < t.sumDayResiduals() {
			goal = tolerable
		}
		t.readNextTiers(goal, expectedGoal)
	}
}

// predictRankWeight returns what the weight at rank will at least become, or 0 if the next tiers are too small for that to matter. If
// the bounds ignore a condition of the filter, the residuals exceed all weights until the last tier, and the excesses show nothing.
func (t *Totals) predictRankWeight(days []*tierReader, rank, keptCount int) uint64 {
	if rank == 0 || !t.areNextTiersLarge(0) {
		return 0
	}
	weights := new(merger)
	for _, day := range days {
		weights.addDay(day, 0)
	}
	return weights.findLeaders(t.ctx, keptCount).findExcess(rank - 1)
}

// areNextTiersLarge reports whether reading one more tier of each day would take longer than verifying limit more candidates.
func (t *Totals) areNextTiersLarge(limit int) bool {
	const minCellCount, keyCellsPerCandidate, otherCellsPerCandidate = 1 << 17, 256, 32
	surplus := 0
	for index, cellCount := range t.listNextCellCounts(t.days) {
		cellsPerCandidate := otherCellsPerCandidate
		if t.days[index].key.Role == dayfile.KeyRole {
			cellsPerCandidate = keyCellsPerCandidate
		}
		if t.days[index].getResidual() > 0 {
			surplus += cellCount - (minCellCount+cellsPerCandidate*limit)>>t.task.SizeShift
		}
	}
	return surplus > 0
}

// getRankMargin returns by what factor the excess at rank should exceed the residual. The margin allows for keys that are popular on
// few workers only, whose totals grow less than the sum of all residuals. At a small rank, one worker says little about the cluster.
func getRankMargin(rank int) uint64 {
	const minLargeRank, smallRankMargin, largeRankMargin = 64, 8, 3
	if rank < minLargeRank {
		return smallRankMargin
	}
	return largeRankMargin
}

// keepLeaders keeps list for the scan that follows, if the memory allows.
func (t *Totals) keepLeaders(list hashList) {
	t.task.CacheMemory.Shrink(t.leaders.reservedBytes)
	t.leaders = leaderList{}
	if byteCount := int64(cap(list.Entries)) * hashEntryBytes; t.task.CacheMemory.MaybeGrow(byteCount) {
		t.leaders = leaderList{list, true, byteCount}
	}
}

// ScanBounds implements topk.Source.
func (t *Totals) ScanBounds(ranges []keyhash.Range, residual uint64, visit func([]topk.Entry)) {
	t.lock()
	defer t.mu.Unlock()
	if len(ranges) == 0 {
		return
	}
	allowance, merged := memory.NewAllowance(t.ctx), new(merger)
	defer allowance.Release()
	selected := keyhash.NewRangeSet(ranges)
	if t.leaders.isValid && t.leaders.Residual <= residual {
		merged.addList(t.leaders.hashList)
	} else {
		merged = t.mergeBounds(ranges, &selected, residual, allowance)
	}
	var visited []topk.Entry
	merged.scanEntries(t.ctx, keyhash.Range{Start: ranges[0].Start, End: min(ranges[len(ranges)-1].End, keyhash.All.End)}, func(entries []hashEntry) {
		visited = visited[:0]
		for _, entry := range entries {
			if weight := entry.GetUpperBound(merged.residual); weight > residual && selected.Contains(entry.Item) {
				visited = append(visited, topk.Entry{Hash: entry.Item, Weight: weight})
			}
		}
		if len(visited) > 0 {
			visit(visited)
		}
	})
}

// mergeBounds returns a merger that is valid within ranges, and whose residual is at most maxResidual.
func (t *Totals) mergeBounds(ranges []keyhash.Range, selected *keyhash.RangeSet, maxResidual uint64, allowance *memory.Allowance) *merger {
	// If the parts used all of maxResidual, every key that any of them lists would have to be visited.
	const addedDivisor = 4
	others, coveredBytes, addedResidual := new(merger), int64(0), maxResidual/addedDivisor
	if t.sumDayResiduals() == 0 && maxResidual > 0 {
		addedResidual = maxResidual - max(addedResidual, 1)
	}
	for _, rows := range t.added {
		others.addList(listSource(rows.WithContext(t.ctx), ranges, addedResidual/uint64(len(t.added)), allowance, &coveredBytes))
	}
	// A residual of 0 is also how a search asks for the exact weights of a few hashes.
	if maxResidual == 0 && t.sumDayResiduals() > 0 && !isWide(ranges, t.countMaxKeys(), t.task.SizeShift) {
		for _, totals := range t.findDayKeys(ranges, selected) {
			list := hashList{Entries: make([]hashEntry, 0, len(totals))}
			for index := range totals {
				if weight := totals[index].getWeight(); weight > 0 {
					list.Entries = append(list.Entries, hashEntry{Item: totals[index].hash, Excess: weight})
				}
			}
			slices.SortFunc(list.Entries, func(a, b hashEntry) int { return cmp.Compare(a.Item, b.Item) })
			others.addList(list)
		}
		return others
	}
	for goal := maxResidual - min(maxResidual/addedDivisor+others.residual, maxResidual); t.sumDayResiduals() > goal; {
		t.refuseFlatTiers(goal)
		t.readNextTiers(goal, goal)
	}
	return mergeDays(others, t.days)
}

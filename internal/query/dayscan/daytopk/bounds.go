package daytopk

import (
	"cmp"
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/cutoff"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/radix"
	"github.com/shardstat/shardstat/internal/base/saturating"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/query/topk"
	"github.com/shardstat/shardstat/internal/query/weightbound"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// hashList has one entry per hash, in ascending order.
type hashList = weightbound.List[keyhash.Hash]

// leaderList bounds every key of the task, if isValid.
type leaderList struct {
	hashList
	isValid bool
	// reservedBytes is its share of the task's CacheMemory.
	reservedBytes int64
}

// listBuilder merges the bounds of disjoint sets of records.
type listBuilder struct {
	hashList
	memory *memory.Allowance
}

// entryBytes is the memory of an entry while a list grows and is sorted.
const entryBytes = 80

func (t *Totals) newListBuilder() *listBuilder {
	return &listBuilder{memory: memory.NewAllowance(t.ctx)}
}

// addEntry adds a weight of one set of records, whose residual the caller adds once.
func (b *listBuilder) addEntry(hash keyhash.Hash, weight, residual uint64) {
	if weight > residual {
		b.Entries = append(b.Entries, weightbound.Entry[keyhash.Hash]{Item: hash, Excess: weight - residual})
	}
}

func (b *listBuilder) coverEntries() {
	segment.RaiseReadError(b.memory.Cover(int64(len(b.Entries)) * entryBytes))
}

// addTotals adds a set of records in which any key outside totals weighs at most residual.
func (b *listBuilder) addTotals(residual uint64, totals ...[]keyTotal) {
	b.Residual = saturating.Add(b.Residual, residual)
	for _, list := range totals {
		for index := range list {
			b.addEntry(list[index].hash, list[index].getWeight(), residual)
		}
		b.coverEntries()
	}
}

// addSource adds the keys of source that lie in ranges.
func (b *listBuilder) addSource(source topk.Source, ranges []keyhash.Range, residual uint64) {
	b.Residual = saturating.Add(b.Residual, residual)
	source.ScanBounds(ranges, residual, func(entries []topk.Entry) {
		for _, entry := range entries {
			b.addEntry(entry.Hash, entry.Weight, residual)
		}
		b.coverEntries()
	})
}

// finish adds up the entries that have the same hash.
func (b *listBuilder) finish() hashList {
	defer b.memory.Release()
	count := len(b.Entries)
	order := bufferpool.Get[radix.Item](2 * count)[:2*count]
	defer bufferpool.Put(order)
	for index, entry := range b.Entries {
		order[index] = radix.Item{Key: uint64(entry.Item), Index: uint32(index)}
	}
	radix.Sort(order[:count], order[count:])
	merged := hashList{Residual: b.Residual}
	for _, item := range order[:count] {
		entry := b.Entries[item.Index]
		if last := len(merged.Entries) - 1; last >= 0 && merged.Entries[last].Item == entry.Item {
			merged.Entries[last].Excess = saturating.Add(merged.Entries[last].Excess, entry.Excess)
		} else {
			merged.Entries = append(merged.Entries, entry)
		}
	}
	return merged
}

// mergeDays returns the list of others and of the tiers that have been read of days.
func (t *Totals) mergeDays(others hashList, days []*tierReader) hashList {
	builder := t.newListBuilder()
	builder.Residual, builder.Entries = others.Residual, slices.Clone(others.Entries)
	for _, day := range days {
		builder.addTotals(day.getResidual(), day.listTotals()...)
	}
	return builder.finish()
}

func (t *Totals) sumDayResiduals() (sum uint64) {
	for _, day := range t.days {
		sum = saturating.Add(sum, day.getResidual())
	}
	return sum
}

// readNextTiers reads one more tier of as many days as lower the sum of their residuals to goal, or else of all days.
func (t *Totals) readNextTiers(goal uint64) {
	days := slices.DeleteFunc(slices.Clone(t.days), func(day *tierReader) bool { return day.getResidual() == 0 })
	getGain := func(day *tierReader) uint64 { return day.getResidual() - day.getNextResidual() }
	slices.SortStableFunc(days, func(a, b *tierReader) int { return cmp.Compare(getGain(b), getGain(a)) })
	count := 0
	for excess := t.sumDayResiduals() - goal; excess > 0 && count < len(days); count++ {
		excess -= min(excess, getGain(days[count]))
	}
	maxCellCount, knownKeyCount := 0.0, 0
	for _, day := range days[:count] {
		if maxCellCount = max(maxCellCount, day.estimateNextCells()); day.getNextResidual() == 0 {
			knownKeyCount += day.preview.keyCount
		}
	}
	// If the keys cannot fit, it is better to leave the round to the segments before hashing any.
	days[0].reserveKeys(knownKeyCount)
	t.task.CacheMemory.Shrink(int64(knownKeyCount) * keyTotalBytes)
	t.chooseLoop(maxCellCount)(t.ctx, count, func(index int) { days[index].lowerResidual(t.ctx) })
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
	major, minor := t.divideAdded()
	builder, tiered := t.newListBuilder(), []*tierReader(nil)
	for _, source := range major {
		builder.addSource(source, []keyhash.Range{keyhash.All}, source.FindResidual(limit, rank))
	}
	for _, day := range t.days {
		if day.isOutlying {
			// Late records are mostly one per key. Listing them all would dominate each of the merges below.
			const limitFactor = 4
			builder.addTotals(day.findWeightAtRank(limitFactor*limit+1), day.tiers...)
		} else {
			tiered = append(tiered, day)
		}
	}
	merged, goal := t.descendTiers(builder.finish(), tiered, limit, rank)
	if len(minor) > 0 {
		builder = t.newListBuilder()
		builder.hashList = merged
		for _, source := range minor {
			residual := goal / minorResidualDivisor / uint64(len(minor))
			if residual == 0 {
				residual = source.FindResidual(limit, rank)
			}
			builder.addSource(source, []keyhash.Range{keyhash.All}, residual)
		}
		merged = builder.finish()
	}
	t.keepLeaders(merged)
	return saturating.Add(merged.Residual, countExcesses(merged).FindResidual(limit))
}

// minorResidualDivisor is the ratio of the residual of the days to that of the minor rows, which have at most that share of the records.
const minorResidualDivisor = 4

// divideAdded separates the added rows that are few beside the cells, as the cut hours of a month are. A segment lists the keys above
// a residual that is large for it from its directory, whereas finding its own leaders under a filter may take a scan.
func (t *Totals) divideAdded() (major, minor []topk.Source) {
	cellRecordCount := uint64(0)
	for _, day := range t.days {
		recordCount, _ := day.estimateTotal()
		cellRecordCount += recordCount
	}
	for _, rows := range t.added {
		if source := rows.WithContext(t.ctx); source.GetSummary().RecordCount*minorResidualDivisor*uint64(len(t.added)) <= cellRecordCount {
			minor = append(minor, source)
		} else {
			major = append(major, source)
		}
	}
	return major, minor
}

// descendTiers reads the tiers of days until their residuals add up to at most a goal that follows from the merged list.
func (t *Totals) descendTiers(others hashList, days []*tierReader, limit, rank int) (merged hashList, goal uint64) {
	for {
		merged = t.mergeDays(others, days)
		excesses := countExcesses(merged)
		if goal = excesses.FindResidual(limit); rank > 0 {
			goal = max(goal, excesses.FindResidual(rank-1)/getRankMargin(rank))
		}
		// Lowering the days' residual far below that of the others would gain nothing.
		const maxOtherRatio = 4
		if goal = max(goal-min(goal, others.Residual), others.Residual/maxOtherRatio); t.sumDayResiduals() <= goal {
			return merged, goal
		}
		t.readNextTiers(goal)
	}
}

func countExcesses(list hashList) *cutoff.Histogram {
	excesses := new(cutoff.Histogram)
	for _, entry := range list.Entries {
		excesses.AddWeight(entry.Excess)
	}
	return excesses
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
	const keptEntryBytes = 16
	t.task.CacheMemory.Shrink(t.leaders.reservedBytes)
	t.leaders = leaderList{}
	if byteCount := int64(cap(list.Entries)) * keptEntryBytes; t.task.CacheMemory.MaybeGrow(byteCount) {
		t.leaders = leaderList{list, true, byteCount}
	}
}

// ScanBounds implements topk.Source.
func (t *Totals) ScanBounds(ranges []keyhash.Range, residual uint64, visit func([]topk.Entry)) {
	t.lock()
	defer t.mu.Unlock()
	selected, list := keyhash.NewRangeSet(ranges), t.leaders.hashList
	if !t.leaders.isValid || list.Residual > residual {
		list = t.listBounds(ranges, &selected, residual)
	}
	var entries []topk.Entry
	for _, entry := range list.Entries {
		if weight := entry.GetUpperBound(list.Residual); weight > residual && selected.Contains(entry.Item) {
			entries = append(entries, topk.Entry{Hash: entry.Item, Weight: weight})
		}
	}
	if len(entries) > 0 {
		visit(entries)
	}
}

// listBounds returns a list that is valid within ranges, and whose residual is at most maxResidual.
func (t *Totals) listBounds(ranges []keyhash.Range, selected *keyhash.RangeSet, maxResidual uint64) hashList {
	// If the parts used all of maxResidual, every key that any of them lists would have to be visited.
	const addedDivisor = 4
	builder := t.newListBuilder()
	for _, rows := range t.added {
		builder.addSource(rows.WithContext(t.ctx), ranges, maxResidual/addedDivisor/uint64(len(t.added)))
	}
	if maxResidual == 0 {
		for _, totals := range t.findDayKeys(ranges, selected) {
			builder.addTotals(0, totals)
		}
		return builder.finish()
	}
	for goal := maxResidual - maxResidual/addedDivisor - builder.Residual; t.sumDayResiduals() > goal; {
		t.readNextTiers(goal)
	}
	return t.mergeDays(builder.finish(), t.days)
}

package topkscan

import (
	"math"
	"math/bits"
	"slices"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/query/topk"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// maybeListAbove returns a list whose residual is at most maxResidual, or nil if too many keys would be in it.
func (t *Totals) maybeListAbove(maxResidual uint64) *boundList {
	if t.leaders != nil && t.leaders.residual <= maxResidual {
		return t.leaders
	}
	// An earlier round has found the list too long, and a failed attempt costs a scan.
	if t.window != nil && t.window.hashes == keyhash.All {
		return nil
	}
	thresholds, keyCount, minCount := t.divideResidual(maxResidual), t.estimateKeyCount(), 0
	for index, part := range t.parts {
		if thresholds[index] == 0 {
			minCount += part.estimate.keyCount
		}
	}
	// A hashWindow holds a key at a small part of the cost.
	maxCount := min(t.getMaxLeaderCount(), keyCount/4+chunkCodes*len(t.parts))
	// If the thresholds leave nothing of the residual, every key of a part without one passes, whatever its total. A large
	// task is asked for so low a residual only to rule out repeated keys, and such entries would hide those.
	isUseless := minCount > 0 && sumWeights(thresholds) == maxResidual && maxResidual > 0 && t.countSegmentRows() >= t.minLargeRowCount
	if minCount > maxCount || isUseless {
		return nil
	}
	scratch := t.reserveLeaders(2 * maxCount)
	defer scratch.Release()
	t.forEachPart(func(index int) {
		part := t.parts[index]
		limit := maxCount/len(t.parts) + maxCount*part.estimate.keyCount/max(keyCount, 1)
		goal := leaderGoal{limit: limit, scanLimit: limit, residual: thresholds[index]}
		if total := sumWeights(thresholds); total > 0 {
			high, low := bits.Mul64(thresholds[index], maxResidual)
			goal.maxResidual, _ = bits.Div64(high, low, total)
		}
		part.findLeaders(t.ctx, goal)
	})
	for index, part := range t.parts {
		thresholds[index] = max(thresholds[index], part.head.residual)
	}
	if sumWeights(thresholds) > maxResidual {
		return nil
	}
	// A threshold is often tried on a slice of the hash space first. The next round then asks for the same list.
	const maxKeptEntries = 1 << 16
	leaders := t.mergeHeads(thresholds)
	if len(leaders.entries) <= maxKeptEntries {
		t.leaders = leaders
	}
	return leaders
}

// maybeListAllKeys returns a list without a residual if the parts have about maxKeyCount matching keys or fewer, and otherwise nil.
func (t *Totals) maybeListAllKeys(maxKeyCount int) *boundList {
	keyCount := t.estimateKeyCount()
	if keyCount > min(maxKeyCount, t.getMaxLeaderCount()) {
		return nil
	}
	// The limits allow for estimates that are too low.
	scratch := t.reserveLeaders(2 * keyCount)
	defer scratch.Release()
	t.forEachPart(func(index int) {
		part := t.parts[index]
		part.findLeaders(t.ctx, leaderGoal{limit: 2 * part.estimate.keyCount, scanLimit: 2 * part.estimate.keyCount})
	})
	if slices.ContainsFunc(t.parts, func(part *totalsPart) bool { return part.head.residual > 0 }) {
		return nil
	}
	t.leaders = t.mergeHeads(make([]uint64, len(t.parts)))
	return t.leaders
}

// hasSparseKeys reports whether the matching keys are a small share of the dictionaries, and fit one hashWindow.
// A merge by key would then spend its time on searching the dictionaries for its ranges, one page at a time.
func (t *Totals) hasSparseKeys() bool {
	const maxKeyCount, minCodesPerKey = 1 << 21, 16
	keyCount, codeCount := t.estimateKeyCount(), 0
	for _, part := range t.parts {
		codeCount += part.key.DistinctCount
	}
	return keyCount <= min(maxKeyCount, codeCount/minCodesPerKey) && int64(keyCount)*windowEntryBytes <= t.layout.maxBytes/2
}

// estimateKeyCount returns about the number of matching keys, with each counted once per part that has it.
func (t *Totals) estimateKeyCount() (keyCount int) {
	for _, part := range t.parts {
		keyCount += part.estimate.keyCount
	}
	return keyCount
}

// sharpenLeaders merges all keys of a large task if the residual of its list is too high to show the key at rank. That happens with a
// sparse selection: each part needs a threshold of one row to keep its list short, and the thresholds of many parts add up to more
// than the total of most keys.
func (t *Totals) sharpenLeaders(rank int) {
	// A listed weight includes the residual, and a search prunes only if the rest exceeds that.
	const minRankRatio, maxKeyCount = 2, 1 << 19
	residual := t.leaders.residual
	if rank > 0 && len(t.parts) > 1 && residual > 0 && t.countSegmentRows() >= t.minLargeRowCount && t.leaders.findResidual(rank-1)/minRankRatio < residual {
		t.maybeListAllKeys(maxKeyCount)
	}
}

// divideResidual returns a threshold per part. They add up to about two thirds of maxResidual, and never to more than all of it.
// The rest removes the keys that only one part lists.
func (t *Totals) divideResidual(maxResidual uint64) []uint64 {
	thresholds := make([]uint64, len(t.parts))
	if len(t.parts) == 1 {
		return append(thresholds[:0], maxResidual)
	}
	// A part of weight n lists about n/threshold keys, and square roots minimize the sum of those.
	getShare := func(part *totalsPart) uint64 { return uint64(math.Sqrt(float64(part.estimate.weight))) + 1 }
	totalShare, remaining := uint64(0), maxResidual
	for _, part := range t.parts {
		totalShare += getShare(part)
	}
	for index, part := range t.parts {
		high, low := bits.Mul64(maxResidual-maxResidual/3, getShare(part))
		threshold, remainder := bits.Div64(high, low, totalShare)
		// Rounding up matters most for a share of 1, which skips all the keys that occur once.
		if remainder > totalShare/2 {
			threshold++
		}
		thresholds[index] = min(threshold, remaining)
		remaining -= thresholds[index]
	}
	return thresholds
}

// ScanBounds implements topk.Source.
func (t *Totals) ScanBounds(ranges []keyhash.Range, residual uint64, visit func([]topk.Entry)) {
	t.lock()
	defer t.unlock()
	ranges = widenRanges(ranges, t.hasher)
	emit := func(entries []topk.Entry) {
		for index := 0; t.hasher.DroppedBits > 0 && index < len(entries); index++ {
			entries[index].Hash &^= 1<<t.hasher.DroppedBits - 1
		}
		if len(entries) > 0 {
			visit(entries)
		}
	}
	var leaders *boundList
	if residual > 0 || t.leaders != nil && t.leaders.residual == 0 {
		leaders = t.maybeListAbove(residual)
	}
	if leaders == nil && t.window == nil && len(ranges) == 1 && ranges[0] == keyhash.All {
		// The partitions of a hashWindow would be nearly empty with so few keys.
		const maxKeyCount = 1 << 15
		leaders = t.maybeListAllKeys(maxKeyCount)
	}
	if leaders == nil && (t.ordered != nil || t.prefersWindows(ranges)) && t.maybeLoadOrderedCounts() != nil {
		t.scanOrderedBounds(ranges, residual, emit)
		return
	}
	// A slice of the hash space is usually followed by the others, for which a window is better.
	if leaders == nil && residual > 0 && t.window == nil && len(ranges) == 1 && ranges[0] == keyhash.All && !t.hasSparseKeys() {
		leaders = t.maybeMergeByKey(residual, t.getMaxLeaderCount()/4)
	}
	switch {
	case leaders != nil:
		leaders.scanEntries(ranges, residual, emit)
	case t.prefersWindows(ranges):
		t.scanWindowBounds(ranges, residual, emit)
	default:
		t.lookUpKeys(ranges, func(keys []partKey, _ *segment.KeyLookup) { emit(boundKeys(keys, residual)) })
	}
}

// scanEntries passes a copy of the entries in ranges whose weights exceed residual to visit.
func (l *boundList) scanEntries(ranges []keyhash.Range, residual uint64, visit func([]topk.Entry)) {
	selected := bufferpool.Get[topk.Entry](len(l.entries))
	defer bufferpool.Put(selected)
	for _, entry := range l.entries {
		for len(ranges) > 0 && ranges[0].End <= entry.Hash {
			ranges = ranges[1:]
		}
		if entry.Weight > residual && len(ranges) > 0 && ranges[0].Start <= entry.Hash {
			selected = append(selected, entry)
		}
	}
	visit(selected)
}

// widenRanges returns the full-width hashes that hasher truncates into ranges.
func widenRanges(ranges []keyhash.Range, hasher keyhash.Hasher) []keyhash.Range {
	if hasher.DroppedBits == 0 {
		return ranges
	}
	lowBits := keyhash.Hash(1)<<hasher.DroppedBits - 1
	var widened []keyhash.Range
	for _, hashes := range ranges {
		if hashes.Start, hashes.End = (hashes.Start+lowBits)&^lowBits, (hashes.End+lowBits)&^lowBits; hashes.Start < hashes.End {
			widened = append(widened, hashes)
		}
	}
	return widened
}

package daytopk

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/keyhash"
)

// countMaxKeys returns the size of the largest dictionary.
func (t *Totals) countMaxKeys() (keyCount int) {
	for _, day := range t.days {
		keyCount = max(keyCount, day.key.DistinctCount)
	}
	return keyCount
}

// findDayKeys returns, for each day, the totals of the keys whose hashes lie in ranges, which selected also describes.
// They are read-only.
func (t *Totals) findDayKeys(ranges []keyhash.Range, selected *keyhash.RangeSet) [][]keyTotal {
	byDay := make([][]keyTotal, len(t.days))
	// A verification usually asks for some of the hashes whose bounds the previous round has tightened.
	if t.lastLookup.byDay != nil && containsRanges(t.lastLookup.ranges, ranges) {
		for index, totals := range t.lastLookup.byDay {
			byDay[index] = slices.DeleteFunc(slices.Clone(totals), func(total keyTotal) bool { return !selected.Contains(total.hash) })
		}
		return byDay
	}
	t.chooseLoop(cellsPerLookup*float64(len(ranges))+getHashShare(ranges)*float64(t.countMaxKeys()))(t.ctx, len(t.days), func(index int) {
		byDay[index] = t.days[index].findKeys(t.ctx, ranges)
	})
	t.task.CacheMemory.Shrink(t.lastLookup.reservedBytes)
	kept := dayKeys{ranges: slices.Clone(ranges), byDay: byDay, reservedBytes: int64(len(ranges)) * keyTotalBytes}
	for _, totals := range byDay {
		kept.reservedBytes += int64(cap(totals)) * keyTotalBytes
	}
	if t.lastLookup = (dayKeys{}); t.task.CacheMemory.MaybeGrow(kept.reservedBytes) {
		t.lastLookup = kept
	}
	return byDay
}

// dayKeys is a result of findDayKeys.
type dayKeys struct {
	ranges []keyhash.Range
	byDay  [][]keyTotal
	// reservedBytes is its share of the task's CacheMemory.
	reservedBytes int64
}

// containsRanges reports whether each of inner lies within one of outer. Both are ascending and disjoint.
func containsRanges(outer, inner []keyhash.Range) bool {
	for _, hashes := range inner {
		for len(outer) > 0 && outer[0].End < hashes.End {
			outer = outer[1:]
		}
		if len(outer) == 0 || outer[0].Start > hashes.Start {
			return false
		}
	}
	return true
}

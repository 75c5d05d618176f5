package topkscan

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/topk"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// To prove that hardly any key repeats, a task has to add up all keys of all parts, but needs no order by hash.
// Dictionaries are sorted, so a range of keys is a range of codes in each part. Each such range is
// added up by itself, in a table that fits the cache. That takes one pass and next to no memory.

// defaultMergeRangeCodes is the mean number of codes, over all parts, in one range of keys.
const defaultMergeRangeCodes = 1 << 16

// keyMerger is the state of one pass.
type keyMerger struct {
	*Totals
	// residual is at least 1.
	residual uint64
	// counts is nil for a part that hasStoredCounts.
	counts []*selectedCounts
}

// maybeMergeByKey returns the exact counts above residual, or nil if there are more than maxCount, or if totals are sums.
func (t *Totals) maybeMergeByKey(residual uint64, maxCount int) *boundList {
	scratch, scratchBytes := memory.NewAllowance(t.ctx), int64(0)
	for _, part := range t.parts {
		scratchBytes += part.estimateCountsBytes()
	}
	defer scratch.Release()
	if len(t.parts) == 0 || t.parts[0].weight != nil || scratchBytes > t.layout.maxBytes {
		return nil
	}
	segment.RaiseReadError(scratch.Cover(scratchBytes))
	m := keyMerger{t, residual, make([]*selectedCounts, len(t.parts))}
	t.forEachPart(func(index int) { m.counts[index] = t.parts[index].maybeListCounts(t.ctx) })

	splitters := m.listSplitters()
	byRange, entryCount := make([][]topk.Entry, len(splitters)+1), atomic.Int64{}
	// A goroutine takes adjacent ranges, because the end of one is the start of the next.
	const maxAdjacentRanges, minTasksPerCore = 8, 8
	stride := min(len(byRange)/t.parallelism/minTasksPerCore+1, maxAdjacentRanges)
	t.forEach((len(byRange)+stride-1)/stride, func(task int) {
		var starts []int
		for index := task * stride; index < min((task+1)*stride, len(byRange)) && entryCount.Load() <= int64(maxCount); index++ {
			if yield(t.ctx); starts == nil {
				starts = m.findRangeStarts(splitters, index)
			}
			ends := m.findRangeStarts(splitters, index+1)
			byRange[index], starts = m.mergeRange(starts, ends), ends
			entryCount.Add(int64(len(byRange[index])))
		}
	})
	if entryCount.Load() > int64(maxCount) {
		return nil
	}
	merged := &boundList{entries: slices.Concat(byRange...), residual: residual}
	slices.SortFunc(merged.entries, func(a, b topk.Entry) int { return cmp.Compare(a.Hash, b.Hash) })
	return merged
}

// listSplitters returns ascending keys. Each part contributes its share, at staggered codes, because all may have like dictionaries.
func (m *keyMerger) listSplitters() (splitters []value.Key) {
	// A splitter need not be a key, so a prefix bounds its memory.
	const maxLength = 256
	for index, part := range m.parts {
		stride := m.mergeRangeCodes * part.key.DistinctCount / max(part.estimate.keyCount, part.key.DistinctCount/64, 1)
		for code := stride * (index + 1) / len(m.parts); code < part.key.DistinctCount; code += stride {
			key := part.key.GetKey(uint32(code))
			splitters = append(splitters, value.Key([]byte(key[:min(len(key), maxLength)])))
		}
	}
	slices.Sort(splitters)
	return slices.Compact(splitters)
}

// findRangeStarts returns, for each part, the first code of the range of keys that precedes splitters[index].
func (m *keyMerger) findRangeStarts(splitters []value.Key, index int) []int {
	codes := make([]int, len(m.parts))
	for partIndex, part := range m.parts {
		if index > len(splitters) {
			codes[partIndex] = part.key.DistinctCount
		} else if index > 0 {
			codes[partIndex], _ = part.key.FindCode(splitters[index-1])
		}
	}
	return codes
}

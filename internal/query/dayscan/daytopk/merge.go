package daytopk

import (
	"context"
	"math/bits"
	"slices"

	"github.com/shardstat/shardstat/internal/base/cutoff"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/radix"
	"github.com/shardstat/shardstat/internal/base/saturating"
	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/query/topk"
	"github.com/shardstat/shardstat/internal/query/weightbound"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// hashList has one entry per hash, in ascending order.
type (
	hashList  = weightbound.List[keyhash.Hash]
	hashEntry = weightbound.Entry[keyhash.Hash]
)

const hashEntryBytes = 16

// merger adds up the bounds of disjoint sets of records. It refers to the lists of the days, and copies only a slice of the hash space at a time.
type merger struct {
	// residual is the sum of those of all sets.
	residual uint64
	inputs   []mergeInput
}

// mergeInput is the part of one list that has not been merged. It has either entries, or hashes and sums.
type mergeInput struct {
	entries []hashEntry
	hashes  []keyhash.Hash
	sums    []int64
	// residual is that of the set of records that sums belongs to.
	residual uint64
}

// clone returns a merger to which sets can be added without changing m.
func (m *merger) clone() *merger { return &merger{m.residual, slices.Clone(m.inputs)} }

// addDay adds the records of day, in which any key outside its lists weighs at most residual.
func (m *merger) addDay(day *tierReader, residual uint64) {
	m.residual = saturating.Add(m.residual, residual)
	for index := range day.tiers {
		if keys := &day.tiers[index].keys; len(keys.hashes) > 0 {
			m.inputs = append(m.inputs, mergeInput{hashes: keys.hashes, sums: keys.sums, residual: residual})
		}
	}
}

func (m *merger) addList(list hashList) {
	m.residual, m.inputs = saturating.Add(m.residual, list.Residual), append(m.inputs, mergeInput{entries: list.Entries})
}

// listSource returns the keys of source that lie in ranges. It adds their memory to coveredBytes.
func listSource(source topk.Source, ranges []keyhash.Range, residual uint64, allowance *memory.Allowance, coveredBytes *int64) hashList {
	list := hashList{Residual: residual}
	source.ScanBounds(ranges, residual, func(entries []topk.Entry) {
		const copyCount = 3 // The list grows by copying.
		*coveredBytes += int64(len(entries)) * copyCount * hashEntryBytes
		segment.RaiseReadError(allowance.Cover(*coveredBytes))
		for _, entry := range entries {
			list.Entries = append(list.Entries, hashEntry{Item: entry.Hash, Excess: entry.Weight - residual})
		}
	})
	return list
}

// takeBelow appends the entries of input whose hashes are below end to order and excesses.
func (input *mergeInput) takeBelow(end keyhash.Hash, order []radix.Item, excesses []uint64) ([]radix.Item, []uint64) {
	for ; len(input.entries) > 0 && input.entries[0].Item < end; input.entries = input.entries[1:] {
		order, excesses = append(order, radix.Item{Key: uint64(input.entries[0].Item), Index: uint32(len(order))}), append(excesses, input.entries[0].Excess)
	}
	count, next := seekHash(input.hashes, 0, end), len(order)
	order, excesses = slices.Grow(order, count)[:next+count], slices.Grow(excesses, count)[:next+count]
	for index, sum := range input.sums[:count] {
		// Which keys exceed the residual is unpredictable, so the loop has no branch.
		weight := uint64(max(sum, 0))
		_, isKept := bits.Sub64(input.residual, weight, 0)
		order[next], excesses[next] = radix.Item{Key: uint64(input.hashes[index]), Index: uint32(next)}, weight-input.residual
		next += int(isKept)
	}
	input.hashes, input.sums = input.hashes[count:], input.sums[count:]
	return order[:next], excesses[:next]
}

// scanEntries calls visit with the merged entries, in ascending order, in chunks that it may overwrite. Those outside hull may be missing.
func (m *merger) scanEntries(ctx context.Context, hull keyhash.Range, visit func([]hashEntry)) {
	// A slice of this many entries is sorted in one pass, within the processor's cache.
	const sliceEntryCount = 4096
	inputs, entryCount := slices.Clone(m.inputs), 0
	for index := range inputs {
		input := &inputs[index]
		start := seekHash(input.hashes, 0, hull.Start)
		entryCount += len(input.entries) + len(input.hashes)
		input.hashes, input.sums = input.hashes[start:], input.sums[start:]
	}
	var order, buffer []radix.Item
	var excesses []uint64
	var merged []hashEntry
	for start, width := hull.Start, keyhash.All.End/keyhash.Hash(entryCount/sliceEntryCount+1)+1; start < hull.End; start += width {
		order, excesses = order[:0], excesses[:0]
		for index := range inputs {
			order, excesses = inputs[index].takeBelow(min(start+width, hull.End), order, excesses)
		}
		buffer, merged = slices.Grow(buffer[:0], len(order))[:len(order)], slices.Grow(merged[:0], len(order))[:len(order)]
		radix.Sort(order, buffer)
		last, current := -1, hashEntry{Item: ^keyhash.Hash(0)}
		for _, item := range order {
			isNew := (uint64(current.Item) - item.Key) >> 63
			current = hashEntry{Item: keyhash.Hash(item.Key), Excess: saturating.Add(current.Excess&(isNew-1), excesses[item.Index])}
			last += int(isNew)
			merged[last] = current
		}
		visit(merged[:last+1])
		dayscan.Yield(ctx)
	}
}

// leaderSummary is the result of a merge without its lightest entries.
type leaderSummary struct {
	// The list is valid only after Deduct(droppedExcess), which is at least the excess of every entry that it lacks.
	hashList
	droppedExcess uint64
	excesses      cutoff.Histogram
}

// findExcess returns an excess that at most limit merged entries exceed.
func (s *leaderSummary) findExcess(limit int) uint64 {
	return max(s.excesses.FindResidual(limit), s.droppedExcess)
}

// findLeaders keeps at least the maxCount largest entries, except for those that tie with the next.
func (m *merger) findLeaders(ctx context.Context, maxCount int) *leaderSummary {
	summary, largest := &leaderSummary{hashList: hashList{Residual: m.residual}}, cutoff.New(maxCount)
	dropEntries := func() {
		summary.Entries = slices.DeleteFunc(summary.Entries, func(entry hashEntry) bool { return entry.Excess <= largest.GetResidual() })
	}
	m.scanEntries(ctx, keyhash.All, func(entries []hashEntry) {
		for _, entry := range entries {
			if entry.Excess > largest.GetResidual() {
				largest.AddWeight(entry.Excess)
				summary.Entries = append(summary.Entries, entry)
			}
		}
		if len(summary.Entries) > 2*maxCount {
			dropEntries()
		}
	})
	dropEntries()
	summary.droppedExcess = largest.GetResidual()
	for _, entry := range summary.Entries {
		summary.excesses.AddWeight(entry.Excess)
	}
	return summary
}

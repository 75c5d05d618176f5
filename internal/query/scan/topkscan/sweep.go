package topkscan

import (
	"math/bits"
	"slices"
	"sort"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/prefetch"
	"github.com/shardstat/shardstat/internal/base/saturating"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/query/topk"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// prefersWindows reports whether the keys in ranges should come from hashWindows, instead of being looked up in each part.
func (t *Totals) prefersWindows(ranges []keyhash.Range) bool {
	if len(ranges) == 0 || len(t.parts) == 0 {
		return false
	}
	// One wide range is a pilot or a slice of a sweep, which other rounds of the kind will follow. So is a narrower one from 0 on.
	const minSliceWidth, minShare = 1 << 25, 256
	width := keyhash.Hash(0)
	for _, hashes := range ranges {
		width += hashes.End - hashes.Start
	}
	if width >= keyhash.All.End/minShare || len(ranges) == 1 && (width >= minSliceWidth || ranges[0].Start == 0 && width > 1) {
		return true
	}
	return t.window != nil && t.window.hashes.Start <= ranges[0].Start && ranges[len(ranges)-1].End <= t.window.hashes.End
}

// loadWindow returns the window that contains hash.
func (t *Totals) loadWindow(hash keyhash.Hash) *hashWindow {
	if t.window == nil {
		t.layout.otherWindowCount = t.windows.AddHolder(t.totalsState, t.startTick)
	}
	if t.layout.blockSize == 0 {
		t.layout.plan(t.estimateKeyCount(), len(t.parts), t.parallelism, t.parts[0].key.IsText())
		if t.scratch != nil && t.prefersSpill() {
			t.spill = t.maybeSpill()
		}
	}
	start := hash >> t.layout.windowShift << t.layout.windowShift
	if t.window == nil || t.window.hashes.Start != start {
		t.releaseWindow()
		t.window = t.buildWindow(keyhash.Range{Start: start, End: start + 1<<t.layout.windowShift})
	}
	return t.window
}

func (t *totalsState) releaseWindow() {
	if t.window != nil {
		t.window.release()
		t.window = nil
	}
}

// partition is the entries of one partition of a window that lie in some ranges, in ascending order of hash.
type partition struct {
	window *hashWindow
	// highHash is the bits of the hashes that the entries leave out.
	highHash keyhash.Hash
	entries  []windowEntry
}

func (p *partition) getHash(entry windowEntry) keyhash.Hash {
	return p.highHash | keyhash.Hash(entry.lowHash)
}

// scanPartitions converts each partition that overlaps ranges, several at a time, and then visits the results in order.
// convert returns a pooled buffer.
func scanPartitions[T any](t *Totals, ranges []keyhash.Range, convert func(*partition) []T, visit func([]T)) {
	const partitionsPerCore = 4
	results := make([][]T, t.parallelism*partitionsPerCore)
	for next := keyhash.Hash(0); len(ranges) > 0; {
		window, size := t.loadWindow(max(next, ranges[0].Start)), keyhash.Hash(1)<<t.layout.partitionShift
		var starts []keyhash.Hash
		unvisited := ranges
		for len(ranges) > 0 && len(starts) < len(results) && max(next, ranges[0].Start) < window.hashes.End {
			start := max(next, ranges[0].Start) &^ (size - 1)
			starts, next = append(starts, start), start+size
			ranges = ranges[sort.Search(len(ranges), func(index int) bool { return min(ranges[index].End, keyhash.All.End) > next }):]
		}
		t.forEach(len(starts), func(index int) {
			sorted := window.readPartition(starts[index], unvisited)
			results[index] = convert(&sorted)
			bufferpool.Put(sorted.entries)
		})
		for _, result := range results[:len(starts)] {
			visit(result)
			bufferpool.Put(result)
		}
	}
}

// readPartition returns, in a pooled buffer, the entries in ranges of the partition whose first hash is start.
func (w *hashWindow) readPartition(start keyhash.Hash, ranges []keyhash.Range) partition {
	end, index := start+1<<w.layout.partitionShift, (start-w.hashes.Start)>>w.layout.partitionShift
	ranges = ranges[sort.Search(len(ranges), func(index int) bool { return ranges[index].End > start }):]
	ranges = ranges[:sort.Search(len(ranges), func(index int) bool { return ranges[index].Start >= end })]
	const typicalBlockCount = 32
	blocks, count := make([][]windowEntry, 0, typicalBlockCount), 0
	for _, writer := range w.writers {
		blocks = append(append(blocks, writer.full[index]...), writer.open[index])
		count += len(writer.full[index])*w.layout.blockSize + len(writer.open[index])
	}
	result := partition{window: w, highHash: getHighHash(start)}
	hull := keyhash.Range{Start: max(start, ranges[0].Start), End: min(end, ranges[len(ranges)-1].End)}
	if len(ranges) > 1 || hull.End-hull.Start < end-start {
		selected, kept := keyhash.NewRangeSet(ranges), bufferpool.Get[windowEntry](count)
		defer bufferpool.Put(kept)
		for index, block := range blocks {
			prefetchBlock(blocks, index+1)
			for _, entry := range block {
				if hash := result.getHash(entry); selected.MayContain(hash) && keyhash.IsInRanges(ranges, hash) {
					kept = append(kept, entry)
				}
			}
		}
		blocks, count = append(blocks[:0], kept), len(kept)
	}
	result.entries = bufferpool.Get[windowEntry](count)[:count]
	sortEntries(result.entries, blocks, uint32(hull.Start), uint32(hull.End-1))
	return result
}

// prefetchBlock requests blocks[index], if that exists. A block is too short for the processor to prefetch by itself.
func prefetchBlock(blocks [][]windowEntry, index int) {
	if index < len(blocks) {
		data := getEntryBytes(blocks[index])
		prefetch.LoadBytes(data, 0, len(data))
	}
}

// sortEntries fills sorted with the entries of blocks, whose lowHash is in [first, last]. Hashes
// are uniform, so a counting sort with about two digits per entry leaves little for an insertion sort.
func sortEntries(sorted []windowEntry, blocks [][]windowEntry, first, last uint32) {
	shift := uint(max(bits.Len32(last-first)-bits.Len(uint(len(sorted)))-1, 0)) & 31
	offsets := bufferpool.GetZeroed[uint32](int((last-first)>>shift) + 1)
	defer bufferpool.Put(offsets)
	for index, block := range blocks {
		prefetchBlock(blocks, index+1)
		countDigits(offsets, block, first, shift)
	}
	start := uint32(0)
	for digit, count := range offsets {
		offsets[digit], start = start, start+count
	}
	for _, block := range blocks {
		distributeEntries(sorted, offsets, block, first, shift)
	}
	for index := 1; index < len(sorted); index++ {
		if entry, target := sorted[index], index; entry.lowHash < sorted[index-1].lowHash {
			for ; target > 0 && sorted[target-1].lowHash > entry.lowHash; target-- {
				sorted[target] = sorted[target-1]
			}
			sorted[target] = entry
		}
	}
}

// countDigits and distributeEntries are not inlined, so that their loops do not share registers with the caller.
//
//go:noinline
func countDigits(counts []uint32, entries []windowEntry, first uint32, shift uint) {
	for index := range entries {
		counts[(entries[index].lowHash-first)>>(shift&31)]++
	}
}

//go:noinline
func distributeEntries(sorted []windowEntry, offsets []uint32, entries []windowEntry, first uint32, shift uint) {
	for index := range entries {
		offset := &offsets[(entries[index].lowHash-first)>>(shift&31)]
		sorted[*offset] = entries[index]
		*offset++
	}
}

// scanWindowBounds is ScanBounds over hashWindows.
func (t *Totals) scanWindowBounds(ranges []keyhash.Range, residual uint64, visit func([]topk.Entry)) {
	scanPartitions(t, ranges, func(sorted *partition) []topk.Entry {
		entries := sorted.sumWeights()
		if residual == 0 && t.parts[0].weight == nil {
			return entries
		}
		return slices.DeleteFunc(entries, func(entry topk.Entry) bool { return entry.Weight <= residual })
	}, visit)
}

// sumWeights is boundKeys for a partition, without a residual.
func (p *partition) sumWeights() []topk.Entry {
	entries := bufferpool.Get[topk.Entry](len(p.entries))[:len(p.entries)]
	last, current, sumShift := -1, topk.Entry{Hash: ^keyhash.Hash(0)}, p.window.layout.sumShift&63
	for _, entry := range p.entries {
		sum := int64(entry.getPayload()) >> sumShift
		weight := uint64(sum)
		if sum < 0 {
			weight = p.window.decodeSum(entry.getPayload()).Clamp()
		}
		// Whether a key is in several parts is unpredictable, so the loop uses a mask, not a branch.
		hash := p.getHash(entry)
		isNew := uint64(current.Hash-hash) >> 63
		current = topk.Entry{Hash: hash, Weight: saturating.Add(current.Weight&(isNew-1), weight)}
		last += int(isNew)
		entries[last] = current
	}
	return entries[:last+1]
}

// scanWindowKeys is lookUpKeys over hashWindows.
func (t *Totals) scanWindowKeys(ranges []keyhash.Range, visit func([]partKey)) {
	scanPartitions(t, ranges, func(sorted *partition) []partKey {
		keys := bufferpool.Get[partKey](len(sorted.entries))
		for _, entry := range sorted.entries {
			payload := entry.getPayload()
			reference := payload & (1<<t.layout.sumShift - 1)
			digest := segment.NewDigest(sorted.getHash(entry), uint32(reference%(1<<codeBits)))
			keys = append(keys, partKey{keyTotal{sorted.window.decodeSum(payload), digest}, int(reference >> codeBits)})
		}
		return keys
	}, visit)
}

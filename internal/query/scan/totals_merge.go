package scan

import (
	"cmp"
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/topk"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// To prove that hardly any key repeats, a task has to add up all keys of all parts, but needs no order by hash.
// Dictionaries are sorted, so a range of keys is a range of codes in each part. Each such range is
// added up by itself, in a table that fits the cache. That takes one pass and next to no memory.

// defaultMergeRangeCodes is the mean number of codes, over all parts, in one range of keys.
const defaultMergeRangeCodes = 1 << 15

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
	t.forEach(len(byRange), func(index int) {
		if entryCount.Load() <= int64(maxCount) {
			byRange[index] = m.mergeRange(splitters, index)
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

// mergeRange returns the entries above the residual for the keys from splitters[index-1] up to splitters[index].
func (m *keyMerger) mergeRange(splitters []value.Key, index int) []topk.Entry {
	// The digests of part i end at ends[i]. heavy has those of the keys that exceed the residual within one part.
	digests, ends := getBuffer[segment.Digest](2*m.mergeRangeCodes), make([]int, len(m.parts))
	var heavy []segment.Digest
	for partIndex, part := range m.parts {
		start, end := 0, part.key.DistinctCount
		if index > 0 {
			start, _ = part.key.FindCode(splitters[index-1])
		}
		if index < len(splitters) {
			end, _ = part.key.FindCode(splitters[index])
		}
		if start < end {
			codes, firstIndex := bitpack.Range{Min: uint32(start), Max: uint32(end - 1)}, len(digests)
			digests = m.appendDigests(digests, partIndex, codes)
			heavy = m.appendHeavyDigests(heavy, partIndex, codes, digests[firstIndex:])
		}
		ends[partIndex] = len(digests)
	}
	entries := m.boundSuspects(m.listSuspects(digests, ends, heavy))
	putBuffer(digests) // This is not deferred: after a failed read, growBuffer may have recycled it already.
	return entries
}

// appendDigests appends those of a part's matching keys in codes, in ascending order of code, to a pooled buffer.
func (m *keyMerger) appendDigests(digests []segment.Digest, partIndex int, codes bitpack.Range) []segment.Digest {
	part, counts := m.parts[partIndex], m.counts[partIndex]
	if !part.areAllPatternsDecided() {
		hasher := part.newKeyHasher()
		addKeys := func(totals []keyTotal) {
			digests = growBuffer(digests, len(totals))
			for _, total := range hasher.hashMatches(totals) {
				digests = append(digests, total.digest)
			}
		}
		if counts != nil {
			counts.scanTotals(codes, addKeys)
		} else {
			part.scanStoredCounts(m.ctx, codes, nil, new(uint64), addKeys)
		}
		return digests
	}
	reader := part.key.NewDigestReader()
	for block := codes.Min / bitpack.BlockSize; block <= codes.Max/bitpack.BlockSize; block++ {
		first := int(block * bitpack.BlockSize)
		mask, before := bitpack.NewMask(int(codes.Max)+1-first), bitpack.NewMask(int(codes.Min)-first)
		if mask.Remove(&before); counts != nil {
			intersectMask(&mask, counts.codes, block)
		}
		for _, pattern := range part.patterns {
			intersectMask(&mask, pattern.matches, block)
		}
		if !mask.IsEmpty() {
			digests = reader.AppendSelectedDigests(growBuffer(digests, bitpack.BlockSize), int(block), &mask)
		}
	}
	return digests
}

func intersectMask(mask *bitpack.Mask, codes bitpack.Set, block uint32) {
	for word, members := range getBlockMask(codes, int(block)) {
		mask[word] &= members
	}
}

// appendHeavyDigests appends those of a part's digests in codes whose counts exceed the residual.
func (m *keyMerger) appendHeavyDigests(heavy []segment.Digest, partIndex int, codes bitpack.Range, digests []segment.Digest) []segment.Digest {
	part, counts := m.parts[partIndex], m.counts[partIndex]
	addCode := func(code uint32) {
		if index, isFound := slices.BinarySearchFunc(digests, code, func(digest segment.Digest, code uint32) int {
			return cmp.Compare(digest.GetCode(), code)
		}); isFound {
			heavy = append(heavy, digests[index])
		}
	}
	if counts != nil {
		for _, repeat := range counts.repeats[counts.findRepeat(codes.Min):counts.findRepeat(codes.Max+1)] {
			if uint64(repeat.count) > m.residual {
				addCode(repeat.code)
			}
		}
	} else if uint64(part.key.GetMaxCount()) > m.residual {
		tester := part.newKeyTester()
		part.scanStoredCounts(m.ctx, codes, nil, new(m.residual+1), func(totals []keyTotal) {
			if part.areAllPatternsDecided() {
				totals = tester.keepMatches(totals)
			}
			for index := range totals {
				addCode(totals[index].getCode())
			}
		})
	}
	return heavy
}

// listSuspects returns, with their counts, the keys that are heavy or may share a hash.
func (m *keyMerger) listSuspects(digests []segment.Digest, ends []int, heavy []segment.Digest) (suspects []partKey) {
	// Two bitmaps drop nearly all keys that occur once, without a branch that a hash table would mispredict.
	const bitsPerKey = 32
	wordCount := 1 << bits.Len(uint(len(digests)*bitsPerKey/64))
	words := getZeroedBuffer[[2]uint64](wordCount)
	defer putBuffer(words)
	for _, list := range [...][]segment.Digest{digests, heavy} {
		for _, digest := range list {
			hash := digest.GetHash()
			word, bit := &words[int(hash/64)&(wordCount-1)], uint64(1)<<(hash%64)
			word[1] |= word[0] & bit
			word[0] |= bit
		}
	}
	start := 0
	for partIndex, end := range ends {
		for _, digest := range digests[start:end] {
			if hash := digest.GetHash(); words[int(hash/64)&(wordCount-1)][1]>>(hash%64)&1 != 0 {
				suspects = append(suspects, partKey{keyTotal{value.Int128{Low: m.getCount(partIndex, digest.GetCode())}, digest}, partIndex})
			}
		}
		start = end
	}
	return suspects
}

// getCount returns the count of a selected key.
func (m *keyMerger) getCount(partIndex int, code uint32) uint64 {
	key, counts := m.parts[partIndex].key, m.counts[partIndex]
	if key.GetMaxCount() == 1 {
		return 1
	}
	if counts == nil {
		return uint64(key.CountRows(code))
	}
	if index := counts.findRepeat(code); index < len(counts.repeats) && counts.repeats[index].code == code {
		return uint64(counts.repeats[index].count)
	}
	return 1
}

// boundSuspects returns the hashes whose counts add up to more than the residual.
func (m *keyMerger) boundSuspects(suspects []partKey) []topk.Entry {
	suspects = sortByHash(suspects)
	entries := boundKeys(suspects, m.residual)
	// A few entries may be mere collisions. Verifying one would hash a column of unique values once more.
	const maxComparedEntries = 4
	if len(entries) == 0 || len(entries) > maxComparedEntries {
		return entries
	}
	distinct := slices.DeleteFunc(m.addEqualKeysInPiece(suspects), func(key partKey) bool { return key.getWeight() <= m.residual })
	return boundKeys(distinct, m.residual)
}

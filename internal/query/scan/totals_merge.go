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
	keys := getBuffer[countedKey](2 * m.mergeRangeCodes)
	for partIndex, part := range m.parts {
		start, end := 0, part.key.DistinctCount
		if index > 0 {
			start, _ = part.key.FindCode(splitters[index-1])
		}
		if index < len(splitters) {
			end, _ = part.key.FindCode(splitters[index])
		}
		if start == end {
			continue
		}
		codes, hasher := bitpack.Range{Min: uint32(start), Max: uint32(end - 1)}, part.newKeyHasher()
		addKeys := func(totals []keyTotal) {
			totals = hasher.hashMatches(totals)
			keys = growBuffer(keys, len(totals))
			for index := range totals {
				keys = append(keys, countedKey{totals[index].digest, uint32(totals[index].sum.Low), uint32(partIndex)})
			}
		}
		if counts := m.counts[partIndex]; counts != nil {
			counts.scanTotals(codes, addKeys)
		} else {
			part.scanStoredCounts(m.ctx, codes, nil, new(uint64), addKeys)
		}
	}
	entries := m.addEqualHashes(keys)
	putBuffer(keys) // This is not deferred: after a failed read, growBuffer may have recycled it already.
	return entries
}

// countedKey is a smaller form of a partKey with a count.
type countedKey struct {
	digest           segment.Digest
	count, partIndex uint32
}

// addEqualHashes returns the hashes whose counts add up to more than the residual.
func (m *keyMerger) addEqualHashes(keys []countedKey) []topk.Entry {
	// Two bitmaps drop nearly all keys that occur once, without a branch that a hash table would mispredict.
	const bitsPerKey = 32
	wordCount := 1 << bits.Len(uint(len(keys)*bitsPerKey/64))
	words := getZeroedBuffer[[2]uint64](wordCount)
	defer putBuffer(words)
	for _, key := range keys {
		hash := key.digest.GetHash()
		word, bit := &words[int(hash/64)&(wordCount-1)], uint64(1)<<(hash%64)
		word[1] |= word[0] & bit
		word[0] |= bit
	}
	var suspects []partKey
	for _, key := range keys {
		if hash := key.digest.GetHash(); words[int(hash/64)&(wordCount-1)][1]>>(hash%64)&1 != 0 || uint64(key.count) > m.residual {
			suspects = append(suspects, partKey{keyTotal{value.Int128{Low: uint64(key.count)}, key.digest}, int(key.partIndex)})
		}
	}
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

package topkscan

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/query/topk"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// mergeRange returns the entries above the residual for the keys whose codes in part i lie in [startCodes[i], endCodes[i]).
func (m *keyMerger) mergeRange(startCodes, endCodes []int) []topk.Entry {
	// The digests of part i end at ends[i]. heavy has those of the keys that exceed the residual within one part.
	digests, ends := bufferpool.Get[segment.Digest](2*m.mergeRangeCodes), make([]int, len(m.parts))
	var heavy []segment.Digest
	for partIndex, start := range startCodes {
		if start < endCodes[partIndex] {
			codes, firstIndex := bitpack.Range{Min: uint32(start), Max: uint32(endCodes[partIndex] - 1)}, len(digests)
			digests = m.appendDigests(digests, partIndex, codes)
			heavy = m.appendHeavyDigests(heavy, partIndex, codes, digests[firstIndex:])
		}
		ends[partIndex] = len(digests)
	}
	entries := m.boundSuspects(m.listSuspects(digests, ends, heavy))
	bufferpool.Put(digests) // This is not deferred: after a failed read, bufferpool.Grow may have recycled it already.
	return entries
}

// appendDigests appends those of a part's matching keys in codes, in ascending order of code, to a pooled buffer.
func (m *keyMerger) appendDigests(digests []segment.Digest, partIndex int, codes bitpack.Range) []segment.Digest {
	part, counts := m.parts[partIndex], m.counts[partIndex]
	if !part.areAllPatternsDecided() {
		hasher := part.newKeyHasher(m.ctx)
		addKeys := func(totals []keyTotal) {
			digests = bufferpool.Grow(digests, len(totals))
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
	reader, sets := part.key.NewDigestReader(), part.listDecidedMatches()
	if counts != nil {
		sets = append(sets, counts.codes)
	}
	for block := codes.Min / bitpack.BlockSize; block <= codes.Max/bitpack.BlockSize; block++ {
		if mask := selectCodes(block, codes, sets); !mask.IsEmpty() {
			digests = reader.AppendSelectedDigests(bufferpool.Grow(digests, bitpack.BlockSize), int(block), &mask)
		}
	}
	return digests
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
	addTotals := func(totals []keyTotal) {
		for index := range totals {
			if totals[index].getWeight() > m.residual {
				addCode(totals[index].getCode())
			}
		}
	}
	switch {
	case uint64(part.key.GetMaxCount()) <= m.residual:
	case part.head.residual <= m.residual:
		addTotals(clipTotals(part.head.totals, codes))
	case counts == nil:
		part.scanStoredCounts(m.ctx, codes, nil, new(m.residual+1), addTotals)
	default:
		for _, repeat := range counts.repeats[counts.findRepeat(codes.Min):counts.findRepeat(codes.Max+1)] {
			if uint64(repeat.count) > m.residual {
				addCode(repeat.code)
			}
		}
	}
	return heavy
}

// listSuspects returns, with their counts, the keys that are heavy or may share a hash.
func (m *keyMerger) listSuspects(digests []segment.Digest, ends []int, heavy []segment.Digest) (suspects []partKey) {
	// Two bitmaps drop nearly all keys that occur once, without a branch that a hash table would mispredict.
	const bitsPerKey = 32
	wordCount := 1 << bits.Len(uint(len(digests)*bitsPerKey/64))
	words := bufferpool.GetZeroed[[2]uint64](wordCount)
	defer bufferpool.Put(words)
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

// boundSuspects returns the hashes whose counts add up to more than the residual. suspects is sorted by part and code.
func (m *keyMerger) boundSuspects(suspects []partKey) []topk.Entry {
	entries := boundKeys(suspects, m.residual)
	// A few entries may be mere collisions. Verifying one would hash a column of unique values once more.
	const maxComparedEntries = 4
	if len(entries) == 0 || len(entries) > maxComparedEntries {
		return entries
	}
	sums := m.addEqualKeys(suspects)
	defer sums.scratch.Release()
	distinct := slices.DeleteFunc(append(sums.singles, sums.totals...), func(key partKey) bool { return key.getWeight() <= m.residual })
	return boundKeys(distinct, m.residual)
}

package scan

import (
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/query/topk"
)

// tierStream copies one tier's stored digests and counts straight to entries. With
// near-uniform keys, one tier holds most of a task, and all of it is scanned.
type tierStream struct {
	part *totalsPart
	tier *tierTotals
	// digests and counts hold the codes of the current hash range from nextCode on.
	nextCode uint32
	digests  []uint64
	counts   []uint32
	buffer   []uint32
}

// openStreams returns the streams of up to limit of the largest hashed tiers whose counts are stored, largest first.
func (t *Totals) openStreams(limit int) []tierStream {
	var streams []tierStream
	for _, part := range t.parts {
		for index := range part.tiers {
			if tier := &part.tiers[index]; tier.cellBytes == 0 && part.key.IsHashed() && part.keyFilter == nil {
				streams = append(streams, tierStream{part: part, tier: tier})
			}
		}
	}
	slices.SortStableFunc(streams, func(a, b tierStream) int { return b.tier.codes.countCodes() - a.tier.codes.countCodes() })
	// Sorting a tier costs about this many times more per key than a merge, which also copies the larger tiers.
	const sortCost = 8
	count, codeCount := 0, 0
	for count < min(len(streams), limit) && streams[count].tier.codes.countCodes()*sortCost > codeCount {
		count, codeCount = count+1, codeCount+streams[count].tier.codes.countCodes()
	}
	return streams[:count]
}

// seekRange positions the stream at the codes of one hash range.
func (s *tierStream) seekRange(hashes []keyhash.Range) {
	found := s.part.findCodeRanges(s.tier, hashes)
	defer putBuffer(found)
	if len(found) == 0 {
		return
	}
	codes, key := found[0], s.part.key
	firstBlock, endBlock := int(codes.start)/bitpack.BlockSize, bitpack.CountBlocks(int(codes.end))
	s.buffer = growBuffer(s.buffer[:0], (endBlock-firstBlock)*bitpack.BlockSize)
	for block := firstBlock; block < endBlock; block++ {
		key.Counts.Unpack(block, s.buffer[(block-firstBlock)*bitpack.BlockSize:cap(s.buffer)])
	}
	s.nextCode, s.digests = codes.start, key.Digests[codes.start:codes.end]
	s.counts = s.buffer[codes.start%bitpack.BlockSize : cap(s.buffer)]
}

// copyThrough writes the entries whose digests are at most limit, and returns their number.
func (s *tierStream) copyThrough(entries []topk.Entry, limit uint64, hasher keyhash.Hasher) int {
	digests := s.digests
	counts, entries := s.counts[:len(digests)], entries[:len(digests)]
	hashMask, reference := hasher.Truncate(1<<64-1), newReference(s.part.index, s.nextCode)
	count := 0
	for ; count < len(digests) && digests[count] <= limit; count++ {
		entry := &entries[count]
		entry.Hash, entry.Weight, entry.Reference = getHash(digests[count])&hashMask, uint64(counts[count]), reference+uint64(count)
	}
	s.skipCodes(count)
	return count
}

// takeCount returns the total count of the next codes that have digest, and skips them.
func (s *tierStream) takeCount(digest uint64) (count uint64) {
	for len(s.digests) > 0 && s.digests[0]&s.part.getDigestMask() == digest {
		count += uint64(s.counts[0])
		s.skipCodes(1)
	}
	return count
}

func (s *tierStream) skipCodes(count int) {
	s.nextCode, s.digests, s.counts = s.nextCode+uint32(count), s.digests[count:], s.counts[count:]
}

// mergeStreams returns entries merged with the remaining codes of streams, with one entry
// per hash that occurs in several. All buffers are pooled, and it recycles entries.
func mergeStreams(entries []topk.Entry, streams []tierStream, hasher keyhash.Hasher) []topk.Entry {
	runs := append(make([][]topk.Entry, 0, 2*len(streams)+1), entries)
	for index := range streams {
		run := getBuffer[topk.Entry](len(streams[index].digests))
		runs = append(runs, run[:streams[index].copyThrough(run[:cap(run)], math.MaxUint64, hasher)])
	}
	for ; len(runs) > 1; runs = runs[2:] {
		runs = append(runs, mergeBounds(runs[0], runs[1]))
		putBuffer(runs[0])
		putBuffer(runs[1])
	}
	return runs[0]
}

// mergeBounds merges two ascending lists of counts into a pooled buffer. Only Hash and Weight are valid.
func mergeBounds(first, second []topk.Entry) []topk.Entry {
	output := getBuffer[topk.Entry](len(first) + len(second))[:len(first)+len(second)]
	count, previous := 0, keyhash.All.End
	put := func(hash keyhash.Hash, weight uint64) {
		// Different keys of one list can share a hash, and each may be a key of the other.
		if hash == previous {
			output[count-1].Weight += weight
			return
		}
		output[count].Hash, output[count].Weight = hash, weight
		count, previous = count+1, hash
	}
	left, right := 0, 0
	for left < len(first) && right < len(second) {
		a, b := &first[left], &second[right]
		// These are 1 for the list with the smaller hash, and for both if they are equal.
		takeLeft, takeRight := uint64(a.Hash-b.Hash-1)>>63, uint64(b.Hash-a.Hash-1)>>63
		put(b.Hash+(a.Hash-b.Hash)&-keyhash.Hash(takeLeft), a.Weight&-takeLeft+b.Weight&-takeRight)
		left, right = left+int(takeLeft), right+int(takeRight)
	}
	for _, remaining := range [][]topk.Entry{first[left:], second[right:]} {
		for index := range remaining {
			put(remaining[index].Hash, remaining[index].Weight)
		}
	}
	return output[:count]
}

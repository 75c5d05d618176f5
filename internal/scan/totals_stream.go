package scan

import (
	"github.com/shardstat/shardstat/internal/bitpack"
	"github.com/shardstat/shardstat/internal/keyhash"
	"github.com/shardstat/shardstat/internal/topk"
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

// maybeOpenStream returns the stream of the largest hashed tier whose counts are
// stored, or a stream without a tier.
func (t *Totals) maybeOpenStream() tierStream {
	var stream tierStream
	for _, part := range t.parts {
		for index := range part.tiers {
			tier := &part.tiers[index]
			if tier.cellBytes == 0 && part.key.IsHashed() && (stream.tier == nil || tier.codes.countCodes() > stream.tier.codes.countCodes()) {
				stream.part, stream.tier = part, tier
			}
		}
	}
	return stream
}

// seekRange positions the stream at the codes of one hash range.
func (s *tierStream) seekRange(hashes []keyhash.Range) {
	if s.tier == nil {
		return
	}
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
	s.nextCode, s.digests, s.counts = codes.start, key.Digests[codes.start:codes.end], s.buffer[codes.start%bitpack.BlockSize:cap(s.buffer)]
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

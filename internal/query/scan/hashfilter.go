package scan

import (
	"math/bits"
	"sort"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/keyhash"
)

// hashFilter rejects most hashes outside some ranges without a search.
type hashFilter struct {
	// prefixes holds (hash-first)>>shift for all hashes in the ranges.
	prefixes bitpack.Set
	first    keyhash.Hash
	shift    uint8
}

// prefixBits keeps a hashFilter within the first-level cache.
const prefixBits = 17

// newHashFilter needs at least one range.
func newHashFilter(ranges []keyhash.Range) hashFilter {
	filter := hashFilter{prefixes: getZeroedBuffer[uint64](bitpack.CountSetWords(1 << prefixBits)), first: ranges[0].Start}
	filter.shift = uint8(max(bits.Len64(uint64(ranges[len(ranges)-1].End-filter.first))-prefixBits, 0))
	for _, hashes := range ranges {
		if low, high := filter.getPrefix(hashes.Start), filter.getPrefix(hashes.End-1); low == high {
			filter.prefixes.Add(uint32(low))
		} else {
			filter.prefixes.AddRange(bitpack.Range{Min: uint32(low), Max: uint32(high)})
		}
	}
	return filter
}

func (f hashFilter) getPrefix(hash keyhash.Hash) uint64 {
	return uint64(hash-f.first) >> (f.shift & 63)
}

func (f hashFilter) mayContainHash(hash keyhash.Hash) bool {
	prefix := f.getPrefix(hash)
	return prefix < 1<<prefixBits && f.prefixes.GetBit(uint32(prefix)) != 0
}

// appendMatches appends the indexes of the digests that may lie in the ranges to indexes,
// which has capacity for all. No digest precedes the first range or follows the last.
func (f hashFilter) appendMatches(indexes []uint32, digests []uint64) []uint32 {
	prefixes, count := (*[1 << prefixBits / 64]uint64)(f.prefixes), len(indexes)
	indexes = indexes[:cap(indexes)]
	for index, digest := range digests {
		prefix := f.getPrefix(getHash(digest)) % (1 << prefixBits)
		indexes[count] = uint32(index)
		count += int(prefixes[prefix/64] >> (prefix % 64) & 1)
	}
	return indexes[:count]
}

func containsHash(ranges []keyhash.Range, hash keyhash.Hash) bool {
	index := sort.Search(len(ranges), func(index int) bool { return ranges[index].End > hash })
	return index < len(ranges) && ranges[index].Start <= hash
}

package summary

import (
	"math/bits"
	"slices"

	"github.com/shardstat/shardstat/internal/base/keyhash"
)

// The key filter is a blocked Bloom filter of the hash prefixes of all keys. A search asks every worker for the
// leaders of the whole cluster, and those of other regions are in none of this worker's lists. Without the
// filter, only a lookup in each segment could prove them absent. Its pages are not compressed.
const (
	filterBlockBytes = 64
	filterPageBytes  = 4096
	// With filterBitsPerKey and filterProbeCount, about 0.5% of the absent keys pass.
	filterBitsPerKey, filterProbeCount = 12, 7
	// filterExtraBits makes it rare that an absent key has the prefix of a present one.
	filterExtraBits = 9
	// maxFilterPrefixes is the widest range that is tested. A search over many days names narrower ones.
	maxFilterPrefixes = 16
)

// filterShape locates hash prefixes in a key filter.
type filterShape struct {
	// prefixShift is the number of low bits of a hash that the filter ignores.
	prefixShift int
	blockCount  uint64
}

func newFilterShape(recordCount uint64, byteCount int) filterShape {
	return filterShape{max(keyhash.Bits-filterExtraBits-bits.Len64(recordCount), 0), uint64(byteCount / filterBlockBytes)}
}

// getBlockOffset returns the offset of the block of prefix. It does not decrease as prefix grows.
func (s filterShape) getBlockOffset(prefix keyhash.Hash) int {
	blockIndex, _ := bits.Mul64(uint64(prefix)<<(64-keyhash.Bits+s.prefixShift), s.blockCount)
	return int(blockIndex) * filterBlockBytes
}

// listFilterBits returns the bits of prefix within its block.
func listFilterBits(prefix keyhash.Hash) (indexes [filterProbeCount]uint64) {
	const blockBits = 8 * filterBlockBytes
	digest := keyhash.Mix(int64(prefix))
	for probe := range indexes {
		indexes[probe], digest = digest%blockBits, digest/blockBits
	}
	return indexes
}

// listPrefixes returns the prefixes of a non-empty range, or nil if it is too wide to test.
func (s filterShape) listPrefixes(hashes keyhash.Range) (prefixes []keyhash.Hash) {
	first, last := hashes.Start>>s.prefixShift, (min(hashes.End, keyhash.All.End)-1)>>s.prefixShift
	for prefix := first; prefix <= last && last-first < maxFilterPrefixes; prefix++ {
		prefixes = append(prefixes, prefix)
	}
	return prefixes
}

// RemoveAbsentRanges removes, in place, those of the ascending, non-empty ranges in which the key
// filter proves that no value of KeyColumn has its hash. It removes none without a filter, or if it fails.
func (s *Summary) RemoveAbsentRanges(ranges []keyhash.Range) ([]keyhash.Range, error) {
	section := s.file.FindSection(newTag(keyFilterSection, 0, 0))
	if section == nil || len(ranges) == 0 {
		return ranges, nil
	}
	shape, pageIndexes := newFilterShape(s.RecordCount, section.CountBytes()), []int(nil)
	for _, hashes := range ranges {
		for _, prefix := range shape.listPrefixes(hashes) {
			pageIndexes = append(pageIndexes, shape.getBlockOffset(prefix)/filterPageBytes)
		}
	}
	slices.Sort(pageIndexes)
	pageIndexes = slices.Compact(pageIndexes)
	pages, err := section.ReadPages(s.access, pageIndexes)
	if err != nil {
		return ranges, err
	}
	mayContain := func(prefix keyhash.Hash) bool {
		offset, bitIndexes := shape.getBlockOffset(prefix), listFilterBits(prefix)
		position, _ := slices.BinarySearch(pageIndexes, offset/filterPageBytes)
		block := pages[position][offset%filterPageBytes:]
		return !slices.ContainsFunc(bitIndexes[:], func(bit uint64) bool { return block[bit/8]>>(bit%8)&1 == 0 })
	}
	return slices.DeleteFunc(ranges, func(hashes keyhash.Range) bool {
		prefixes := shape.listPrefixes(hashes)
		return prefixes != nil && !slices.ContainsFunc(prefixes, mayContain)
	}), nil
}

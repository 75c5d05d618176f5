package segment

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/prefetch"
	"github.com/shardstat/shardstat/internal/base/radix"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

// A hash index finds the codes that may have a hash, in about 3 bytes per value. It stores
// neither hashes nor whole codes, because hashing a few neighbouring values again is cheap.
//
// The hash space is divided into as many slots as the column has values. An entry is the next
// fingerprintBits of a value's hash above its group, which is its code without the low
// hashGroupBits. As in Elias-Fano coding, a bitmap has a 1 for each entry and a 0 after each slot.
// A page has slotsPerPage slots:
//
//	+-------------------------------------------------+--------+---------+---------+
//	| entries before each sampleSlots slots, and all  | bitmap | entries | padding |
//	| uint32 x sampleCount                            | uint64 | packed  |    8    |
//	+-------------------------------------------------+--------+---------+---------+
const (
	// slotsPerPage lets the builder hold a position within a page and a group in 32 bits.
	slotsPerPage = 1024
	sampleSlots  = 128
	sampleCount  = slotsPerPage/sampleSlots + 2 // The last one only aligns the bitmap.
	// With b fingerprint bits, one in 1<<b lookups of an absent hash reads a group of values in vain.
	minFingerprintBits, maxFingerprintBits = 2, 5

	// The key column is searched most often, so its groups are as small as a bucket of texts.
	keyHashGroupBits   = 4
	otherHashGroupBits = 6
)

type hashIndexShape struct {
	slotCount uint64
	// groupWidth is the number of bits of a group.
	groupWidth, fingerprintBits uint
	// pagePositions is the number of positions in a page.
	pagePositions uint64
}

func (h *columnHeader) getHashIndexShape() hashIndexShape {
	fingerprintBits := minFingerprintBits + uint(h.extraFingerprintBits)
	return hashIndexShape{uint64(h.distinctCount), uint(bits.Len32((h.distinctCount - 1) >> h.hashGroupBits)), fingerprintBits, slotsPerPage << fingerprintBits}
}

func (s hashIndexShape) getPageIndex(position uint64) uint64 {
	return position >> (s.fingerprintBits & 63) / slotsPerPage
}

// locateHash returns the slot of hash above its fingerprint. It does not decrease as hash grows.
func (s hashIndexShape) locateHash(hash keyhash.Hash) uint64 {
	position, _ := bits.Mul64(uint64(hash)<<codeBits, s.slotCount<<s.fingerprintBits)
	return position
}

// scanCandidateCodes yields ascending, disjoint bounds of codes, which include all with a hash in ranges that pass isNeeded.
func (c *Column) scanCandidateCodes(ranges []keyhash.Range, isNeeded CodeTest) iter.Seq2[int, int] {
	return func(yield func(startCode, endCode int) bool) {
		groups, isIndexed := c.findGroups(ranges)
		if !isIndexed {
			yield(0, c.DistinctCount)
			return
		}
		for index := range groups {
			groups[index] <<= c.header.hashGroupBits
		}
		if isNeeded != nil {
			groups = slices.DeleteFunc(groups, func(start uint32) bool {
				return !isNeeded(bitpack.Range{Min: start, Max: min(start+1<<c.header.hashGroupBits, c.GetNullCode()) - 1})
			})
		}
		starts := c.ScanPrefetched(groups)
		if c.IsText() && c.HasCheapHashes() {
			starts = c.scanPrefetchedHashes(groups)
		}
		for _, start := range starts {
			if !yield(int(start), min(int(start)+1<<c.header.hashGroupBits, c.DistinctCount)) {
				return
			}
		}
	}
}

// findGroups returns the ascending groups of the entries in ranges, or false if hashing all values is as cheap.
func (c *Column) findGroups(ranges []keyhash.Range) (groups []uint32, isIndexed bool) {
	index, shape := c.openSection(hashIndexSection), c.header.getHashIndexShape()
	if index.isAbsent() {
		return nil, false
	}
	// A lookup and a read at random cost about as much as hashing this many values in sequence.
	const lookupCost = 16
	cost := uint64(0)
	for _, hashes := range ranges {
		positionCount := shape.locateHash(hashes.End-1) - shape.locateHash(hashes.Start) + 1
		if cost += lookupCost + positionCount<<c.header.hashGroupBits>>shape.fingerprintBits; cost > shape.slotCount {
			return nil, false
		}
	}
	pageIndexes := make([]int, len(ranges))
	for position, hashes := range ranges {
		pageIndexes[position] = int(shape.getPageIndex(shape.locateHash(hashes.Start)))
	}
	index.prefetchPages(slices.Compact(pageIndexes))
	// The cache misses of a batch overlap: first those of finding the pages, then those within them.
	const batchSize = 16
	for batch := range slices.Chunk(ranges, batchSize) {
		var pages [batchSize][]byte
		for position, hashes := range batch {
			first := shape.locateHash(hashes.Start)
			pages[position] = index.readPage(int(shape.getPageIndex(first)))
			shape.prefetchEntries(pages[position], first&(shape.pagePositions-1))
		}
		for position, hashes := range batch {
			first, last, page := shape.locateHash(hashes.Start), shape.locateHash(hashes.End-1), pages[position]
			for ; first <= last; first, page = first|(shape.pagePositions-1)+1, nil {
				if page == nil {
					page = index.readPage(int(shape.getPageIndex(first)))
				}
				groups = shape.appendGroups(groups, page, first&(shape.pagePositions-1), min(last, first|(shape.pagePositions-1))&(shape.pagePositions-1))
			}
		}
	}
	radix.SortNumbers(groups, make([]uint32, len(groups)))
	return slices.Compact(groups), true
}

// prefetchEntries requests what appendGroups is likely to read. Hashes are uniform, so the slot predicts where that is.
func (s hashIndexShape) prefetchEntries(page []byte, position uint64) {
	const bitmapOffset, entriesOffset, margin = 4 * sampleCount, 4*sampleCount + 2*slotsPerPage/8, 48
	slot := int(position >> s.fingerprintBits)
	prefetch.LoadBytes(page, 0, 1)
	prefetch.LoadBytes(page, bitmapOffset+2*slot/8, 1)
	prefetch.LoadBytes(page, entriesOffset+slot*(len(page)-entriesOffset)/slotsPerPage-margin, 3*margin)
}

// appendGroups appends the groups of the entries of page whose positions lie in [first, last].
func (s hashIndexShape) appendGroups(groups []uint32, page []byte, first, last uint64) []uint32 {
	samples := viewAs[uint32](page[:4*sampleCount])
	bitmap := viewAs[uint64](page[4*sampleCount:])[:(slotsPerPage+samples[slotsPerPage/sampleSlots]+63)/64]
	entries, width := page[4*sampleCount+8*len(bitmap):], uint64(s.groupWidth+s.fingerprintBits)
	slot := first >> s.fingerprintBits
	bit := skipZeros(bitmap, uint64(samples[slot/sampleSlots])+slot/sampleSlots*sampleSlots, int(slot%sampleSlots))
	for ; slot <= last>>s.fingerprintBits; bit++ {
		if bitmap[bit/64]>>(bit%64)&1 == 0 {
			slot++
			continue
		}
		offset := (bit - slot) * width
		entry := binary.LittleEndian.Uint64(entries[offset/8:]) >> (offset % 8) & (1<<width - 1)
		if position := slot<<s.fingerprintBits | entry>>s.groupWidth; first <= position && position <= last {
			groups = append(groups, uint32(entry&(1<<s.groupWidth-1)))
		}
	}
	return groups
}

// skipZeros returns the index that follows the zeroCount-th 0 of bitmap from bit on.
func skipZeros(bitmap []uint64, bit uint64, zeroCount int) uint64 {
	if zeroCount == 0 {
		return bit
	}
	word := bit / 64
	zeros := ^bitmap[word] >> (bit % 64) << (bit % 64)
	for ; bits.OnesCount64(zeros) < zeroCount; zeros = ^bitmap[word] {
		zeroCount, word = zeroCount-bits.OnesCount64(zeros), word+1
	}
	for range zeroCount - 1 {
		zeros &= zeros - 1
	}
	return word*64 + uint64(bits.TrailingZeros64(zeros)) + 1
}

// writeHashIndex indexes a column that may be a key. One whose values are nearly all distinct, such
// as a request ID, has no heavy hitters to look up: a search for its top keys has to hash all of them anyway.
func (b *builder) writeHashIndex(column *draftColumn) {
	isKey, valueCount := column.id == b.header.keyColumn, b.rowCount-int(column.nullCount)
	if column.maxInfrequentCount == 0 || !isKey && (!column.isIdentifier || int(column.distinctCount) > valueCount-valueCount/256) {
		return
	}
	// A large segment that stores its hashes has less space, and reads a group of them in a few cache lines.
	if column.hashGroupBits = otherHashGroupBits; isKey && (b.rowCount < maxHashedRows || !b.storesHashes(column)) {
		column.hashGroupBits = keyHashGroupBits
	}
	// Among many workers, many candidates are absent from a given segment, and each wrong guess reads a page of texts or of hashes.
	// The bits that avoid it are affordable unless most rows have a key of their own. In key order, stored hashes take most of the space.
	if isKey && column.valueType == value.Text && b.hasSharedKeys(column) {
		fingerprintBits := min(32-bits.Len(slotsPerPage-1)-int(column.getHashIndexShape().groupWidth), maxFingerprintBits)
		if b.order != schema.TimeOrder {
			fingerprintBits = min(fingerprintBits, maxFingerprintBits-1)
		}
		column.extraFingerprintBits = uint8(fingerprintBits - minFingerprintBits)
	}
	// One counting sort brings the values of each page together. An item is a position within the page above a group.
	shape, distinctCount := column.getHashIndexShape(), int(column.distinctCount)
	items, ends := make([]uint32, distinctCount), make([]uint32, (distinctCount+slotsPerPage-1)/slotsPerPage)
	for code := range distinctCount {
		ends[shape.getPageIndex(shape.locateHash(column.getHash(code)))]++
	}
	convertToOffsets(ends)
	for code := range distinctCount {
		position := shape.locateHash(column.getHash(code))
		items[ends[shape.getPageIndex(position)]] = uint32(position&(shape.pagePositions-1))<<shape.groupWidth | uint32(code)>>column.hashGroupBits
		ends[shape.getPageIndex(position)]++
	}
	pages, start := b.output.AddSection(newTag(column.id, hashIndexSection)), uint32(0)
	var page []uint64
	for _, end := range ends {
		page = shape.encodePage(page, items[start:end])
		pages.AddPage(viewBytes(page))
		start = end
	}
	pages.Flush()
}

// encodePage returns the page of items, in the memory of buffer.
func (s hashIndexShape) encodePage(buffer []uint64, items []uint32) []uint64 {
	width, bitmapWords := s.groupWidth+s.fingerprintBits, (slotsPerPage+len(items)+63)/64
	size := sampleCount/2 + bitmapWords + (len(items)*int(width)+63)/64 + 1
	page := slices.Grow(buffer[:0], size)[:size]
	clear(page)
	samples, bitmap, entries := viewAs[uint32](viewBytes(page)), page[sampleCount/2:], page[sampleCount/2+bitmapWords:]
	var offsets [slotsPerPage + 1]uint32
	for _, item := range items {
		offsets[item>>width]++
	}
	convertToOffsets(offsets[:])
	for slot := 0; slot <= slotsPerPage; slot += sampleSlots {
		samples[slot/sampleSlots] = offsets[slot]
	}
	for _, item := range items {
		slot, entry := item>>width, uint64(item)&(1<<width-1)
		bit, offset := offsets[slot]+slot, uint(offsets[slot])*width
		offsets[slot]++
		bitmap[bit/64] |= 1 << (bit % 64)
		entries[offset/64] |= entry << (offset % 64)
		entries[offset/64+1] |= entry >> 1 >> (63 - offset%64)
	}
	return page
}

package segment

import (
	"math/bits"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/keyhash"
)

// codeBits is the part of a Digest that is not its hash.
const codeBits = 64 - keyhash.Bits

// Digest is the full-width hash of a value above its code, so digests sort by hash.
type Digest uint64

// NewDigest returns the digest of a non-NULL code.
func NewDigest(hash keyhash.Hash, code uint32) Digest { return Digest(hash)<<codeBits | Digest(code) }

// GetHash returns the result of the zero keyhash.Hasher for the value.
func (d Digest) GetHash() keyhash.Hash { return keyhash.Hash(d >> codeBits) }

// GetCode returns the value's code.
func (d Digest) GetCode() uint32 { return uint32(d) % (1 << codeBits) }

// DigestChunkSize codes are worth hashing at a time.
const DigestChunkSize = 1024

// DigestReader hashes the values of one column. Like a TextReader, it is fastest
// for ascending codes, and must not outlive a round.
type DigestReader struct {
	texts TextReader
	// hashPage is the last page of stored hashes that was read, or nil.
	hashPage      []byte
	hashPageIndex int
	numbers       []int64
	offsets       []uint16
	chunk         []Digest
}

// NewDigestReader returns a reader of the column.
func (c *Column) NewDigestReader() DigestReader { return DigestReader{texts: c.NewTextReader()} }

// ReadDigest returns the digest of a non-NULL code.
func (r *DigestReader) ReadDigest(code uint32) Digest {
	column := r.texts.column
	if !column.IsText() {
		return NewDigest(keyhash.Hasher{}.HashInt(column.GetNumber(code)), code)
	}
	if column.HasCheapHashes() {
		return r.readStoredDigest(code)
	}
	return NewDigest(keyhash.Hasher{}.HashText(r.texts.ReadText(code)), code)
}

// AppendDigests appends the digests of the non-NULL codes in [startCode, endCode), in that order.
func (r *DigestReader) AppendDigests(digests []Digest, startCode, endCode int) []Digest {
	digests = slices.Grow(digests, endCode-startCode)
	column := r.texts.column
	if !column.IsText() {
		return r.appendNumberDigests(digests, startCode, endCode, keyhash.All)
	}
	if column.HasCheapHashes() {
		for code := startCode; code < endCode; code++ {
			digests = append(digests, r.readStoredDigest(uint32(code)))
		}
		return digests
	}
	for code, text := range r.texts.column.ScanTexts(startCode, endCode) {
		digests = append(digests, NewDigest(keyhash.Hasher{}.HashText(text), uint32(code)))
	}
	return digests
}

// AppendSelectedDigests appends the digests of the non-NULL codes that mask selects in one block of codes. It must select some.
func (r *DigestReader) AppendSelectedDigests(digests []Digest, block int, mask *bitpack.Mask) []Digest {
	// Decoding one text by itself takes as long as this many do in sequence.
	const sequenceSpeedup = 6
	column, first := r.texts.column, block*bitpack.BlockSize
	r.offsets = bitpack.Set(mask[:]).AppendValues(r.offsets[:0])
	offsets := r.offsets
	start, end := first+int(offsets[0]), first+int(offsets[len(offsets)-1])+1
	if column.HasCheapHashes() || len(offsets)*sequenceSpeedup < end-start {
		for _, offset := range offsets {
			digests = append(digests, r.ReadDigest(uint32(first)+uint32(offset)))
		}
		return digests
	}
	for texts := range column.ScanTextBlocks(start, end) {
		for ; len(offsets) > 0 && first+int(offsets[0]) < texts.FirstCode+len(texts.Ends); offsets = offsets[1:] {
			code := first + int(offsets[0])
			digests = append(digests, NewDigest(keyhash.Hasher{}.HashText(texts.GetText(code-texts.FirstCode)), uint32(code)))
		}
	}
	return digests
}

// AppendDigestsWithin is AppendDigests for the values whose hashes lie in hashes.
func (r *DigestReader) AppendDigestsWithin(digests []Digest, startCode, endCode int, hashes keyhash.Range) []Digest {
	if column := r.texts.column; !column.IsText() {
		return r.appendNumberDigests(digests, startCode, endCode, hashes)
	}
	count := len(digests)
	digests = r.AppendDigests(digests, startCode, endCode)
	for _, digest := range digests[count:] {
		digests[count] = digest
		_, isInside := bits.Sub64(uint64(digest.GetHash()-hashes.Start), uint64(hashes.End-hashes.Start), 0)
		count += int(isInside)
	}
	return digests[:count]
}

func (r *DigestReader) appendNumberDigests(digests []Digest, startCode, endCode int, hashes keyhash.Range) []Digest {
	column, digests := r.texts.column, slices.Grow(digests, endCode-startCode+keyhash.FilterPadding)
	for first := startCode &^ (bitpack.SortedBlockSize - 1); first < endCode; first += DigestChunkSize {
		// Whole blocks are decoded with vector instructions.
		size := min(bitpack.CountSortedBlocks(endCode-first)*bitpack.SortedBlockSize, DigestChunkSize, column.DistinctCount-first)
		r.numbers = slices.Grow(r.numbers[:0], size)[:size]
		column.DecodeNumbers(first, r.numbers)
		start, output := max(first, startCode), viewAs[uint64](viewBytes(digests[len(digests):cap(digests)]))
		digests = digests[:len(digests)+keyhash.FilterInts(r.numbers[start-first:min(size, endCode-first)], uint64(start), hashes, output)]
	}
	return digests
}

// AppendCounts appends CountRows of each of digests, whose codes ascend.
func (c *Column) AppendCounts(counts []uint32, digests []Digest) []uint32 {
	var page bitpack.Array
	pageIndex := -1
	for _, digest := range digests {
		code := int(digest.GetCode())
		if code/PageValues != pageIndex {
			pageIndex = code / PageValues
			page = c.duplicatesBelow.ReadPage(pageIndex)
		}
		offset, count := uint(code)%PageValues, uint32(1)
		if block := &page.Blocks[offset/bitpack.BlockSize]; offset%bitpack.BlockSize == bitpack.BlockSize-1 {
			count = uint32(c.CountRows(uint32(code)))
		} else if block.Min != block.Max {
			count += page.Get(int(offset)+1) - page.Get(int(offset))
		}
		counts = append(counts, count)
	}
	return counts
}

// AppendDigestsInRanges appends the digest of each value whose hash lies in ranges, once, in no particular
// order. ranges is ascending and disjoint. The cost is that of a lookup per range if the ranges are narrow and
// the column has a hash index, and otherwise that of hashing the whole dictionary.
func (c *Column) AppendDigestsInRanges(digests []Digest, ranges []keyhash.Range) []Digest {
	return c.AppendNeededDigests(digests, ranges, nil)
}

// CodeTest returns false only if the caller needs none of some neighboring codes.
type CodeTest func(codes bitpack.Range) bool

// AppendNeededDigests is AppendDigestsInRanges, but may skip the values that fail isNeeded, and then does not read them.
func (c *Column) AppendNeededDigests(digests []Digest, ranges []keyhash.Range, isNeeded CodeTest) []Digest {
	if digests, ranges = c.appendLeadingDigests(digests, ranges); len(ranges) == 0 {
		return digests
	}
	frequent := FrequentValues{MaxOtherCount: int(c.header.maxInfrequentCount)}
	if c.openSection(hashIndexSection).isAbsent() || c.openSection(frequentValuesSection).isWorthReading(len(ranges)) {
		frequent = c.ReadFrequentValues()
	}
	var remaining []keyhash.Range
	var start, end int
	digests = slices.Grow(digests, min(len(ranges), c.DistinctCount))
	for rangeIndex, hashes := range ranges {
		if hashes.End = min(hashes.End, keyhash.All.End); hashes.Start >= hashes.End {
			continue
		}
		// A hash that a frequent value has belongs to no other values, so the search for it ends here.
		if frequent.MaxOtherCount > 0 && hashes.End-hashes.Start > 1 {
			remaining = append(slices.Grow(remaining, len(ranges)-rangeIndex), hashes)
			continue
		}
		start, end = frequent.findRangeFrom(end, hashes)
		if digests = append(digests, frequent.Digests[start:end]...); start == end && frequent.MaxOtherCount > 0 {
			remaining = append(remaining, hashes)
		}
	}
	if c.openSection(hotDigestsSection).isWorthReading(len(remaining)) {
		hot, end := c.readHotDigests(), 0
		remaining = slices.DeleteFunc(remaining, func(hashes keyhash.Range) bool {
			if hashes.End-hashes.Start > 1 {
				return false
			}
			start, end = hot.findRangeFrom(end, hashes)
			digests = append(digests, hot.Digests[start:end]...)
			return start < end
		})
	}
	if len(remaining) == 0 {
		return digests
	}
	filter, reader := keyhash.NewRangeSet(remaining), c.NewDigestReader()
	for startCode, endCode := range c.scanCandidateCodes(remaining, isNeeded) {
		digests = reader.AppendDigestsInSet(digests, startCode, endCode, &filter)
	}
	return digests
}

// AppendDigestsInSet appends the digests of the non-NULL codes in [startCode, endCode) whose hashes are in hashes.
func (r *DigestReader) AppendDigestsInSet(digests []Digest, startCode, endCode int, hashes *keyhash.RangeSet) []Digest {
	if column := r.texts.column; column.IsText() && column.HasCheapHashes() {
		return r.appendStoredDigestsIn(digests, startCode, endCode, hashes)
	}
	for ; startCode < endCode; startCode += DigestChunkSize {
		r.chunk = r.AppendDigests(r.chunk[:0], startCode, min(startCode+DigestChunkSize, endCode))
		for _, digest := range r.chunk {
			if hashes.MayContain(digest.GetHash()) && hashes.Contains(digest.GetHash()) {
				digests = append(digests, digest)
			}
		}
	}
	return digests
}

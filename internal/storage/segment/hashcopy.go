package segment

import (
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
)

// Rankings hash mostly the keys of late rows, the hot keys and those that repeat. These are a tenth of the keys, but lie in every
// page of the stored hashes. The page cache keeps a copy of just their hashes, and can then evict the pages. See journal/working-set.md.
const (
	// minCopiedKeyRows is the number of rows from which a key counts as repeated.
	minCopiedKeyRows = 3
	// minKeysPerCopiedKey leaves out a copy that would not be much smaller than the pages.
	minKeysPerCopiedKey = 4
	// The copy is built once lookups have visited visitsPerPage times as many pages as that reads. One query on a cold segment never does.
	visitsPerPage = 2
)

// hashCopyCache is shared by all views of a column.
type hashCopyCache struct {
	// slot holds nil if too many keys would be copied.
	slot pagecache.Slot[*hashCopy]
	// visitCount is the number of pages that lookups have visited since the last build.
	visitCount atomic.Int64
}

// hashCopy has the stored hashes of codes, in the layout of one page.
type hashCopy struct {
	codes bitpack.Set
	// countsBelow has the number of codes before each word of codes.
	countsBelow []uint32
	hashes      []byte
}

// findHash returns nil if h, which may be nil, lacks code. Only the first hashBytes of the result belong to the hash.
func (h *hashCopy) findHash(code uint32) *[8]byte {
	if h == nil || h.codes.GetBit(code) == 0 {
		return nil
	}
	index := int(h.countsBelow[code/64]) + bits.OnesCount64(h.codes[code/64]&(1<<(code%64)-1))
	return (*[8]byte)(h.hashes[index*hashBytes:])
}

// maybeLoadHashCopy returns nil if the copy is neither cached nor worth building.
func (c *Column) maybeLoadHashCopy() *hashCopy {
	if c.hashes.isAbsent() {
		return nil
	}
	cache, access := &c.caches.hashCopy, c.segment.access
	if copied, isCached := cache.slot.Find(access); isCached || cache.visitCount.Load() < int64(visitsPerPage*c.hashes.pages.CountPages()) {
		return copied
	}
	copied, err := cache.slot.Load(c.segment.file.GetOwner(), access, func() (_ *hashCopy, costBytes int, err error) {
		defer RecoverReadError(&err)
		cache.visitCount.Store(0)
		built := c.maybeCopyHashes(c.listCopiedCodes())
		if built == nil {
			return nil, 0, nil
		}
		return built, len(viewBytes(built.codes)) + len(viewBytes(built.countsBelow)) + cap(built.hashes), nil
	})
	RaiseReadError(err)
	return copied
}

// listCopiedCodes returns a set that can hold the code of NULL, and does not.
func (c *Column) listCopiedCodes() bitpack.Set {
	codes := make(bitpack.Set, bitpack.CountSetWords(c.DistinctCount+1))
	c.duplicatesBelow.pages.prefetchAllPages()
	const blockWords = bitpack.BlockSize / 64
	var counts [bitpack.BlockSize]uint32
	for block := range bitpack.CountBlocks(c.DistinctCount) {
		clear(counts[len(c.ReadCounts(block, &counts)):])
		bitpack.MatchAtLeast(counts[:], minCopiedKeyRows, codes[block*blockWords:][:blockWords])
	}
	listed := slices.Clone(c.ReadHotCodes())
	if late := c.segment.OpenLateRows(); late != nil {
		if lateCodes := late.OpenCodes(c); lateCodes != nil {
			listed = lateCodes.AppendAll(listed)
		}
	}
	for _, code := range listed {
		if code != c.GetNullCode() {
			codes.Add(code)
		}
	}
	return codes
}

// maybeCopyHashes returns nil if there are too many codes.
func (c *Column) maybeCopyHashes(codes bitpack.Set) *hashCopy {
	copied, codeCount := &hashCopy{codes: codes, countsBelow: make([]uint32, len(codes))}, 0
	for index, word := range codes {
		copied.countsBelow[index] = uint32(codeCount)
		codeCount += bits.OnesCount64(word)
	}
	if minKeysPerCopiedKey*codeCount > c.DistinctCount {
		return nil
	}
	const paddingBytes, pageWords = 8 - hashBytes, hashesPerPage / 64
	copied.hashes = make([]byte, 0, codeCount*hashBytes+paddingBytes)
	c.hashes.prefetchAllPages()
	for pageIndex := range c.hashes.pages.CountPages() {
		page := c.hashes.readPage(pageIndex)
		for offset := range codes[pageIndex*pageWords : min((pageIndex+1)*pageWords, len(codes))].ScanValues() {
			copied.hashes = append(copied.hashes, page[offset*hashBytes:][:hashBytes]...)
		}
	}
	copied.hashes = copied.hashes[:cap(copied.hashes)]
	return copied
}

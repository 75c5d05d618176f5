package segment

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/prefetch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

// hashesSection has the hash of each text of the key column, in the order of codes.
const hashesSection sectionKind = 67

const (
	hashBytes     = keyhash.Bits / 8
	hashesPerPage = 4096
	// A worker with few records sees even the heaviest keys of a large cluster only a few times, so a search asks it
	// for all keys. In time order, only segments of such a size store their hashes, which cost 2 to 4 bytes per record.
	minHashedRows, maxHashedRows = 1 << 16, 1 << 21
)

// HasCheapHashes reports whether a DigestReader reads no text.
func (c *Column) HasCheapHashes() bool { return !c.IsText() || !c.hashes.isAbsent() }

// readStoredDigest is ReadDigest for a column with stored hashes.
func (r *DigestReader) readStoredDigest(code uint32) Digest {
	if pageIndex := int(code / hashesPerPage); r.hashPage == nil || pageIndex != r.hashPageIndex {
		r.hashPage, r.hashPageIndex = r.texts.column.hashes.readPage(pageIndex), pageIndex
	}
	return Digest(binary.LittleEndian.Uint64(r.hashPage[code%hashesPerPage*hashBytes:]))<<codeBits | Digest(code)
}

// appendStoredDigestsIn is AppendDigestsInSet for a column with stored hashes.
func (r *DigestReader) appendStoredDigestsIn(digests []Digest, startCode, endCode int, hashes *keyhash.RangeSet) []Digest {
	for code := startCode; code < endCode; {
		r.readStoredDigest(uint32(code))
		page, pageEnd := r.hashPage, min((code/hashesPerPage+1)*hashesPerPage, endCode)
		for offset := code % hashesPerPage * hashBytes; code < pageEnd; code, offset = code+1, offset+hashBytes {
			if hash := keyhash.Hash(binary.LittleEndian.Uint64(page[offset:]) % (1 << keyhash.Bits)); hashes.MayContain(hash) && hashes.Contains(hash) {
				digests = append(digests, NewDigest(hash, uint32(code)))
			}
		}
	}
	return digests
}

// ReadStoredHashes sets hashes[i] to the hash of codes[i], or to 0 for NULL, in a text column that HasCheapHashes.
func (c *Column) ReadStoredHashes(codes []uint32, hashes []uint64) {
	// The loads have a loop of their own, so that their cache misses overlap. Finding a page in between would stall them.
	const batchSize = 64
	var page []byte
	var nullHash [8]byte
	pageIndex, nullCode, copied, visitCount := -1, c.GetNullCode(), c.maybeLoadHashCopy(), 0
	for start := 0; start < len(codes); start += batchSize {
		var locations [batchSize]*[8]byte
		batch := codes[start:min(start+batchSize, len(codes))]
		for index, code := range batch {
			if locations[index] = &nullHash; code == nullCode {
				continue
			}
			if int(code/hashesPerPage) != pageIndex {
				if locations[index] = copied.findHash(code); locations[index] != nil {
					continue
				}
				pageIndex, visitCount = int(code/hashesPerPage), visitCount+1
				page = c.readHashPage(codes[start+index:], copied)
			}
			locations[index] = (*[8]byte)(page[code%hashesPerPage*hashBytes:])
		}
		for index, location := range locations[:len(batch)] {
			hashes[start+index] = binary.LittleEndian.Uint64(location[:]) % (1 << keyhash.Bits)
		}
	}
	if copied == nil && visitCount > 0 {
		c.caches.hashCopy.visitCount.Add(int64(visitCount))
	}
}

// readHashPage returns the page of codes[0]. If that is not cached, it loads the pages of all codes that copied,
// which may be nil, lacks at once: a sparse selection needs hundreds, which would take seconds one by one.
func (c *Column) readHashPage(codes []uint32, copied *hashCopy) []byte {
	first := int(codes[0] / hashesPerPage)
	if !c.hashes.pages.IsPageCached(c.hashes.access, first) {
		var pageIndexes []int
		for _, code := range codes {
			if code != c.GetNullCode() && copied.findHash(code) == nil {
				pageIndexes = append(pageIndexes, int(code/hashesPerPage))
			}
		}
		// A caller with several codes per page is likely to continue with the next pages.
		const minCodesPerPage, readAheadPages = 4, 64
		if last := slices.Max(pageIndexes); len(pageIndexes) >= minCodesPerPage*(last-first+1) && len(pageIndexes) >= readAheadPages {
			for pageIndex := last + 1; pageIndex <= min(first+readAheadPages, (c.DistinctCount-1)/hashesPerPage); pageIndex++ {
				pageIndexes = append(pageIndexes, pageIndex)
			}
		}
		slices.Sort(pageIndexes)
		c.hashes.prefetchPages(slices.Compact(pageIndexes))
	}
	return c.hashes.readPage(first)
}

// scanPrefetchedHashes is ScanPrefetched for the stored hashes of the groups of the hash index that begin at startCodes.
func (c *Column) scanPrefetchedHashes(startCodes []uint32) iter.Seq2[int, uint32] {
	return func(yield func(int, uint32) bool) {
		const batchSize = 16
		for index, code := range startCodes {
			for ahead := index; index%batchSize == 0 && ahead < min(index+batchSize, len(startCodes)); ahead++ {
				prefetch.LoadBytes(c.readHashPage(startCodes[ahead:], nil), int(startCodes[ahead]%hashesPerPage*hashBytes), hashBytes<<c.header.hashGroupBits)
			}
			if !yield(index, code) {
				return
			}
		}
	}
}

// hasSharedKeys reports whether enough rows of column share a value to afford a few more bytes for each value.
func (b *builder) hasSharedKeys(column *draftColumn) bool {
	return int(column.distinctCount) <= b.rowCount/3*2
}

// storesHashes follows writeFrequentValues.
func (b *builder) storesHashes(column *draftColumn) bool {
	isWorthStoring := b.rowCount < maxHashedRows
	if b.order != schema.TimeOrder {
		// A short window selects keys all over the dictionary, and each would take half a bucket of texts to decode.
		isWorthStoring = b.hasSharedKeys(column)
	}
	return column.isKey && column.valueType == value.Text && b.rowCount >= minHashedRows && isWorthStoring && column.maxInfrequentCount > 0
}

func (b *builder) writeHashes(column *draftColumn) {
	if !b.storesHashes(column) {
		return
	}
	pages := b.output.AddSection(newTag(column.id, hashesSection))
	var page []byte
	for hashes := range slices.Chunk(column.hashes, hashesPerPage) {
		// Each hash overwrites the padding of the last, so that a reader can load 8 bytes at any of them.
		for index, hash := range hashes {
			page = binary.LittleEndian.AppendUint64(page[:index*hashBytes], uint64(hash))
		}
		pages.AddPage(page)
	}
	pages.Flush()
}

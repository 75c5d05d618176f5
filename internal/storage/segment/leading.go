package segment

import (
	"cmp"
	"iter"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/value"
)

// The leading values are short lists of the most frequent values. A mode or a short ranking finds its counts, codes and keys
// in one of them. It would otherwise pass over all frequent values, and read a page of the dictionary for nearly every key.
// See journal/leading-values.md.
//
// The variant of a leadingValuesSection is the limit of its list. Its one page has:
//
//	| leadingHeader | digests by hash | digests by code | counts by code | end of each key by code | keys |
//
// The last two are absent unless the header hasKeys.
const leadingValuesSection sectionKind = 28

// leadingList describes one list.
type leadingList struct {
	// limit bounds the values that are listed for their counts.
	limit int
	// minFrequentLength omits the list from a column with fewer frequent values, in which it would save too little.
	minFrequentLength int
}

// leadingLists is in ascending order. A task lists 49 keys of a segment for a mode, and 750 for a top-100.
var leadingLists = [...]leadingList{{limit: 128, minFrequentLength: 2048}, {limit: 1024, minFrequentLength: 6144}}

const (
	// maxLeadingKeyBytes limits the keys of one list. Longer ones are read from the hot keys.
	maxLeadingKeyBytes = 16 << 10
	// extraPrefixBits makes 1 in 16 listed values share its prefix with a light value.
	extraPrefixBits = 4
)

type leadingHeader struct {
	length uint32
	// maxOtherCount is the largest number of rows of an unlisted value.
	maxOtherCount uint32
	// A value whose hash differs from a listed one only in the low suffixBits is listed too.
	suffixBits uint32
	// hasKeys is 0 or 1.
	hasKeys uint32
}

// leadingValues is one list. It refers to a page.
type leadingValues struct {
	leadingHeader
	byHash, byCode []Digest
	counts         []uint32
	keyEnds        []uint32
	keys           []byte
}

func (c *Column) openLeadingValues(list leadingList) section {
	return c.segment.openSection(newVariantTag(c.header.id, leadingValuesSection, uint32(list.limit)))
}

func readLeadingValues(stored section) leadingValues {
	page := stored.readPage(0)
	takeBytes := func(length int) (taken []byte) {
		taken, page = page[:length], page[length:]
		return taken
	}
	list := leadingValues{leadingHeader: viewAs[leadingHeader](takeBytes(int(unsafe.Sizeof(leadingHeader{}))))[0]}
	length := int(list.length)
	list.byHash = viewAs[Digest](takeBytes(8 * length))
	list.byCode = viewAs[Digest](takeBytes(8 * length))
	list.counts = viewAs[uint32](takeBytes(4 * length))
	list.keyEnds = viewAs[uint32](takeBytes(4 * length * int(list.hasKeys)))
	list.keys = page
	return list
}

// ReadLeadingDirectory returns a part of ReadFrequentDirectory that may have more than minLength values, if the column stores one.
func (c *Column) ReadLeadingDirectory(minLength int) (Directory, bool) {
	for _, list := range leadingLists {
		if stored := c.openLeadingValues(list); minLength < list.limit && !stored.isAbsent() {
			leading := readLeadingValues(stored)
			return Directory{Digests: leading.byCode, Counts: leading.counts, Residual: uint64(leading.maxOtherCount)}, true
		}
	}
	return Directory{}, false
}

// maybeReadLeadingValues returns the list for lookupCount lookups, or false if none is likely to have most of them or is worth reading.
func (c *Column) maybeReadLeadingValues(lookupCount int) (leadingValues, bool) {
	// A search verifies about this share of the keys that it lists.
	const maxShareDivisor = 2
	for _, list := range leadingLists {
		if lookupCount == 0 || lookupCount > list.limit/maxShareDivisor {
			continue
		}
		if stored := c.openLeadingValues(list); stored.isWorthReading(lookupCount) {
			return readLeadingValues(stored), true
		}
	}
	return leadingValues{}, false
}

// appendLeadingDigests is AppendDigestsInRanges for the ranges that the leading values decide. It also returns the other ranges.
func (c *Column) appendLeadingDigests(digests []Digest, ranges []keyhash.Range) (_ []Digest, remaining []keyhash.Range) {
	leading, isRead := c.maybeReadLeadingValues(len(ranges))
	if !isRead {
		return digests, ranges
	}
	listed := FrequentValues{Digests: leading.byHash}
	var start, end int
	for _, hashes := range ranges {
		if hashes.End = min(hashes.End, keyhash.All.End); hashes.Start >= hashes.End {
			continue
		}
		start, end = listed.findRangeFrom(end, hashes)
		// The list has every value with the prefix of a listed one.
		if start < end && hashes.Start>>leading.suffixBits == (hashes.End-1)>>leading.suffixBits {
			digests = append(digests, leading.byHash[start:end]...)
		} else {
			remaining = append(remaining, hashes)
		}
	}
	return digests, remaining
}

// scanKeys is ScanKeys. It decodes all hot keys for later calls only if mayRepeat.
func (c *Column) scanKeys(codes []uint32, mayRepeat bool) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		leading, _ := c.maybeReadLeadingValues(len(codes))
		if leading.hasKeys == 0 {
			c.scanDictionaryKeys(codes, mayRepeat)(yield)
			return
		}
		var others keyBatch
		position := 0
		for index, code := range codes {
			offset, isListed := slices.BinarySearchFunc(leading.byCode[position:], code, compareWithCode)
			if position += offset; !isListed {
				others.add(index, code)
			} else if !yield(index, leading.getKey(position)) {
				return
			}
		}
		for offset, key := range c.scanDictionaryKeys(others.codes, mayRepeat) {
			if !yield(others.indexes[offset], key) {
				return
			}
		}
	}
}

func compareWithCode(digest Digest, code uint32) int { return cmp.Compare(digest.GetCode(), code) }

func (l *leadingValues) getKey(position int) []byte {
	start, end := uint32(0), l.keyEnds[position]
	if position > 0 {
		start = l.keyEnds[position-1]
	}
	return l.keys[start:end:end]
}

// writeLeadingValues follows writeFrequentValues, and precedes writeHotKeys.
func (b *builder) writeLeadingValues(column *draftColumn) {
	frequentCounts := make([]uint32, len(column.frequentCodes))
	for index, code := range column.frequentCodes {
		frequentCounts[index] = column.counts[code]
	}
	for _, list := range leadingLists {
		if len(frequentCounts) < list.minFrequentLength {
			return
		}
		leading := selectLeadingValues(column, chooseMinFrequentCount(frequentCounts, b.rowCount, list.limit))
		// A flat column has no leaders, and its ties leave the list short.
		if len(leading.byCode) < list.limit/2 {
			continue
		}
		leading.maybeAddKeys(column)
		b.output.WriteSection(newVariantTag(column.id, leadingValuesSection, uint32(list.limit)), slices.Concat(
			viewBytes([]leadingHeader{leading.leadingHeader}), viewBytes(leading.byHash), viewBytes(leading.byCode),
			viewBytes(leading.counts), viewBytes(leading.keyEnds), leading.keys,
		))
	}
}

// selectLeadingValues lists the frequent values with at least minCount rows, and the values that share their prefixes.
func selectLeadingValues(column *draftColumn, minCount uint32) (leading leadingValues) {
	leading.suffixBits = uint32(keyhash.Bits - bits.Len32(column.distinctCount) - extraPrefixBits)
	var prefixes []keyhash.Range
	for _, code := range column.frequentCodes { // Their hashes ascend.
		if column.counts[code] >= minCount {
			start := column.getHash(int(code)) >> leading.suffixBits << leading.suffixBits
			prefixes = append(prefixes, keyhash.Range{Start: start, End: start + 1<<leading.suffixBits})
		}
	}
	if len(prefixes) == 0 {
		return leading
	}
	listed := keyhash.NewRangeSet(slices.Compact(prefixes))
	for code, count := range column.counts[:column.distinctCount] {
		if hash := column.getHash(code); listed.MayContain(hash) && listed.Contains(hash) {
			leading.byCode = append(leading.byCode, NewDigest(hash, uint32(code)))
			leading.counts = append(leading.counts, count)
		} else {
			leading.maxOtherCount = max(leading.maxOtherCount, count)
		}
	}
	leading.length = uint32(len(leading.byCode))
	leading.byHash = slices.Sorted(slices.Values(leading.byCode))
	return leading
}

// maybeAddKeys adds the keys, unless they exceed maxLeadingKeyBytes or the builder no longer has their texts.
func (l *leadingValues) maybeAddKeys(column *draftColumn) {
	codes := make([]uint32, len(l.byCode))
	for position, digest := range l.byCode {
		codes[position] = digest.GetCode()
	}
	var keys []byte
	var keyEnds []uint32
	addKey := func(key []byte) {
		if len(keys) <= maxLeadingKeyBytes {
			keys = append(keys, key...)
			keyEnds = append(keyEnds, uint32(len(keys)))
		}
	}
	switch {
	case column.valueType != value.Text:
		for _, code := range codes {
			addKey(value.AppendIntKey(nil, column.numbers[code]))
		}
	case column.scanTexts != nil && len(codes)*column.meanLength <= 2*maxLeadingKeyBytes: // The estimate only spares a pass over the dictionary.
		column.scanTexts(codes, addKey)
	}
	if len(keyEnds) == len(codes) && len(keys) <= maxLeadingKeyBytes {
		l.hasKeys, l.keyEnds, l.keys = 1, keyEnds, keys
	}
}

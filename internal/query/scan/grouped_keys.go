package scan

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/radix"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/grouped"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// keyReader decodes and hashes the ranked keys of a partition: a single column's codes, or the numbers of tuples.
//
// The hash of a tuple begins with the hash of its last key, so that the
// hash index of that key's column finds the few tuples that may have a hash.
type keyReader struct {
	hasher keyhash.Hasher
	// last is the only key, or the last of numbered.
	last     *groupingKey
	numbered *grouping
	texts    segment.TextReader
	numbers  segment.NumberCursor
	// matchedHashes has the codes that matchHashes has found in a single column, whose texts need not be hashed again.
	matchedHashes map[uint32]uint64
	// order, sortedCodes and key are scratch space.
	order       []radix.Item
	sortedCodes []uint32
	key         aggregate.GroupKey

	// earlier reads the other keys, if there are any. earlierCells caches their cells, by their number modulo its length.
	earlier      *keyReader
	earlierCells *[cachedCellCount]numberedCells
}

const cachedCellCount = 1024

type numberedCells struct {
	number uint32
	cells  aggregate.GroupKey
}

func newKeyReader(column *segment.Column, tuples *grouping, hasher keyhash.Hasher) keyReader {
	if tuples == nil {
		return keyReader{hasher: hasher, last: &groupingKey{column: column, radix: column.GetNullCode() + 1}, texts: column.NewTextReader(), numbers: column.NewNumberCursor()}
	}
	r := newGroupKeyReader(tuples.keys)
	r.hasher, r.numbered = hasher, tuples
	return *r
}

// newGroupKeyReader returns a reader for AppendKey, or nil if there are no keys. It is fastest if the group numbers ascend.
func newGroupKeyReader(keys []groupingKey) *keyReader {
	if len(keys) == 0 {
		return nil
	}
	r := &keyReader{last: &keys[len(keys)-1], earlier: newGroupKeyReader(keys[:len(keys)-1])}
	if r.texts, r.numbers = r.last.column.NewTextReader(), r.last.column.NewNumberCursor(); r.earlier != nil {
		r.earlierCells = new([cachedCellCount]numberedCells)
	}
	return r
}

// splitCode returns the cells of all keys but the last, and the digit of that one.
func (r *keyReader) splitCode(code uint32) (_ aggregate.GroupKey, digit uint32) {
	if r.earlier == nil && !r.last.isSparse {
		return nil, code
	}
	earlier, digit := r.last.splitGroup(code)
	if r.earlier == nil {
		return nil, digit
	}
	cached := &r.earlierCells[earlier%cachedCellCount]
	if cached.number != earlier || cached.cells == nil {
		cached.number, cached.cells = earlier, r.earlier.AppendKey(cached.cells[:0], earlier)
	}
	return cached.cells, digit
}

// AppendKey appends the cells of a code. A nil reader appends none.
func (r *keyReader) AppendKey(key aggregate.GroupKey, code uint32) aggregate.GroupKey {
	if r == nil {
		return key
	}
	earlierCells, digit := r.splitCode(code)
	key = append(key, earlierCells...)
	switch last := r.last; {
	case digit == last.radix-1:
		return key.AppendNull()
	case last.buckets != nil:
		return key.AppendInt(last.buckets.starts[digit])
	case last.column.IsText():
		return key.AppendText(r.texts.ReadText(digit))
	}
	return key.AppendInt(r.numbers.GetNumber(digit))
}

// isSingleText reports whether a code is that of a text column.
func (r *keyReader) isSingleText() bool { return r.numbered == nil && r.last.column.IsText() }

// scanTexts visits the texts of a single column, other than NULL, in an order in which they are cheap to read.
func (r *keyReader) scanTexts(codes []uint32, visit func(index int, text []byte)) {
	column := r.last.column
	r.order, r.sortedCodes = r.order[:0], r.sortedCodes[:0]
	for index, code := range codes {
		if code != column.GetNullCode() {
			r.order = append(r.order, radix.Item{Key: uint64(code), Index: uint32(index)})
		}
	}
	r.order = slices.Grow(r.order, len(r.order))
	radix.Sort(r.order, r.order[len(r.order):2*len(r.order)])
	for _, item := range r.order {
		r.sortedCodes = append(r.sortedCodes, uint32(item.Key))
	}
	for position, text := range column.ScanKeys(r.sortedCodes) {
		visit(int(r.order[position].Index), text)
	}
}

func (r *keyReader) ScanKeys(codes []uint32, visit func(index int, key aggregate.GroupKey)) {
	for index, code := range codes {
		if !r.isSingleText() || code == r.last.column.GetNullCode() {
			r.key = r.AppendKey(r.key[:0], code)
			visit(index, r.key)
		}
	}
	if r.isSingleText() {
		r.scanTexts(codes, func(index int, text []byte) {
			r.key = r.key[:0].AppendText(text)
			visit(index, r.key)
		})
	}
}

func (r *keyReader) HashCodes(codes []uint32, hashes []uint64) {
	// Fewer texts than this are not worth their sorting and prefetching.
	const minScannedTexts = 64
	switch {
	case r.isSingleText() && r.last.column.HasCheapHashes():
		r.last.column.ReadStoredHashes(codes, hashes)
		for index := 0; r.hasher.DroppedBits > 0 && index < len(codes); index++ {
			hashes[index] = uint64(r.hasher.Truncate(hashes[index] << (64 - keyhash.Bits)))
		}
	case r.isSingleText() && len(codes) >= minScannedTexts:
		clear(hashes[:len(codes)])
		r.scanTexts(codes, func(index int, text []byte) { hashes[index] = uint64(r.hasher.HashText(text)) })
	default:
		for index, code := range codes {
			hashes[index] = r.hashCode(code)
		}
	}
}

func (r *keyReader) hashCode(code uint32) uint64 {
	if hash, isMatched := r.matchedHashes[code]; isMatched {
		return hash
	}
	var hash keyhash.Hash
	earlierCells, digit := r.splitCode(code)
	switch {
	case digit == r.last.radix-1:
	case r.last.buckets != nil:
		hash = r.hasher.HashInt(r.last.buckets.starts[digit])
	case r.last.column.IsText():
		hash = r.hasher.HashText(r.texts.ReadText(digit))
	default:
		hash = r.hasher.HashInt(r.last.column.GetNumber(digit))
	}
	if r.numbered == nil {
		return uint64(hash)
	}
	return uint64(hash)<<tupleHashBits | uint64(r.hasher.Truncate(xxh3.Hash(earlierCells)))>>(keyhash.Bits-tupleHashBits)
}

// matchHashes returns a pooled set of at least the codes with any of hashes, among those below codeLimit.
func (r *keyReader) matchHashes(hashes grouped.HashList, codeLimit int) bitpack.Set {
	digits := r.matchLastKey(hashes)
	if r.numbered == nil {
		return digits
	}
	defer putBuffer(digits)
	codes := bitpack.Set(getZeroedBuffer[uint64](bitpack.CountSetWords(codeLimit)))
	if r.last.isSparse {
		codeLimit = len(r.last.pairs)
	}
	for code := range uint32(codeLimit) {
		if _, digit := r.last.splitGroup(code); digits.GetBit(digit) != 0 {
			codes.Add(code)
		}
	}
	return codes
}

// listHashRanges returns the ascending, disjoint ranges that the hashes of the last key may lie in.
func (r *keyReader) listHashRanges(hashes grouped.HashList) (disjoint []keyhash.Range) {
	const shortShift = keyhash.Bits - grouped.ShortHashBits
	ranges := make([]keyhash.Range, 0, len(hashes.Full)+len(hashes.Short))
	for _, hash := range hashes.Full {
		if r.numbered != nil {
			hash >>= tupleHashBits
		}
		ranges = append(ranges, keyhash.Range{Start: keyhash.Hash(hash), End: keyhash.Hash(hash) + 1<<r.hasher.DroppedBits})
	}
	for _, hash := range hashes.Short {
		start := keyhash.Hash(hash << shortShift)
		ranges = append(ranges, keyhash.Range{Start: start, End: start + 1<<max(shortShift, r.hasher.DroppedBits)})
	}
	slices.SortFunc(ranges, func(a, b keyhash.Range) int { return cmp.Compare(a.Start, b.Start) })
	disjoint = ranges[:0]
	for _, next := range ranges {
		if last := len(disjoint) - 1; last >= 0 && next.Start < disjoint[last].End {
			disjoint[last].End = max(disjoint[last].End, next.End)
		} else {
			disjoint = append(disjoint, next)
		}
	}
	return disjoint
}

func (r *keyReader) matchLastKey(hashes grouped.HashList) bitpack.Set {
	digits := bitpack.Set(getZeroedBuffer[uint64](bitpack.CountSetWords(int(r.last.radix))))
	if r.last.buckets != nil {
		digits.AddRange(bitpack.Range{Max: r.last.radix - 1})
		return digits
	}
	digits.Add(r.last.column.GetNullCode())
	digests := r.last.column.AppendDigestsInRanges(nil, r.listHashRanges(hashes))
	if r.isSingleText() && !r.last.column.HasCheapHashes() {
		r.matchedHashes = make(map[uint32]uint64, len(digests))
	}
	for _, digest := range digests {
		if digits.Add(digest.GetCode()); r.matchedHashes != nil {
			r.matchedHashes[digest.GetCode()] = uint64(r.hasher.Truncate(uint64(digest)))
		}
	}
	return digits
}

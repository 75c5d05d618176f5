package groupedscan

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/radix"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/grouped"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/query/scan/grouping"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// keyReader decodes and hashes the ranked keys of a partition: a single column's codes, or the numbers of tuples.
//
// The hash of a tuple begins with the hash of its last key, so that the
// hash index of that key's column finds the few tuples that may have a hash.
type keyReader struct {
	*grouping.KeyReader
	hasher keyhash.Hasher
	// numbered is nil if the ranked key is a single column.
	numbered *grouping.Numbering
	// matchedHashes has the codes that matchHashes has found in a single column, whose texts need not be hashed again.
	matchedHashes map[uint32]uint64
	// order, sortedCodes and key are scratch space.
	order       []radix.Item
	sortedCodes []uint32
	key         aggregate.GroupKey
}

func newKeyReader(column *segment.Column, tuples *grouping.Numbering, hasher keyhash.Hasher) keyReader {
	if tuples == nil {
		return keyReader{KeyReader: grouping.NewKeyReader([]grouping.Key{{Column: column, Radix: column.GetNullCode() + 1}}), hasher: hasher}
	}
	return keyReader{KeyReader: grouping.NewKeyReader(tuples.Keys), hasher: hasher, numbered: tuples}
}

// isSingleText reports whether a code is that of a text column.
func (r *keyReader) isSingleText() bool { return r.numbered == nil && r.Last.Column.IsText() }

// scanTexts visits the texts of a single column, other than NULL, in an order in which they are cheap to read.
func (r *keyReader) scanTexts(codes []uint32, visit func(index int, text []byte)) {
	column := r.Last.Column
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
		if !r.isSingleText() || code == r.Last.Column.GetNullCode() {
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
	case r.isSingleText() && r.Last.Column.HasCheapHashes():
		r.Last.Column.ReadStoredHashes(codes, hashes)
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
	earlierCells, digit := r.SplitCode(code)
	switch {
	case digit == r.Last.Radix-1:
	case r.Last.Buckets != nil:
		hash = r.hasher.HashInt(r.Last.Buckets.Starts[digit])
	case r.Last.Column.IsText():
		hash = r.hasher.HashText(r.Texts.ReadText(digit))
	default:
		hash = r.hasher.HashInt(r.Last.Column.GetNumber(digit))
	}
	if r.numbered == nil {
		return uint64(hash)
	}
	return hashTuple(r.hasher, earlierCells, hash)
}

func hashTuple(hasher keyhash.Hasher, earlierCells aggregate.GroupKey, lastHash keyhash.Hash) uint64 {
	return uint64(lastHash)<<tupleHashBits | uint64(hasher.Truncate(xxh3.Hash(earlierCells)))>>(keyhash.Bits-tupleHashBits)
}

// HashKey returns the result of grouped.KeyReader.HashCodes for the code whose cells are key.
func (c *Columns) HashKey(hasher keyhash.Hasher, key aggregate.GroupKey) uint64 {
	lastCell := key
	for range len(c.Keys) - 1 {
		_, lastCell = lastCell.Cut()
	}
	var hash keyhash.Hash
	switch content, isValid := lastCell.GetContent(); {
	case !isValid:
	case c.Keys[len(c.Keys)-1].Column.Type == value.Text:
		hash = hasher.HashText(content)
	default:
		hash = hasher.HashInt(value.Key(content).Int())
	}
	if !c.isTuple() {
		return uint64(hash)
	}
	return hashTuple(hasher, key[:len(key)-len(lastCell)], hash)
}

// matchHashes returns a pooled set of at least the codes with any of hashes, among those below codeLimit.
func (r *keyReader) matchHashes(hashes grouped.HashList, codeLimit int) bitpack.Set {
	digits := r.matchLastKey(hashes)
	if r.numbered == nil {
		return digits
	}
	defer bufferpool.Put(digits)
	codes := bitpack.Set(bufferpool.GetZeroed[uint64](bitpack.CountSetWords(codeLimit)))
	if r.Last.IsSparse {
		codeLimit = len(r.Last.Pairs)
	}
	for code := range uint32(codeLimit) {
		if _, digit := r.Last.SplitGroup(code); digits.GetBit(digit) != 0 {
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
	digits := bitpack.Set(bufferpool.GetZeroed[uint64](bitpack.CountSetWords(int(r.Last.Radix))))
	if r.Last.Buckets != nil {
		digits.AddRange(bitpack.Range{Max: r.Last.Radix - 1})
		return digits
	}
	digits.Add(r.Last.Column.GetNullCode())
	digests := r.Last.Column.AppendDigestsInRanges(nil, r.listHashRanges(hashes))
	if r.isSingleText() && !r.Last.Column.HasCheapHashes() {
		r.matchedHashes = make(map[uint32]uint64, len(digests))
	}
	for _, digest := range digests {
		if digits.Add(digest.GetCode()); r.matchedHashes != nil {
			r.matchedHashes[digest.GetCode()] = uint64(r.hasher.Truncate(uint64(digest)))
		}
	}
	return digits
}

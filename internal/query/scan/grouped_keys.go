package scan

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/query/aggregate"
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

	earlierCells aggregate.GroupKey
	matchedCodes bitpack.Set
}

func newKeyReader(column *segment.Column, tuples *grouping, hasher keyhash.Hasher) keyReader {
	r := keyReader{hasher: hasher, numbered: tuples}
	if tuples != nil {
		r.last = &tuples.keys[len(tuples.keys)-1]
	} else {
		r.last = &groupingKey{column: column, radix: column.GetNullCode() + 1}
	}
	r.texts = r.last.column.NewTextReader()
	return r
}

// splitCode appends the cells of all keys but the last, and returns the digit of that one.
func (r *keyReader) splitCode(key aggregate.GroupKey, code uint32) (_ aggregate.GroupKey, digit uint32) {
	if r.numbered == nil {
		return key, code
	}
	earlier, digit := r.last.splitGroup(code)
	return r.numbered.appendKey(key, len(r.numbered.keys)-1, earlier), digit
}

func (r *keyReader) AppendKey(key aggregate.GroupKey, code uint32) aggregate.GroupKey {
	key, digit := r.splitCode(key, code)
	if r.last.column.IsText() && digit != r.last.radix-1 {
		return key.AppendText(r.texts.ReadText(digit))
	}
	return r.last.appendCell(key, digit)
}

func (r *keyReader) HashCode(code uint32) uint64 {
	var digit uint32
	var hash keyhash.Hash
	switch r.earlierCells, digit = r.splitCode(r.earlierCells[:0], code); {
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
	return uint64(hash)<<tupleHashBits | uint64(r.hasher.Truncate(xxh3.Hash(r.earlierCells)))>>(keyhash.Bits-tupleHashBits)
}

func (r *keyReader) MatchHashes(hashes []uint64) func(code uint32) bool {
	if r.last.buckets != nil || len(hashes) == 0 {
		return func(uint32) bool { return len(hashes) > 0 }
	}
	starts := slices.Clone(hashes)
	for index := 0; r.numbered != nil && index < len(starts); index++ {
		starts[index] >>= tupleHashBits
	}
	slices.Sort(starts)
	var ranges []keyhash.Range
	for _, start := range slices.Compact(starts) {
		ranges = append(ranges, keyhash.Range{Start: keyhash.Hash(start), End: keyhash.Hash(start) + 1<<r.hasher.DroppedBits})
	}
	column := r.last.column
	r.matchedCodes = getZeroedBuffer[uint64](bitpack.CountSetWords(column.DistinctCount + 1))
	codes := r.matchedCodes
	codes.Add(column.GetNullCode())
	for _, digest := range column.AppendDigestsInRanges(nil, ranges) {
		codes.Add(digest.GetCode())
	}
	if r.numbered == nil {
		return func(code uint32) bool { return codes.GetBit(code) != 0 }
	}
	return func(code uint32) bool {
		_, digit := r.last.splitGroup(code)
		return codes.GetBit(digit) != 0
	}
}

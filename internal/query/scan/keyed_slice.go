package scan

import (
	"context"
	"math/bits"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/keyed"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// keyedPart is the matching rows of one segment.
type keyedPart struct {
	selectedPart
	// hashedKeys is kept between slices if memory allows. A later slice then decodes only its own keys.
	hashedKeys []hashedKey
}

// hashedKey is one of keyed.Table.HashKeys, with the keyed.HashCell of each digit that a selected row has.
type hashedKey struct {
	*groupingKey
	hashes []uint32
}

func newHashedKey(ctx context.Context, rows *selection, definition plan.GroupKey, keyIndex int) (hashedKey, error) {
	single, err := newGrouping(rows, []plan.GroupKey{definition}, segment.MaxRows)
	if err != nil {
		return hashedKey{}, err
	}
	key := hashedKey{&single.keys[0], make([]uint32, single.keys[0].radix)}
	key.isSparse = false // Its digits are then the numbers of its groups.
	// Marking the digits first lets their texts be decoded in ascending order.
	used, current := make(bitpack.Set, bitpack.CountSetWords(len(key.hashes))), new(blockRows)
	for current.block, current.mask = range rows.scanBlocksUntilDone(ctx) {
		digits := current.readCodes(key.column)
		if key.buckets != nil {
			key.buckets.convertToDigits(digits)
		}
		for _, digit := range digits {
			used.Add(digit)
		}
	}
	var cell aggregate.GroupKey
	reader := newGroupKeyReader(single.keys)
	for digit := range used.ScanValues() {
		cell = reader.AppendKey(cell[:0], uint32(digit))
		key.hashes[digit] = keyed.HashCell(cell, keyIndex)
	}
	return key, ctx.Err()
}

func (p *keyedPart) loadHashedKeys(ctx context.Context, rows *selection, table *keyed.Table, cacheMemory *memory.Reservation) ([]hashedKey, error) {
	if p.hashedKeys != nil {
		return p.hashedKeys, nil
	}
	keys, byteCount := make([]hashedKey, len(table.HashKeys)), 0
	for index, keyIndex := range table.HashKeys {
		var err error
		if keys[index], err = newHashedKey(ctx, rows, table.GroupBy[keyIndex], keyIndex); err != nil {
			return nil, err
		}
		byteCount += countBytes(keys[index].hashes)
	}
	if cacheMemory.MaybeGrow(int64(byteCount)) {
		p.hashedKeys = keys
	}
	return keys, nil
}

// selectSlice returns the rows whose groups are in slice, as a new selection.
func (p *keyedPart) selectSlice(
	ctx context.Context, rows *selection, table *keyed.Table, slice keyed.Slice, cacheMemory *memory.Reservation,
) (*selection, error) {
	keys, err := p.loadHashedKeys(ctx, rows, table, cacheMemory)
	if err != nil {
		return nil, err
	}
	selected := &selection{segment: rows.segment}
	var digits codeBuffer
	for block, mask := range rows.scanBlocksUntilDone(ctx) {
		var hashes codeBuffer
		for _, key := range keys {
			if key.column.Codes.Unpack(block, digits[:]); key.buckets != nil {
				key.buckets.convertToDigits(digits[:])
			}
			for index, digit := range &digits {
				hashes[index] += key.hashes[digit]
			}
		}
		matches := *mask
		for word := range matches {
			matches[word] &= matchHashes((*[64]uint32)(hashes[64*word:]), slice)
		}
		selected.addBlocks(block, block+1, &matches)
	}
	return selected, ctx.Err()
}

// matchHashes returns a bit for each of hashes, which is set if slice contains it.
func matchHashes(hashes *[64]uint32, slice keyed.Slice) (matches uint64) {
	for _, hash := range hashes {
		_, isContained := bits.Sub64(uint64(hash)-slice.Start, slice.End-slice.Start, 0)
		matches = matches>>1 | isContained<<63
	}
	return matches
}

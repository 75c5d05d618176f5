package keyedscan

import (
	"context"
	"math/bits"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/keyed"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/query/scan/grouping"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// keyedPart is the matching rows of one segment.
type keyedPart struct {
	rowfilter.SelectedPart
	// hashedKeys is kept between slices if memory allows. A later slice then decodes only its own keys.
	hashedKeys []hashedKey
}

// hashedKey is one of keyed.Table.HashKeys, with the keyed.HashCell of each digit that a selected row has.
type hashedKey struct {
	*grouping.Key
	hashes []uint32
}

func newHashedKey(ctx context.Context, rows *rowfilter.Selection, definition plan.GroupKey, keyIndex int) (hashedKey, error) {
	single, err := grouping.NewNumbering(rows, []plan.GroupKey{definition}, segment.MaxRows)
	if err != nil {
		return hashedKey{}, err
	}
	key := hashedKey{&single.Keys[0], make([]uint32, single.Keys[0].Radix)}
	key.IsSparse = false // Its digits are then the numbers of its groups.
	// Marking the digits first lets their texts be decoded in ascending order.
	used, current := make(bitpack.Set, bitpack.CountSetWords(len(key.hashes))), new(grouping.BlockRows)
	for current.Block, current.Mask = range rows.ScanBlocksUntilDone(ctx) {
		digits := current.ReadCodes(key.Column)
		if key.Buckets != nil {
			key.Buckets.ConvertToDigits(digits)
		}
		for _, digit := range digits {
			used.Add(digit)
		}
	}
	var cell aggregate.GroupKey
	reader := grouping.NewKeyReader(single.Keys)
	for digit := range used.ScanValues() {
		cell = reader.AppendKey(cell[:0], uint32(digit))
		key.hashes[digit] = keyed.HashCell(cell, keyIndex)
	}
	return key, ctx.Err()
}

func (p *keyedPart) loadHashedKeys(ctx context.Context, rows *rowfilter.Selection, table *keyed.Table, cacheMemory *memory.Reservation) ([]hashedKey, error) {
	if p.hashedKeys != nil {
		return p.hashedKeys, nil
	}
	keys, byteCount := make([]hashedKey, len(table.HashKeys)), 0
	for index, keyIndex := range table.HashKeys {
		var err error
		if keys[index], err = newHashedKey(ctx, rows, table.GroupBy[keyIndex], keyIndex); err != nil {
			return nil, err
		}
		byteCount += bufferpool.CountBytes(keys[index].hashes)
	}
	if cacheMemory.MaybeGrow(int64(byteCount)) {
		p.hashedKeys = keys
	}
	return keys, nil
}

// selectSlice returns the rows whose groups are in slice, as a new selection.
func (p *keyedPart) selectSlice(
	ctx context.Context, rows *rowfilter.Selection, table *keyed.Table, slice keyed.Slice, cacheMemory *memory.Reservation,
) (*rowfilter.Selection, error) {
	keys, err := p.loadHashedKeys(ctx, rows, table, cacheMemory)
	if err != nil {
		return nil, err
	}
	selected := &rowfilter.Selection{Segment: rows.Segment}
	var digits rowfilter.CodeBuffer
	for block, mask := range rows.ScanBlocksUntilDone(ctx) {
		var hashes rowfilter.CodeBuffer
		for _, key := range keys {
			if key.Column.Codes.Unpack(block, digits[:]); key.Buckets != nil {
				key.Buckets.ConvertToDigits(digits[:])
			}
			for index, digit := range &digits {
				hashes[index] += key.hashes[digit]
			}
		}
		matches := *mask
		for word := range matches {
			matches[word] &= matchHashes((*[64]uint32)(hashes[64*word:]), slice)
		}
		selected.AddBlocks(block, block+1, &matches)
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

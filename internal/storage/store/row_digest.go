package store

import (
	"context"
	"encoding/binary"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// rowDigestKey is the arguments of ComputeRowDigest that can differ for one copy.
type rowDigestKey struct {
	span       snapshot.Span
	timeColumn schema.ColumnID
}

// ComputeRowDigest reads every value of batches, unless an earlier call has. It fails with errcode.ShardUnavailable if the copy
// lacks a batch or is damaged. It does not seal the copy, which would drop the later batches of a copy of another history.
func (s *Store) ComputeRowDigest(ctx context.Context, batches snapshot.BatchRange, timeColumn schema.ColumnID) (snapshot.RowDigest, error) {
	digest, key := snapshot.RowDigest{MinTime: math.MaxInt64, MaxTime: math.MinInt64}, rowDigestKey{batches.Span, timeColumn}
	r, err := s.findCopy(batches.GetIdentity())
	if err != nil {
		return digest, err
	}
	if known, isKnown := r.rowDigests.Load(key); isKnown {
		return known.(snapshot.RowDigest), nil
	}
	parts, err := s.retainRange(ctx, batches)
	if err != nil {
		return digest, err
	}
	defer releaseParts(parts)
	for _, p := range parts {
		if err := p.addToRowDigest(ctx, &digest, key); err != nil {
			return digest, err
		}
	}
	r.rowDigests.Store(key, digest)
	return digest, nil
}

func (p *part) addToRowDigest(ctx context.Context, digest *snapshot.RowDigest, key rowDigestKey) error {
	// Each row has a hash and a batch index, and each distinct value of the current column a hash and a number.
	const rowBytes = 28
	s := p.replica.store
	space, err := s.reserveWorkspace(ctx, memory.Merge, p.openedBytes+rowBytes*int64(p.size.rowCount))
	if err != nil {
		return err
	}
	defer space.release()
	slice, err := p.getSlice(pagecache.NewBypassAccess(), key.span)
	if err != nil {
		return err
	}
	return s.compute(ctx, s.config.Resources.Cores.NewBackgroundJob(), space.byteCount, func(ctx context.Context) (err error) {
		defer segment.RecoverReadError(&err)
		addSliceToDigest(ctx, digest, slice, p.Start, key.timeColumn)
		return ctx.Err()
	})
}

// addSliceToDigest stops early if ctx ends. start is the sequence of the first batch of the slice's segment.
func addSliceToDigest(ctx context.Context, digest *snapshot.RowDigest, slice segment.Slice, start snapshot.Sequence, timeColumn schema.ColumnID) {
	batchIndexes := make([]uint32, 0, slice.Segment.CountRows())
	for pageIndex := range slice.Segment.CountPages() {
		batchIndexes = slice.Segment.AppendBatchIndexes(batchIndexes, pageIndex)
	}
	isInSlice := func(row int) bool {
		return slice.StartBatch <= int(batchIndexes[row]) && int(batchIndexes[row]) < slice.EndBatch
	}
	rowHashes := make([]uint64, len(batchIndexes))
	var codes []uint32
	for _, column := range slice.Segment.ListColumns() {
		isTime := column.GetID() == timeColumn && column.GetType() == value.Timestamp
		valueHashes, numbers := hashDictionary(column)
		for pageIndex := 0; pageIndex < slice.Segment.CountPages() && cpu.Yield(ctx) == nil; pageIndex++ {
			codes = column.Codes.AppendPage(codes[:0], pageIndex)
			for offset, code := range codes {
				// A NULL adds nothing, so it equals the value of a column that the segment does not store.
				row := pageIndex*segment.PageValues + offset
				if code == column.GetNullCode() || !isInSlice(row) {
					continue
				}
				if rowHashes[row] += valueHashes[code]; isTime {
					digest.MinTime, digest.MaxTime = min(digest.MinTime, numbers[code]), max(digest.MaxTime, numbers[code])
				}
			}
		}
	}
	// A segment may store its rows in any order, so the hashes of the rows are added.
	for row, batchIndex := range batchIndexes {
		if isInSlice(row) {
			digest.Hash += keyhash.Mix(int64(rowHashes[row] + keyhash.Mix(int64(start)+int64(batchIndex)+1)))
		}
	}
	digest.RecordCount += slice.CountRecords()
}

// hashDictionary returns a hash of each value of column and of the column's ID, and the values unless they are texts. Both are indexed
// by the value's code. It decodes whole pages, because the segment is read past the cache, where each single value would cost a read.
func hashDictionary(column *segment.Column) (hashes []uint64, numbers []int64) {
	hashes, seed := make([]uint64, column.DistinctCount), uint64(column.GetID())
	if column.IsText() {
		for code, text := range column.ScanTexts(0, len(hashes)) {
			hashes[code] = xxh3.HashSeed(text, seed)
		}
		return hashes, nil
	}
	numbers = make([]int64, len(hashes))
	column.DecodeNumbers(0, numbers)
	var encoded [8]byte
	for code, number := range numbers {
		binary.LittleEndian.PutUint64(encoded[:], uint64(number))
		hashes[code] = xxh3.HashSeed(encoded[:], seed)
	}
	return hashes, numbers
}

package store

import (
	"context"
	"encoding/binary"
	"iter"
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
	// There is a hash for each row, and one for each distinct value of the current column.
	const rowBytes = 16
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
		// A segment may store its rows in any order, so the hashes of the rows are added.
		rowHashes := make([]uint64, slice.Segment.CountRows())
		for _, column := range slice.Segment.ListColumns() {
			isTime := column.GetID() == key.timeColumn && column.GetType() == value.Timestamp
			valueHashes := hashDictionary(column)
			for row, code := range scanCodes(slice, column) {
				if code == column.GetNullCode() { // A column that a segment does not store is NULL too.
					continue
				}
				if rowHashes[row] += valueHashes[code]; isTime {
					recordTime := column.GetNumber(code)
					digest.MinTime, digest.MaxTime = min(digest.MinTime, recordTime), max(digest.MaxTime, recordTime)
				}
			}
			if err := cpu.Yield(ctx); err != nil {
				return err
			}
		}
		for row, batchIndex := range scanBatchIndexes(slice) {
			digest.Hash += keyhash.Mix(int64(rowHashes[row] + keyhash.Mix(int64(p.Start)+int64(batchIndex)+1)))
		}
		digest.RecordCount += slice.CountRecords()
		return nil
	})
}

// hashDictionary returns a hash of each value of column and of the column's ID, indexed by the value's code.
func hashDictionary(column *segment.Column) []uint64 {
	hashes, seed := make([]uint64, column.DistinctCount), uint64(column.GetID())
	if column.IsText() {
		for code, text := range column.ScanTexts(0, len(hashes)) {
			hashes[code] = xxh3.HashSeed(text, seed)
		}
		return hashes
	}
	var encoded [8]byte
	for code := range hashes {
		binary.LittleEndian.PutUint64(encoded[:], uint64(column.GetNumber(uint32(code))))
		hashes[code] = xxh3.HashSeed(encoded[:], seed)
	}
	return hashes
}

// scanBatchIndexes yields each row of slice with the index of its batch in the segment.
func scanBatchIndexes(slice segment.Slice) iter.Seq2[int, uint32] {
	return func(yield func(int, uint32) bool) {
		var batchIndexes []uint32
		for pageIndex := range slice.Segment.CountPages() {
			batchIndexes = slice.Segment.AppendBatchIndexes(batchIndexes[:0], pageIndex)
			for offset, batchIndex := range batchIndexes {
				if slice.StartBatch <= int(batchIndex) && int(batchIndex) < slice.EndBatch && !yield(pageIndex*segment.PageValues+offset, batchIndex) {
					return
				}
			}
		}
	}
}

// scanCodes yields each row of slice with its code in column.
func scanCodes(slice segment.Slice, column *segment.Column) iter.Seq2[int, uint32] {
	return func(yield func(int, uint32) bool) {
		var codes []uint32
		loadedPage := -1
		for row := range scanBatchIndexes(slice) {
			if pageIndex := row / segment.PageValues; pageIndex != loadedPage {
				codes, loadedPage = column.Codes.AppendPage(codes[:0], pageIndex), pageIndex
			}
			if !yield(row, codes[row%segment.PageValues]) {
				return
			}
		}
	}
}

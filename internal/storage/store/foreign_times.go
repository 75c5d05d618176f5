package store

import (
	"context"
	"slices"
	"sort"
	"time"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/recordstats"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmentv1"
)

// Only the batches that the catalog describes are compared, because a rollback of the catalog may have lost later ones.
// An unreadable file contradicts nothing. Its other readers find the damage.

// getTimeBounds returns the bounds of the first timestamp column that has a value.
func getTimeBounds(opened *segment.Segment) recordstats.TimeBounds {
	for _, column := range opened.ListColumns() {
		if column.GetType() == value.Timestamp && column.DistinctCount > 0 {
			minTime, maxTime := column.GetNumberBounds()
			return recordstats.TimeBounds{Column: column.GetID(), Min: minTime, Max: maxTime}
		}
	}
	return recordstats.TimeBounds{}
}

// hasOtherTimes reports whether a batch of p contradicts the times of expected.
func (p *part) hasOtherTimes(expected []recordstats.RangeTotals) bool {
	return slices.ContainsFunc(expected, func(totals recordstats.RangeTotals) bool {
		if !overlaps(totals.Span, p.Span) || totals.Times.Column == 0 || p.times.IsWithin(totals.Times) {
			return false
		}
		opened, _, err := p.openSegment(nil, pagecache.NewBypassAccess())
		if err != nil {
			return false
		}
		hasOtherTimes, _ := compareSliceTimes(p.newSlice(opened, totals.Span), totals.Times) // A failed read marks p as damaged.
		return hasOtherTimes
	})
}

// compareSliceTimes reads pages only if slice lacks some rows of its segment, and the segment contradicts expected.
func compareSliceTimes(slice segment.Slice, expected recordstats.TimeBounds) (hasOtherTimes bool, err error) {
	defer segment.RecoverReadError(&err)
	return slices.ContainsFunc(slice.Segment.ListColumns(), func(column *segment.Column) bool {
		minNumber, maxNumber, isLimited := expected.GetAllowedNumbers(column.GetID(), column.GetType())
		return isLimited && column.DistinctCount > 0 && hasValueOutside(slice, column, minNumber, maxNumber)
	}), nil
}

// hasValueOutside reports whether a row of slice has a value outside [minNumber, maxNumber]. column may be a text only if that is empty.
func hasValueOutside(slice segment.Slice, column *segment.Column, minNumber, maxNumber int64) bool {
	var startCode, endCode int
	if minNumber <= maxNumber {
		if low, high := column.GetNumberBounds(); minNumber <= low && high <= maxNumber {
			return false
		}
	}
	if slice.IsComplete() {
		return true
	}
	if minNumber <= maxNumber {
		startCode = sort.Search(column.DistinctCount, func(code int) bool { return column.GetNumber(uint32(code)) >= minNumber })
		endCode = sort.Search(column.DistinctCount, func(code int) bool { return column.GetNumber(uint32(code)) > maxNumber })
	}
	var codes, batchIndexes []uint32
	for pageIndex := range slice.Segment.CountPages() {
		codes, batchIndexes = column.Codes.AppendPage(codes[:0], pageIndex), slice.Segment.AppendBatchIndexes(batchIndexes[:0], pageIndex)
		for row, code := range codes {
			isOutside := code != column.GetNullCode() && (int(code) < startCode || int(code) >= endCode)
			if batchIndex := int(batchIndexes[row]); isOutside && slice.StartBatch <= batchIndex && batchIndex < slice.EndBatch {
				return true
			}
		}
	}
	return false
}

// hasUncomparedTimesLocked reports whether checkUnindexedTimes has a file to read.
func (r *replica) hasUncomparedTimesLocked() bool {
	return !r.areTimesCompared && slices.ContainsFunc(r.expectedTotals, func(totals recordstats.RangeTotals) bool {
		return totals.Times.Column != 0 && len(listGaps(r.parts, totals.Span)) > 0
	})
}

// checkUnindexedTimes compares the times of the batches that have no part, once per CheckCopies. It fails if the copy is foreign.
func (r *replica) checkUnindexedTimes(ctx context.Context) error {
	if !r.isForeign.Load() && panics.CallLocked(&r.mu, r.hasUncomparedTimesLocked) {
		expected, held := r.getExpectedTotals(), r.retainContents()
		defer releaseParts(held.parts)
		hasOtherTimes := slices.ContainsFunc(expected, func(totals recordstats.RangeTotals) bool {
			return totals.Times.Column != 0 && slices.ContainsFunc(listGaps(held.parts, totals.Span), func(gap snapshot.Span) bool {
				return r.hasOtherUnindexedTimes(ctx, &held, gap, totals.Times)
			})
		})
		if err := ctx.Err(); err != nil {
			return err
		}
		r.recordTimeComparison(expected, hasOtherTimes)
	}
	if r.isForeign.Load() {
		return newForeignCopyError(r.extent)
	}
	return nil
}

// sourceComparisonTimeout is a small part of the timeout of a remote ListFiles, which a comparison of large files could exceed on every attempt.
const sourceComparisonTimeout = 10 * time.Second

// checkUnindexedTimesWithTimeout accepts a copy whose comparison exceeds sourceComparisonTimeout. The target of a repair compares its result.
func (r *replica) checkUnindexedTimesWithTimeout(ctx context.Context) error {
	limitedCtx, cancel := context.WithTimeout(ctx, sourceComparisonTimeout)
	defer cancel()
	_ = r.checkUnindexedTimes(limitedCtx) // It sets isForeign.
	if r.isForeign.Load() {
		return newForeignCopyError(r.extent)
	}
	return ctx.Err()
}

// recordTimeComparison has no effect if another CheckCopies has replaced expected.
func (r *replica) recordTimeComparison(expected []recordstats.RangeTotals, hasOtherTimes bool) {
	r.checkLock.Lock()
	defer r.checkLock.Unlock()
	if panics.CallLocked(&r.mu, func() (hasBecomeForeign bool) {
		if !slices.Equal(expected, r.expectedTotals) {
			return false
		}
		r.areTimesCompared = true
		return hasOtherTimes && r.markForeignLocked()
	}) {
		r.announceForeignCopy()
	}
}

func (r *replica) hasOtherUnindexedTimes(ctx context.Context, held *contents, span snapshot.Span, expected recordstats.TimeBounds) bool {
	return slices.ContainsFunc(held.legacyFiles, func(legacy *legacyFile) (hasOtherTimes bool) {
		if ctx.Err() != nil || !overlaps(legacy.Span, span) {
			return false
		}
		err := r.store.useLegacyFile(ctx, r.getSegmentID(legacy.Span), func(file *segmentv1.File) (err error) {
			hasOtherTimes, err = file.HasOtherTimes(int(max(span.Start, legacy.Start)-legacy.Start), int(span.End-legacy.Start), expected)
			return err
		})
		return err == nil && hasOtherTimes
	}) || slices.ContainsFunc(held.findRecords(span), func(record logRecord) bool {
		return ctx.Err() == nil && r.hasOtherLoggedTimes(ctx, record, expected)
	})
}

func (r *replica) hasOtherLoggedTimes(ctx context.Context, record logRecord, expected recordstats.TimeBounds) (hasOtherTimes bool) {
	if record.isPrebuilt() {
		span := snapshot.Span{Start: record.getSequence(), End: record.getSequence() + 1}
		opened, err := r.openLoggedPart(span, record)
		if err != nil {
			return false
		}
		defer opened.release()
		return opened.hasOtherTimes([]recordstats.RangeTotals{{Span: span, Times: expected}})
	}
	space, err := r.store.reserveWorkspace(ctx, memory.Index, 2*int64(record.size.MemoryBytes))
	if err != nil {
		return false
	}
	defer space.release()
	_, err = r.readRecords([]logRecord{record}, func(encoded []byte) error {
		decoded, err := batch.Decode(encoded)
		hasOtherTimes = err == nil && slices.ContainsFunc(decoded.Vectors, func(vector batch.Vector) bool {
			minNumber, maxNumber, isLimited := expected.GetAllowedNumbers(vector.Column, vector.Type)
			if !isLimited || len(vector.NullRows) == decoded.RowCount {
				return false
			}
			low, high := decoded.GetTimeRange(vector.Column)
			return minNumber > maxNumber || low < minNumber || high > maxNumber
		})
		return err
	})
	return err == nil && hasOtherTimes
}

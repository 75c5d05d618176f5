package store

import (
	"context"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/model/recordstats"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/segment/segmentv1"
)

// A restore by release 0.2.0 wrote no marker, so only the records of a copy can show that it is foreign: that it belongs to
// another cluster's extent with the same ID. Either the directory or the catalog may be the outdated one. So the result is
// kept only in memory, and the files of a foreign copy stay until the extent is purged; see foreign_files.go.

// CheckCopies compares each copy with the record counts and the time bounds that listTotals returns. Until the next call, a
// copy that contradicts them serves no query, repair or backup, and fails Seal. The check decodes no record, so
// the times of a log or a legacy file are compared only before its first use.
func (s *Store) CheckCopies(ctx context.Context, listTotals ListTotalsFunc) error {
	return checkReplicas(ctx, s.listReplicas(), listTotals)
}

// ListTotalsFunc returns the catalog's totals of each of ranges, in order.
type ListTotalsFunc func(ctx context.Context, ranges []snapshot.BatchRange) ([]recordstats.RangeTotals, error)

func checkReplicas(ctx context.Context, replicas []*replica, listTotals ListTotalsFunc) error {
	var ranges []snapshot.BatchRange
	for _, r := range replicas {
		for _, span := range panics.CallLocked(&r.mu, r.listStoredSpans) {
			ranges = append(ranges, snapshot.BatchRange{Extent: r.extent, Span: span})
		}
	}
	totals, err := listTotals(ctx, ranges)
	if err != nil {
		return err
	}
	totalsByExtent := map[snapshot.ExtentID][]recordstats.RangeTotals{}
	for index, batches := range ranges {
		totalsByExtent[batches.Extent] = append(totalsByExtent[batches.Extent], totals[index])
	}
	var group errgroup.Group
	group.SetLimit(maxParallelOpens)
	for _, r := range replicas {
		group.Go(panics.WrapTask(func() error {
			r.checkTotals(totalsByExtent[r.extent])
			return nil
		}))
	}
	return group.Wait()
}

// ExpectTotals makes a later Repair of batches compare its result with the catalog, also if CheckCopies found no such copy.
func (s *Store) ExpectTotals(ctx context.Context, batches snapshot.BatchRange, listTotals ListTotalsFunc) error {
	r := s.findOrAddReplica(batches.Extent)
	if r == nil || slices.ContainsFunc(r.getExpectedTotals(), func(known recordstats.RangeTotals) bool { return known.Span == batches.Span }) {
		return nil
	}
	totals, err := listTotals(ctx, []snapshot.BatchRange{batches})
	if err != nil || totals[0].Span != batches.Span {
		return err
	}
	r.checkLock.Lock()
	defer r.checkLock.Unlock()
	panics.RunLocked(&r.mu, func() { r.expectedTotals, r.areTimesCompared = slices.Concat(r.expectedTotals, totals), false })
	return nil
}

func (r *replica) checkTotals(expected []recordstats.RangeTotals) {
	r.checkLock.Lock()
	defer r.checkLock.Unlock()
	r.checkTotalsLocked(expected)
}

// checkTotalsLocked requires checkLock.
func (r *replica) checkTotalsLocked(expected []recordstats.RangeTotals) {
	held := r.retainContents()
	defer releaseParts(held.parts)
	isForeign := slices.ContainsFunc(expected, func(totals recordstats.RangeTotals) bool { return r.hasOtherRecordCount(&held, totals) }) ||
		slices.ContainsFunc(held.parts, func(p *part) bool { return p.hasOtherTimes(expected) })
	wasForeign := r.isForeign.Load()
	panics.RunLocked(&r.mu, func() {
		if r.expectedTotals, r.areTimesCompared = expected, false; isForeign {
			r.markForeignLocked()
		} else {
			r.isForeign.Store(false)
			r.isRejectedDownload = false
		}
	})
	if isForeign && !wasForeign {
		r.announceForeignCopy()
	}
}

// markForeignLocked reports whether the copy was usable. It also requires checkLock.
func (r *replica) markForeignLocked() (hasBecomeForeign bool) {
	// Another catalog may have the dropped batches. A damaged copy keeps their files, from which a repair reads them again.
	r.damaged = r.damaged || r.hasDroppedBatches
	return !r.isForeign.Swap(true)
}

// retainContents returns a copy of the contents. The caller releases its parts.
func (r *replica) retainContents() contents {
	r.mu.Lock()
	defer r.mu.Unlock()
	retainParts(r.parts)
	return contents{parts: r.parts, records: slices.Clone(r.records), legacyFiles: slices.Clone(r.legacyFiles)}
}

func (r *replica) announceForeignCopy() {
	r.store.config.Logger.Error("copy of extent has other records than the catalog, and is not used; "+
		"this directory or those of the coordinators may be from before a restore", "extent", r.extent)
	if onDamage := r.store.config.OnDamage; onDamage != nil {
		onDamage(r.extent)
	}
}

func newForeignCopyError(extent snapshot.ExtentID) error {
	return errcode.New(errcode.ShardUnavailable, "this worker's copy of extent %d has other records than the catalog", extent)
}

// findUsableReplica fails with errcode.ShardUnavailable if the copy of extent is missing or foreign.
func (s *Store) findUsableReplica(extent snapshot.ExtentID) (*replica, error) {
	r := s.findReplica(extent)
	if r == nil {
		return nil, newMissingCopyError(extent)
	}
	if r.isForeign.Load() {
		return nil, newForeignCopyError(extent)
	}
	return r, nil
}

// checkRepairedCopy fails if the result of a Repair is foreign. Its source may not have registered with this catalog yet.
func (r *replica) checkRepairedCopy(ctx context.Context, hadLocalFiles bool) error {
	panics.RunLocked(r.checkLock, func() { r.checkTotalsLocked(r.getExpectedTotals()) })
	err := r.checkUnindexedTimes(ctx)
	panics.RunLocked(&r.mu, func() { r.isRejectedDownload = r.isForeign.Load() && !hadLocalFiles })
	return err
}

func (r *replica) getExpectedTotals() []recordstats.RangeTotals {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.expectedTotals
}

// hasOtherRecordCount is false if the batches of expected.Span cannot be counted. Their readers then find the damage.
func (r *replica) hasOtherRecordCount(held *contents, expected recordstats.RangeTotals) bool {
	if expected.Span.Start >= expected.Span.End {
		return false
	}
	recordCount, err := r.countSpanRecords(held, expected.Span)
	return err == nil && held.countMissing(expected.Span) == 0 && recordCount != expected.RecordCount
}

// countSpanRecords counts each batch of span in the file from which a query would get it.
func (r *replica) countSpanRecords(held *contents, span snapshot.Span) (recordCount uint64, _ error) {
	for _, p := range findParts(held.parts, span) {
		if containsSpan(span, p.Span) {
			recordCount += uint64(p.size.rowCount)
			continue
		}
		opened, _, err := p.openSegment(nil, nil)
		if err != nil {
			return 0, err
		}
		recordCount += p.newSlice(opened, span).CountRecords()
	}
	gaps := listGaps(held.parts, span)
	for _, legacy := range held.legacyFiles {
		for _, gap := range gaps {
			if !overlaps(gap, legacy.Span) {
				continue
			}
			batchStarts, err := r.store.readLegacyBatchStarts(r.getSegmentID(legacy.Span))
			if err != nil {
				return 0, err
			}
			recordCount += uint64(batchStarts[min(gap.End, legacy.End)-legacy.Start] - batchStarts[max(gap.Start, legacy.Start)-legacy.Start])
		}
		gaps = subtractSpan(gaps, legacy.Span)
	}
	for _, gap := range gaps {
		for _, record := range held.findRecords(gap) {
			recordCount += uint64(record.size.RowCount)
		}
	}
	return recordCount, nil
}

func (s *Store) readLegacyBatchStarts(id fileID) ([]uint32, error) {
	source, _, err := s.openSegmentFile(id)
	if err != nil {
		return nil, err
	}
	defer source.Close()
	bodyBytes := source.GetSize() - headerBytes
	batchStarts, err := segmentv1.ReadBatchStarts(io.NewSectionReader(source, headerBytes, bodyBytes), bodyBytes)
	if err == nil && len(batchStarts)-1 != countBatches(id.Span) {
		return nil, fmt.Errorf("%s has %d batches, expected %d", id.formatName(), len(batchStarts)-1, countBatches(id.Span))
	}
	return batchStarts, err
}

// listStoredSpans returns the maximal spans without a missing batch, in ascending order.
func (c *contents) listStoredSpans() []snapshot.Span {
	stored := []snapshot.Span{{End: c.end}}
	missing := listGaps(c.parts, stored[0])
	for _, legacy := range c.legacyFiles {
		missing = subtractSpan(missing, legacy.Span)
	}
	for index := range c.records {
		sequence := c.records[index].getSequence()
		missing = subtractSpan(missing, snapshot.Span{Start: sequence, End: sequence + 1})
	}
	for _, gap := range missing {
		stored = subtractSpan(stored, gap)
	}
	return stored
}

func containsSpan(outer, inner snapshot.Span) bool {
	return outer.Start <= inner.Start && inner.End <= outer.End
}

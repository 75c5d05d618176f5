package store

import (
	"context"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// buildMemoryFactor is the typical ratio of all memory of a build to its decoded batches.
// It sizes builds and their first reservation; the builder's own estimate follows the decoding.
const buildMemoryFactor = 3

// listUnclaimedGapsLocked returns the pieces of span that have neither a part nor a task.
func (r *replica) listUnclaimedGapsLocked(span snapshot.Span) []snapshot.Span {
	gaps := listGaps(r.parts, span)
	for _, t := range r.tasks {
		gaps = subtractSpan(gaps, t.span)
	}
	return gaps
}

// findBuildLocked returns the first consecutive records in span that need a build and fit one. canGrow means that later appends would join them.
func (r *replica) findBuildLocked(span snapshot.Span, maxBytes int) (records []logRecord, canGrow bool) {
	for _, gap := range r.listUnclaimedGapsLocked(span) {
		if records = r.findRecords(gap); len(records) == 0 {
			continue
		}
		count, isFull := r.store.config.Policy.countBuildRecords(records, maxBytes)
		return records[:count], !isFull && records[count-1].getSequence()+1 == span.End
	}
	return nil, false
}

// countBuildRecords returns the length of the non-empty prefix of records that becomes one part. isFull means that no later record could join it.
func (p Policy) countBuildRecords(records []logRecord, maxBytes int) (count int, isFull bool) {
	if records[0].isPrebuilt() {
		return 1, true
	}
	size := records[0].size
	for count = 1; count < len(records); count++ {
		next := &records[count]
		if next.Sequence != records[count-1].Sequence+1 || next.isPrebuilt() || !p.fitsBuild(size, next.size, count, maxBytes) {
			return count, true
		}
		size = size.Add(next.size)
	}
	return count, !p.fitsBuild(size, records[count-1].size, count, maxBytes)
}

// getBuildBytesLocked makes builds small while queries wait for them, so that all cores share the backlog.
func (r *replica) getBuildBytesLocked(now time.Time) int {
	if r.isReadLocked(now) && r.backlogBytes < 2*int64(r.store.config.Resources.CoreCount)*readBacklogBytes {
		return min(r.store.config.Policy.BuildBytes, readBacklogBytes)
	}
	return r.store.config.Policy.BuildBytes
}

// planIndexLocked returns the next background build, or else the time at which there will be one, if any.
// Waiting makes fewer and larger builds, but leaves work to the next query, so a copy that is being read does not wait.
func (r *replica) planIndexLocked(now time.Time) (_ *task, dueTime time.Time) {
	isThrottled, maxBytes := r.isThrottledLocked(now), r.getBuildBytesLocked(now)
	records, canGrow := r.findBuildLocked(snapshot.Span{End: r.committedEnd}, maxBytes)
	if len(records) == 0 && isThrottled {
		// The last group is not committed until its append returns. The catalog commits all of it or none.
		records, canGrow = r.findBuildLocked(snapshot.Span{Start: r.committedEnd, End: r.end}, maxBytes)
	}
	if len(records) == 0 {
		return nil, time.Time{}
	}
	if dueTime = records[0].appendTime.Add(r.store.config.Policy.IdleDelay); isShortLoad(records) {
		dueTime = records[len(records)-1].appendTime.Add(r.store.config.Policy.IdleDelay)
	}
	if canGrow && now.Before(dueTime) && !isThrottled && !r.sealed && !r.isReadLocked(now) && !r.store.RequiresAdmission() {
		return nil, dueTime
	}
	return r.newIndexTask(records), time.Time{}
}

// isShortLoad reports whether records are batches of a load, and so few that a query could wait for their build. They are
// indexed once the load pauses. Doing so while it runs would slow it, and the result would have to be merged with the rest.
func isShortLoad(records []logRecord) bool {
	const minLoadBatchRows = 4096
	return records[len(records)-1].size.RowCount >= minLoadBatchRows && sumDecodedBytes(records) <= readBacklogBytes
}

// newIndexTask returns nil if there are no records.
func (r *replica) newIndexTask(records []logRecord) *task {
	if len(records) == 0 {
		return nil
	}
	records = slices.Clone(records)
	span := snapshot.Span{Start: records[0].getSequence(), End: records[len(records)-1].getSequence() + 1}
	return &task{kind: indexTask, span: span, run: func(t *task) error { return r.indexRecords(t, span, records) }}
}

func (r *replica) indexRecords(t *task, span snapshot.Span, records []logRecord) error {
	if records[0].isPrebuilt() {
		return r.openPrebuilt(t, span, records[0])
	}
	decodedBytes := sumDecodedBytes(records)
	space, err := r.store.reserveWorkspace(t.ctx, memory.Index, buildMemoryFactor*decodedBytes)
	if err != nil {
		return err
	}
	defer space.release()
	return r.store.compute(t.ctx, t.job, space.byteCount, func(ctx context.Context) error {
		batches := make([]*batch.Batch, 0, len(records))
		readCount, err := r.readRecords(records, func(encoded []byte) error {
			decoded, err := batch.Decode(encoded)
			if batches = append(batches, decoded); err != nil {
				return err
			}
			return cpu.Yield(ctx)
		})
		if err != nil {
			failed := span.Start + snapshot.Sequence(readCount)
			return r.dropSource(t, err, func() { r.deleteRecords(snapshot.Span{Start: failed, End: failed + 1}) })
		}
		options := r.getSegmentOptions()
		options.IsStored = false
		space.growTo(decodedBytes + segment.EstimateBuildMemory(batches, options))
		built, err := r.encodeOnHeap(span, func(writer *pagefile.Writer) error { return segment.Build(ctx, writer, batches, options) })
		if err != nil {
			return err
		}
		return r.installPart(t, built)
	})
}

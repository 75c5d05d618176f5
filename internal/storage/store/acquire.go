package store

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// maxParallelOpens is the queue depth at which the metadata of cold segments is read.
const maxParallelOpens = 16

// Acquire returns slices that hold exactly the batches of ranges, in order, and waits for those that are not
// indexed yet. Consecutive ascending ranges share one slice of each segment. Their reads belong to pagecache.GetAccess(ctx).
// If a batch is missing, a copy has another token, or a later read of a slice fails, the error is errcode.ShardUnavailable.
// If the segments' descriptors exceed the memory, it is errcode.TooLarge or errcode.Overloaded.
//
// A range comes from the catalog, so it proves that its batches are committed.
func (s *Store) Acquire(ctx context.Context, ranges []snapshot.BatchRange) (segment.Lease, error) {
	var retained []*part
	var spans [][]snapshot.Span
	unpin := func() {}
	release := func() {
		unpin()
		releaseParts(retained)
		s.lastQueryTime.Store(time.Now().UnixNano())
	}
	s.lastQueryTime.Store(time.Now().UnixNano())
	for _, batchRange := range ranges {
		parts, err := s.retainRange(ctx, batchRange)
		if err != nil {
			release()
			return segment.Lease{}, err
		}
		for _, p := range parts {
			last := len(retained) - 1
			if last >= 0 && retained[last] == p && spans[last][len(spans[last])-1].End <= batchRange.Start {
				spans[last] = append(spans[last], batchRange.Span)
				p.release() // The earlier range retains it.
				continue
			}
			retained = append(retained, p)
			spans = append(spans, []snapshot.Span{batchRange.Span})
		}
	}
	var acquired []segment.Slice
	unpin, err := s.pinParts(retained)
	if err == nil {
		acquired, err = openSlices(ctx, retained, spans)
	}
	if err != nil {
		release()
		return segment.Lease{}, err
	}
	s.maybeRequestPreload(pagecache.GetAccess(ctx))
	return segment.Lease{Slices: acquired, Release: release, PrefetchKeys: s.requestKeyPrefetch}, nil
}

func (s *Store) retainRange(ctx context.Context, batchRange snapshot.BatchRange) ([]*part, error) {
	if batchRange.Start >= batchRange.End {
		return nil, nil
	}
	r, err := s.findCopy(batchRange.GetIdentity())
	if err != nil {
		return nil, err
	}
	return r.retainSpan(ctx, batchRange.Span)
}

// openSlices returns the slice of each part for the spans at the same index.
func openSlices(ctx context.Context, parts []*part, spans [][]snapshot.Span) (acquired []segment.Slice, err error) {
	access, acquired := pagecache.GetAccess(ctx), make([]segment.Slice, len(parts))
	var coldIndexes []int
	for index, p := range parts {
		if _, isCached := p.opened.Find(access); !isCached && !p.isOnHeap() {
			coldIndexes = append(coldIndexes, index)
		} else if acquired[index], err = p.getJoinedSlice(access, spans[index]); err != nil {
			return nil, err
		}
	}
	return acquired, openConcurrently(ctx, coldIndexes, func(index int) (err error) {
		acquired[index], err = parts[index].getJoinedSlice(access, spans[index])
		return err
	})
}

// getJoinedSlice returns one slice for one or more ascending, disjoint spans.
func (p *part) getJoinedSlice(access *pagecache.Access, spans []snapshot.Span) (segment.Slice, error) {
	first, err := p.getSlice(access, spans[0])
	if err != nil {
		return segment.Slice{}, err
	}
	joined := make([]segment.Slice, len(spans))
	for index, span := range spans {
		joined[index] = p.newSlice(first.Segment, span)
	}
	return segment.JoinSlices(joined), nil
}

// openConcurrently calls open, which reads a file's metadata, with each of indexes.
func openConcurrently(ctx context.Context, indexes []int, open func(index int) error) (err error) {
	if len(indexes) == 0 {
		return nil
	}
	cpu.Block(ctx, func() {
		group := panics.NewErrorGroup()
		group.SetLimit(maxParallelOpens)
		for _, index := range indexes {
			group.Go(func() error { return open(index) })
		}
		err = group.Wait()
	})
	return err
}

// retainSpan returns the parts that cover a non-empty committed span, once there are such parts.
func (r *replica) retainSpan(ctx context.Context, span snapshot.Span) ([]*part, error) {
	if parts, err := r.retainIndexedParts(span); parts != nil || err != nil {
		return parts, err
	}
	var awaited []*task
	for {
		progress := r.store.progress.getChannel()
		if parts, err := r.retainIndexedParts(span); parts != nil || err != nil {
			return parts, err
		}
		err := findFailure(awaited)
		if err == nil {
			awaited, err = r.expediteSpan(span)
		}
		if err != nil {
			return nil, errcode.New(errcode.ShardUnavailable, "index batches [%d, %d) of extent %d: %w", span.Start, span.End, r.extent, err)
		}
		cpu.Block(ctx, func() {
			select {
			case <-progress:
			case <-ctx.Done():
			}
		})
		if ctx.Err() != nil {
			return nil, fmt.Errorf("%w while batches of extent %d were being indexed", ctx.Err(), r.extent)
		}
	}
}

// findFailure returns the error of a finished task. One that found damage does not count, since the damage may lie outside the waiter's span.
func findFailure(tasks []*task) error {
	for _, t := range tasks {
		select {
		case <-t.done:
			if t.err != nil && errcode.Get(t.err) != errcode.ShardUnavailable {
				return t.err
			}
		default:
		}
	}
	return nil
}

// retainIndexedParts returns nil if some batches of span have no part yet.
func (r *replica) retainIndexedParts(span snapshot.Span) ([]*part, error) {
	var parts []*part
	var end snapshot.Sequence
	var missingCount int
	func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		end, missingCount = r.end, r.countMissing(span)
		if span.End <= end {
			r.committedEnd, r.lastRead = max(r.committedEnd, span.End), time.Now()
		}
		if len(listGaps(r.parts, span)) == 0 {
			parts = findParts(r.parts, span)
			retainParts(parts)
		}
	}()
	switch {
	case end < span.End:
		return nil, errcode.New(errcode.ShardUnavailable, "copy of extent %d has %d batches, expected at least %d", r.extent, end, span.End)
	case missingCount > 0:
		return nil, r.markDamaged(fmt.Errorf("%d of the batches [%d, %d) are in no valid file", missingCount, span.Start, span.End))
	}
	return parts, nil
}

// expediteSpan starts the tasks that span needs, whatever else is running, and gives them a query's priority. It returns them.
func (r *replica) expediteSpan(span snapshot.Span) (awaited []*task, err error) {
	s := r.store
	r.mu.Lock()
	defer r.mu.Unlock()
	// Background builds stop at the heap's limit, and these at twice that.
	hasRoom, coreCount := s.heapBytes.Load() <= 2*s.getMaxHeapBytes(), s.config.Resources.CoreCount
	for isStarted := hasRoom; isStarted && r.countTasksLocked(indexTask) < 2*coreCount; {
		records, _ := r.findBuildLocked(snapshot.Span{Start: span.Start, End: r.committedEnd}, r.getBuildBytesLocked(time.Now()))
		isStarted = len(records) > 0 && records[0].getSequence() < span.End && r.maybeStartLocked(r.newIndexTask(records))
	}
	awaited = slices.DeleteFunc(slices.Clone(r.tasks), func(t *task) bool {
		return t.kind != indexTask || !overlaps(t.span, span)
	})
	for _, t := range awaited {
		t.job.Promote()
	}
	if len(awaited) == 0 && !hasRoom && s.isPersistFailing.Load() && s.taskCounts[diskMergeTask].Load() == 0 {
		return nil, fmt.Errorf("%d bytes of segments are in memory, and cannot be written to the disk", s.heapBytes.Load())
	}
	return awaited, s.ctx.Err()
}

package store

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// The keys that a ranking verifies on one copy are those that the next one will verify in other hours, and on the copies of other
// workers' extents if those are late. So the store looks them up there while its cores are idle. See journal/key-cache.md.

const (
	// maxPendingPrefetches bounds the memory of the requests to 2 MiB.
	maxPendingPrefetches = 8
	// prefetchPauseFactor limits the prefetches to a fifth of the time of the cores, whatever the queries.
	prefetchPauseFactor = 4
	// prefetchTimeMargin allows for copies whose segments end at other times. Times are in microseconds.
	prefetchTimeMargin = int64(2 * time.Hour / time.Microsecond)
)

func (s *Store) requestKeyPrefetch(request segment.KeyPrefetch) {
	maybeEnqueue(s.keyPrefetches, request, &s.counters.pendingPrefetchCount)
}

// maybeEnqueue never blocks. It drops request if queue is full, and otherwise increments pendingCount.
func maybeEnqueue[T any](queue chan<- T, request T, pendingCount *atomic.Int64) {
	pendingCount.Add(1)
	select {
	case queue <- request:
	default:
		pendingCount.Add(-1)
	}
}

func (s *Store) runKeyPrefetcher(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case request := <-s.keyPrefetches:
			if clock.Sleep(ctx, prefetchPauseFactor*s.prefetchKeys(ctx, request)) != nil {
				return
			}
		}
	}
}

// prefetchKeys returns its service time.
func (s *Store) prefetchKeys(ctx context.Context, request segment.KeyPrefetch) time.Duration {
	defer s.counters.pendingPrefetchCount.Add(-1)
	job, access := s.config.Resources.Cores.NewBackgroundJob(), pagecache.NewAccess()
	for _, p := range s.listPrefetchedParts(request.KeyPeriod) {
		// The part reports any damage, and a query that needs the page gets the same error.
		_ = job.Run(ctx, func(ctx context.Context) error { return p.prefetchKeys(ctx, access, request) })
		if ctx.Err() != nil {
			break
		}
	}
	return job.TakeServiceTime()
}

// listPrefetchedParts returns the newest segment files of period. It does not retain them.
func (s *Store) listPrefetchedParts(period segment.KeyPeriod) []*part {
	return s.listNewestParts(func(own segment.KeyPeriod) bool {
		isInPeriod := period.MinTime-prefetchTimeMargin <= own.MaxTime && own.MaxTime <= period.MaxTime+prefetchTimeMargin
		return isInPeriod && own.KeyColumn == period.KeyColumn
	})
}

// listNewestParts returns up to Policy.MaxPrefetchedSegments selected segment files, the newest first. It does not retain them.
func (s *Store) listNewestParts(isSelected func(segment.KeyPeriod) bool) (parts []*part) {
	for _, r := range s.listReplicas() {
		parts = r.appendSelectedParts(parts, isSelected)
	}
	slices.SortStableFunc(parts, func(a, b *part) int { return cmp.Compare(b.keyPeriod.MaxTime, a.keyPeriod.MaxTime) })
	return parts[:min(len(parts), s.config.Policy.MaxPrefetchedSegments)]
}

func (r *replica) appendSelectedParts(parts []*part, isSelected func(segment.KeyPeriod) bool) []*part {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range r.parts {
		if isSelected(p.keyPeriod) && p.isDurable() && !p.isDamaged.Load() {
			parts = append(parts, p)
		}
	}
	return parts
}

// prefetchKeys does nothing if a merge or a delete has removed the part.
func (p *part) prefetchKeys(ctx context.Context, access *pagecache.Access, request segment.KeyPrefetch) error {
	if !p.maybeRetain() {
		return nil
	}
	defer p.release()
	slice, err := p.getSlice(access, p.Span)
	if err != nil {
		return err
	}
	return slice.Segment.PrefetchKeys(ctx, request.Hashes)
}

func (p *part) maybeRetain() bool {
	p.replica.mu.Lock()
	defer p.replica.mu.Unlock()
	if !slices.Contains(p.replica.parts, p) {
		return false
	}
	p.referenceCount.Add(1)
	return true
}

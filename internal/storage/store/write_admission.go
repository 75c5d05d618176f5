package store

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/panics"
)

// The delay of an append's reply has a timeout, so it leaves each extent a minimum rate, and enough extents would
// outrun the indexing. Writers therefore also wait before they send a group. See journal/write-admission.md.

// admissionPollInterval is how often a waiting writer checks for a stall, and for credit that another writer has not used.
const admissionPollInterval = 250 * time.Millisecond

// writeAdmission admits groups at half the rate of the indexing while the backlog exceeds its limit.
// All sizes are those of decoded batches.
type writeAdmission struct {
	mu sync.Mutex
	// creditBytes may be admitted now. It is negative after a group that exceeded it.
	creditBytes int64
	// waiters is ordered by finishTag, so that all writers get equal numbers of bytes, and a small group passes large ones.
	waiters []*admissionWaiter
	// virtualTime is the number of bytes that a writer who always waits would have had as its share.
	virtualTime int64
	// progressTime is when the backlog last shrank, or was within its limit.
	progressTime time.Time
}

type admissionWaiter struct {
	byteCount, finishTag int64
	admitted             chan struct{}
}

// getAdmissionLimit returns the backlog above which writers wait. A writer that the delay of its replies suffices for stays below it.
func (s *Store) getAdmissionLimit() int64 { return 2 * s.getUnreadBacklogBytes() }

// RequiresAdmission reports whether a writer must call AdmitGroup before its next Append to any extent.
func (s *Store) RequiresAdmission() bool {
	hasWaiters := panics.CallLocked(&s.admission.mu, func() bool { return len(s.admission.waiters) > 0 })
	return hasWaiters || s.backlogBytes.Load() > s.getAdmissionLimit()
}

// AdmitGroup waits until the indexing can take a group of decodedBytes, or returns the error of ctx.
// Nothing waits for indexing that has stalled: the append then finds the fault, or is refused for the size of the backlog.
func (s *Store) AdmitGroup(ctx context.Context, decodedBytes int64) error {
	waiter := s.admission.addWaiter(decodedBytes)
	defer s.admission.removeWaiter(waiter)
	s.wakeups.Notify()
	startTime := time.Now()
	defer func() { s.counters.throttledNanoseconds.Add(int64(time.Since(startTime))) }()
	for {
		s.admitWaiters(0)
		select {
		case <-waiter.admitted:
			return nil
		case <-time.After(admissionPollInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (a *writeAdmission) addWaiter(byteCount int64) *admissionWaiter {
	a.mu.Lock()
	defer a.mu.Unlock()
	waiter := &admissionWaiter{byteCount: byteCount, finishTag: a.virtualTime + byteCount, admitted: make(chan struct{})}
	index, _ := slices.BinarySearchFunc(a.waiters, waiter.finishTag+1, func(other *admissionWaiter, tag int64) int {
		return cmp.Compare(other.finishTag, tag)
	})
	a.waiters = slices.Insert(a.waiters, index, waiter)
	return waiter
}

func (a *writeAdmission) removeWaiter(waiter *admissionWaiter) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.waiters = slices.DeleteFunc(a.waiters, func(other *admissionWaiter) bool { return other == waiter })
}

// admitWaiters admits the groups that the credit covers, after indexedBytes have left the backlog.
func (s *Store) admitWaiters(indexedBytes int64) {
	a, now := &s.admission, time.Now()
	a.mu.Lock()
	defer a.mu.Unlock()
	a.creditBytes = min(a.creditBytes+indexedBytes/2, int64(s.config.Policy.BuildBytes))
	freeBytes := s.getAdmissionLimit() - s.backlogBytes.Load()
	if freeBytes >= 0 {
		a.creditBytes = max(a.creditBytes, freeBytes)
	}
	if freeBytes >= 0 || indexedBytes > 0 {
		a.progressTime = now
	}
	isStalled := now.Sub(a.progressTime) >= stallTimeout
	for len(a.waiters) > 0 && (a.creditBytes > 0 || isStalled) {
		waiter := a.waiters[0]
		a.virtualTime += waiter.byteCount/int64(len(a.waiters)) + 1
		a.waiters = slices.Delete(a.waiters, 0, 1)
		if !isStalled {
			a.creditBytes -= waiter.byteCount
		}
		close(waiter.admitted)
	}
}

// checkBacklog refuses a group that adds to a backlog of three quarters of the memory. The rest is for concurrent appends.
func (s *Store) checkBacklog(summaries []payloadSummary) error {
	backlogBytes, totalBytes := s.backlogBytes.Load(), s.config.Resources.Memory.GetTotalBytes()
	needsIndexing := slices.ContainsFunc(summaries, func(summary payloadSummary) bool { return !summary.isPrebuilt() })
	if !needsIndexing || backlogBytes <= totalBytes/4*3 {
		return nil
	}
	return errcode.New(errcode.Overloaded, "%s of batches wait for indexing, which is the limit with --memory %s",
		memory.Size(backlogBytes).Describe(), memory.Size(totalBytes).Describe())
}

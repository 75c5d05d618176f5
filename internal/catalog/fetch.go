package catalog

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/wakeup"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
)

const (
	// maxRunningFetchCount lets one fetch use the link while another waits for an fsync or for an
	// unreachable source. It does not limit the rate of repair; the Storage does that.
	maxRunningFetchCount = 4
	// maxFetchDelay bounds the exponential backoff after failed fetches.
	maxFetchDelay = 30 * time.Second
)

// fetchQueue holds the copies that a worker must complete. Only the reconciler's goroutine uses it.
type fetchQueue struct {
	storage Storage
	// wakeups is notified whenever an attempt ends.
	wakeups wakeup.Signal
	fetches map[snapshot.ExtentID]*fetch
}

// fetch is the work of completing one copy.
type fetch struct {
	Assignment
	delay     time.Duration
	notBefore time.Time
	// result and cancel are those of the running attempt. result is nil if there is none.
	result chan error
	cancel context.CancelFunc
}

func (q *fetchQueue) listExtents() []snapshot.ExtentID { return slices.Sorted(maps.Keys(q.fetches)) }

// assign queues an incomplete copy. An attempt of the same generation keeps running.
func (q *fetchQueue) assign(assignment Assignment) {
	if f := q.fetches[assignment.Extent]; f != nil && f.result != nil && f.IncompleteSince == assignment.IncompleteSince {
		f.Sources = assignment.Sources
		return
	}
	q.remove(assignment.Extent)
	q.fetches[assignment.Extent] = &fetch{Assignment: assignment}
}

// remove returns once no attempt on extent is running.
func (q *fetchQueue) remove(extent snapshot.ExtentID) {
	if f := q.fetches[extent]; f != nil && f.result != nil {
		f.cancel()
		<-f.result //nolint:errcheck // The attempt is obsolete, whatever its result.
	}
	delete(q.fetches, extent)
}

func (q *fetchQueue) removeAll() {
	for _, extent := range q.listExtents() {
		q.remove(extent)
	}
}

// startDue starts attempts up to the limit. The newest extents come first, because most queries read them.
// It reports whether the limit has kept a due attempt from starting.
func (q *fetchQueue) startDue(ctx context.Context) (hasBacklog bool) {
	now, runningCount := time.Now(), 0
	for _, f := range q.fetches {
		if f.result != nil {
			runningCount++
		}
	}
	for _, extent := range slices.Backward(q.listExtents()) {
		if f := q.fetches[extent]; f.result == nil && !f.notBefore.After(now) {
			if runningCount >= maxRunningFetchCount {
				return true
			}
			runningCount++
			q.startAttempt(ctx, f, f.Sources)
		}
	}
	return false
}

func (q *fetchQueue) startAttempt(ctx context.Context, f *fetch, sources []rpc.Peer) {
	ctx, f.cancel = context.WithCancel(ctx)
	result := make(chan error, 1)
	f.result = result
	go func() {
		result <- q.storage.FetchExtent(ctx, f.Extent, f.BatchCount, sources)
		q.wakeups.Notify()
	}()
}

// collectFinished returns the reports of the attempts that have succeeded, and delays the retry of those that have failed.
func (q *fetchQueue) collectFinished() (reports []CopyReport) {
	for _, extent := range q.listExtents() {
		f := q.fetches[extent]
		if len(f.result) == 0 {
			continue
		}
		f.cancel()
		if err := <-f.result; err == nil {
			reports = append(reports, CopyReport{Extent: extent, IsComplete: true, IncompleteSince: f.IncompleteSince})
			delete(q.fetches, extent)
			continue
		}
		f.result, f.delay = nil, min(max(2*f.delay, retryInterval), maxFetchDelay)
		f.notBefore = time.Now().Add(f.delay)
	}
	return reports
}

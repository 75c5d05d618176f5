package dispatch

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

const (
	// MaxRunningQueries bounds one coordinator's queries on the workers, and with it their memory.
	MaxRunningQueries = 8
	// MaxQueuedQueries is the number that may wait beyond those; more are errcode.Overloaded.
	MaxQueuedQueries = 256
	// Every query uses every worker, so a few saturate the cluster, and more only compete for its
	// caches and memory (see journal/admission.md). At most maxRecentQueries are younger than
	// recentQueryAge. Older ones do not count, so that long queries do not block short ones.
	maxRecentQueries = 3
	recentQueryAge   = 500 * time.Millisecond
)

// admission decides when the queries of one coordinator start, in order of arrival.
type admission struct {
	// queryCount includes the queries that wait.
	queryCount      atomic.Int64
	recent, running *semaphore.Weighted
}

func newAdmission() *admission {
	return &admission{recent: semaphore.NewWeighted(maxRecentQueries), running: semaphore.NewWeighted(MaxRunningQueries)}
}

// enqueue counts a query until dequeue is called, or refuses it.
func (a *admission) enqueue() (dequeue func(), err error) {
	dequeue = func() { a.queryCount.Add(-1) }
	if a.queryCount.Add(1) > MaxRunningQueries+MaxQueuedQueries {
		dequeue()
		return nil, errcode.New(errcode.Overloaded, "%d queries are running or waiting", MaxRunningQueries+MaxQueuedQueries)
	}
	return dequeue, nil
}

// waitForStart returns when an enqueued query may run, which it does until release is called.
func (a *admission) waitForStart(ctx context.Context) (release func(), err error) {
	if err := a.recent.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	releaseRecent := sync.OnceFunc(func() { a.recent.Release(1) })
	if err := a.running.Acquire(ctx, 1); err != nil {
		releaseRecent()
		return nil, err
	}
	timer := time.AfterFunc(recentQueryAge, releaseRecent)
	return func() {
		timer.Stop()
		releaseRecent()
		a.running.Release(1)
	}, nil
}

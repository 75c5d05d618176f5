// Package sharedcore tunes a worker that shares one core with many others, as in a local cluster of 1,000 workers.
// There the runtime's idle threads and system call bookkeeping cost more than the queries (see journal/test-bed-overheads.md).
// On a core of its own the same tuning would only delay pings and cheap queries, so it needs --shared-core.
package sharedcore

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/rpc/link"
)

const (
	// maxShortScanBytes is the largest store whose scans take only a few scheduler quanta.
	maxShortScanBytes = 256 << 20
	storeSizeInterval = 10 * time.Second
)

// SelectSystemCalls gives nodeLink raw system calls while the worker has too little data for a long scan, until ctx ends.
func SelectSystemCalls(ctx context.Context, nodeLink *link.Link, getStoredBytes func() int) {
	for ctx.Err() == nil {
		nodeLink.SetRawSystemCalls(getStoredBytes() <= maxShortScanBytes)
		_ = clock.Sleep(ctx, storeSizeInterval) // The loop checks ctx.
	}
}

// NewLongTaskRunner returns a function that gives a single-threaded worker a second thread while any
// of its tasks runs. Go preempts a goroutine only every 10 ms, which each step of a write or a query
// would otherwise wait for. See journal/compaction.md.
func NewLongTaskRunner() func(task func()) {
	var mu sync.Mutex
	taskCount := 0
	addTasks := func(change int) {
		mu.Lock()
		defer mu.Unlock()
		taskCount += change
		runtime.GOMAXPROCS(1 + min(taskCount, 1))
	}
	return func(task func()) {
		addTasks(1)
		defer addTasks(-1)
		task()
	}
}

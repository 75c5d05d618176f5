// Package sharedcore tunes a worker that shares one core with many others, as in a local cluster of 1,000 workers.
// There the runtime's idle threads and system call bookkeeping cost more than the queries (see journal/test-bed-overheads.md).
// On a core of its own the same tuning would only delay pings and cheap queries, so it needs --shared-core.
package sharedcore

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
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

// spareThreadLifetime spans the gaps between a heavy query's rounds, since changing GOMAXPROCS stops the world.
const spareThreadLifetime = time.Second

// SpareThread gives the single-threaded process a second thread during long work. Go preempts a goroutine only every 10 ms,
// which each step of a write or a cheap query would otherwise wait for. See journal/compaction.md and journal/core-sharing.md.
// The zero SpareThread is ready for use.
type SpareThread struct {
	mu         sync.Mutex
	userCount  int
	isExtended atomic.Bool
}

func (s *SpareThread) addUsers(count int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.userCount += count
	runtime.GOMAXPROCS(1 + min(s.userCount, 1))
}

// RunTask keeps the thread while task runs.
func (s *SpareThread) RunTask(task func()) {
	s.addUsers(1)
	defer s.addUsers(-1)
	task()
}

// Extend keeps the thread for spareThreadLifetime, unless an earlier call still does.
func (s *SpareThread) Extend() {
	if s.isExtended.CompareAndSwap(false, true) {
		s.addUsers(1)
		time.AfterFunc(spareThreadLifetime, func() {
			s.isExtended.Store(false)
			s.addUsers(-1)
		})
	}
}

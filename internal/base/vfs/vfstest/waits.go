package vfstest

import (
	"sync"

	"github.com/shardstat/shardstat/internal/base/vfs"
)

// WaitCounter is a file system that counts the waits of one reader for a disk without a cache.
// A wait completes all reads in flight, so reads that were started together count once.
type WaitCounter struct {
	vfs.FS

	mu        sync.Mutex
	waitCount int
}

// GetWaitCount returns the total of all files.
func (c *WaitCounter) GetWaitCount() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.waitCount
}

// recordWait ends a read that was started when the total was startCount.
func (c *WaitCounter) recordWait(startCount int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.waitCount = max(c.waitCount, startCount+1)
}

// Open implements vfs.FS.
func (c *WaitCounter) Open(name string) (vfs.Reader, error) {
	file, err := c.FS.Open(name)
	if err != nil {
		return nil, err
	}
	return &waitCountingReader{Reader: file, counter: c}, nil
}

type waitCountingReader struct {
	vfs.Reader
	counter *WaitCounter
	// startCounts has the total at each Prefetch, by offset.
	startCounts sync.Map
}

func (r *waitCountingReader) Prefetch(offset, size int64) {
	r.startCounts.Store(offset, r.counter.GetWaitCount())
	r.Reader.Prefetch(offset, size)
}

func (r *waitCountingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	startCount, isPrefetched := r.startCounts.LoadAndDelete(offset)
	if !isPrefetched {
		startCount = r.counter.GetWaitCount()
	}
	r.counter.recordWait(startCount.(int))
	return r.Reader.ReadAt(buffer, offset)
}

// StartDirectReads implements vfs.DirectReader.
func (r *waitCountingReader) StartDirectReads(reads []vfs.DirectRead) (wait func()) {
	startCount, waitForReads := r.counter.GetWaitCount(), vfs.StartDirectReads(r.Reader, reads)
	if waitForReads == nil {
		return nil
	}
	return func() {
		r.counter.recordWait(startCount)
		waitForReads()
	}
}

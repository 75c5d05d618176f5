package kafka

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/shardstat/shardstat/internal/base/clock"
)

// minSharedCallInterval bounds the requests of a consumer whose partitions all retry.
const minSharedCallInterval = 100 * time.Millisecond

// sharedCall reads something that all partitions need, one read at a time. It is safe for concurrent use.
type sharedCall[Result any] struct {
	read func(context.Context) (Result, error)
	// startedCount is the number of reads that have begun.
	startedCount atomic.Uint64

	// lock guards the fields below.
	lock      *semaphore.Weighted
	startTime time.Time
	// finishedNumber is the number of the last read that was not canceled, which has returned result and err.
	finishedNumber uint64
	result         Result
	err            error
}

func newSharedCall[Result any](read func(context.Context) (Result, error)) *sharedCall[Result] {
	return &sharedCall[Result]{read: read, lock: semaphore.NewWeighted(1)}
}

// fetchResult returns the result of a read that has begun after the call. The caller must not modify it.
func (c *sharedCall[Result]) fetchResult(ctx context.Context) (none Result, _ error) {
	earlierCount := c.startedCount.Load()
	if err := c.lock.Acquire(ctx, 1); err != nil {
		return none, err
	}
	defer c.lock.Release(1)
	if c.finishedNumber > earlierCount {
		return c.result, c.err
	}
	if err := clock.Sleep(ctx, minSharedCallInterval-time.Since(c.startTime)); err != nil {
		return none, err
	}
	number := c.startedCount.Add(1)
	c.startTime = time.Now()
	result, err := c.read(ctx)
	if ctx.Err() == nil {
		c.finishedNumber, c.result, c.err = number, result, err
	}
	return result, err
}

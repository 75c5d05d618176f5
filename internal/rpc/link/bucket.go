package link

import (
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/base/panics"
)

const (
	// burstDuration is the bucket's capacity, and the time that one chunk occupies the link.
	burstDuration = 2 * time.Millisecond
	// smallTransferBytes is the largest transfer that bypasses its class's queue.
	smallTransferBytes = 2048
)

// bucket is the token bucket of one direction. A nil bucket is unlimited.
//
// Large transfers are cut into chunks, and each Class reserves one chunk at a
// time. A small transfer therefore waits for at most one chunk per class,
// however many connections are busy.
type bucket struct {
	nanosecondsPerByte float64
	// chunkBytes is the largest argument of take and tryTake, and the capacity in bytes.
	chunkBytes int
	// queues holds one FIFO semaphore per Class.
	queues [classCount]chan struct{}

	mu sync.Mutex
	// emptyAt is the time at which the bucket holds no tokens. It lies in the future while takers wait.
	emptyAt time.Time
}

func newBucket(rate Rate) *bucket {
	if rate == 0 {
		return nil
	}
	b := &bucket{nanosecondsPerByte: 8e9 / float64(rate)}
	b.chunkBytes = max(smallTransferBytes, int(float64(burstDuration)/b.nanosecondsPerByte))
	for class := range b.queues {
		b.queues[class] = make(chan struct{}, 1)
	}
	return b
}

// limitToChunk returns the prefix of data that may be transferred at once.
func (b *bucket) limitToChunk(data []byte) []byte {
	if b == nil {
		return data
	}
	return data[:min(len(data), b.chunkBytes)]
}

// take waits until byteCount bytes may pass.
func (b *bucket) take(byteCount int, class Class) {
	if b.tryTake(byteCount) {
		return
	}
	if byteCount > smallTransferBytes {
		b.queues[class] <- struct{}{}
		defer func() { <-b.queues[class] }()
	}
	deadline := panics.CallLocked(&b.mu, func() time.Time {
		b.emptyAt = b.computeDeadlineLocked(time.Now(), byteCount)
		return b.emptyAt
	})
	time.Sleep(time.Until(deadline))
}

// tryTake takes byteCount tokens if they are available now.
func (b *bucket) tryTake(byteCount int) bool {
	if b == nil || byteCount == 0 {
		return true
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	deadline := b.computeDeadlineLocked(now, byteCount)
	if deadline.After(now) {
		return false
	}
	b.emptyAt = deadline
	return true
}

// refund returns tokens that were taken but not used.
func (b *bucket) refund(byteCount int) {
	if b == nil || byteCount == 0 {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.emptyAt = b.emptyAt.Add(-b.computeDuration(byteCount))
}

// computeDeadlineLocked returns the time at which the bucket holds byteCount unreserved tokens.
func (b *bucket) computeDeadlineLocked(now time.Time, byteCount int) time.Time {
	start := now.Add(-b.computeDuration(b.chunkBytes))
	if b.emptyAt.After(start) {
		start = b.emptyAt
	}
	return start.Add(b.computeDuration(byteCount))
}

func (b *bucket) computeDuration(byteCount int) time.Duration {
	return time.Duration(float64(byteCount) * b.nanosecondsPerByte)
}

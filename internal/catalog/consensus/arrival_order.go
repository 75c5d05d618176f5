package consensus

import (
	"context"
	"sync"
	"time"
)

// maxReorderDelay is how long an envelope waits for its predecessor, which may be lost.
const maxReorderDelay = tickInterval

// arrivalOrder restores the order of one member's envelopes, since the transport serves calls concurrently.
// Raft is correct in any order, but it answers an early append with a rejection, which costs a round trip.
type arrivalOrder struct {
	mu           sync.Mutex
	lastSequence uint64
	// advanced is closed when lastSequence changes. It is nil unless an envelope waits.
	advanced chan struct{}
}

// waitForPredecessor returns when the envelope before received has been delivered, or after maxReorderDelay.
func (o *arrivalOrder) waitForPredecessor(ctx context.Context, received *envelope) {
	var timeout <-chan time.Time
	for advanced := o.watchPredecessor(received); advanced != nil; advanced = o.watchPredecessor(received) {
		if timeout == nil {
			timeout = time.After(maxReorderDelay)
		}
		select {
		case <-advanced:
		case <-timeout:
			return
		case <-ctx.Done():
			return
		}
	}
}

// watchPredecessor returns nil unless received is early.
func (o *arrivalOrder) watchPredecessor(received *envelope) <-chan struct{} {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !received.isPipelined || received.sequence <= o.lastSequence+1 {
		return nil
	}
	if o.advanced == nil {
		o.advanced = make(chan struct{})
	}
	return o.advanced
}

func (o *arrivalOrder) recordDelivery(received *envelope) {
	o.mu.Lock()
	defer o.mu.Unlock()
	// A sender that has restarted begins with a lower sequence number, and with nothing in flight.
	if !received.isPipelined || received.sequence > o.lastSequence {
		o.lastSequence = received.sequence
	}
	if o.advanced != nil {
		close(o.advanced)
		o.advanced = nil
	}
}

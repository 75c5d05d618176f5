package collective

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardstat/shardstat/internal/rpc"
)

// stallingCore is a virtual core that the hypervisor takes away for stealShare of the time. It serves its users in their order of arrival.
type stallingCore struct {
	mu         sync.Mutex
	stealShare float64
	random     *rand.Rand
	// The core stalls next from stallStart to stallEnd, and has work until busyEnd.
	stallStart, stallEnd, busyEnd time.Time
	busyTime                      time.Duration
}

// drawLogNormal returns a number with mean 1.
func drawLogNormal(random *rand.Rand, sigma float64) float64 {
	return math.Exp(sigma*random.NormFloat64() - sigma*sigma/2)
}

// reserve returns the time from now until the core has computed for duration.
func (c *stallingCore) reserve(duration time.Duration) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	if c.stallEnd.IsZero() {
		c.stallStart, c.stallEnd = now, now
	}
	c.busyEnd, c.busyTime = getLaterTime(c.busyEnd, now), c.busyTime+duration
	for {
		if available := c.stallStart.Sub(c.busyEnd); available >= duration {
			c.busyEnd = c.busyEnd.Add(duration)
			return c.busyEnd.Sub(now)
		} else if available > 0 {
			duration -= available
		}
		c.busyEnd = getLaterTime(c.busyEnd, c.stallEnd)
		c.stallStart = c.stallEnd.Add(time.Duration(c.random.ExpFloat64() * float64(*replayStall) * (1 - c.stealShare) / c.stealShare))
		c.stallEnd = c.stallStart.Add(time.Duration(drawLogNormal(c.random, *replaySigma) * float64(*replayStall)))
	}
}

func getLaterTime(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func (c *stallingCore) compute(duration time.Duration) { time.Sleep(c.reserve(duration)) }

// The CPU time of one message. Sending includes the tunnel.
const sendCost, receiveCost, oneWayDelay = 50 * time.Microsecond, 30 * time.Microsecond, 1250 * time.Microsecond

// stallingTransport charges a core for each message, and delays a cancellation as a network does.
type stallingTransport struct {
	rpc.Transport
	name         string
	core         *stallingCore
	messageCount *atomic.Int64
	// connections has a channel for each peer and lane, which is closed after the handshake.
	connections sync.Map
}

// methodHello stands for the handshake of a connection. No node has a handler for it.
const methodHello rpc.Method = 0

// connect takes two round trips at the first call, of which the peer's kernel answers one.
func (t *stallingTransport) connect(ctx context.Context, peer rpc.Peer, lane rpc.Lane) {
	connected := make(chan struct{})
	if earlier, exists := t.connections.LoadOrStore([2]any{peer.Name, lane}, connected); exists {
		<-earlier.(chan struct{})
		return
	}
	defer close(connected)
	t.core.compute(sendCost)
	time.Sleep(2 * oneWayDelay)
	t.core.compute(receiveCost + sendCost)
	_, _ = t.Transport.Call(ctx, peer, lane, methodHello, []byte{0}) // The error is the answer.
	t.core.compute(receiveCost)
}

func (t *stallingTransport) Call(ctx context.Context, peer rpc.Peer, lane rpc.Lane, method rpc.Method, request []byte) ([]byte, error) {
	if peer.Name == t.name {
		return t.Transport.Call(ctx, peer, lane, method, append([]byte{1}, request...))
	}
	t.messageCount.Add(2)
	callContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	var reply []byte
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer cancel()
		t.connect(callContext, peer, lane)
		t.core.compute(sendCost)
		reply, err = t.Transport.Call(callContext, peer, lane, method, append([]byte{0}, request...))
		t.core.compute(receiveCost)
	}()
	select {
	case <-done:
		return reply, err
	case <-ctx.Done():
		t.messageCount.Add(1)
		t.core.compute(sendCost)
		time.AfterFunc(oneWayDelay, cancel)
		return nil, ctx.Err()
	}
}

// newStallingMux serves the calls of stallingTransport, whose first byte is 1 if they are local.
func newStallingMux(inner *rpc.Mux, core *stallingCore) *rpc.Mux {
	mux := new(rpc.Mux)
	for method := range methodFetchAttachment + 1 {
		mux.Handle(method, func(ctx context.Context, request []byte) ([]byte, error) {
			if request[0] == 0 {
				core.compute(receiveCost)
				defer core.compute(sendCost)
			}
			return inner.Serve(ctx, method, request[1:])
		})
	}
	return mux
}

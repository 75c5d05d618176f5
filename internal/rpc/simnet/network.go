// Package simnet is an in-memory network with seeded faults, for tests that run
// in a testing/synctest bubble. It also works on the real clock.
package simnet

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/internal/rpc"
)

// Faults describes the treatment of every message between two distinct nodes.
// The zero Faults delivers each message once, without delay.
type Faults struct {
	// Each message takes a uniformly random time in [MinDelay, MaxDelay], which reorders messages.
	MinDelay, MaxDelay time.Duration
	// LossRate is the probability that a request or a reply is lost. The call then fails, as on a broken connection.
	LossRate float64
	// DuplicateRate is the probability that a request is served a second time, up to StallDelay later.
	DuplicateRate float64
	// StallRate is the probability that a message takes up to StallDelay longer.
	StallRate  float64
	StallDelay time.Duration
}

// Message describes a request or a reply.
type Message struct {
	From, To string
	Method   rpc.Method
	IsReply  bool
	Payload  []byte
	// Err is the error that a reply carries instead of a payload, or nil.
	Err error
}

// Verdict is what a Filter does to one message. The zero Verdict does nothing.
type Verdict struct {
	Drop  bool
	Delay time.Duration
}

// Filter observes each message between distinct nodes when it is sent, and may
// drop or delay it. It is called concurrently, and may call methods of the Network.
type Filter func(Message) Verdict

// Network connects endpoints by node name. It is safe for concurrent use.
type Network struct {
	seed       uint64
	deliveries sync.WaitGroup

	mu        sync.Mutex
	isClosed  bool
	faults    Faults
	filter    Filter
	endpoints map[string]*Endpoint
	blocked   map[link]bool
	// Each link and method has its own generator, so that the faults of a message
	// do not depend on how goroutines that use other links are scheduled.
	generators map[stream]*rand.Rand
	// changed is closed and replaced whenever a link is unblocked or a node resumes.
	changed chan struct{}
}

type link struct{ from, to string }

type stream struct {
	link
	method  rpc.Method
	isReply bool
}

// New returns a network without faults, whose random decisions follow from seed.
func New(seed uint64) *Network {
	return &Network{
		seed:       seed,
		endpoints:  map[string]*Endpoint{},
		blocked:    map[link]bool{},
		generators: map[stream]*rand.Rand{},
		changed:    make(chan struct{}),
	}
}

// Listen starts the process of the named node, and returns its transport. It
// crashes the previous process of that name. Calls are routed by rpc.Peer.Name.
func (n *Network) Listen(name string, mux *rpc.Mux) *Endpoint {
	n.Crash(name)
	endpoint := &Endpoint{network: n, name: name, mux: mux}
	endpoint.lifetime, endpoint.crash = context.WithCancel(context.Background())
	n.update(func() { n.endpoints[name] = endpoint })
	return endpoint
}

// Crash ends the process of the named node: its handlers are canceled, and calls
// from it and to it fail. Requests that it has sent may still arrive.
func (n *Network) Crash(name string) {
	if endpoint := n.getEndpoint(name); endpoint != nil {
		endpoint.crash()
	}
}

// Pause holds every message from and to the named node until Resume. The node's timers keep running.
func (n *Network) Pause(name string) { n.setPaused(name, true) }

// Resume delivers the messages that Pause held.
func (n *Network) Resume(name string) { n.setPaused(name, false) }

func (n *Network) setPaused(name string, isPaused bool) {
	if endpoint := n.getEndpoint(name); endpoint != nil {
		n.update(func() { endpoint.isPaused = isPaused })
	}
}

// Block holds the messages from one node to another, replies included, until Heal.
// A message that is held for ConnectionTimeout is lost.
func (n *Network) Block(from, to string) { n.update(func() { n.blocked[link{from, to}] = true }) }

// Partition blocks both directions between each node of left and each node of right.
func (n *Network) Partition(left, right []string) {
	for _, leftName := range left {
		for _, rightName := range right {
			n.Block(leftName, rightName)
			n.Block(rightName, leftName)
		}
	}
}

// Heal unblocks every link.
func (n *Network) Heal() { n.update(func() { clear(n.blocked) }) }

// SetFaults applies faults to the messages sent from now on.
func (n *Network) SetFaults(faults Faults) { n.update(func() { n.faults = faults }) }

// SetFilter replaces the filter. A nil filter removes it.
func (n *Network) SetFilter(filter Filter) { n.update(func() { n.filter = filter }) }

// Close crashes every node, and waits for every handler to return.
func (n *Network) Close() {
	n.update(func() {
		n.isClosed = true
		for _, endpoint := range n.endpoints {
			endpoint.crash()
		}
	})
	n.deliveries.Wait()
}

// startDelivery runs deliver in a new goroutine. A WaitGroup must not grow from zero during Wait, so Close
// does not wait for a delivery that starts after it. That delivery's callee has crashed, and runs no handler.
func (n *Network) startDelivery(deliver func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.isClosed {
		go deliver()
	} else {
		n.deliveries.Go(deliver)
	}
}

func (n *Network) update(change func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	change()
	close(n.changed)
	n.changed = make(chan struct{})
}

func (n *Network) getEndpoint(name string) *Endpoint {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.endpoints[name]
}

// route is the random outcome for one message.
type route struct {
	Verdict
	// duplicateDelay is positive if the message is delivered a second time.
	duplicateDelay time.Duration
}

func (n *Network) chooseRoute(message Message) route {
	if message.From == message.To {
		return route{}
	}
	n.mu.Lock()
	chosen, filter := n.faults.drawRoute(n.getGeneratorLocked(message)), n.filter
	n.mu.Unlock()
	if filter != nil {
		verdict := filter(message)
		chosen.Drop = chosen.Drop || verdict.Drop
		chosen.Delay += verdict.Delay
	}
	return chosen
}

func (n *Network) getGeneratorLocked(message Message) *rand.Rand {
	key := stream{link{message.From, message.To}, message.Method, message.IsReply}
	generator := n.generators[key]
	if generator == nil {
		streamSeed := uint64(message.Method) << 1
		if message.IsReply {
			streamSeed++
		}
		generator = rand.New(rand.NewPCG(n.seed, xxh3.HashStringSeed(message.From+"\x00"+message.To, streamSeed)))
		n.generators[key] = generator
	}
	return generator
}

func (f Faults) drawRoute(generator *rand.Rand) route {
	drawDelay := func(limit time.Duration) time.Duration {
		return time.Duration(generator.Int64N(int64(max(limit, 0)) + 1))
	}
	var drawn route
	drawn.Delay = f.MinDelay + drawDelay(f.MaxDelay-f.MinDelay)
	drawn.Drop = generator.Float64() < f.LossRate
	if generator.Float64() < f.StallRate {
		drawn.Delay += drawDelay(f.StallDelay)
	}
	if generator.Float64() < f.DuplicateRate {
		drawn.duplicateDelay = drawn.Delay + drawDelay(f.StallDelay) + 1
	}
	return drawn
}

// CountWireBytes serves rpc.CountWireBytes.
func (*Endpoint) CountWireBytes(payloadBytes int) uint64 { return uint64(FrameBytes + payloadBytes) }

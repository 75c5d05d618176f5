// Package leader sends calls to whichever coordinator leads the catalog.
package leader

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/catalog/consensus/logposition"
	"github.com/shardstat/shardstat/internal/rpc"
)

const (
	// hedgeDelay is how long an attempt runs before another coordinator is asked too.
	hedgeDelay = 400 * time.Millisecond
	// retryDelay separates attempts while no coordinator knows a reachable leader.
	retryDelay = 100 * time.Millisecond
	// initialAttemptTimeout doubles with every attempt that exceeds it.
	initialAttemptTimeout = 2 * time.Second
	maxAttemptTimeout     = time.Minute
	// unlimitedAttemptTimeout exceeds the timeout of every statement.
	unlimitedAttemptTimeout = 365 * 24 * time.Hour
)

// Client finds the leader and remembers it. It is safe for concurrent use.
//
// A slow attempt is not canceled when another coordinator is asked. A paused leader is
// thus replaced within hedgeDelay of an election, and a busy one gets no duplicate calls.
type Client struct {
	// OnObservation, if set before the first call, gets the observation of each reply of Procedure.HandleWithPosition before the call returns.
	OnObservation func(logposition.Observation)
	// GetObservation, if set before the first call, returns Caller.Observation.
	GetObservation func() logposition.Observation

	transport rpc.Transport

	mu           sync.Mutex
	coordinators []rpc.Peer // Distinct addresses; never shrinks.
	// isDropped has the indexes of the coordinators that have moved away.
	isDropped    map[int]bool
	leaderIndex  int
	generation   Generation
	addressEpoch uint64
	currentPeers []rpc.Peer
}

// NewClient returns a Client that starts from coordinators, which must not be empty.
func NewClient(transport rpc.Transport, coordinators []rpc.Peer) *Client {
	client := &Client{transport: transport, isDropped: map[int]bool{}}
	for _, peer := range coordinators {
		client.AddCoordinator(peer)
	}
	return client
}

// AddCoordinator adds peer, or renames the known coordinator at its address, and returns its index.
func (c *Client) AddCoordinator(peer rpc.Peer) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	index := findAddress(c.coordinators, peer)
	if index < 0 {
		c.coordinators = append(c.coordinators, peer)
		return len(c.coordinators) - 1
	}
	c.coordinators[index] = peer
	delete(c.isDropped, index)
	return index
}

// ListCoordinators returns every address that the client knows.
func (c *Client) ListCoordinators() []rpc.Peer {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.coordinators)
}

func (c *Client) getCoordinator(index int) (peer rpc.Peer, isDropped bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.coordinators[index], c.isDropped[index]
}

func (c *Client) countCoordinators() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.coordinators)
}

func (c *Client) getLeaderIndex() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.leaderIndex
}

func (c *Client) setLeaderIndex(index int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.leaderIndex = index
}

// attempt is the outcome of one call to one coordinator.
type attempt struct {
	index int
	reply []byte
	// redirect is the leader according to a coordinator that does not lead.
	redirect *rpc.Peer
	err      error
}

// search is the state of one call across its attempts.
type search struct {
	client  *Client
	send    func(context.Context, rpc.Peer) ([]byte, error)
	results chan attempt
	running panics.WaitGroup

	isInFlight map[int]bool
	// hasFailed marks the coordinators that failed since the last delay, so that
	// followers which still name a dead leader cause no busy loop.
	hasFailed      map[int]bool
	lastIndex      int
	attemptTimeout time.Duration
}

// call retries until the leader answers or ctx ends. The handler may run more than once.
// With isLongRunning, only ctx limits an attempt, and the leader's errcode.Timeout is its answer.
func (c *Client) call(ctx context.Context, lane rpc.Lane, method rpc.Method, request []byte, isLongRunning bool) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	s := &search{
		client:         c,
		results:        make(chan attempt),
		isInFlight:     map[int]bool{},
		hasFailed:      map[int]bool{},
		attemptTimeout: initialAttemptTimeout,
		send: func(ctx context.Context, peer rpc.Peer) ([]byte, error) {
			return c.transport.Call(ctx, peer, lane, method, encodeRequest(c.describeCaller(peer), request))
		},
	}
	if isLongRunning {
		s.attemptTimeout = unlimitedAttemptTimeout
	}
	defer s.running.Wait()
	defer cancel()

	if !s.maybeStartAttempt(ctx, c.getLeaderIndex()) {
		s.maybeStartNextAttempt(ctx)
	}
	timer := time.NewTimer(hedgeDelay)
	defer timer.Stop()
	lastErr := errcode.New(errcode.Timeout, "no reply")
	for {
		select {
		case result := <-s.results:
			if !isRetryable(result.err) || isLongRunning && isRemoteTimeout(result.err) {
				c.setLeaderIndex(result.index)
				return result.reply, result.err
			}
			lastErr = result.err
			timer.Reset(s.handleFailure(ctx, result))
		case <-timer.C:
			clear(s.hasFailed)
			s.maybeStartNextAttempt(ctx)
			timer.Reset(hedgeDelay)
		case <-ctx.Done():
			return nil, errcode.New(errcode.CatalogUnavailable, "no catalog leader answered: %w (last attempt: %w)", ctx.Err(), lastErr)
		}
	}
}

func isRetryable(err error) bool {
	switch errcode.Get(err) {
	case errcode.Unreachable, errcode.CatalogUnavailable, errcode.Timeout, errcode.Canceled:
		return true
	}
	return false
}

// isRemoteTimeout reports whether err is the handler's timeout, and not that of the caller's context.
func isRemoteTimeout(err error) bool {
	return errcode.Get(err) == errcode.Timeout && !errors.Is(err, context.DeadlineExceeded)
}

// handleFailure follows a redirect if it can, and returns the delay before the next attempt.
func (s *search) handleFailure(ctx context.Context, result attempt) time.Duration {
	s.isInFlight[result.index], s.hasFailed[result.index] = false, true
	if errcode.Get(result.err) == errcode.Timeout && s.attemptTimeout < maxAttemptTimeout {
		s.attemptTimeout = min(2*s.attemptTimeout, maxAttemptTimeout)
	}
	if result.redirect != nil {
		if index := s.client.AddCoordinator(*result.redirect); s.maybeStartAttempt(ctx, index) {
			return hedgeDelay
		}
	} else if s.maybeStartNextAttempt(ctx) {
		return hedgeDelay
	}
	return retryDelay
}

func (s *search) maybeStartNextAttempt(ctx context.Context) bool {
	coordinatorCount := s.client.countCoordinators()
	for offset := 1; offset <= coordinatorCount; offset++ {
		if s.maybeStartAttempt(ctx, (s.lastIndex+offset)%coordinatorCount) {
			return true
		}
	}
	return false
}

func (s *search) maybeStartAttempt(ctx context.Context, index int) bool {
	peer, isDropped := s.client.getCoordinator(index)
	if isDropped || s.isInFlight[index] || s.hasFailed[index] {
		return false
	}
	s.isInFlight[index], s.lastIndex = true, index
	attemptContext, cancel := context.WithTimeout(ctx, s.attemptTimeout)
	s.running.Go(func() {
		defer cancel()
		result := attempt{index: index}
		if result.reply, result.err = s.send(attemptContext, peer); result.err == nil {
			result.reply, result.redirect, result.err = s.client.decodeEnvelope(peer, result.reply)
		}
		select {
		case s.results <- result:
		case <-ctx.Done():
		}
	})
	return true
}

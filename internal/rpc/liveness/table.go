package liveness

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/rpc"
)

const (
	// FailureAge is for how long a Table's probe may go unanswered before its peer has Failed.
	// Until a first answer has arrived, a link that is slower than this cannot be told from one that is cut.
	FailureAge = 2500 * time.Millisecond
	// entryLifetime is for how long a Table remembers a peer for which nobody asks, and a probe that has ended says something of the next.
	entryLifetime = 10 * time.Second
)

// Table is a node's reachability table: which peers have answered it, and since when the others have not.
// It is safe for concurrent use.
//
// Each peer has at most one probe in flight, which all callers share, and which outlives them. A peer that has
// long been silent therefore costs a later caller no time, and a late answer still shows that a link is only slow.
type Table struct {
	sendProbe  func(context.Context, rpc.Peer) error
	roundTrips *roundTripSampler

	mu      sync.Mutex
	entries map[rpc.Peer]*entry
	// sweepTime is when the expired entries were last removed.
	sweepTime time.Time
}

// entry describes the latest probe of a peer.
type entry struct {
	// endTime is zero until done is closed.
	startTime, endTime time.Time
	done               chan struct{}
	// useTime is when a caller last asked for the peer.
	useTime time.Time
	// hasFailed and roundTrip describe the latest probe that has ended. roundTrip is zero after a failure.
	hasFailed bool
	roundTrip time.Duration
}

// NewTable returns a Table whose peers answer if sendProbe returns nil. sendProbe must return when the node's transport is closed.
func NewTable(sendProbe func(context.Context, rpc.Peer) error) *Table {
	return &Table{sendProbe: sendProbe, roundTrips: new(roundTripSampler), entries: map[rpc.Peer]*entry{}}
}

// ProbePeers returns the State of each of peers. It probes those that have not answered a probe that started
// at or after since, and waits until ctx ends, or each probe has ended or has run for timeout.
//
//   - A Responsive peer has answered.
//   - A Lagging one has not yet, which the recent round trips to it or to other peers may explain.
//   - A Silent one has not for timeout, nor for the time that those round trips allow.
//   - A Failed one has not for FailureAge either, or its last probe has returned an error.
//
// New probes have the values of ctx, so their bytes count for the caller.
func (t *Table) ProbePeers(ctx context.Context, peers []rpc.Peer, since time.Time, timeout time.Duration) []State {
	probes := t.startProbes(memory.WithReservation(context.WithoutCancel(ctx), nil), peers, since)
	timer := time.NewTimer(0)
	defer timer.Stop()
	for _, probe := range probes {
		timer.Reset(time.Until(probe.startTime.Add(timeout)))
		select {
		case <-probe.done:
		case <-timer.C:
		case <-ctx.Done():
		}
	}
	states, allowance := make([]State, len(peers)), t.roundTrips.getAllowance()
	t.mu.Lock()
	defer t.mu.Unlock()
	for index, probe := range probes {
		states[index] = probe.getState(timeout, allowance)
	}
	return states
}

func (e *entry) getState(timeout, allowance time.Duration) State {
	switch age := time.Since(e.startTime); {
	case e.hasFailed:
		return Failed
	case !e.endTime.IsZero():
		return Responsive
	case age < max(timeout, allowance, 2*e.roundTrip):
		return Lagging
	case age < FailureAge:
		return Silent
	}
	return Failed
}

func (t *Table) startProbes(ctx context.Context, peers []rpc.Peer, since time.Time) []*entry {
	t.mu.Lock()
	defer t.mu.Unlock()
	if time.Since(t.sweepTime) > entryLifetime {
		t.sweepTime = time.Now()
		maps.DeleteFunc(t.entries, func(_ rpc.Peer, old *entry) bool {
			return !old.endTime.IsZero() && time.Since(old.useTime) > entryLifetime
		})
	}
	probes := make([]*entry, len(peers))
	for index, peer := range peers {
		previous := t.entries[peer]
		if previous == nil || !previous.endTime.IsZero() && (previous.hasFailed || previous.startTime.Before(since)) {
			next := &entry{startTime: time.Now(), done: make(chan struct{})}
			if previous != nil && time.Since(previous.endTime) < entryLifetime {
				next.hasFailed, next.roundTrip = previous.hasFailed, previous.roundTrip
			}
			t.entries[peer] = next
			panics.Go(panics.Exit, func() { t.runProbe(ctx, peer, next) })
		}
		probes[index] = t.entries[peer]
		probes[index].useTime = time.Now()
	}
	return probes
}

func (t *Table) runProbe(ctx context.Context, peer rpc.Peer, probe *entry) {
	defer close(probe.done)
	ctx, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	var roundTrip time.Duration
	err := panics.CallTask(func() error { return t.sendProbe(ctx, peer) })
	if err == nil {
		roundTrip = time.Since(probe.startTime)
		t.roundTrips.addSample(roundTrip)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	probe.endTime, probe.hasFailed, probe.roundTrip = time.Now(), err != nil, roundTrip
}

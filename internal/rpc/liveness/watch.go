package liveness

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/rpc"
)

// State is what a Watch or a Table believes of a peer. A later State is worse.
type State uint8

// The states.
const (
	// Responsive peers answer their pings, however long their work takes.
	Responsive State = iota
	// Lagging peers answer, but much later than another one. A Watch needs a Control to find that.
	Lagging
	// Silent peers are late with a ping, which justifies a hedge.
	Silent
	// Failed peers have been silent for so long that their work must be repeated elsewhere, whatever that costs.
	Failed
)

func (s State) String() string { return [...]string{"responsive", "lagging", "silent", "failed"}[s] }

const (
	// A peer is Silent after minSilence, plus roundTripFactor typical round trips, plus twice the age of the watch
	// up to maxAgeAllowance: work that has run for long loads the cluster, and is expensive to start again.
	minSilence      = 150 * time.Millisecond
	roundTripFactor = 4
	maxAgeAllowance = 2 * time.Second
	// A Silent peer has Failed after a further queryFailureTimeout. Writes cannot hedge, so they wait less.
	queryFailureTimeout = 5 * time.Second
	writeFailureTimeout = 750 * time.Millisecond
	// pingTimeout ends a ping that may be stuck on a broken connection.
	pingTimeout = 10 * time.Second
	// A peer that sends minProgressBytes of other replies is not silent: the answer to its ping is queued behind them.
	minProgressBytes = 16 << 10

	// DefaultInterval is the first interval between pings. It grows to a quarter of the watch's age, up to maxInterval.
	DefaultInterval = 250 * time.Millisecond
	maxInterval     = 2 * time.Second

	// A peer is Lagging after laggingPingCount pings in a row that take at least
	// minLaggingPing, and laggingFactor times as long as those of the control.
	laggingPingCount = 3
	minLaggingPing   = 8 * time.Millisecond
	laggingFactor    = 3
)

// Watch follows one peer while a caller waits for it.
type Watch struct {
	// Control, if set before Run, is another peer. Its pings tell a slow peer from a busy link or cluster.
	Control rpc.Peer
	// FetchSample, if set before Run, receives SampleBytes from Control, on the connection that carries its pings.
	FetchSample func(context.Context) error

	detector       *Detector
	peer           rpc.Peer
	startTime      time.Time
	minInterval    time.Duration
	failureTimeout time.Duration
	// suspendedUntil is an age and allowance a duration, both in nanoseconds.
	suspendedUntil, allowance atomic.Int64

	// Only Run uses these.
	state         State
	report        func(State)
	laggingCount  int
	lastRoundTrip time.Duration
	hasAnswer     bool
}

// NewWatch returns a Watch of peer for a call that started at startTime. The first ping is due interval after that.
func (d *Detector) NewWatch(peer rpc.Peer, startTime time.Time, interval time.Duration) *Watch {
	return &Watch{detector: d, peer: peer, startTime: startTime, minInterval: interval, failureTimeout: queryFailureTimeout}
}

// Suspend sends no ping for duration, during which it would queue behind a large request.
func (w *Watch) Suspend(duration time.Duration) {
	w.suspendedUntil.Store(int64(time.Since(w.startTime) + duration))
}

// SetAllowance lets each ping be later by allowance, including one that is in flight.
func (w *Watch) SetAllowance(allowance time.Duration) { w.allowance.Store(int64(allowance)) }

// Run pings the peer until ctx ends, and calls report at each change of its State, which starts as Responsive.
func (w *Watch) Run(ctx context.Context, report func(State)) {
	w.report = report
	for delay := time.Until(w.startTime.Add(w.minInterval)); ; delay = max(w.minInterval, min(time.Since(w.startTime)/4, maxInterval)) {
		for ; delay > 0; delay = time.Duration(w.suspendedUntil.Load()) - time.Since(w.startTime) {
			if clock.Sleep(ctx, delay) != nil {
				return
			}
		}
		result := w.waitForAnswer(ctx)
		if result.err != nil {
			return
		}
		w.lastRoundTrip, w.hasAnswer = result.roundTrip, true
		w.setState(w.classifyAnswer(ctx, result))
	}
}

// HasAnswer reports whether the peer has answered any ping. Only the report function of Run may call it.
func (w *Watch) HasAnswer() bool { return w.hasAnswer }

func (w *Watch) setState(state State) {
	if state != w.state {
		w.state = state
		w.report(state)
	}
}

// waitForAnswer reports the peer's silence until it answers a ping. It fails only if ctx ends.
// A late ping is not abandoned, because its answer is the proof that the peer is merely busy.
func (w *Watch) waitForAnswer(ctx context.Context) pingResult {
	sendTime, answers := time.Now(), make(chan pingResult, 1)
	receivedBytes := rpc.GetReceivedBytes(w.detector.transport, w.peer)
	queued := transfer{startTime: sendTime, startBytes: receivedBytes, sampleAge: firstSampleAge}
	var isRefused atomic.Bool
	panics.Go(panics.Ignore, func() {
		result := w.detector.sendPing(ctx, w.peer, pingTimeout)
		for result.err != nil && clock.Sleep(ctx, DefaultInterval) == nil {
			isRefused.Store(errcode.Get(result.err) == errcode.DiskUnavailable)
			result = w.detector.sendPing(ctx, w.peer, pingTimeout)
		}
		answers <- result
	})
	for delay := minSilence; w.state != Failed; {
		select {
		case result := <-answers:
			return result
		case <-time.After(delay):
		}
		if current := rpc.GetReceivedBytes(w.detector.transport, w.peer); current >= receivedBytes+minProgressBytes && !isRefused.Load() {
			if w.state != Lagging && w.isControlFaster(ctx, &queued, current) {
				w.setState(Lagging)
			}
			sendTime, receivedBytes = time.Now(), current
		}
		// The timeout is computed anew, since other peers may have answered meanwhile.
		switch overdue := time.Since(sendTime) - w.computeSilenceTimeout(sendTime); {
		case overdue < 0:
			delay = min(-overdue, maxInterval) // The allowance shrinks when a slow answer, as after a pause, expires.
		case overdue < w.failureTimeout:
			w.setState(Silent)
			delay = w.failureTimeout - overdue
		default:
			w.setState(Failed)
		}
	}
	return <-answers
}

func (w *Watch) computeSilenceTimeout(sendTime time.Time) time.Duration {
	return minSilence + min(2*sendTime.Sub(w.startTime), maxAgeAllowance) + time.Duration(w.allowance.Load()) +
		max(w.detector.GetRoundTripAllowance(), 2*w.lastRoundTrip)
}

func (w *Watch) classifyAnswer(ctx context.Context, result pingResult) State {
	if w.Control == (rpc.Peer{}) || result.isLoaded || result.roundTrip < minLaggingPing ||
		w.detector.Ping(ctx, w.Control, result.roundTrip/laggingFactor) != nil {
		w.laggingCount = 0
	} else if w.laggingCount++; w.laggingCount >= laggingPingCount {
		return Lagging
	}
	return Responsive
}

// RunWhileAlive runs call, and cancels it with errcode.Unreachable if peer fails. A call that ends within DefaultInterval sends no ping.
func (d *Detector) RunWhileAlive(ctx context.Context, peer rpc.Peer, call func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	var watcher panics.WaitGroup
	defer watcher.Wait()
	defer cancel(nil)
	watch := d.NewWatch(peer, time.Now(), DefaultInterval)
	watch.failureTimeout = writeFailureTimeout
	watcher.Go(func() {
		watch.Run(ctx, func(state State) {
			if state == Failed {
				cancel(errcode.New(errcode.Unreachable, "node %s does not answer pings", peer.Name))
			}
		})
	})
	err := call(ctx)
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

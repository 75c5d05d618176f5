package collective

import (
	"context"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc/liveness"
)

// watchedWorker is a worker that is being pinged.
type watchedWorker struct {
	state liveness.State
	stop  context.CancelFunc
}

// watchChild pings the workers that child waits for.
func (g *gathering) watchChild(ctx context.Context, child *childState) {
	for _, running := range child.attempts {
		for _, worker := range running.listPendingWorkers() {
			g.watchWorker(ctx, worker)
		}
	}
}

func (g *gathering) watchWorker(ctx context.Context, worker snapshot.WorkerID) {
	peer, err := g.directory.getPeer(worker)
	if g.watched == nil || g.watched[worker] != nil || worker == g.self || err != nil {
		return
	}
	watchContext, stop := context.WithCancel(ctx)
	watched := &watchedWorker{stop: stop}
	g.watched[worker] = watched
	watch := g.node.detector.NewWatch(peer, time.Now().Add(-g.policy.pingInterval), g.policy.pingInterval)
	// A worker whose ping waits behind its replies is Lagging without a sample of another link, since the budget bounds the hedges.
	watch.FetchSample = func(context.Context) error { return nil }
	g.startGoroutine(ctx, func() {
		watch.Run(watchContext, func(state liveness.State) {
			g.post(watchContext, func() {
				watched.state = state
				g.forEachRunning(func(child *childState) { g.replaceIfUnresponsive(ctx, child) })
			})
		})
	})
}

// maybeStopWatching ends the pings of a worker that has replied, unless another child waits for it.
func (g *gathering) maybeStopWatching(worker snapshot.WorkerID) {
	watched := g.watched[worker]
	isAwaited := func(running *attempt) bool { return slices.Contains(running.listPendingWorkers(), worker) }
	if watched != nil && !slices.ContainsFunc(g.children, func(child childState) bool { return !child.isDone && slices.ContainsFunc(child.attempts, isAwaited) }) {
		watched.stop()
		delete(g.watched, worker)
	}
}

// getState returns the state of the child's most promising attempt. An attempt is as bad as its worst worker.
func (g *gathering) getState(child *childState) liveness.State {
	best := liveness.Failed
	for _, running := range child.attempts {
		worst := liveness.Responsive
		for _, worker := range running.listPendingWorkers() {
			if watched := g.watched[worker]; watched != nil {
				worst = max(worst, watched.state)
			}
		}
		if !running.hasFailed {
			best = min(best, worst)
		}
	}
	return best
}

// replaceIfUnresponsive hedges a lagging or silent child. A failed one is retried, which needs no budget, or else abandoned.
func (g *gathering) replaceIfUnresponsive(ctx context.Context, child *childState) {
	switch state := g.getState(child); {
	case state == liveness.Failed && len(child.attempts) < child.attemptCount:
		g.startAttempt(ctx, child, false)
	case state == liveness.Failed:
		g.abandonFailedChild(ctx, child)
	case state >= liveness.Lagging && len(child.attempts) < child.attemptCount:
		g.maybeHedge(ctx, child, causeSilence)
		// Even without a hedge, the deadline must know whether the other copies would have answered.
		for _, next := range child.listCalls(len(child.attempts)) {
			g.watchWorker(ctx, next.worker)
		}
	}
}

func (g *gathering) listSilentWorkers() (silent []snapshot.WorkerID) {
	for worker, watched := range g.watched {
		if watched.state >= liveness.Silent {
			silent = append(silent, worker)
		}
	}
	return silent
}

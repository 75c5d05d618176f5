package collective

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/liveness"
)

// An exchange uses every link within a row and a column, so it meets each blocked one, often at several levels. Its hedges start after
// seconds, and those delays would add up. So each parent pings the children that are late, and replaces those that it has never reached.
// That needs no budget: such a child has not started, and a request to the root might meet a blocked link too.

const (
	// linkCheckInterval is the time between two checks of a parent's links, and linkCheckTimeout that of their pings.
	linkCheckInterval = 500 * time.Millisecond
	linkCheckTimeout  = liveness.DefaultInterval
)

// getLinkCheckDelay returns the time, from the first attempts, of the next call of replaceUnreachedChildren.
// While the first half of the children keep finishing, the exchange may be delaying all pings, so each of them postpones the check.
func (g *gathering) getLinkCheckDelay() time.Duration {
	if g.envelope.pieceCount == 0 || g.doneCount == 0 {
		return never
	}
	progressTime := cmp.Or(g.policy.halfTime, g.policy.latestTime)
	if !g.stats.hasBlockedLink { // Otherwise the finished children have waited too, so their time does not measure the work.
		progressTime = time.Duration(g.policy.factor * float64(progressTime))
	}
	return max(progressTime, g.linkCheckAge) + linkCheckInterval
}

// replaceUnreachedChildren starts the next attempt of each running child whose latest one waits for an unreached worker.
// It starts none unless the worker of a finished child, or else the root, answers a ping in time, since a busy cluster delays them all.
func (g *gathering) replaceUnreachedChildren(ctx context.Context) {
	g.linkCheckAge = time.Since(g.startTime)
	controlWorker := g.envelope.root
	if len(g.winners) > 0 {
		controlWorker = g.winners[len(g.winners)-1]
	}
	control, err := g.directory.getPeer(controlWorker)
	if err != nil || controlWorker == g.self {
		return
	}
	checkTime := time.Now()
	isControlResponsive := func() bool { // All calls share one probe.
		return g.node.detector.GetTable().ProbePeers(ctx, []rpc.Peer{control}, checkTime, linkCheckTimeout)[0] == liveness.Responsive
	}
	g.forEachRunning(func(child *childState) {
		attemptCount := len(child.attempts)
		if attemptCount >= child.attemptCount {
			g.maybeForwardLeaf(ctx, child, isControlResponsive)
			return
		}
		pending := child.attempts[attemptCount-1].listPendingWorkers()
		g.startGoroutine(ctx, func() {
			if isControlResponsive() && g.isAnyUnreached(ctx, pending, g.startTime) {
				g.postReplacement(ctx, child, attemptCount, child.listNextCalls)
			}
		})
	})
}

// postReplacement starts an attempt with the result of listCalls, unless child is done or has more than attemptCount attempts by then.
func (g *gathering) postReplacement(ctx context.Context, child *childState, attemptCount int, listCalls func() []call) {
	g.post(ctx, func() {
		if !child.isDone && len(child.attempts) == attemptCount {
			g.stats.HedgeCount++
			g.stats.hasBlockedLink = true
			g.startAttemptWithCalls(ctx, child, listCalls(), true)
		}
	})
}

// isAnyUnreached reports whether one of workers is silent, and has answered no probe that started at or after since.
func (p *parent) isAnyUnreached(ctx context.Context, workers []snapshot.WorkerID, since time.Time) bool {
	var peers []rpc.Peer
	for _, worker := range workers {
		if peer, err := p.directory.getPeer(worker); err == nil && worker != p.self {
			peers = append(peers, peer)
		}
	}
	states := p.node.detector.GetTable().ProbePeers(ctx, peers, since, linkCheckTimeout)
	return slices.ContainsFunc(states, func(state liveness.State) bool { return state >= liveness.Silent })
}

// fetchListAroundBlockedLink fetches a list from request.listSource, and through request.sender too once the source is unreached.
// A relay's source is the head of its column, which the verifier that has sent the request does reach.
func (p *parent) fetchListAroundBlockedLink(ctx context.Context, request *request) (*[]byte, error) {
	source, err := p.directory.getPeer(request.listSource)
	if err != nil {
		return nil, err
	}
	direct, startTime := listRequest{Query: p.envelope.query, List: request.list.id}, time.Now()
	directContext, cancel := context.WithCancel(ctx)
	defer cancel()
	var forwarded *[]byte
	forwarding := panics.WaitGroup{OnPanic: panics.Ignore} // The direct call decides the outcome if the forwarded one fails.
	if source != request.sender {
		forwarding.Go(func() {
			if clock.Sleep(directContext, linkCheckTimeout) != nil || !p.isAnyUnreached(directContext, []snapshot.WorkerID{request.listSource}, startTime) {
				return
			}
			indirect := direct
			indirect.Source, indirect.Recipient = &source, p.directory.findWorker(request.sender)
			if encoded, err := fetchList.Call(directContext, p.node.ledger, request.sender, &indirect); err == nil {
				forwarded = encoded
				cancel()
			}
		})
	}
	encoded, err := fetchList.Call(directContext, p.node.ledger, source, &direct)
	cancel()
	if forwarding.Wait(); forwarded != nil {
		return forwarded, nil
	}
	return encoded, err
}

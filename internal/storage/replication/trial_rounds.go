package replication

import (
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/liveness"
)

const (
	// trialTimeout follows at most two lagTimeout, within the 3 s in which writes resume.
	trialTimeout = 400 * time.Millisecond
	// trialInterval separates the rounds. They repeat only the trial writes that have failed.
	trialInterval = time.Second
	// trialIdleTimeout ends the rounds of a writer that opens no extents.
	trialIdleTimeout = 5 * time.Minute
)

// trialRounds is the state of the goroutine that runs a writer's rounds of trial writes.
type trialRounds struct {
	node  *Node
	table *liveness.Table
	// request is the next one. It is due at requestTime, or after a failure later than failureTime.
	request                  catalog.ProbeTargetRequest
	requestTime, failureTime time.Time
	list                     catalog.ProbeTargetList
}

func (n *Node) runTrialRounds() {
	table := liveness.NewTable(n.sendTrialWrite)
	for n.failures.requests.Wait(n.ctx) {
		for rounds := (trialRounds{node: n, table: table}); n.ctx.Err() == nil && rounds.runRound(); {
			select {
			case <-time.After(trialInterval):
			case <-n.failures.requests:
			case <-n.ctx.Done():
			}
		}
	}
}

// runRound reports whether a further round is needed.
func (r *trialRounds) runRound() bool {
	failures, failureTime := r.node.failures.listFailures()
	var targets []catalog.Replica
	for _, failure := range failures {
		targets = append(targets, failure.replica)
	}
	if failureTime != r.failureTime || time.Now().After(r.requestTime) {
		r.failureTime = failureTime
		r.fetchTargets(targets)
	}
	targets = append(targets, slices.Concat(r.list.Zones...)...)
	peers, states := make([]rpc.Peer, len(targets)), map[catalog.Replica]liveness.State{}
	for index, target := range targets {
		peers[index] = target.Peer
	}
	for index, state := range r.table.ProbePeers(r.node.ctx, peers, failureTime, trialTimeout) {
		states[targets[index]] = state
	}
	r.planRequest(states)
	return r.node.failures.finishRound(failureTime, r.list.Zones, states)
}

// fetchTargets keeps the previous list if the leader does not answer.
func (r *trialRounds) fetchTargets(failed []catalog.Replica) {
	request := r.request
	for _, replica := range failed {
		request.Known = append(slices.Clip(request.Known), replica.Worker)
	}
	ctx, cancel := r.node.newCatalogContext()
	defer cancel()
	if list, err := r.node.session.Load().ListProbeTargets(ctx, request); err == nil {
		r.list, r.requestTime = *list, time.Now().Add(time.Duration(list.IntervalMilliseconds)*time.Millisecond)
	}
}

// planRequest keeps the sample, and a worker of another zone that has passed. Without one it moves on to the next samples.
func (r *trialRounds) planRequest(states map[catalog.Replica]liveness.State) {
	if len(r.list.Zones) == 0 {
		return
	}
	remote := slices.Concat(r.list.Zones[1:]...)
	if index := slices.IndexFunc(remote, func(target catalog.Replica) bool { return states[target] == liveness.Responsive }); index >= 0 {
		r.request = catalog.ProbeTargetRequest{SampleIndex: r.request.SampleIndex}
		r.request.Known = append(r.request.Known, remote[index].Worker)
	} else {
		r.request = catalog.ProbeTargetRequest{SampleIndex: r.list.NextSampleIndex, NeedsMore: len(remote) > 0}
	}
}

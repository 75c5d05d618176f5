package dispatch

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/collective"
	"github.com/shardstat/shardstat/internal/query/driver"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/liveness"
)

const (
	// maxProbedGroups bounds the connections that a probe opens. One unreachable extent is enough to stop a query.
	maxProbedGroups = 64
	// probeCallTimeout leaves a worker the time to reply after its pings.
	probeCallTimeout = liveness.PingTimeout + time.Second
)

// replicaPing finds out with pings, which need no slot and no lock, whether some extents have a reachable copy.
type replicaPing struct {
	// groups has the distinct lists of replicas, and extents those that each stores.
	groups  [][]rpc.Peer
	extents [][]*snapshot.Extent
	// failedSearch, if not nil, is obsolete once a worker reaches all groups.
	failedSearch *failedSearch
}

func newReplicaPing(extents []*snapshot.Extent, roster *snapshot.Roster) replicaPing {
	return groupByReplicas(extents, roster, maxProbedGroups)
}

// groupByReplicas stops at the first extent that would exceed maxGroupCount.
func groupByReplicas(extents []*snapshot.Extent, roster *snapshot.Roster, maxGroupCount int) (probe replicaPing) {
	groupIndexes := map[string]int{}
	for _, extent := range extents {
		key := fmt.Sprint(extent.Replicas)
		index, isKnown := groupIndexes[key]
		if !isKnown && len(probe.groups) == maxGroupCount {
			break
		}
		if !isKnown {
			index, groupIndexes[key] = len(probe.groups), len(probe.groups)
			probe.groups, probe.extents = append(probe.groups, listPeers(roster, extent.Replicas)), append(probe.extents, nil)
		}
		probe.extents[index] = append(probe.extents[index], extent)
	}
	return probe
}

// listPeers leaves out the workers that are newer than roster.
func listPeers(roster *snapshot.Roster, workers []snapshot.WorkerID) (peers []rpc.Peer) {
	for _, worker := range workers {
		if int(worker) < len(roster.Workers) {
			peers = append(peers, roster.Workers[worker].Peer)
		}
	}
	return peers
}

// newMissingReply returns what a driver would reply about the groups with the indexes unreachable, or nil if there are none.
func (p replicaPing) newMissingReply(unreachable []int) *driver.Reply {
	if len(unreachable) == 0 {
		return nil
	}
	reply := new(driver.Reply)
	var silentWorkers []snapshot.WorkerID
	for _, index := range unreachable {
		silentWorkers = append(silentWorkers, p.extents[index][0].Replicas...)
		for _, extent := range p.extents[index] {
			reply.Missing = append(reply.Missing, extent.ID)
		}
	}
	slices.Sort(reply.Missing)
	slices.Sort(silentWorkers)
	reply.Total.SilentWorkers = slices.Compact(silentWorkers)
	return reply
}

// planProbe returns the probe of the extents in window whose every replica is down, or was silent in a recent outage.
// If a failed search applies, the probe starts with its extents, so that a source on either side of the partition misses one.
func (d *Dispatcher) planProbe(index manifestIndex, window *plan.Window) replicaPing {
	roster := d.config.GetRoster()
	if roster == nil {
		return replicaPing{}
	}
	doubted := d.silentWorkers.listWithDown(roster)
	var extents []*snapshot.Extent
	search := d.findFailedSearch(index, window)
	if search != nil {
		extents = index.filterExtents(window, search.hasReplicasOf)
	} else if len(doubted) == 0 {
		return replicaPing{}
	}
	isTrusted := func(worker snapshot.WorkerID) bool {
		_, isDoubted := slices.BinarySearch(doubted, worker)
		return !isDoubted
	}
	extents = append(extents, index.filterExtents(window, func(extent *snapshot.Extent) bool {
		return !slices.ContainsFunc(extent.Replicas, isTrusted) && (search == nil || !search.hasReplicasOf(extent))
	})...)
	probe := newReplicaPing(extents, roster)
	probe.failedSearch = search
	return probe
}

// probeSource is the worker that sends the pings of a probe.
type probeSource struct {
	worker snapshot.WorkerID
	peer   rpc.Peer
}

// findUnreachableFrom returns the indexes of the groups of which source reaches no peer within timeout.
func (q *query) findUnreachableFrom(ctx context.Context, source probeSource, groups [][]rpc.Peer, timeout time.Duration) ([]int, error) {
	ctx, cancel := context.WithTimeout(ctx, probeCallTimeout)
	defer cancel()
	q.traffic.addUnreportedWorkers(source.worker)
	request := driver.PingPeersRequest{Groups: groups, Timeout: timeout, Origin: collective.Origin{Account: q.traffic.account, Caller: source.worker}}
	reply, err := driver.PingPeers.Call(ctx, q.config.Transport, source.peer, &request)
	if err != nil {
		return nil, err
	}
	return reply.UnreachableGroups, nil
}

// probeInChunks passes maxProbedGroups of groups at a time to findUnreachable, until that fails or returns indexes. It returns those as indexes of groups.
// A probe ends as soon as each of its groups has answered, so only the last one takes the timeout of its pings.
func probeInChunks(groups [][]rpc.Peer, findUnreachable func(chunk [][]rpc.Peer) ([]int, error)) ([]int, error) {
	for start := 0; start < len(groups); start += maxProbedGroups {
		unreachable, err := findUnreachable(groups[start:min(start+maxProbedGroups, len(groups))])
		if err != nil {
			return nil, err
		}
		if len(unreachable) > 0 {
			for position := range unreachable {
				unreachable[position] += start
			}
			return unreachable, nil
		}
	}
	return nil, nil
}

// findMissingFrom returns sorted extents of which source reaches no copy, or nil.
func (q *query) findMissingFrom(ctx context.Context, source probeSource, probe replicaPing) []snapshot.ExtentID {
	unreachable, _ := probeInChunks(probe.groups, func(chunk [][]rpc.Peer) ([]int, error) { // A failed call is no evidence of an outage.
		return q.findUnreachableFrom(ctx, source, chunk, remoteDiagnosisTimeout)
	})
	if reply := probe.newMissingReply(unreachable); reply != nil {
		return reply.Missing
	}
	return nil
}

// runProbe is findOutage for a query that holds no slot. If source misses extents, it also searches for a better driver.
func (q *query) runProbe(ctx context.Context, source probeSource, probe replicaPing) *driver.Reply {
	reply := q.findOutage(ctx, source, probe)
	if reply != nil {
		q.searchDriver(ctx, source.worker, listPeers(q.config.GetRoster(), reply.Total.SilentWorkers))
	}
	return reply
}

// findOutage returns a reply with the extents that source cannot reach, or nil. If source fails, the coordinator sends the pings.
func (q *query) findOutage(ctx context.Context, source probeSource, probe replicaPing) *driver.Reply {
	if len(probe.groups) == 0 {
		return nil
	}
	unreachable, isFromSource := q.findUnreachableWithHedge(ctx, source, probe.groups)
	if ctx.Err() != nil {
		return nil
	}
	if len(unreachable) == 0 {
		if isFromSource { // The coordinator's pings cannot detect a partition between workers.
			q.drivers.failedSearches.remove(probe.failedSearch)
		}
		for _, extents := range probe.extents {
			q.silentWorkers.remove(extents[0].Replicas)
		}
	}
	return probe.newMissingReply(unreachable)
}

// findUnreachableWithHedge is findUnreachableFrom, except that the coordinator sends the pings too once source is silent or has failed.
// A silent source may only be slow, so its call is canceled only if the coordinator reaches all groups. The hedge thus adds no outage.
func (q *query) findUnreachableWithHedge(ctx context.Context, source probeSource, groups [][]rpc.Peer) (unreachable []int, isFromSource bool) {
	callContext, endCall := context.WithCancel(ctx)
	var isReachable bool
	var hedge sync.WaitGroup
	hedge.Go(func() {
		q.detector.NewWatch(source.peer, time.Now(), driverPingInterval).Run(callContext, func(state liveness.State) {
			if state == liveness.Silent && len(q.detector.FindUnreachableGroups(callContext, groups, liveness.PingTimeout)) == 0 {
				isReachable = true
				endCall()
			}
		})
	})
	unreachable, err := q.findUnreachableFrom(callContext, source, groups, liveness.PingTimeout)
	endCall()
	if hedge.Wait(); err != nil && !isReachable {
		unreachable = q.detector.FindUnreachableGroups(ctx, groups, liveness.PingTimeout)
	}
	return unreachable, err == nil
}

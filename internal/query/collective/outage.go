package collective

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/liveness"
)

// A parent that has no replica left for a task tells the root directly. Through the levels in between, each would first
// wait for the same silent workers under two more delegates, for minutes in all, while the query holds its slot and lock.

type outageReport struct {
	_       struct{} `cbor:",toarray"`
	Query   queryID
	Root    snapshot.WorkerID
	Extents []snapshot.ExtentID
	// SilentWorkers are the replicas of Extents that do not answer pings. The others have failed the task.
	SilentWorkers []snapshot.WorkerID
	// Peers has the addresses of SilentWorkers, unless the root itself has found them silent.
	Peers []rpc.Peer
}

// reportPingTimeout is how long a worker that a parent has found silent has to answer the root.
const reportPingTimeout = 2 * time.Second

var reportOutage = rpc.Procedure[outageReport, struct{}]{Method: methodReportOutage}

// serveOutageReport ends the query's running rounds, unless the root reaches a worker that the sender does not.
func (n *Node) serveOutageReport(ctx context.Context, report *outageReport) (*struct{}, error) {
	session := n.sessions.open(report.Query, finishedQueries{})
	defer n.sessions.release(session)
	rounds := session.rounds.listRunning()
	states := n.detector.GetTable().ProbePeers(withCaller(ctx, report.Root), report.Peers, time.Now(), reportPingTimeout)
	if !slices.Contains(states, liveness.Responsive) && ctx.Err() == nil {
		for _, reports := range rounds {
			select {
			case reports <- report:
			default:
			}
		}
	}
	return &struct{}{}, nil
}

// roundTable holds a channel for each round that a root is running. The zero roundTable is ready for use.
type roundTable struct {
	mu      sync.Mutex
	running []chan *outageReport
}

func (t *roundTable) addRound() (reports chan *outageReport, remove func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	reports = make(chan *outageReport, 1)
	t.running = append(t.running, reports)
	return reports, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.running = slices.DeleteFunc(t.running, func(other chan *outageReport) bool { return other == reports })
	}
}

func (t *roundTable) listRunning() []chan *outageReport {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Clone(t.running)
}

func (g *gathering) handleOutageReport(report *outageReport) {
	g.stats.SilentWorkers = computeUnion(g.stats.SilentWorkers, report.SilentWorkers)
	g.missing.add(missingData{extents: report.Extents})
	g.err = g.newMissingError(g.missing)
}

// abandonFailedChild gives up a child whose every attempt has failed or waits for a failed worker, unless one answers during the report.
func (g *gathering) abandonFailedChild(ctx context.Context, child *childState) {
	if child.isReporting {
		return
	}
	child.isReporting = true
	report := g.newOutageReport(child)
	g.startGoroutine(ctx, func() {
		if root, err := g.directory.getPeer(g.envelope.root); err == nil && len(report.Extents) > 0 {
			_, _ = reportOutage.Call(ctx, g.node.ledger, root, report) // Without it, the replies take the outage to the root.
		}
		g.post(ctx, func() {
			if child.isReporting = false; child.isDone || g.getState(child) != liveness.Failed {
				return
			}
			if len(report.Extents) > 0 {
				child.missing = missingData{extents: report.Extents}
			}
			g.stats.SilentWorkers = computeUnion(g.stats.SilentWorkers, report.SilentWorkers)
			g.abandonChild(child)
		})
	})
}

// newOutageReport returns a report without extents unless child is a leaf.
func (g *gathering) newOutageReport(child *childState) *outageReport {
	report := &outageReport{Query: g.envelope.query, Root: g.envelope.root}
	if child.attempts[0].calls[0].request.role != roleLeaf {
		return report
	}
	isResponsive := func(worker snapshot.WorkerID) bool {
		return g.watched[worker] == nil || g.watched[worker].state != liveness.Failed
	}
	isUsable := func(worker snapshot.WorkerID) bool {
		return isResponsive(worker) && !slices.Contains(g.stats.FailedWorkers, worker)
	}
	for _, part := range child.list.tasks[0].parts {
		if !slices.ContainsFunc(part.Replicas, isUsable) {
			report.Extents = append(report.Extents, part.Extent)
			report.SilentWorkers = computeUnion(report.SilentWorkers, slices.DeleteFunc(slices.Clone(part.Replicas), isResponsive))
		}
	}
	if g.self != g.envelope.root {
		for _, worker := range report.SilentWorkers {
			report.Peers = append(report.Peers, g.directory.Peers[worker])
		}
	}
	return report
}

// hasSilentPart reports whether all replicas of some part are among the sorted silentWorkers.
func hasSilentPart(parts []Part, silentWorkers []snapshot.WorkerID) bool {
	isResponsive := func(worker snapshot.WorkerID) bool {
		_, isSilent := slices.BinarySearch(silentWorkers, worker)
		return !isSilent
	}
	return len(silentWorkers) > 0 && slices.ContainsFunc(parts, func(part Part) bool { return !slices.ContainsFunc(part.Replicas, isResponsive) })
}

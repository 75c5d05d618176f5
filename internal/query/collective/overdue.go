package collective

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
)

// A slow machine can hold most children of a parent, or of every parent, so that none is late compared with its siblings.
// A leaf is therefore also overdue once it has used a third of its parent's time, but only if the workers with its
// other copies are idle. A hedge then delays no other task of the query, and a round whose tasks are all slow starts none.
const (
	// A parent checks its leaves at each of overdueIntervalCount equal parts of its time, from the firstOverdueInterval-th on.
	overdueIntervalCount, firstOverdueInterval = 6, 2
	minOverdueInterval                         = 500 * time.Millisecond
	// maxBusyPartners ends a check. It bounds the calls, and the new connections, of a round whose tasks are all slow.
	maxBusyPartners = 4
)

// taskTracker holds the start times of the tasks that a node is running for one query.
type taskTracker struct {
	mu sync.Mutex
	// startTimes is ascending.
	startTimes []time.Time
}

func (t *taskTracker) startTask() (finish func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	startTime := time.Now()
	t.startTimes = append(t.startTimes, startTime)
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		index := slices.Index(t.startTimes, startTime)
		t.startTimes = slices.Delete(t.startTimes, index, index+1)
	}
}

// getMaxAge returns the age of the oldest running task, or 0.
func (t *taskTracker) getMaxAge() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.startTimes) == 0 {
		return 0
	}
	return time.Since(t.startTimes[0])
}

var fetchTaskAge = rpc.Procedure[queryID, time.Duration]{Method: methodFetchTaskAge}

func (n *Node) serveTaskAge(_ context.Context, query *queryID) (*time.Duration, error) {
	session := n.sessions.open(*query, finishedQueries{})
	defer n.sessions.release(session)
	return new(session.tasks.getMaxAge()), nil
}

// overdueLeaf is a running child, and the workers of its attempt after attemptCount others.
type overdueLeaf struct {
	child        *childState
	attemptCount int
	partners     []snapshot.WorkerID
}

// hedgeOverdueLeaves hedges the running leaves whose partners are idle.
func (g *gathering) hedgeOverdueLeaves(ctx context.Context) {
	var leaves []overdueLeaf
	g.forEachRunning(func(child *childState) {
		leaf := overdueLeaf{child: child, attemptCount: len(child.attempts)}
		if child.isLeaf() && leaf.attemptCount < child.attemptCount {
			for _, next := range child.listCalls(leaf.attemptCount) {
				leaf.partners = append(leaf.partners, next.worker)
			}
			leaves = append(leaves, leaf)
		}
	})
	g.startGoroutine(ctx, func() {
		isBusy, busyCount := map[snapshot.WorkerID]bool{}, 0
		checkPartner := func(worker snapshot.WorkerID) bool {
			if _, isChecked := isBusy[worker]; !isChecked {
				if isBusy[worker] = g.isWorkerBusy(ctx, worker); isBusy[worker] {
					busyCount++
				}
			}
			return isBusy[worker]
		}
		for _, leaf := range leaves {
			if busyCount < maxBusyPartners && !slices.ContainsFunc(leaf.partners, checkPartner) {
				g.post(ctx, func() {
					if !leaf.child.isDone && len(leaf.child.attempts) == leaf.attemptCount {
						g.maybeHedge(ctx, leaf.child, causeOverdue)
					}
				})
			}
		}
	})
}

// isWorkerBusy reports whether worker fails to answer, or has run a task of the query for half an overdueInterval.
// A younger task is a hedge that another parent has just started: the leaves of a slow machine may share a partner.
func (g *gathering) isWorkerBusy(ctx context.Context, worker snapshot.WorkerID) bool {
	peer, err := g.directory.getPeer(worker)
	if err != nil {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, g.overdueInterval)
	defer cancel()
	age, err := fetchTaskAge.Call(ctx, g.node.ledger, peer, &g.envelope.query)
	return err != nil || *age >= g.overdueInterval/2
}

package collective

import (
	"context"
	"fmt"
	"sync"

	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
)

const (
	// A query may hedge 1/hedgeDivisor of its tasks, and at any cost the first minHedgedWorkers workers that are late.
	hedgeDivisor     = 10
	minHedgedWorkers = 2
	// minHedgedTasks lets a small cluster hedge all the workers of one machine.
	minHedgedTasks = 16
)

// hedgeCause is the reason for a hedge. Each has its own budget: some of 1,000 workers are late
// in every round, and a silent one that found the budget spent would cost the query a failure timeout.
type hedgeCause uint8

const (
	causeLateReply hedgeCause = iota
	causeSilence
	causeOverdue
	hedgeCauseCount
)

// hedgeBudget limits the hedges of one query and cause over all its rounds. It lives on the root, which every parent asks:
// shares that were handed down the tree would round up to one hedge for each of hundreds of parents.
//
// A worker is charged only for its largest hedge, because it is late in all its roles at once, such as a relay for each of its verifiers.
type hedgeBudget struct {
	mu sync.Mutex
	// taskCount is the number of tasks in the query's largest round.
	taskCount, spentCount int
	// leafCount is the part of spentCount that hedges of leaves have spent.
	leafCount int
	charged   map[snapshot.WorkerID]hedgeCharge
}

// hedgeCharge is the largest hedge of one late worker. isExempt marks the first minHedgedWorkers.
type hedgeCharge struct {
	taskCount int
	isExempt  bool
}

func (b *hedgeBudget) recordRound(taskCount int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.taskCount = max(b.taskCount, taskCount)
}

// maybeCharge reports whether the query may repeat the taskCount tasks for which worker is late.
//
// The first minHedgedTasks leaves are always allowed. The subtrees above a slow machine are late at the same
// time as it is, and could spend the whole budget, although their hedges only wait for the same leaves.
func (b *hedgeBudget) maybeCharge(worker snapshot.WorkerID, taskCount int, isLeaf bool) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	previous, isCharged := b.charged[worker]
	isExempt := previous.isExempt || !isCharged && len(b.charged) < minHedgedWorkers
	limit, addedCount := max(minHedgedTasks, b.taskCount/hedgeDivisor), taskCount-previous.taskCount
	if isCharged && addedCount <= 0 {
		return true
	}
	if b.spentCount+addedCount > limit {
		if !isExempt && (!isLeaf || b.leafCount >= minHedgedTasks) {
			return false
		}
		// One subtree that exceeds the budget must leave some of it for leaves.
		addedCount = min(addedCount, limit/(minHedgedWorkers+1)+1)
	}
	if b.charged == nil {
		b.charged = map[snapshot.WorkerID]hedgeCharge{}
	}
	if isLeaf {
		b.leafCount += addedCount
	}
	b.charged[worker], b.spentCount = hedgeCharge{taskCount, isExempt}, b.spentCount+addedCount
	return true
}

type hedgeRequest struct {
	_         struct{} `cbor:",toarray"`
	Query     queryID
	Worker    snapshot.WorkerID
	TaskCount int
	Cause     hedgeCause
	IsLeaf    bool
}

var requestHedge = rpc.Procedure[hedgeRequest, bool]{Method: methodHedge}

func (n *Node) serveHedge(_ context.Context, request *hedgeRequest) (*bool, error) {
	if request.Cause >= hedgeCauseCount {
		return nil, fmt.Errorf("hedge cause is %d, expected less than %d", request.Cause, hedgeCauseCount)
	}
	session := n.sessions.open(request.Query, finishedQueries{})
	defer n.sessions.release(session)
	return new(session.hedges[request.Cause].maybeCharge(request.Worker, request.TaskCount, request.IsLeaf)), nil
}

// isHedgeAllowed asks the query's root for a hedge.
func (p *parent) isHedgeAllowed(ctx context.Context, request *hedgeRequest) bool {
	root, err := p.directory.getPeer(p.envelope.root)
	if err != nil {
		return false
	}
	isAllowed, err := requestHedge.Call(ctx, p.node.ledger, root, request)
	return err == nil && *isAllowed
}

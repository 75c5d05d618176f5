package dispatch

import (
	"context"
	"slices"
	"sync"

	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/driver"
)

// mergeTable lets a query take the answer of an equal one that its user has started on the same batches, as the viewers of one dashboard
// do. The zero mergeTable is ready for use.
type mergeTable struct {
	mu      sync.Mutex
	running map[string]*mergedQuery
}

// mergedQuery is a running query for which others may wait.
type mergedQuery struct {
	key     string
	extents []*snapshot.Extent
	// hasFollowers is guarded by the mutex of the mergeTable.
	hasFollowers bool
	// done is closed once rows and isAnswered are set.
	done       chan struct{}
	rows       [][]value.Value
	isAnswered bool
}

// join returns the query that equals request, or else a new one that the caller must finish.
func (t *mergeTable) join(request *Request) (_ *mergedQuery, isFollower bool) {
	key := string(wire.Marshal([]any{request.User, request.CachePartition, request.Generation, request.Query}))
	t.mu.Lock()
	defer t.mu.Unlock()
	// Manifests share the extents that have not changed, so equal pointers prove equal batches.
	if leader := t.running[key]; leader != nil && slices.Equal(leader.extents, request.Manifest.Extents) {
		leader.hasFollowers = true
		return leader, true
	}
	if t.running == nil {
		t.running = map[string]*mergedQuery{}
	}
	t.running[key] = &mergedQuery{key: key, extents: request.Manifest.Extents, done: make(chan struct{})}
	return t.running[key], false
}

// finish accepts a nil reply. The followers then run the query themselves, since the failure may be the leader's own timeout.
func (t *mergeTable) finish(leader *mergedQuery, reply *driver.Reply) {
	defer close(leader.done)
	panics.RunLocked(&t.mu, func() {
		if t.running[leader.key] == leader {
			delete(t.running, leader.key)
		}
		leader.isAnswered = leader.hasFollowers && reply != nil
	})
	if leader.isAnswered {
		leader.rows = cloneRows(reply.Rows)
	}
}

// cloneRows lets each caller modify its result.
func cloneRows(rows [][]value.Value) [][]value.Value {
	cloned := make([][]value.Value, len(rows))
	for index, row := range rows {
		cloned[index] = slices.Clone(row)
	}
	return cloned
}

// runOrMerge is runTries, unless an equal query provides the answer.
func (q *query) runOrMerge(ctx context.Context, ticket *admissionTicket) (reply *driver.Reply, err error) {
	if !q.request.usesCache() || q.request.IsProfiled || q.cost.class == trivialCost {
		return q.runTries(ctx, ticket)
	}
	leader, isFollower := q.merged.join(&q.request)
	if !isFollower {
		defer func() { q.merged.finish(leader, reply) }()
		return q.runTries(ctx, ticket)
	}
	select {
	case <-leader.done:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if !leader.isAnswered {
		return q.runTries(ctx, ticket)
	}
	if err := q.request.ResultMemory.Grow(ctx, driver.EstimateReplyBytes(q.request.Query, leader.rows)); err != nil {
		return nil, err
	}
	q.stats.Cached = true
	return &driver.Reply{Rows: cloneRows(leader.rows)}, nil
}

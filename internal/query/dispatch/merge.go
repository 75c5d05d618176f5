package dispatch

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/base/errcode"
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
	key      string
	extents  []*snapshot.Extent
	evidence *atomic.Pointer[outageEvidence]
	// reservedBytes is the size of the leader's Request.ResultMemory at its start, which other plans of its statement have reserved.
	reservedBytes int64
	// hasFollowers is guarded by the mutex of the mergeTable.
	hasFollowers bool
	// done is closed once the fields below are set. err is nil after a cancellation or a timeout, which concern only the leader.
	done       chan struct{}
	rows       [][]value.Value
	isAnswered bool
	err        error
}

// outageEvidence is what the tries of a query have found out about missing data.
type outageEvidence struct {
	outage outage
	misses missHistory
}

// join returns the query that equals q, or else a new one that the caller must finish.
func (t *mergeTable) join(q *query) (_ *mergedQuery, isFollower bool) {
	request := &q.request
	key := string(wire.Marshal([]any{request.User, request.CachePartition, request.Generation, request.Query}))
	reservedBytes := request.ResultMemory.GetBytes()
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
	t.running[key] = &mergedQuery{
		key: key, extents: request.Manifest.Extents, evidence: &q.sharedEvidence, reservedBytes: reservedBytes, done: make(chan struct{}),
	}
	return t.running[key], false
}

// finish publishes the outcome of leader, whose context is ctx. It accepts a nil reply.
func (t *mergeTable) finish(ctx context.Context, leader *mergedQuery, reply *driver.Reply, err error) {
	defer close(leader.done)
	if ctx.Err() == nil && errcode.Get(err) != errcode.Timeout {
		leader.err = err
	}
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

// hasErrorFor reports whether the finished query has an error that a run of follower could have too.
// A follower whose statement has reserved less memory may fit where the leader does not.
func (m *mergedQuery) hasErrorFor(follower *Request) bool {
	return m.err != nil && (errcode.Get(m.err) != errcode.TooLarge || follower.ResultMemory.GetBytes() >= m.reservedBytes)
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
	// A follower has had no time for a try of its own, so its leaders' tries explain its timeout.
	var evidence *outageEvidence
	defer func() {
		if err != nil && evidence != nil && evidence.outage.isCurrent() && !q.outage.isCurrent() {
			q.outage, q.misses = evidence.outage, evidence.misses
		}
	}()
	// The first leader started before q arrived, so its error may be out of date, and one follower runs for all others.
	// q takes the error of any later leader, if its own run could have returned it too.
	for isFirstLeader := true; ; isFirstLeader = false {
		leader, isFollower := q.merged.join(q)
		if !isFollower {
			defer func() { q.merged.finish(ctx, leader, reply, err) }()
			return q.runTries(ctx, ticket)
		}
		select {
		case <-leader.done:
		case <-ctx.Done():
		}
		// A leader that took over just before its own timeout has found nothing, which does not refute its predecessor.
		if latest := leader.evidence.Load(); latest != nil && latest.outage.isCurrent() {
			evidence = latest
		}
		switch {
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case leader.isAnswered:
			if err := q.request.ResultMemory.Grow(ctx, driver.EstimateReplyBytes(q.request.Query, leader.rows)); err != nil {
				return nil, err
			}
			q.stats.Cached = true
			return &driver.Reply{Rows: cloneRows(leader.rows)}, nil
		case !isFirstLeader && leader.hasErrorFor(&q.request):
			return nil, leader.err
		}
	}
}

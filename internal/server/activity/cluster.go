package activity

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/server/auth"
)

// memberTimeout is what a coordinator that is down or paused adds to a request.
const memberTimeout = 2 * time.Second

// Caller is who lists or cancels. An administrator reaches every statement, and any other token only its own.
type Caller struct {
	_    struct{} `cbor:",toarray"`
	User auth.User
	Role auth.Role
}

func (c *Caller) canAccess(query *Query) bool {
	return c.Role >= auth.Admin || c.User.ID == query.User.ID
}

type cancelRequest struct {
	_      struct{} `cbor:",toarray"`
	Caller Caller
	ID     string
}

type cancelOutcome uint8

const (
	queryNotFound cancelOutcome = iota
	queryCanceled
	cancellationUnconfirmed
)

// confirmationTimeout covers a worker's next report and its confirmation, and is below memberTimeout.
const confirmationTimeout = reportInterval * 7 / 4

var (
	listProcedure   = rpc.Procedure[Caller, []Query]{Method: 126, Lane: rpc.Bulk}
	cancelProcedure = rpc.Procedure[cancelRequest, cancelOutcome]{Method: 127}
)

func (r *Registry) serveList(_ context.Context, caller *Caller) (*[]Query, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.removeExpiredLocked()
	queries := []Query{}
	for _, entry := range r.entries {
		if query := entry.query; caller.canAccess(&query) {
			query.Elapsed = time.Since(entry.startTime)
			queries = append(queries, query)
		}
	}
	return &queries, nil
}

// serveCancel waits until a worker confirms the cancellation of its statement, which a new leader would not know of.
func (r *Registry) serveCancel(ctx context.Context, request *cancelRequest) (*cancelOutcome, error) {
	stopped, isFound := r.cancelEntry(request)
	if !isFound {
		return new(queryNotFound), nil
	}
	if stopped == nil {
		return new(queryCanceled), nil
	}
	select {
	case <-stopped:
		return new(queryCanceled), nil
	case <-time.After(confirmationTimeout):
		return new(cancellationUnconfirmed), nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// cancelEntry returns Entry.stopped of the statement that it has canceled.
func (r *Registry) cancelEntry(request *cancelRequest) (stopped <-chan struct{}, isFound bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	entry := r.entries[request.ID]
	if entry == nil || !request.Caller.canAccess(&entry.query) {
		return nil, false
	}
	r.config.Logger.Info("canceled a query", "id", request.ID, "token", request.Caller.User.Name, "owner", entry.query.User.Name)
	entry.cancel(newCancellationError(request.ID))
	return entry.stopped, true
}

// callMembers calls every coordinator at once, and returns the replies and the names of those that gave none.
func callMembers[Request, Reply any](
	ctx context.Context, config *Config, procedure rpc.Procedure[Request, Reply], request *Request,
) (replies []Reply, unreachable []string) {
	ctx, cancel := context.WithTimeout(ctx, memberTimeout)
	defer cancel()
	members := config.ListMembers()
	byMember := make([]*Reply, len(members))
	var calls panics.WaitGroup
	for index, member := range members {
		calls.Go(func() { byMember[index], _ = procedure.Call(ctx, config.Transport, member, request) })
	}
	calls.Wait()
	for index, reply := range byMember {
		if reply == nil {
			unreachable = append(unreachable, members[index].Name)
		} else {
			replies = append(replies, *reply)
		}
	}
	return replies, unreachable
}

// ListQueries returns the statements on all coordinators that caller may see, oldest first, and the coordinators that did not answer.
func (r *Registry) ListQueries(ctx context.Context, caller Caller) (queries []Query, unreachable []string) {
	lists, unreachable := callMembers(ctx, &r.config, listProcedure, &caller)
	// For a few seconds after an election, two coordinators may list the same export.
	queries = slices.SortedFunc(slices.Values(slices.Concat(lists...)), func(a, b Query) int { return cmp.Compare(a.ID, b.ID) })
	queries = slices.CompactFunc(queries, func(a, b Query) bool { return a.ID == b.ID })
	slices.SortFunc(queries, func(a, b Query) int { return cmp.Or(cmp.Compare(b.Elapsed, a.Elapsed), cmp.Compare(a.ID, b.ID)) })
	return queries, unreachable
}

// CancelQuery cancels the statement with id, on whichever coordinator it is.
func (r *Registry) CancelQuery(ctx context.Context, caller Caller, id string) error {
	outcomes, unreachable := callMembers(ctx, &r.config, cancelProcedure, &cancelRequest{Caller: caller, ID: id})
	switch {
	case slices.Contains(outcomes, queryCanceled):
		return nil
	case slices.Contains(outcomes, cancellationUnconfirmed):
		return errcode.New(errcode.Timeout, "the worker of query %q has not confirmed the cancellation within %s: repeat it while the query is listed", id, confirmationTimeout)
	case len(unreachable) > 0:
		return errcode.New(errcode.NotFound, "no query in progress that this token may cancel has ID %q, but coordinators %v did not answer", id, unreachable)
	}
	return errcode.New(errcode.NotFound, "no query in progress that this token may cancel has ID %q", id)
}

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

var (
	listProcedure   = rpc.Procedure[Caller, []Query]{Method: 126, Lane: rpc.Bulk}
	cancelProcedure = rpc.Procedure[cancelRequest, bool]{Method: 127}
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

func (r *Registry) serveCancel(_ context.Context, request *cancelRequest) (*bool, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	entry := r.entries[request.ID]
	if entry == nil || !request.Caller.canAccess(&entry.query) {
		return new(false), nil
	}
	r.config.Logger.Info("canceled a query", "id", request.ID, "token", request.Caller.User.Name, "owner", entry.query.User.Name)
	entry.cancel(newCancellationError(request.ID))
	return new(true), nil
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
	case slices.Contains(outcomes, true):
		return nil
	case len(unreachable) > 0:
		return errcode.New(errcode.NotFound, "no query in progress that this token may cancel has ID %q, but coordinators %v did not answer", id, unreachable)
	}
	return errcode.New(errcode.NotFound, "no query in progress that this token may cancel has ID %q", id)
}

package activity

import (
	"context"
	"maps"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/leader"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/server/auth"
)

// A statement that a worker runs, which is an export, reports to the leader at intervals. Each report is complete,
// so a new leader needs no state, and the statement of a worker that has died disappears when its reports stop.
const (
	reportInterval = time.Second
	reportLifetime = 5 * reportInterval
)

// report describes a statement on a worker.
type report struct {
	_          struct{} `cbor:",toarray"`
	Query      Query
	IsFinished bool
	Lease      Lease
	// IsCanceled confirms a cancellation. The statement can take long to finish, as when its client does not read.
	IsCanceled bool
}

// Lease names the snapshot that a statement on a worker reads, whose extents must not be deleted.
type Lease struct {
	_  struct{} `cbor:",toarray"`
	ID catalog.RequestID
	// Snapshot is 0 if the statement reads no table, or has finished.
	Snapshot snapshot.ID
}

// reportProcedure replies whether the statement has been canceled.
var reportProcedure = leader.Procedure[report, bool]{Method: 125}

// ServeReports lists the statements of workers in r while its coordinator is the leader, and calls renewLease for each report.
func (r *Registry) ServeReports(mux *rpc.Mux, locateLeader leader.Locator, renewLease func(catalog.RequestID, snapshot.ID)) {
	reportProcedure.Handle(mux, locateLeader, func(ctx context.Context, received *report) (*bool, error) {
		renewLease(received.Lease.ID, received.Lease.Snapshot)
		return r.serveReport(ctx, received)
	})
}

func (r *Registry) serveReport(_ context.Context, received *report) (*bool, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.removeExpiredLocked()
	id := received.Query.ID
	if received.IsFinished || received.IsCanceled {
		if entry := r.entries[id]; entry != nil && entry.stopped != nil {
			close(entry.stopped)
		}
		delete(r.entries, id)
		return new(false), nil
	}
	if r.entries[id] == nil {
		entry := &Entry{registry: r, startTime: time.Now().Add(-received.Query.Elapsed), query: received.Query, stopped: make(chan struct{})}
		entry.ctx, entry.cancel = context.WithCancelCause(context.Background())
		entry.query.Coordinator, r.entries[id] = r.config.Self, entry
	}
	r.entries[id].expiryTime = time.Now().Add(reportLifetime)
	return new(r.entries[id].ctx.Err() != nil), nil
}

func (r *Registry) removeExpiredLocked() {
	maps.DeleteFunc(r.entries, func(_ string, entry *Entry) bool {
		return !entry.expiryTime.IsZero() && time.Now().After(entry.expiryTime)
	})
}

// StartRemote has the leader list a statement that runs on this worker, until finish is called. Canceling it ends the returned context.
// finish returns the error for the client, which names the cancellation if that is the cause of err.
// If the leader does not answer the last report, an outage or a timeout becomes errcode.CatalogUnavailable, which clients retry.
func StartRemote(
	ctx context.Context, coordinators *leader.Client, user auth.User, sql string, lease Lease,
) (_ context.Context, finish func(err error) error) {
	query, startTime := newQuery(user, sql), time.Now()
	var lastReportErr error
	isCanceled := false
	// The statement goes on if a report fails, because its lease outlasts many of them.
	sendReport := func(ctx context.Context, isFinished bool) {
		ctx, cancel := context.WithTimeout(ctx, reportInterval)
		defer cancel()
		query.Elapsed = time.Since(startTime)
		if isFinished {
			lease.Snapshot = 0
		}
		reply, err := reportProcedure.Call(ctx, coordinators, &report{Query: query, IsFinished: isFinished, Lease: lease, IsCanceled: isCanceled})
		lastReportErr, isCanceled = err, isCanceled || err == nil && *reply
	}
	ctx, cancel := context.WithCancelCause(ctx)
	var reporter panics.WaitGroup
	reporter.Go(func() {
		// A report in flight is not abandoned, so that it cannot arrive after the last one.
		for sendReport(context.WithoutCancel(ctx), false); !isCanceled; sendReport(context.WithoutCancel(ctx), false) {
			if clock.Sleep(ctx, reportInterval) != nil {
				return
			}
		}
		cancel(newCancellationError(query.ID))
		sendReport(context.WithoutCancel(ctx), false)
	})
	return ctx, func(err error) error {
		err = explainError(ctx, err)
		cancel(nil)
		reporter.Wait()
		sendReport(context.WithoutCancel(ctx), true)
		if code := errcode.Get(err); lastReportErr != nil && (code == errcode.ShardUnavailable || code == errcode.Timeout) {
			// Without the leader, this worker cannot distinguish an outage from its own isolation.
			return errcode.New(errcode.CatalogUnavailable, "this worker does not reach the leader, and may be cut off from other workers too: %s", err.Error())
		}
		return err
	}
}

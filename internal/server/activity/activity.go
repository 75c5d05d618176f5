// Package activity tracks the statements in progress on the coordinators and the exports on the workers, so that users can list and cancel them.
package activity

import (
	"cmp"
	"context"
	"crypto/rand"
	"log/slog"
	"strings"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/query/dispatch"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/server/auth"
)

const (
	// DefaultSlowQueryThreshold is the default of Config.SlowQueryThreshold.
	DefaultSlowQueryThreshold = time.Second
	// maxSQLBytes limits the text in a list, which crosses the coordinators' links, and in the log.
	maxSQLBytes = 1024
	// idLength random characters make an ID unique among the statements in progress, also across restarts.
	idLength = 10
)

// Config configures a Registry.
type Config struct {
	// Self names this coordinator among those of ListMembers.
	Self        string
	ListMembers func() []rpc.Peer
	Transport   rpc.Transport
	// SlowQueryThreshold is the duration from which a statement is logged. Zero is the default.
	SlowQueryThreshold time.Duration
	Logger             *slog.Logger
}

// Query describes a statement in progress.
type Query struct {
	_           struct{} `cbor:",toarray"`
	ID          string
	Coordinator string
	User        auth.User
	// SQL is at most the first maxSQLBytes of the text.
	SQL     string
	State   dispatch.State
	Elapsed time.Duration
}

// Registry holds the statements of one coordinator. It is safe for concurrent use.
type Registry struct {
	config  Config
	mu      sync.Mutex
	entries map[string]*Entry
}

// NewRegistry returns an empty Registry, which answers the other coordinators through mux.
func NewRegistry(config Config, mux *rpc.Mux) *Registry {
	config.SlowQueryThreshold = cmp.Or(config.SlowQueryThreshold, DefaultSlowQueryThreshold)
	r := &Registry{config: config, entries: map[string]*Entry{}}
	listProcedure.Handle(mux, r.serveList)
	cancelProcedure.Handle(mux, r.serveCancel)
	return r
}

// Entry is the registration of one statement.
type Entry struct {
	registry  *Registry
	startTime time.Time
	ctx       context.Context
	cancel    context.CancelCauseFunc
	// The registry's mutex guards query.State, and expiryTime, which is set only for a statement on a worker.
	query      Query
	expiryTime time.Time
	// stopped is nil unless the statement runs on a worker. It is closed by the report that the statement has finished or is being canceled.
	stopped chan struct{}
}

func newQuery(user auth.User, sql string) Query {
	if len(sql) > maxSQLBytes {
		sql = strings.ToValidUTF8(sql[:maxSQLBytes], "") + "..."
	}
	return Query{ID: strings.ToLower(rand.Text()[:idLength]), User: user, SQL: sql, State: dispatch.Running}
}

func newCancellationError(id string) error {
	return errcode.New(errcode.Aborted, "query %s was canceled on request", id)
}

// explainError returns the cancellation that has ended ctx instead of err, which it has caused.
func explainError(ctx context.Context, err error) error {
	if cause := context.Cause(ctx); err != nil && errcode.Get(cause) == errcode.Aborted {
		return cause
	}
	return err
}

// Start registers a statement until Finish. Canceling it ends the returned context.
func (r *Registry) Start(ctx context.Context, user auth.User, sql string) (context.Context, *Entry) {
	entry := &Entry{registry: r, startTime: time.Now(), query: newQuery(user, sql)}
	entry.query.Coordinator = r.config.Self
	entry.ctx, entry.cancel = context.WithCancelCause(ctx)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.entries[entry.query.ID] = entry
	return entry.ctx, entry
}

// SetState records whether the statement is waiting for admission.
func (e *Entry) SetState(state dispatch.State) {
	e.registry.mu.Lock()
	defer e.registry.mu.Unlock()
	e.query.State = state
}

// Finish removes the statement, which has ended with stats or err, and logs it if it was slow.
// It returns the error for the client, which names the cancellation if that is the cause of err.
func (e *Entry) Finish(stats dispatch.Stats, err error) error {
	r := e.registry
	r.mu.Lock()
	delete(r.entries, e.query.ID)
	r.mu.Unlock()
	err = explainError(e.ctx, err)
	e.cancel(nil)
	if elapsed := time.Since(e.startTime); elapsed >= r.config.SlowQueryThreshold {
		attributes := []any{"id", e.query.ID, "token", e.query.User.Name, "elapsed", elapsed.Round(time.Millisecond)}
		if err != nil {
			attributes = append(attributes, "error", auth.RevealError(err))
		} else {
			attributes = append(attributes, "queued", stats.QueueTime.Round(time.Millisecond), "rounds", stats.RoundCount, "network_bytes", stats.NetworkBytes)
		}
		r.config.Logger.Info("slow query", append(attributes, "sql", e.query.SQL)...)
	}
	return err
}

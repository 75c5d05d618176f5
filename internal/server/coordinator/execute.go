package coordinator

import (
	"cmp"
	"context"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/dispatch"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/sql"
	"github.com/shardstat/shardstat/internal/server/activity"
	"github.com/shardstat/shardstat/internal/server/auth"
	"github.com/shardstat/shardstat/internal/server/pgcatalog"
)

// The default and the largest Request.Timeout.
const (
	DefaultTimeout = 30 * time.Second
	MaxTimeout     = time.Hour
)

// Request is one statement to execute.
type Request struct {
	Statement sql.Statement
	// SQL is the text of Statement, for the receipt.
	SQL  string
	Zone calendar.Zone
	// LiteralZone is the zone in which Statement was prepared, or nil if that is Zone.
	LiteralZone *calendar.Zone
	Parameters  []sql.Parameter
	// Settings holds the settings of a session by name, for pg_settings and current_setting.
	Settings map[string]string
	// Session is nil over HTTP.
	Session *pgcatalog.Session
	// Snapshot is the decimal ID of an earlier snapshot or a pin's name, or empty for a new one.
	Snapshot string
	// Receipt, if set, is the ID of the receipt of an earlier run, whose columns and system state the statement sees.
	Receipt string
	NoCache bool
	// IsProfiled asks for client.QueryStats.Profile.
	IsProfiled bool
	// Method overrides the planner; see dispatch.Request.
	Method string
	// Timeout is DefaultTimeout if zero.
	Timeout time.Duration
	Role    auth.Role
	User    auth.User
	// ResultMemory, if set, grows by the memory of the result. The caller releases it when it has sent the rows.
	ResultMemory *memory.Reservation

	// loadIDs is the exporter.Statement.LoadIDs of an export.
	loadIDs []string
	// entry is set by Execute.
	entry *activity.Entry
}

// Result is the outcome of a statement.
type Result struct {
	// Command is the command tag, such as "SELECT" or "CREATE TABLE".
	Command string
	// Batch has the rows of an INSERT, and is otherwise zero.
	Batch   catalog.BatchID
	Columns []sql.Column
	Rows    [][]value.Value
	// Snapshot is 0 and Receipt is empty unless the statement read a table. Receipt is also empty if the user skips receipts.
	Snapshot snapshot.ID
	Receipt  string
	// Window is nil unless the query bounds the time column.
	Window *plan.Window
	// RetainedSince is the time before which the table's records have expired, or nil if none has.
	RetainedSince *int64
	// Stats is zero if AreStatsWithheld, which is for a token with a row condition: every cost depends on the hidden rows too.
	Stats            dispatch.Stats
	AreStatsWithheld bool
	Elapsed          time.Duration

	// texts is Rows as FormatResponse has formatted them, or nil.
	texts [][]*string
}

// applyTimeout returns ctx with the request's timeout. After success the caller must call cancel.
func (r *Request) applyTimeout(ctx context.Context) (_ context.Context, cancel context.CancelFunc, _ error) {
	if r.Timeout < 0 || r.Timeout > MaxTimeout {
		return nil, nil, errcode.New(errcode.InvalidInput, "timeout %s is outside [0, %s]", r.Timeout, MaxTimeout)
	}
	ctx, cancel = context.WithTimeout(ctx, cmp.Or(r.Timeout, DefaultTimeout))
	return ctx, cancel, nil
}

// Execute runs a statement. Canceling ctx stops its work on every node.
func (c *Coordinator) Execute(ctx context.Context, request *Request) (*Result, error) {
	start := time.Now()
	ctx, cancel, err := request.applyTimeout(ctx)
	if err != nil {
		return nil, err
	}
	defer cancel()
	if planned := c.findChange(request); planned != nil {
		return c.executeChange(ctx, request, planned)
	}
	if err := request.Role.Require(auth.Read); err != nil {
		return nil, err
	}
	ctx, request.entry = c.activity.Start(ctx, request.User, request.SQL)
	result, err := c.executeStatement(ctx, request)
	if err == nil {
		result.Elapsed = time.Since(start)
		err = request.entry.Finish(result.Stats, nil)
	} else {
		result, err = nil, request.entry.Finish(dispatch.Stats{}, err)
	}
	if query, isQuery := request.Statement.(*sql.Select); isQuery && query.GetTableName() != "" && c.onQuery != nil {
		c.onQuery(result, err)
	}
	if err == nil && request.User.Restriction.HidesRows() {
		result.Stats, result.AreStatsWithheld = dispatch.Stats{}, true
	}
	return result, err
}

func (c *Coordinator) executeStatement(ctx context.Context, request *Request) (_ *Result, err error) {
	defer panics.Recover(&err)
	if err := c.checkLocalFaults(); err != nil {
		return nil, err
	}
	switch statement := request.Statement.(type) {
	case *sql.Select:
		return c.executeSelect(ctx, request, statement)
	case *sql.Explain:
		return c.executeExplain(ctx, request, statement)
	}
	if request.Snapshot != "" {
		return nil, newUnreadSnapshotError(request)
	}
	switch statement := request.Statement.(type) {
	case *sql.ShowTables:
		return c.showTables(ctx, request)
	case *sql.ShowColumns:
		return c.showColumns(ctx, request, statement.Table)
	}
	return nil, errcode.New(errcode.Unsupported,
		"SET, SHOW, DEALLOCATE and transaction statements need a session, which only the PostgreSQL port has")
}

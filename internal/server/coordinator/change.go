package coordinator

import (
	"context"
	"strconv"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/catalog/service"
	"github.com/shardstat/shardstat/internal/catalog/state"
	"github.com/shardstat/shardstat/internal/query/dispatch"
	"github.com/shardstat/shardstat/internal/query/sql"
	"github.com/shardstat/shardstat/internal/server/auth"
)

// change is a statement that changes the catalog or a table.
type change struct {
	// command is Result.Command.
	command      string
	requiredRole auth.Role
	// apply may return any error at any step, because executeChange settles the request afterwards.
	apply func(context.Context) error
	// insertion is nil except for an INSERT, whose apply updates it.
	insertion *state.Insertion
}

// findChange returns nil if the statement of request only reads.
func (c *Coordinator) findChange(request *Request) *change {
	newChange := func(command string, requiredRole auth.Role, apply func(context.Context) error) *change {
		return &change{command: command, requiredRole: requiredRole, apply: apply}
	}
	switch statement := request.Statement.(type) {
	case *sql.CreateTable:
		return newChange("CREATE TABLE", auth.Write, func(ctx context.Context) error { return c.createTable(ctx, request, statement) })
	case *sql.AddColumn:
		return newChange("ALTER TABLE", auth.Admin, func(ctx context.Context) error { return c.addColumn(ctx, request, statement) })
	case *sql.SetReplicas:
		return newChange("ALTER TABLE", auth.Admin, func(ctx context.Context) error {
			return c.catalog.SetReplicaCount(ctx, statement.Table, statement.ReplicaCount)
		})
	case *sql.SetProjectionColumns:
		return newChange("ALTER TABLE", auth.Admin, func(ctx context.Context) error {
			return c.catalog.SetProjectionColumns(ctx, statement.Table, statement.Lists)
		})
	case *sql.DropTable:
		return newChange("DROP TABLE", auth.Admin, func(ctx context.Context) error {
			return c.catalog.DropTable(ctx, statement.Name, statement.IfExists)
		})
	case *sql.DropColumn:
		return newChange("ALTER TABLE", auth.Admin, func(ctx context.Context) error { return c.dropColumn(ctx, statement) })
	case *sql.CreateView:
		return newChange("CREATE VIEW", auth.Write, func(ctx context.Context) error { return c.createView(ctx, request, statement) })
	case *sql.DropView:
		return newChange("DROP VIEW", auth.Admin, func(ctx context.Context) error {
			return c.catalog.DropView(ctx, statement.Name, statement.IfExists)
		})
	case *sql.Insert:
		insertion := new(state.Insertion)
		return &change{
			command: "INSERT 0 " + strconv.Itoa(len(statement.Rows)), requiredRole: auth.Write, insertion: insertion,
			apply: func(ctx context.Context) error { return c.insertRows(ctx, request, statement, insertion) },
		}
	}
	return nil
}

// executeChange is the only path of a change. It returns a final error only after the catalog has recorded it as the
// request's result, so that neither another attempt nor a command or a batch in flight can take effect afterwards.
func (c *Coordinator) executeChange(ctx context.Context, request *Request, planned *change) (*Result, error) {
	if err := request.Role.Require(planned.requiredRole); err != nil {
		return nil, err
	}
	if request.Snapshot != "" {
		return nil, newUnreadSnapshotError(request)
	}
	if err := c.checkLocalFaults(); err != nil {
		return nil, err
	}
	startTime := time.Now()
	ctx, request.entry = c.activity.Start(service.WithRequestID(ctx), request.User, request.SQL)
	err := panics.CallTask(func() error { return planned.apply(ctx) })
	err = request.entry.Finish(dispatch.Stats{}, err)

	result := &Result{Command: planned.command}
	settlementContext := service.ExtendAttempt(ctx, time.Since(startTime))
	if planned.insertion != nil {
		result.Batch, err = c.catalog.SettleInsertion(settlementContext, *planned.insertion, err)
	} else if err != nil {
		err = c.catalog.SettleChange(settlementContext, err)
	}
	if err != nil {
		return nil, err
	}
	result.Elapsed = time.Since(startTime)
	return result, nil
}

func newUnreadSnapshotError(request *Request) error {
	return errcode.New(errcode.InvalidInput, "snapshot %q is set, but only SELECT and EXPLAIN read a snapshot", request.Snapshot)
}

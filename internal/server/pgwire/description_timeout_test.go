package pgwire

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/query/sql"
)

// deadlineExecutor counts the calls of OpenCatalog, and those whose context has a deadline.
type deadlineExecutor struct {
	memoryExecutor
	callCount, deadlineCount atomic.Int64
}

func (e *deadlineExecutor) OpenCatalog(ctx context.Context, request Request, query *sql.Select) (sql.Catalog, func(), error) {
	e.callCount.Add(1)
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		e.deadlineCount.Add(1)
	}
	return e.memoryExecutor.OpenCatalog(ctx, request, query)
}

func TestDescribeHasTheStatementTimeout(t *testing.T) {
	executor := new(deadlineExecutor)
	server := startServer(t, Config{Authenticate: func(string) (Executor, error) { return executor, nil }})
	connection := server.connect(t, "").PgConn()
	require.NoError(t, connection.Exec(t.Context(), "SET statement_timeout = '10min'").Close())
	_, err := connection.Prepare(t.Context(), "", "SELECT count(*) FROM t WHERE url = $1", nil)
	require.NoError(t, err)
	require.Positive(t, executor.callCount.Load())
	require.Equal(t, executor.callCount.Load(), executor.deadlineCount.Load())
}

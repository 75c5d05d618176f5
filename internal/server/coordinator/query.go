package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog/service"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/dispatch"
	"github.com/shardstat/shardstat/internal/query/sql"
)

// boundQuery is a SELECT that is bound to a snapshot.
type boundQuery struct {
	*sql.Bound
	environment sql.Environment
	// view keeps the snapshot's data from expiring. It is nil if the query reads no table.
	view *service.View
}

// bindQuery takes or finds the snapshot of request. After success the caller must call release.
func (c *Coordinator) bindQuery(ctx context.Context, request *Request, statement *sql.Select) (*boundQuery, error) {
	snapshotID, err := c.catalog.ResolveSnapshot(ctx, request.Snapshot)
	if err != nil {
		return nil, err
	}
	query := &boundQuery{environment: sql.Environment{Now: c.catalog.GetTime(), Zone: request.Zone, Parameters: request.Parameters}}
	if tableName := statement.GetTableName(); tableName != "" {
		if query.view, err = c.catalog.AcquireView(ctx, tableName, snapshotID); err != nil {
			return nil, err
		}
		query.environment.Table, query.environment.Now = query.view.Table.Schema, time.UnixMicro(query.view.Snapshot.Time)
	} else if snapshotID != 0 {
		stored, err := c.catalog.GetSnapshot(ctx, snapshotID)
		if err != nil {
			return nil, err
		}
		query.environment.Now = time.UnixMicro(stored.Time)
	}
	query.Bound, err = sql.Bind(statement, query.environment)
	if err == nil && query.Query != nil {
		err = query.view.CheckWindow(query.Query.Window)
	}
	if err != nil {
		query.release()
		return nil, err
	}
	return query, nil
}

func (q *boundQuery) release() {
	if q.view != nil {
		q.view.Release()
	}
}

// newResult returns what is known before the query runs.
func (q *boundQuery) newResult() *Result {
	result := &Result{Command: "SELECT", Columns: q.Columns, Rows: q.Rows}
	if q.Query != nil {
		result.Snapshot, result.Window = q.view.Snapshot.ID, q.Query.Window
	}
	return result
}

func (c *Coordinator) runQuery(ctx context.Context, request *Request, query *boundQuery) (*Result, error) {
	result := query.newResult()
	if query.Query == nil {
		return result, nil
	}
	answer, err := c.dispatcher.Run(ctx, dispatch.Request{
		Query: query.Query, Manifest: query.view.Manifest, NoCache: request.NoCache, Method: request.Method,
		User: string(request.User.ID[:]), OnState: request.entry.SetState, ResultMemory: request.ResultMemory,
		RefreshManifest: func(ctx context.Context) (*snapshot.Manifest, error) {
			view, err := c.catalog.AcquireView(ctx, query.view.Table.Schema.Name, query.view.Snapshot.ID)
			if err != nil {
				return nil, err
			}
			defer view.Release()
			if view.Table.Schema.ID != query.Query.Table {
				return nil, errcode.New(errcode.NotFound, "table %q was dropped", view.Table.Schema.Name)
			}
			return view.Manifest, nil
		},
	})
	if err != nil {
		return nil, err
	}
	result.Rows, result.Stats = answer.Rows, answer.Stats
	return result, nil
}

func (c *Coordinator) executeSelect(ctx context.Context, request *Request, statement *sql.Select) (*Result, error) {
	query, err := c.bindQuery(ctx, request, statement)
	if err != nil {
		return nil, err
	}
	defer query.release()
	result, err := c.runQuery(ctx, request, query)
	if err == nil && result.Snapshot != 0 {
		result.Receipt = c.storeReceipt(request, result)
	}
	return result, err
}

func (c *Coordinator) executeExplain(ctx context.Context, request *Request, statement *sql.Explain) (*Result, error) {
	start := time.Now()
	query, err := c.bindQuery(ctx, request, statement.Select)
	if err != nil {
		return nil, err
	}
	defer query.release()
	result, lines := query.newResult(), sql.DescribePlan(query.Query, query.environment.Table)
	if statement.Analyze {
		if result, err = c.runQuery(ctx, request, query); err != nil {
			return nil, err
		}
		lines = append(lines, describeExecution(result, time.Since(start))...)
	}
	result.Command, result.Columns, result.Rows = "EXPLAIN", explainColumns, nil
	for _, line := range lines {
		result.Rows = append(result.Rows, newTextRow(line))
	}
	return result, nil
}

// describeExecution returns the lines that EXPLAIN ANALYZE adds to the plan.
func describeExecution(result *Result, elapsed time.Duration) []string {
	stats := &result.Stats
	lines := []string{fmt.Sprintf("Snapshot %d: records=%d raw_bytes=%d", result.Snapshot, stats.SnapshotRecords, stats.RawBytes)}
	for index, round := range stats.Rounds {
		candidates := "all"
		if round.Candidates > 0 {
			candidates = strconv.FormatUint(round.Candidates, 10)
		}
		lines = append(lines, fmt.Sprintf("Round %d: method=%s bound=%s candidates=%s bytes=%d time=%.3f ms slowest_node=%s hedges=%d",
			index+1, round.Method, cmp.Or(round.Bound, "none"), candidates, round.Bytes,
			toMilliseconds(round.Elapsed), cmp.Or(round.SlowestNode, "none"), round.Hedges))
	}
	return append(lines,
		fmt.Sprintf("Network: bytes=%d coordinator_bytes=%d max_node_bytes=%d",
			stats.NetworkBytes, stats.CoordinatorBytes, stats.MaxNodeBytes),
		fmt.Sprintf("Execution: rows=%d time=%.3f ms cached=%t", len(result.Rows), toMilliseconds(elapsed), stats.Cached))
}

package coordinator

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/catalog/service"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/dispatch"
	"github.com/shardstat/shardstat/internal/query/driver"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/sql"
)

// selectExecution is one SELECT on one snapshot, which all of its subqueries read.
type selectExecution struct {
	coordinator *Coordinator
	request     *Request
	environment sql.Environment
	system      *recordingSystem
	// view keeps the snapshot's data from expiring. It is nil if the query reads no table.
	view *service.View
	// includesRestorable is set if view is the result of IncludeRestorable or RestrictView.
	includesRestorable bool
	stats              statsCollector
}

// startSelect takes or finds the snapshot of request. After success the caller must call release.
func (c *Coordinator) startSelect(ctx context.Context, request *Request, statement *sql.Select) (*selectExecution, error) {
	snapshotID, err := c.catalog.ResolveSnapshot(ctx, request.Snapshot)
	if err != nil {
		return nil, err
	}
	var replayed *storedReceipt
	literalZone := request.LiteralZone
	if request.Receipt != "" {
		if replayed, err = c.readReceipt(ctx, request.Receipt); err != nil {
			return nil, err
		}
		if literalZone, err = replayed.loadLiteralZone(); err != nil {
			return nil, err
		}
		if len(request.Parameters) == 0 {
			request.Parameters = replayed.Parameters
		}
	}
	e := &selectExecution{coordinator: c, request: request, system: c.newSystem(ctx, request, replayed)}
	e.environment = sql.Environment{
		Now: c.catalog.GetTime(), Zone: request.Zone, LiteralZone: literalZone, Parameters: request.Parameters, RunSubquery: e.runPlan, System: e.system,
		PrefersColumns: replayed != nil,
	}
	if tableName := statement.GetTableName(); tableName != "" {
		if e.view, err = c.catalog.AcquireView(ctx, tableName, snapshotID); errcode.Get(err) == errcode.NotFound && snapshotID == 0 {
			return nil, statement.LocateTableError(err)
		} else if err != nil {
			return nil, err
		}
	} else if snapshotID != 0 {
		stored, err := c.catalog.GetSnapshot(ctx, snapshotID)
		if err != nil {
			return nil, err
		}
		e.environment.Now = time.UnixMicro(stored.Time)
	}
	if e.view != nil && len(request.loadIDs) > 0 {
		if e.view.View, err = c.catalog.RestrictView(e.view.View, request.loadIDs); err != nil {
			e.view.Release()
			return nil, err
		}
		e.includesRestorable = true
	}
	if e.view != nil {
		e.environment.Now = time.UnixMicro(e.view.Snapshot.Time)
		e.environment.Retention = getRetention(e.view)
		e.chooseColumns(ctx, statement, replayed)
	}
	return e, nil
}

// getRetention omits a cutoff that hides no record, because a query without a filter can be answered from summaries.
func getRetention(view *service.View) (retention sql.Retention) {
	if since := view.GetCompleteSince(); since != math.MinInt64 {
		retention.CompleteSince = &since
	}
	if cutoff := view.RetainedSince; cutoff != nil && slices.ContainsFunc(view.Manifest.Extents, func(extent *snapshot.Extent) bool { return extent.MinTime < *cutoff }) {
		retention.Cutoff = cutoff
	}
	return retention
}

func (e *selectExecution) release() {
	e.stats.cancelCollections()
	if e.view != nil {
		e.view.Release()
	}
}

// runPlan runs the statement's own plan or that of a subquery.
func (e *selectExecution) runPlan(ctx context.Context, query *plan.Query) ([][]value.Value, error) {
	if err := e.view.CheckWindow(query.Window); err != nil {
		return nil, err
	}
	answer, err := e.coordinator.dispatcher.FindAnswer(ctx, dispatch.Request{
		Query: query, Manifest: e.view.Manifest, NoCache: e.request.NoCache, Method: e.request.Method, RefreshManifest: e.refreshManifest,
		User: string(e.request.User.ID[:]), OnState: e.request.entry.SetState, ResultMemory: e.request.ResultMemory,
		Generation: e.coordinator.catalog.GetConsensusStatus().Generation,
	})
	if err != nil {
		return nil, err
	}
	e.stats.startCollection(ctx, answer)
	return answer.Rows, nil
}

func (e *selectExecution) refreshManifest(ctx context.Context) (*snapshot.Manifest, error) {
	table := e.view.Table.Schema
	view, err := e.coordinator.catalog.AcquireView(ctx, table.Name, e.view.Snapshot.ID)
	if err != nil {
		return nil, err
	}
	defer view.Release()
	if view.Table.Schema.ID != table.ID {
		return nil, errcode.New(errcode.NotFound, "table %q was dropped", table.Name)
	}
	if e.includesRestorable {
		return view.IncludeRestorable().Manifest, nil
	}
	return view.Manifest, nil
}

// bindStatement also computes the parts of statement that no worker runs, within the memory of the result.
func (e *selectExecution) bindStatement(ctx context.Context, statement *sql.Select) (*sql.Bound, error) {
	return sql.Bind(memory.WithReservation(ctx, e.request.ResultMemory), statement, e.environment)
}

// run binds and runs statement.
func (e *selectExecution) run(ctx context.Context, statement *sql.Select) (*sql.Bound, error) {
	bound, err := e.bindStatement(ctx, statement)
	if err == nil && bound.Query != nil {
		bound.Rows, err = e.runPlan(ctx, bound.Query)
	} else if err == nil {
		err = e.request.ResultMemory.Grow(ctx, driver.EstimateResultBytes(bound.Rows))
	}
	return bound, err
}

func (e *selectExecution) newResult(bound *sql.Bound) *Result {
	result := &Result{Command: "SELECT", Columns: bound.Columns, Rows: bound.Rows, Window: bound.GetWindow(), Stats: e.stats.waitForTotal()}
	if e.view != nil {
		result.Snapshot, result.RetainedSince = e.view.Snapshot.ID, e.view.RetainedSince
	}
	return result
}

func (c *Coordinator) executeSelect(ctx context.Context, request *Request, statement *sql.Select) (*Result, error) {
	execution, err := c.startSelect(ctx, request, statement)
	if err != nil {
		return nil, err
	}
	defer execution.release()
	bound, err := execution.run(ctx, statement)
	if err != nil {
		return nil, err
	}
	result := execution.newResult(bound)
	if result.Snapshot != 0 {
		result.Receipt, err = c.storeReceipt(ctx, execution, result)
	}
	return result, err
}

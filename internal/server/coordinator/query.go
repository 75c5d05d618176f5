package coordinator

import (
	"context"
	"crypto/sha256"
	"time"

	"github.com/shardstat/shardstat/internal/base/attachment"
	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/dispatch"
	"github.com/shardstat/shardstat/internal/query/driver"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/sql"
	"github.com/shardstat/shardstat/internal/server/auth"
)

// selectExecution is one SELECT on one snapshot, which all of its subqueries read.
type selectExecution struct {
	coordinator *Coordinator
	request     *Request
	environment sql.Environment
	system      *recordingSystem
	catalog     *snapshotCatalog
	// firstTable is nil unless the first name in the statement is that of a table.
	firstTable *queriedTable
	stats      statsCollector
}

// startSelect takes or finds the snapshot of request. After success the caller must call release.
func (c *Coordinator) startSelect(ctx context.Context, request *Request, statement *sql.Select) (*selectExecution, error) {
	snapshotID, err := c.catalog.ResolveSnapshot(ctx, request.Snapshot)
	if err != nil {
		return nil, err
	}
	var replayed *storedReceipt
	literalZone, restriction := request.LiteralZone, request.User.Restriction
	if request.Receipt != "" {
		if replayed, err = c.readReceipt(ctx, request.Receipt, restriction); err != nil {
			return nil, err
		} else if !restriction.IsRestricted() {
			restriction = replayed.Grants
		}
		if literalZone, err = replayed.loadLiteralZone(); err != nil {
			return nil, err
		}
		if len(request.Parameters) == 0 {
			request.Parameters = replayed.Parameters
		}
	}
	e := &selectExecution{
		coordinator: c, request: request, system: c.newSystem(ctx, request, replayed),
		catalog: &snapshotCatalog{service: c.catalog, restriction: restriction, current: c.getCurrentCatalog(request)},
	}
	e.environment = sql.Environment{
		Now: c.catalog.GetTime(), Zone: request.Zone, LiteralZone: literalZone, Parameters: request.Parameters, RunSubquery: e.runPlan, System: e.system,
		PrefersColumns: replayed != nil, Catalog: e.catalog,
	}
	if !request.NoCache {
		e.environment.Lookups = c.lookups
	}
	err = e.catalog.open(ctx, snapshotID, statement.GetTableName())
	if errcode.Get(err) == errcode.NotFound && snapshotID == 0 {
		return nil, statement.LocateTableError(err)
	} else if err != nil {
		return nil, err
	}
	if e.catalog.snapshot.ID != 0 {
		e.environment.Now = time.UnixMicro(e.catalog.snapshot.Time)
	}
	if len(e.catalog.tables) > 0 {
		e.firstTable = e.catalog.tables[0]
		e.chooseColumns(ctx, statement, replayed)
	}
	if err := e.restrictToLoads(); err != nil {
		e.release()
		return nil, err
	}
	return e, nil
}

// restrictToLoads applies Request.loadIDs to the first table.
func (e *selectExecution) restrictToLoads() error {
	if len(e.request.loadIDs) == 0 || e.catalog.isEmpty() {
		return nil
	} else if e.firstTable == nil {
		return errcode.New(errcode.Unsupported, "an export of some loads is not supported for a view: name the table")
	}
	view, err := e.coordinator.catalog.RestrictView(e.firstTable.view.View, e.request.loadIDs)
	if err == nil {
		e.firstTable.includesRestorable = true
		e.firstTable.setView(view)
	}
	return err
}

func (e *selectExecution) release() {
	e.stats.cancelCollections()
	e.catalog.release()
}

// runPlan runs the statement's own plan or that of a subquery.
func (e *selectExecution) runPlan(ctx context.Context, query *plan.Query) (_ [][]value.Value, err error) {
	defer func() { err = e.request.User.Restriction.RedactError(err) }()
	ctx, resume := cpu.Suspend(ctx)
	defer resume()
	table := e.catalog.getTable(query.Table)
	if err := table.view.CheckWindow(query.Window); err != nil {
		return nil, err
	}
	e.stats.collectFailedPlan(ctx)
	timeColumn, _ := table.Schema.FindTimeColumn()
	answer, err := e.coordinator.dispatcher.FindAnswer(attachment.WithList(ctx, query.Attachments), dispatch.Request{
		Query: query, Manifest: table.replicas.GetLatest(), NoCache: e.request.NoCache, Method: e.request.Method, IsProfiled: e.request.IsProfiled,
		RefreshManifest: table.replicas.Refresh,
		User:            string(e.request.User.ID[:]), OnState: e.request.entry.SetState, ResultMemory: e.request.ResultMemory,
		Generation: e.coordinator.catalog.GetConsensusStatus().Generation, TimeColumn: timeColumn.ID, CachePartition: getCachePartition(e.request.User),
	})
	if err != nil {
		e.stats.failedPlan = answer
		return nil, err
	}
	e.stats.startCollection(ctx, answer)
	return answer.Rows, nil
}

// getCachePartition lets only the tokens with equal restrictions share cached results.
func getCachePartition(user auth.User) []byte {
	if !user.Restriction.IsRestricted() {
		return nil
	}
	digest := sha256.Sum256(wire.Marshal(user.Restriction))
	return digest[:]
}

// bindStatement also computes the parts of statement that no worker runs, within the memory of the result.
func (e *selectExecution) bindStatement(ctx context.Context, statement *sql.Select) (*sql.Bound, error) {
	var bound *sql.Bound
	err := e.coordinator.cores.compute(memory.WithReservation(ctx, e.request.ResultMemory), e.request.User, func(ctx context.Context) (err error) {
		bound, err = sql.Bind(ctx, statement, e.environment)
		return err
	})
	if err == nil {
		e.stats.collectFailedPlan(ctx)
	}
	return bound, err
}

// run binds and runs statement.
func (e *selectExecution) run(ctx context.Context, statement *sql.Select) (*sql.Bound, error) {
	bound, err := e.bindStatement(ctx, statement)
	if err == nil && bound.Query != nil {
		bound.Rows, err = e.runPlan(ctx, bound.Query)
		err = bound.WrapError(err)
	} else if err == nil {
		err = e.request.ResultMemory.Grow(ctx, driver.EstimateResultBytes(bound.Rows))
	}
	if err == nil {
		err = e.request.ResultMemory.Grow(ctx, estimateExpansionBytes(bound.Columns, bound.Rows))
	}
	return bound, err
}

func (e *selectExecution) newResult(bound *sql.Bound) *Result {
	result := &Result{Command: "SELECT", Columns: bound.Columns, Rows: bound.Rows, Window: bound.GetWindow(), Stats: e.stats.waitForTotal()}
	if !e.catalog.isEmpty() {
		result.Snapshot, result.RetainedSince = e.catalog.snapshot.ID, e.catalog.getRetainedSince()
	}
	return result
}

func (c *Coordinator) executeSelect(ctx context.Context, request *Request, statement *sql.Select) (*Result, error) {
	if statement.GetTableName() != "" {
		if err := c.dispatcher.CheckCapacity(string(request.User.ID[:])); err != nil {
			return nil, err
		}
	}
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
	if result.Snapshot != 0 && !request.User.SkipsReceipts {
		result.Receipt, err = c.storeReceipt(ctx, execution, result)
	}
	return result, err
}

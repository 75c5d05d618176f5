package coordinator

import (
	"context"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/tablefile"
	"github.com/shardstat/shardstat/internal/query/dispatch"
	"github.com/shardstat/shardstat/internal/query/driver"
	"github.com/shardstat/shardstat/internal/query/sql"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/server/exporter"
)

// newProbeRelay returns the handler of exporter.RelayProbeProcedure.
func newProbeRelay(transport rpc.Transport) func(context.Context, *dispatch.RelayedProbe) (*driver.PingPeersReply, error) {
	return func(ctx context.Context, probe *dispatch.RelayedProbe) (*driver.PingPeersReply, error) {
		reply, err := driver.PingPeers.Call(ctx, transport, probe.Source, &probe.Request)
		if err != nil { // With the code of err, the caller would look for another leader.
			return nil, errcode.New(errcode.ShardUnavailable, "worker %s did not answer a probe: %s", probe.Source.Name, err.Error())
		}
		return reply, nil
	}
}

// bindExport serves exporter.BindProcedure. It runs the statement's subqueries, but not its own plan.
func (c *Coordinator) bindExport(ctx context.Context, statement *exporter.Statement) (binding *exporter.Binding, err error) {
	ctx, cancel := context.WithTimeout(ctx, statement.Timeout)
	defer cancel()
	sqlMemory, resultMemory := c.memory.NewReservation(memory.SQL, "the SQL text"), c.memory.NewReservation(memory.Query, "the export's subqueries")
	defer sqlMemory.Release()
	defer resultMemory.Release()
	if err := sqlMemory.Grow(ctx, sql.EstimateMemory(len(statement.SQL))); err != nil {
		return nil, err
	}
	parsed, err := sql.Parse(statement.SQL)
	if err != nil {
		return nil, err
	}
	query, isQuery := parsed.(*sql.Select)
	if !isQuery {
		return nil, errcode.New(errcode.InvalidInput, "only a SELECT can be exported")
	}
	request := &Request{Statement: query, SQL: statement.SQL, Snapshot: statement.Snapshot, User: statement.User, ResultMemory: resultMemory, loadIDs: statement.LoadIDs}
	if request.Zone, err = calendar.LoadIANAZone(statement.TimeZone); err != nil {
		return nil, err
	}
	ctx, request.entry = c.activity.Start(ctx, request.User, request.SQL)
	execution, err := c.startSelect(ctx, request, query)
	if err != nil {
		return nil, request.entry.Finish(dispatch.Stats{}, err)
	}
	defer execution.release()
	binding = &exporter.Binding{Generation: c.catalog.GetConsensusStatus().Generation}
	if view := execution.view; view != nil {
		timeColumn, _ := view.Table.Schema.FindTimeColumn()
		binding.Table, binding.TimeColumn, binding.RetainedSince = view.Table.Schema.ID, timeColumn.ID, view.RetainedSince
		binding.Manifest, binding.Roster = view.Manifest, c.catalog.GetRoster()
	}
	if !statement.NeedsOnlyReplicas {
		err = execution.bindExportedQuery(ctx, query, binding)
	}
	if err == nil && execution.view != nil {
		c.catalog.RenewExportLease(statement.LeaseID, execution.view.Snapshot.ID) // It overlaps the view's own lease.
	}
	return binding, request.entry.Finish(execution.stats.waitForTotal(), err)
}

func (e *selectExecution) bindExportedQuery(ctx context.Context, query *sql.Select, binding *exporter.Binding) (err error) {
	defer panics.Recover(&err) // The caller still has to finish the statement's activity entry.
	e.environment.IsExport = true
	bound, err := e.bindStatement(ctx, query)
	if err != nil {
		return err
	}
	for _, column := range bound.Columns {
		binding.Columns = append(binding.Columns, tablefile.Column{Name: column.Name, Type: column.Type})
	}
	if binding.Query, binding.Rows, binding.GroupPaging = bound.Query, bound.Rows, bound.GroupPaging; bound.Query == nil {
		return nil
	}
	return e.view.CheckWindow(bound.Query.Window)
}

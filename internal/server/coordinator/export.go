package coordinator

import (
	"context"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/schema"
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
	exported := execution.firstTable
	if statement.NeedsOnlyReplicas && statement.TableName != "" {
		if _, _, err = execution.catalog.FindRelation(ctx, statement.TableName); err == nil {
			exported = execution.catalog.findTable(func(table *schema.Table) bool { return table.Name == statement.TableName })
		}
	} else if !statement.NeedsOnlyReplicas {
		if err = execution.bindExportedQuery(ctx, query, binding); binding.Query != nil {
			exported = execution.catalog.getTable(binding.Query.Table)
			binding.OmitCachedContents(statement)
		} else if len(execution.catalog.tables) > 0 {
			exported = execution.catalog.tables[0]
		}
	}
	if err == nil && exported != nil {
		timeColumn, _ := exported.Schema.FindTimeColumn()
		binding.Table, binding.TableName, binding.TimeColumn = exported.Schema.ID, exported.Schema.Name, timeColumn.ID
		binding.Manifest, binding.Roster, binding.RetainedSince = exported.view.Manifest, c.catalog.GetRoster(), execution.catalog.getRetainedSince()
		c.catalog.RenewExportLease(statement.LeaseID, execution.catalog.snapshot.ID) // It overlaps the view's own lease.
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
	binding.Attachments = bound.Query.Attachments
	return e.catalog.getTable(bound.Query.Table).view.CheckWindow(bound.Query.Window)
}

package httpapi

import (
	"context"
	"slices"
	"time"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/server/auth"
)

// catalogTimeout limits a request that only reads or changes the catalog.
const catalogTimeout = 10 * time.Second

// tableReader is the part of the catalog that every node serves. Its reads are linearizable.
type tableReader interface {
	ListTables(ctx context.Context) ([]*catalog.Table, error)
	loadCatalog
}

// addCatalogEndpoint adds an endpoint that runs within catalogTimeout.
func (r *router) addCatalogEndpoint(pattern string, required auth.Role, serve func(context.Context, *request) (any, error)) {
	r.addEndpoint(pattern, required, func(incoming *request) (any, error) {
		ctx, cancel := context.WithTimeout(incoming.Context(), catalogTimeout)
		defer cancel()
		return serve(ctx, incoming)
	})
}

// listViews returns the views that restriction allows. A worker's reader has none.
func listViews(ctx context.Context, reader tableReader, restriction auth.Restriction) (allowed []client.View, _ error) {
	viewReader, hasViews := reader.(interface {
		ListSQLViews(context.Context) ([]*schema.View, error)
	})
	if !hasViews {
		return nil, nil
	}
	views, err := viewReader.ListSQLViews(ctx)
	for _, view := range views {
		if restriction.CheckTable(view.Describe()) == nil {
			allowed = append(allowed, client.View{Name: view.Name, Columns: convertAll(view.Columns, convertColumn)})
		}
	}
	return allowed, err
}

func addTableRoutes(r *router, reader tableReader, fetchTable func(ctx context.Context, name string) (*catalog.Table, error)) {
	r.addCatalogEndpoint("GET /v1/tables", auth.Read, func(ctx context.Context, incoming *request) (any, error) {
		tables, err := reader.ListTables(ctx)
		if err != nil {
			return nil, err
		}
		views, err := listViews(ctx, reader, incoming.user.Restriction)
		tables = slices.DeleteFunc(slices.Clone(tables), func(table *catalog.Table) bool { return incoming.user.Restriction.CheckTable(table.Schema) != nil })
		return client.TableList{Tables: convertAll(tables, convertTable), Views: views}, err
	})
	r.addCatalogEndpoint("GET /v1/tables/{table}", auth.Read, func(ctx context.Context, incoming *request) (any, error) {
		table, err := fetchTable(ctx, incoming.PathValue("table"))
		if err != nil {
			return nil, err
		}
		converted := convertTable(table)
		if !incoming.user.Restriction.IsRestricted() { // Only a loader needs it, and it describes the cluster and not the table.
			converted.Epoch, converted.Restores = uint64(table.Epoch), convertAll(table.Restores, convertRestoreTimes)
		}
		return converted, incoming.user.Restriction.CheckTable(table.Schema)
	})
	addLoadRoutes(r, reader)
}

// convertAll never returns nil, which JSON would encode as null.
func convertAll[From, To any](elements []From, convert func(From) To) []To {
	converted := make([]To, len(elements))
	for index, element := range elements {
		converted[index] = convert(element)
	}
	return converted
}

func convertTable(table *catalog.Table) client.Table {
	converted := client.Table{ID: uint32(table.Schema.ID), Name: table.Schema.Name, RetentionSeconds: int64(table.Retention / time.Second)}
	converted.Replicas = table.GetReplicaCount()
	converted.RetainedSince, converted.Definition = convertOptionalTime(table.RetainedSince), table.Schema.ComputeClientDigest().String()
	converted.Columns = convertAll(table.Schema.Columns, convertColumn)
	return converted
}

func convertRestoreTimes(times catalog.RestoreTimes) client.RestoreTimes {
	return client.RestoreTimes{BackupTime: time.UnixMicro(times.BackupTime).UTC(), Time: time.UnixMicro(times.Time).UTC()}
}

func convertColumn(column schema.Column) client.Column {
	return client.Column{
		Name: column.Name, Type: column.Type.String(), ID: uint16(column.ID), MaxLength: column.MaxLength, GeneratedAs: column.GeneratedAs,
		Precision: column.Precision, Scale: column.Scale,
	}
}

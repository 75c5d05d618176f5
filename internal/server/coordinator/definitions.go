package coordinator

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/catalog/state"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/query/sql"
)

// newEnvironment returns the environment of a statement that reads no record.
func (c *Coordinator) newEnvironment(ctx context.Context, request *Request) sql.Environment {
	return sql.Environment{
		Catalog: c.getCurrentCatalog(request), Now: c.catalog.GetTime(), Zone: request.Zone, LiteralZone: request.LiteralZone,
		Parameters: request.Parameters, System: c.newSystem(ctx, request, nil),
	}
}

func (c *Coordinator) createTable(ctx context.Context, request *Request, statement *sql.CreateTable) error {
	for _, column := range statement.Columns {
		if err := sql.CheckGenerationLiterals(&schema.Table{Columns: statement.Columns}, column, request.Zone, c.catalog.GetTime()); err != nil {
			return err
		}
	}
	_, err := c.catalog.CreateTableWithOptions(ctx, &state.CreateTable{
		Name: statement.Name, Columns: statement.Columns, Layout: statement.Layout, IfNotExists: statement.IfNotExists, ReplicaCount: statement.ReplicaCount,
	})
	return err
}

func (c *Coordinator) createView(ctx context.Context, request *Request, statement *sql.CreateView) error {
	view, err := sql.DefineView(memory.WithReservation(ctx, request.ResultMemory), statement, c.newEnvironment(ctx, request))
	if err != nil {
		return err
	}
	return c.catalog.CreateView(ctx, view)
}

func (c *Coordinator) dropColumn(ctx context.Context, statement *sql.DropColumn) error {
	table, err := c.catalog.GetTable(ctx, statement.Table)
	if err != nil {
		return err
	}
	dropped, exists := table.Schema.FindColumn(statement.Column)
	for _, column := range table.Schema.Columns {
		if !exists || column.GeneratedAs == "" {
			continue
		}
		// An expression that an earlier release accepted may be invalid now. No query computes it, so it needs no column.
		_, err := sql.BindGeneration(table.Schema, column)
		reduced := *table.Schema
		reduced.Columns = slices.DeleteFunc(slices.Clone(reduced.Columns), func(other schema.Column) bool { return other == dropped })
		if _, reducedErr := sql.BindGeneration(&reduced, column); err == nil && reducedErr != nil {
			return errcode.New(errcode.Conflict, "cannot drop column %q of table %q: the generated column %q depends on it; drop that column first",
				dropped.Name, table.Schema.Name, column.Name)
		}
	}
	return c.catalog.DropColumn(ctx, table.Schema, statement.Column, statement.IfExists)
}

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
		if err := c.checkGeneration(ctx, request, &schema.Table{Columns: statement.Columns}, column); err != nil {
			return err
		}
	}
	_, err := c.catalog.CreateTableWithOptions(ctx, &state.CreateTable{
		Name: statement.Name, Columns: statement.Columns, Layout: statement.Layout, IfNotExists: statement.IfNotExists, ReplicaCount: statement.ReplicaCount,
	})
	return err
}

// checkGeneration returns an error if column is generated, and table cannot have it.
func (c *Coordinator) checkGeneration(ctx context.Context, request *Request, table *schema.Table, column schema.Column) error {
	if column.GeneratedAs == "" {
		return nil
	}
	return c.cores.compute(memory.WithReservation(ctx, request.ResultMemory), request.User, func(ctx context.Context) error {
		if err := sql.CheckGeneration(ctx, table, column); err != nil {
			return err
		}
		return sql.CheckGenerationLiterals(ctx, table, column, request.Zone, c.catalog.GetTime())
	})
}

func (c *Coordinator) createView(ctx context.Context, request *Request, statement *sql.CreateView) error {
	var view *schema.View
	environment := c.newEnvironment(ctx, request)
	err := c.cores.compute(memory.WithReservation(ctx, request.ResultMemory), request.User, func(ctx context.Context) (err error) {
		view, err = sql.DefineView(ctx, statement, environment)
		return err
	})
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
		_, err := sql.BindGeneration(ctx, table.Schema, column)
		reduced := *table.Schema
		reduced.Columns = slices.DeleteFunc(slices.Clone(reduced.Columns), func(other schema.Column) bool { return other == dropped })
		_, reducedErr := sql.BindGeneration(ctx, &reduced, column)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if err == nil && reducedErr != nil {
			return errcode.New(errcode.Conflict, "cannot drop column %q of table %q: the generated column %q depends on it; drop that column first",
				dropped.Name, table.Schema.Name, column.Name)
		}
	}
	return c.catalog.DropColumn(ctx, table.Schema, statement.Column, statement.IfExists)
}

package coordinator

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog/service"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/query/sql"
)

func (c *Coordinator) addColumn(ctx context.Context, request *Request, statement *sql.AddColumn) error {
	if statement.Column.GeneratedAs == "" {
		_, err := c.catalog.AddColumn(ctx, statement.Table, statement.Column, statement.IfNotExists)
		return err
	}
	startTime := time.Now()
	table, check, err := c.checkGeneratedColumn(ctx, request, statement)
	if err == nil {
		ctx = service.ExtendAttempt(ctx, time.Since(startTime))
		err = c.catalog.AddCheckedColumn(ctx, table, statement.Column, check, statement.IfNotExists)
	}
	if err != nil && check != 0 {
		_ = c.catalog.EndColumnCheck(table.ID, check) // The leader ends a check that remains.
	}
	return err
}

// checkGeneratedColumn returns the table for which the column is valid. With an error too, it returns any check that it has begun.
func (c *Coordinator) checkGeneratedColumn(ctx context.Context, request *Request, statement *sql.AddColumn) (*schema.Table, schema.ColumnCheckID, error) {
	table, err := c.catalog.GetTable(ctx, statement.Table)
	if err != nil {
		return nil, 0, err
	}
	if err := c.checkGeneration(ctx, request, table.Schema, statement.Column); err != nil {
		return nil, 0, err
	}
	if _, exists := table.Schema.FindColumn(statement.Column.Name); exists {
		return table.Schema, 0, nil
	}
	check, err := c.catalog.BeginColumnCheck(ctx, table.Schema.ID, statement.Column)
	if err != nil {
		return nil, 0, err
	}
	if err = c.evaluateOnStoredRecords(ctx, request, statement); err != nil {
		err = fmt.Errorf("compute generated column %q for the stored records: %w", statement.Column.Name, err)
	}
	return table.Schema, check, err
}

// evaluateOnStoredRecords fails if the column's expression does for a record. Otherwise SELECT * would fail until the column is dropped.
func (c *Coordinator) evaluateOnStoredRecords(ctx context.Context, request *Request, statement *sql.AddColumn) error {
	column := statement.Column
	text := fmt.Sprintf("SELECT count(CAST((%s\n) AS %s)) FROM public.%s", column.GeneratedAs, column.Type, quoteName(statement.Table))
	parsed, err := sql.Parse(text)
	if err != nil {
		return err
	}
	execution, err := c.startSelect(ctx, request, parsed.(*sql.Select))
	if err != nil {
		return err
	}
	defer execution.release()
	table := execution.firstTable
	if table == nil {
		return errcode.New(errcode.Conflict, "table %q was replaced by a view", statement.Table)
	}
	table.setView(table.view.IncludeRestorable())
	// The count is discarded, so it may cover a partly expired period. A plain condition replaces the rules of retention.
	table.Retention, table.includesRestorable = sql.Retention{}, true
	if timeColumn, hasTime := table.Schema.FindTimeColumn(); hasTime && table.view.RetainedSince != nil {
		cutoff := time.UnixMicro(*table.view.RetainedSince).UTC().Format(time.RFC3339Nano)
		if parsed, err = sql.Parse(fmt.Sprintf("%s WHERE %s >= '%s' OR %[2]s IS NULL", text, quoteName(timeColumn.Name), cutoff)); err != nil {
			return err
		}
	}
	_, err = execution.run(ctx, parsed.(*sql.Select))
	return err
}

func quoteName(name string) string { return `"` + strings.ReplaceAll(name, `"`, `""`) + `"` }

package postgres

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/plan/plantest"
	"github.com/shardstat/shardstat/internal/query/sql"
)

// referenceTable runs plans with package plantest, which other packages' tests rely on. It uses every
// permission that a plan gives, such as omitting groups, so it also finds planner errors that a cluster may hide.
type referenceTable struct {
	schema  *schema.Table
	records [][]value.Value
	types   *pgtype.Map
}

// newReferenceTable returns an empty table in which no generated column is stored.
func newReferenceTable(t *testing.T) *referenceTable {
	created, err := sql.Parse(createTable)
	require.NoError(t, err)
	added, err := sql.Parse(addGeneratedColumn)
	require.NoError(t, err)
	table := &schema.Table{ID: 1, Name: "requests", Columns: append(slices.Clone(created.(*sql.CreateTable).Columns), added.(*sql.AddColumn).Column)}
	for index := range table.Columns {
		table.Columns[index].ID, table.Columns[index].HasOlderRecords = schema.ColumnID(index+1), table.Columns[index].GeneratedAs != ""
	}
	return &referenceTable{schema: table, types: pgtype.NewMap()}
}

func (r *referenceTable) addRecords(t *testing.T, records []record) {
	var builder expression.Builder
	for _, texts := range records {
		cells := make([]value.Value, len(r.schema.Columns))
		for index, column := range r.schema.Columns {
			if text := texts[column.Name]; text != nil {
				cells[index] = builder.Cast(expression.NewConstant(expression.Unknown, value.NewText(*text)), column.Type).Constant
			}
		}
		r.records = append(r.records, cells)
	}
	require.NoError(t, builder.Err)
}

// runAsText returns the same lines as the function of that name does for a connection.
func (r *referenceTable) runAsText(ctx context.Context, zoneName, text string) ([]string, error) {
	statement, err := sql.Parse(text)
	if err != nil {
		return nil, err
	}
	zone, _ := calendar.LoadZone(zoneName) // The generator draws only valid zones.
	evaluate := func(_ context.Context, query *plan.Query) ([][]value.Value, error) {
		return plantest.Evaluate(query, r.records)
	}
	query, environment := statement.(*sql.Select), sql.Environment{Now: time.Now(), Zone: zone, RunSubquery: evaluate}
	if query.GetTableName() == r.schema.Name {
		environment.Table = r.schema
	}
	bound, err := sql.Bind(ctx, query, environment)
	if err == nil && bound.Query != nil {
		bound.Rows, err = evaluate(ctx, bound.Query)
	}
	if err != nil {
		return nil, err
	}
	lines := []string{""}
	for _, column := range bound.Columns {
		known, _ := r.types.TypeForName(column.Type.GetCatalogName())
		lines[0] += fmt.Sprintf(" %s:%d", column.Name, known.OID)
	}
	for _, row := range bound.Rows {
		cells := make([][]byte, len(row))
		for index, cell := range row {
			if cell.Valid {
				cells[index] = []byte(bound.Columns[index].Type.FormatInZone(cell.Key, zone.GetLocation()))
			}
		}
		lines = append(lines, formatRow(cells))
	}
	return lines, nil
}

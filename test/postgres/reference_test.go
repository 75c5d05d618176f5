package postgres

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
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
	// lookups are the other tables, and views the views, by name.
	lookups map[string]*referenceTable
	views   map[string]*schema.View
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
	return &referenceTable{schema: table, types: pgtype.NewMap(), lookups: map[string]*referenceTable{}, views: map[string]*schema.View{}}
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

// FindRelation implements sql.Catalog. It states no sizes, so the first side of a join probes the second, whereas a cluster may swap them.
func (r *referenceTable) FindRelation(_ context.Context, name string) (*sql.Table, *schema.View, error) {
	switch {
	case name == r.schema.Name:
		return &sql.Table{Schema: r.schema}, nil, nil
	case r.lookups[name] != nil:
		return &sql.Table{Schema: r.lookups[name].schema}, nil, nil
	case r.views[name] != nil:
		return nil, r.views[name], nil
	}
	return nil, nil, errcode.New(errcode.NotFound, "table %q does not exist", name)
}

// execute runs CREATE TABLE, INSERT or CREATE VIEW.
func (r *referenceTable) execute(t *testing.T, text string) {
	parsed, err := sql.Parse(text)
	require.NoError(t, err, text)
	switch statement := parsed.(type) {
	case *sql.CreateTable:
		r.lookups[statement.Name] = &referenceTable{schema: &schema.Table{ID: schema.TableID(len(r.lookups) + 2), Name: statement.Name, Columns: statement.Columns}}
	case *sql.CreateView:
		r.views[statement.Name], err = sql.DefineView(t.Context(), statement, sql.Environment{Catalog: r})
	case *sql.Insert:
		lookup := r.lookups[statement.Table]
		inserted, err := sql.BindInsert(t.Context(), statement, lookup.schema, sql.Environment{})
		require.NoError(t, err, text)
		for row := range inserted.RowCount {
			cells := make([]value.Value, len(inserted.Vectors))
			for index, vector := range inserted.Vectors {
				switch {
				case slices.Contains(vector.NullRows, uint32(row)):
				case vector.Type == value.Text:
					cells[index] = value.NewText(string(vector.GetText(row)))
				default:
					cells[index] = value.NewInt(vector.Numbers[row])
				}
			}
			lookup.records = append(lookup.records, cells)
		}
	}
	require.NoError(t, err, text)
}

// runAsText returns the same lines as the function of that name does for a connection.
func (r *referenceTable) runAsText(ctx context.Context, zoneName, text string) ([]string, error) {
	statement, err := sql.Parse(text)
	if err != nil {
		return nil, err
	}
	zone, _ := calendar.LoadZone(zoneName) // The generator draws only valid zones.
	evaluate := func(_ context.Context, query *plan.Query) ([][]value.Value, error) {
		for _, lookup := range r.lookups {
			if lookup.schema.ID == query.Table {
				return plantest.Evaluate(query, lookup.records)
			}
		}
		return plantest.Evaluate(query, r.records)
	}
	bound, err := sql.Bind(ctx, statement.(*sql.Select), sql.Environment{Catalog: r, Now: time.Now(), Zone: zone, RunSubquery: evaluate})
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

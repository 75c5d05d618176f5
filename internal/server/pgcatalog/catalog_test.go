package pgcatalog

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/sql"
)

func TestSystemRelationReservesTheRowsThatAQueryKeeps(t *testing.T) {
	const tableCount, columnCount = 100, 100
	var tables []*schema.Table
	for tableIndex := range tableCount {
		table := &schema.Table{Name: fmt.Sprint("t", tableIndex)}
		for columnIndex := range columnCount {
			table.Columns = append(table.Columns, schema.Column{Name: fmt.Sprint("c", columnIndex), Type: value.Bigint})
		}
		tables = append(tables, table)
	}
	countColumns := func(condition string, expected int64) (reservedBytes int64) {
		statement, err := sql.Parse("SELECT count(*) FROM information_schema.columns WHERE " + condition)
		require.NoError(t, err)
		reservation := memory.NewBudget(256<<20).NewReservation(memory.Query, "the result")
		ctx := memory.WithReservation(t.Context(), reservation)
		system := New(ctx, func(context.Context) ([]*schema.Table, error) { return tables, nil }, nil, nil)
		bound, err := sql.Bind(ctx, statement.(*sql.Select), sql.Environment{System: system})
		require.NoError(t, err)
		require.Equal(t, [][]value.Value{{value.NewInt(expected)}}, bound.Rows)
		return reservation.GetBytes()
	}
	allBytes := countColumns("table_name LIKE 't%'", tableCount*columnCount)
	require.Greater(t, allBytes, int64(100*tableCount*columnCount))
	require.Less(t, countColumns("table_name = 't99'", columnCount), allBytes/50)
}

func TestRowLimitAppliesToTheResultOfASystemRelation(t *testing.T) {
	const tableCount, columnCount = 101, 1000
	columns := slices.Repeat([]schema.Column{{Name: "bytes", Type: value.Bigint}}, columnCount)
	tables := slices.Repeat([]*schema.Table{{Name: "requests", Columns: columns}}, tableCount)
	runQuery := func(text string) ([][]value.Value, error) {
		statement, err := sql.Parse(text)
		require.NoError(t, err)
		system := New(t.Context(), func(context.Context) ([]*schema.Table, error) { return tables, nil }, nil, nil)
		bound, err := sql.Bind(t.Context(), statement.(*sql.Select), sql.Environment{System: system})
		if err != nil {
			return nil, err
		}
		return bound.Rows, nil
	}
	rows, err := runQuery("SELECT count(*) FROM information_schema.columns")
	require.NoError(t, err)
	require.Equal(t, [][]value.Value{{value.NewInt(tableCount * columnCount)}}, rows)
	_, err = runQuery("SELECT column_name FROM information_schema.columns")
	require.ErrorContains(t, err, "the limits are 100000 rows")
}

// pgJDBC uses this comparison for each type that it has no built-in entry for.
func TestQualifiedInputFunctionIdentifiesArrayTypes(t *testing.T) {
	statement, err := sql.Parse("SELECT typname FROM pg_type WHERE typinput = 'pg_catalog.array_in'::regproc AND typname ~ 'inet|interval' ORDER BY 1")
	require.NoError(t, err)
	system := New(t.Context(), func(context.Context) ([]*schema.Table, error) { return nil, nil }, nil, nil)
	bound, err := sql.Bind(t.Context(), statement.(*sql.Select), sql.Environment{System: system})
	require.NoError(t, err)
	require.Equal(t, [][]value.Value{{value.NewText("_inet")}, {value.NewText("_interval")}}, bound.Rows)
}

package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// newGeneratingTable returns a table with the columns url and part, of which the second is generated.
func newGeneratingTable(t *testing.T, generation string) *schema.Table {
	created, err := Parse("CREATE TABLE t (url text, part text GENERATED ALWAYS AS (" + generation + ") STORED)")
	require.NoError(t, err)
	return &schema.Table{Name: "t", Columns: created.(*CreateTable).Columns}
}

// PostgreSQL rejects these patterns, but earlier releases accepted them in generated columns.
func TestStoredPerlPatternsKeepWorking(t *testing.T) {
	for _, pattern := range []string{`[\w-.]+`, `\x{61}.{1,300}`, `[[:^space:]]{3}$`, `^*a-b`, `[a-c-e]+`, `a{1|a-b`} {
		table := newGeneratingTable(t, "substring(url FROM '"+pattern+"')")
		generation, err := BindGeneration(t.Context(), table, table.Columns[1])
		require.NoError(t, err)
		program, err := expression.Compile(generation)
		require.NoError(t, err)
		part, err := program.EvaluateRow([]value.Value{value.NewText("/a-b")})
		require.NoError(t, err)
		require.Equal(t, value.NewText("a-b"), part, pattern)
	}
}

func TestInvalidExpressionOfAnEarlierReleaseFailsOnlyTheQueriesOfItsColumn(t *testing.T) {
	table := newGeneratingTable(t, "url")
	table.Columns[1].GeneratedAs, table.Columns[1].HasOlderRecords = "substring(url, '1', '2')", true
	for text, readsColumn := range map[string]bool{
		"SELECT mode(url) FROM t WHERE url || 'a' <> ''": false,
		"SELECT * FROM t":                                    true,
		"SELECT mode(part || 'a') FROM t":                    true,
		"SELECT count(*) FROM t WHERE part = 'a'":            true,
		"SELECT count(*) FILTER (WHERE part IS NULL) FROM t": true,
		"SELECT count(part) FROM t GROUP BY url":             true,
	} {
		statement, err := Parse(text)
		require.NoError(t, err)
		if _, err = Bind(t.Context(), statement.(*Select), Environment{Table: table}); readsColumn {
			require.ErrorContains(t, err, "add a column with a valid one", text)
		} else {
			require.NoError(t, err, text)
		}
	}
}

func TestMigratedColumnBreaksTiesAtItsPosition(t *testing.T) {
	table := newGeneratingTable(t, "upper(url)")
	table.Columns = append(table.Columns, schema.Column{ID: 3, Name: "bytes", Type: value.Bigint})
	table.Columns[0].ID, table.Columns[1].ID, table.Columns[1].HasOlderRecords = 1, 4, true
	for text, expectedTypes := range map[string][]value.Type{
		"SELECT * FROM t LIMIT 1":           {value.Text, value.Text, value.Bigint},
		"SELECT bytes, part FROM t LIMIT 1": {value.Text, value.Bigint},
	} {
		statement, err := Parse(text)
		require.NoError(t, err)
		bound, err := Bind(t.Context(), statement.(*Select), Environment{Table: table})
		require.NoError(t, err)
		require.Equal(t, expectedTypes, mapSlice(bound.Query.Records.Columns, func(column plan.Column) value.Type { return column.Type }), text)
	}
}

// Release 0.2.0 stored other values for these expressions.
func TestMigratedColumnUsesTheCorrectedFunctions(t *testing.T) {
	evaluate := func(text, url string) (value.Value, error) {
		table := newGeneratingTable(t, text)
		generation, err := BindGeneration(t.Context(), table, table.Columns[1])
		require.NoError(t, err)
		program, err := expression.Compile(generation)
		require.NoError(t, err)
		return program.EvaluateRow([]value.Value{value.NewText(url)})
	}
	for text, expected := range map[string]string{
		"(ARRAY['01', length(url)]::text[])[1]":                                    "01",
		"(url::real IN (0.1, 0.3, length(url)))::text":                             "true",
		"(url::real IN (0.1, CASE WHEN true THEN 0.3 ELSE length(url) END))::text": "false",
	} {
		actual, err := evaluate(text, "0.1")
		require.NoError(t, err, text)
		require.Equal(t, value.NewText(expected), actual, text)
	}
	_, err := evaluate("url::interval", "1:30 1.5 day")
	require.ErrorContains(t, err, "write hh:mm last")
}

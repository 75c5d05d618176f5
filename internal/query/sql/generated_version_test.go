package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
)

// newGeneratingTable returns a table with the columns url and part, of which the second is generated.
func newGeneratingTable(t *testing.T, generation string) *schema.Table {
	created, err := Parse("CREATE TABLE t (url text, part text GENERATED ALWAYS AS (" + generation + ") STORED)")
	require.NoError(t, err)
	return &schema.Table{Name: "t", Columns: created.(*CreateTable).Columns}
}

func TestOutdatedGeneratedColumnReplacesNoExpression(t *testing.T) {
	for generation, isCorrected := range map[string]bool{"substring(url FROM '^/(a|ab).*')": true, "substring(url, 2)": false, "right(url, 3)": false} {
		table := newGeneratingTable(t, generation)
		readsStoredColumn := func(key string) bool {
			statement, err := Parse("SELECT count(*) FROM t GROUP BY " + key)
			require.NoError(t, err)
			bound, err := Bind(t.Context(), statement.(*Select), Environment{Table: table})
			require.NoError(t, err)
			return bound.Query.GroupBy[0].Column.ID == table.Columns[1].ID
		}
		require.True(t, readsStoredColumn(generation), generation)
		table.Columns[1].EvaluatorVersion = 0
		require.Equal(t, !isCorrected, readsStoredColumn(generation), generation)
		require.True(t, readsStoredColumn("part"), generation)
	}
}

// PostgreSQL rejects these patterns, but earlier releases accepted them in generated columns.
func TestStoredPerlPatternsKeepWorking(t *testing.T) {
	for _, pattern := range []string{`[\w-.]+`, `\x{61}.{1,300}`, `[[:^space:]]{3}$`, `^*a-b`, `[a-c-e]+`, `a{1|a-b`} {
		table := newGeneratingTable(t, "substring(url FROM '"+pattern+"')")
		generation, err := BindGeneration(table, table.Columns[1])
		require.NoError(t, err)
		program, err := expression.Compile(generation)
		require.NoError(t, err)
		part, err := program.EvaluateRow([]value.Value{value.NewText("/a-b")})
		require.NoError(t, err)
		require.Equal(t, value.NewText("a-b"), part, pattern)
	}
}

func TestOutdatedGeneratedColumnCastsAnArrayThroughItsCommonType(t *testing.T) {
	const mixedElements, equalElements = "(ARRAY['01', length(url)]::text[])[1]", "(ARRAY[length(url), 1]::text[])[1]"
	for _, test := range []struct {
		generation, expected string
		version              uint8
		isReused             bool
	}{{mixedElements, "1", 0, false}, {mixedElements, "01", 1, true}, {equalElements, "2", 0, true}} {
		table := newGeneratingTable(t, test.generation)
		table.Columns[1].EvaluatorVersion = test.version
		generation, err := BindGeneration(table, table.Columns[1])
		require.NoError(t, err)
		program, err := expression.Compile(generation)
		require.NoError(t, err)
		part, err := program.EvaluateRow([]value.Value{value.NewText("/a")})
		require.NoError(t, err)
		require.Equal(t, value.NewText(test.expected), part, test)

		statement, err := Parse("SELECT count(*) FROM t GROUP BY " + test.generation)
		require.NoError(t, err)
		bound, err := Bind(t.Context(), statement.(*Select), Environment{Table: table})
		require.NoError(t, err)
		require.Equal(t, test.isReused, bound.Query.GroupBy[0].Column.ID == table.Columns[1].ID, test)
	}
}

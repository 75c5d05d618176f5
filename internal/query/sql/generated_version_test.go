package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/plan/plantest"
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

// Each storedValue is that of release 0.2.0. A new batch and every scan that recomputes the column must reproduce it.
func TestGeneratedColumnKeepsItsEvaluatorVersion(t *testing.T) {
	for _, test := range []struct{ generation, url, storedValue string }{
		{`substring(url FROM '^.*?(\d+)')`, "/v/123", "123"},
		{`substring(url FROM '^/.*?/(\d*)')::bigint`, "/v/123", "123"},
		{`substring(url FROM '\s')`, "a\vb", "NULL"},
		{`substring('/v/123' FROM '^.*?(\d+)') || url`, "a", "123a"},
		{`regexp_count(url, '[^/]*')`, "/img/a.png", "3"},
		{`regexp_replace(url, '^.*?(\d+)', '<\1>', 'g')`, "/v/123", "<123>"},
		{`url ~* 'k'`, "\u212a", "true"},
		{`url SIMILAR TO '%\"id\":\"%\"%'`, `{"id":"x"}`, "true"},
		{`to_char(url::float8, 'FM9.00')`, "1.005", "1.01"},
		{`to_char(url::timestamp, 'FMYY DDSP \"MM\"')`, "2005-01-02", `05 02SP \MM\`},
		{`to_date(url, 'YYYY"\"MM')`, `2027\03`, "2027-03-01"},
		{`date_part('millisecond', url::timestamp)`, "2027-01-05 10:00:03.886144", "3886.144"},
		{`url::real`, "33554448", "3.355445e+07"},
		{`ARRAY[url::real, NULL]`, "33554448", "{3.355445e+07,NULL}"},
		{`url::real[]::text[]`, "{33554448}", "{3.355445e+07}"},
		{`array_to_string(url::real[], ',')`, "{0.000244140625}", "0.00024414063"},
		{`(url::text[])[1]`, "{\va}", "\va"},
		{`url::numeric[] = ARRAY[1.0]`, "{1}", "false"},
		{`right(url, (-2147483648)::integer)`, "a", ""},
		{`string_to_array(url, NULL)`, "ab", "NULL"},
		{`url::interval`, "1:30 1.5 day", "1 day 13:30:00"},
		{`ARRAY[url]::text[]::interval[]`, "1:30 1.5 day", `{"1 day 13:30:00"}`},
		{`string_to_array(url, ',')::interval[]`, "1:30 1.5 day", `{"1 day 13:30:00"}`},
		{`pg_size_pretty(url::numeric)`, "NaN", "NaN bytes"},
		{`url::numeric ^ 30000000000`, "1.0000000001", "20.0855369201748372"},
	} {
		t.Run(test.generation, func(t *testing.T) {
			table := newGeneratingTable(t, "coalesce(("+test.generation+")::text, 'NULL')")
			table.Columns[1].EvaluatorVersion, table.Columns[1].HasOlderRecords = 0, true
			record, expected := []value.Value{value.NewText(test.url), {}}, value.NewText(test.storedValue)

			generation, err := BindGeneration(table, table.Columns[1])
			require.NoError(t, err)
			program, err := expression.Compile(generation)
			require.NoError(t, err)
			writtenValue, err := program.EvaluateRow(record)
			require.NoError(t, err)
			require.Equal(t, expected, writtenValue)

			for _, text := range []string{"SELECT part FROM t", "SELECT part || '' FROM t GROUP BY 1", "SELECT min(part) FILTER (WHERE url <> '') FROM t"} {
				statement, err := Parse(text)
				require.NoError(t, err)
				bound, err := Bind(t.Context(), statement.(*Select), Environment{Table: table})
				require.NoError(t, err)
				var received plan.Query
				require.NoError(t, wire.Unmarshal(wire.Marshal(bound.Query), &received))
				rows, err := plantest.Evaluate(&received, [][]value.Value{record})
				require.NoError(t, err)
				require.Equal(t, [][]value.Value{{expected}}, rows, text)
			}
		})
	}
}

// evaluateStoredGeneration returns the value for url of a generated column that the catalog holds with the given evaluator version.
func evaluateStoredGeneration(t *testing.T, text string, version uint8, url string) (value.Value, error) {
	table := newGeneratingTable(t, "url")
	table.Columns[1].GeneratedAs, table.Columns[1].EvaluatorVersion = text, version
	generation, err := BindGeneration(table, table.Columns[1])
	if err != nil {
		return value.Value{}, err
	}
	program, err := expression.Compile(generation)
	require.NoError(t, err)
	return program.EvaluateRow([]value.Value{value.NewText(url)})
}

func TestOnlyOutdatedGeneratedColumnReadsAFractionAfterAClockTime(t *testing.T) {
	for _, text := range []string{"interval '1:30 1.5 day' || left(url, 0)", "url::interval"} {
		actual, err := evaluateStoredGeneration(t, text, 0, "1:30 1.5 day")
		require.NoError(t, err)
		require.Equal(t, value.NewText("1 day 13:30:00"), actual)
		_, err = evaluateStoredGeneration(t, text, 1, "1:30 1.5 day")
		require.ErrorContains(t, err, "write hh:mm last")
	}
}

func TestOutdatedGeneratedColumnComparesEachElementOfAMixedListByItself(t *testing.T) {
	for text, expectedByVersion := range map[string][]string{
		"(url::real IN (0.1, 0.3, length(url)))::text":                             {"false", "true"},
		"(url::real IN (0.1, CASE WHEN true THEN 0.3 ELSE length(url) END))::text": {"true", "false"},
		"(url::real IN (0.1, 0.3))::text":                                          {"true", "true"},
	} {
		for version, expected := range expectedByVersion {
			actual, err := evaluateStoredGeneration(t, text, uint8(version), "0.1")
			require.NoError(t, err)
			require.Equal(t, value.NewText(expected), actual, "version %d: %s", version, text)
		}
	}
}

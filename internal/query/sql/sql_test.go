package sql

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/plan/plantest"
	"github.com/shardstat/shardstat/internal/query/postprocess"
	"github.com/shardstat/shardstat/internal/query/sql/syntax"
)

var shouldRewrite = flag.Bool("rewrite", false, "rewrite the expected output in testdata")

var testTable = &schema.Table{ID: 1, Name: "t", Columns: []schema.Column{
	{ID: 1, Name: "ts", Type: value.Timestamp}, {ID: 2, Name: "url", Type: value.Text},
	{ID: 3, Name: "size", Type: value.Bigint}, {ID: 4, Name: "latency", Type: value.Double},
}}

// newEnvironment returns an environment whose plans run on listRecords, after a round trip through their encoding.
func newEnvironment() Environment {
	return Environment{
		Now: time.Date(2021, 9, 5, 12, 0, 0, 0, time.UTC), Table: testTable,
		RunSubquery: func(_ context.Context, query *plan.Query) ([][]value.Value, error) {
			var decoded plan.Query
			if err := wire.Unmarshal(wire.Marshal(query), &decoded); err != nil {
				return nil, err
			}
			decoded.Attachments = query.Attachments
			return plantest.Evaluate(&decoded, listRecords())
		},
	}
}

// listRecords returns 100 records, one a minute from 2021-09-05 03:00Z, with the sizes 1 to 100.
func listRecords() (records [][]value.Value) {
	for index := range int64(100) {
		records = append(records, []value.Value{
			value.NewInt(time.Date(2021, 9, 5, 3, int(index), 0, 0, time.UTC).UnixMicro()),
			[]value.Value{value.New("/a"), value.New("/b"), {}, {}, value.New("/c")}[index%5],
			value.NewInt(index + 1),
			value.NewInt(value.EncodeDouble([]float64{1, math.NaN(), 3, 0.1}[index%4])),
		})
	}
	return records
}

func bindText(text string, environment Environment) (*Bound, error) {
	statement, err := Parse(text)
	if err != nil {
		return nil, err
	}
	return Bind(context.Background(), statement.(*Select), environment)
}

// runText returns the rows of a SELECT, the plan of an EXPLAIN, or the fields of another statement.
func runText(text string, environment Environment) ([]string, error) {
	statement, err := Parse(text)
	switch statement := statement.(type) {
	case nil:
		return nil, err
	case *Explain:
		environment.RunSubquery = nil
		bound, err := Bind(context.Background(), statement.Select, environment)
		if err != nil {
			return nil, err
		}
		return bound.DescribePlans(), nil
	case *Select:
		return runSelect(statement, environment)
	}
	fields, err := json.Marshal(statement)
	return []string{fmt.Sprintf("%T %s", statement, fields)}, err
}

func runSelect(query *Select, environment Environment) ([]string, error) {
	bound, err := Bind(context.Background(), query, environment)
	if err != nil {
		return nil, err
	}
	if bound.Query != nil {
		bound.Rows, err = environment.RunSubquery(context.Background(), bound.Query)
	}
	lines := []string{fmt.Sprint(mapSlice(bound.Columns, func(column Column) string { return fmt.Sprintf("{%s %s}", column.Name, column.Type) }))}
	for _, row := range bound.Rows {
		texts := slices.Repeat([]string{"NULL"}, len(row))
		for index, cell := range row {
			if cell.Valid {
				texts[index] = bound.Columns[index].Type.Format(cell.Key)
			}
		}
		lines = append(lines, strings.Join(texts, " | "))
	}
	return lines, err
}

// listScripts returns the content of each file in testdata. A script is a sequence
// of statements, one a line, each followed by its output, indented.
func listScripts(t testing.TB) map[string]string {
	paths, err := filepath.Glob("testdata/*.txt")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	scripts := map[string]string{}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		scripts[path] = string(content)
	}
	return scripts
}

func listStatements(script string) []string {
	return slices.DeleteFunc(strings.Split(script, "\n"), func(line string) bool { return line == "" || line[0] == '\t' })
}

func TestScripts(t *testing.T) {
	for path, script := range listScripts(t) {
		var transcript []string
		for _, text := range listStatements(script) {
			lines, err := runText(text, newEnvironment())
			if err != nil {
				lines = []string{fmt.Sprintf("%s: %v", errcode.Get(err), err)}
			}
			transcript = append(transcript, text+"\n\t"+strings.Join(lines, "\n\t")+"\n")
		}
		if actual := strings.Join(transcript, "\n"); *shouldRewrite {
			require.NoError(t, os.WriteFile(path, []byte(actual), 0o644))
		} else {
			require.Equal(t, script, actual, path)
		}
	}
}

func FuzzStatement(f *testing.F) {
	for _, script := range listScripts(f) {
		for _, text := range listStatements(script) {
			f.Add(text)
		}
	}
	for _, name := range []string{"edge_cases.sql", "questions.sql"} {
		content, err := os.ReadFile("../../../test/postgres/testdata/" + name)
		require.NoError(f, err)
		renamer := strings.NewReplacer("requests", "t", "object_id", "url", "customer", "url", "response_bytes", "size", "port", "size", "hops", "size")
		for text := range strings.Lines(renamer.Replace(string(content))) {
			f.Add(text)
		}
	}
	f.Fuzz(func(t *testing.T, text string) {
		_, err := runText(text, newEnvironment())
		require.NotEqual(t, errcode.Internal, errcode.Get(err), err)
		if statements, _ := ParseAll(text); len(statements) == 1 {
			if query, isSelect := statements[0].Statement.(*Select); isSelect {
				_, _, err = Describe(t.Context(), query, Environment{Table: testTable, Parameters: make([]Parameter, statements[0].ParameterCount)})
				require.NotEqual(t, errcode.Internal, errcode.Get(err), err)
			}
		}
	})
}

func TestLimits(t *testing.T) {
	const count = 50_000
	for _, text := range []string{
		"SELECT 1" + strings.Repeat(" ", syntax.MaxTextBytes),
		"SELECT " + strings.Repeat("(", count),
		"SELECT 1" + strings.Repeat(" + 1", count),
		"SELECT 1" + strings.Repeat("::text", count),
		"SELECT 1" + strings.Repeat(", 1", syntax.MaxListLength),
		"SELECT 1 WHERE " + strings.Repeat("NOT ", count) + "true",
		strings.Repeat("SELECT 1 FROM (", count),
		"SELECT " + strings.Repeat("- ", count) + "size FROM t",
		"SELECT 1 FROM (VALUES (1)) v" + strings.Repeat(" CROSS JOIN (VALUES (1)) v", 1000),
		// The size of these expressions doubles at each level.
		strings.Repeat("SELECT size + size AS size FROM (", 30) + "SELECT size FROM t" + strings.Repeat(") q", 30),
		"SELECT " + strings.Repeat("(", 30) + "true" + strings.Repeat(" BETWEEN SYMMETRIC (size > 1) AND true)", 30) + " FROM t",
		"WITH q AS (SELECT 1)" + strings.Repeat(", q AS (SELECT 1 FROM q a, q b)", 50) + " SELECT * FROM q",
		"SELECT 1 FROM generate_series(1, 10000) a, generate_series(1, 10000) b",
		"SELECT repeat('ab', n) FROM generate_series(2000000, 2000100) n",
		"SELECT 1 FROM generate_series(now(), now() + '1 year', '1 s') s LEFT JOIN (SELECT ts FROM t GROUP BY 1) q ON s = ts",
		"SELECT *" + strings.Repeat(", *", 9) + " FROM (SELECT s" + strings.Repeat(", s", 99) +
			" FROM generate_series(now(), now() + '1 day', '1 s') s LEFT JOIN (SELECT ts FROM t GROUP BY 1) q ON s = ts) wide",
	} {
		_, err := runText(text, newEnvironment())
		require.Equal(t, errcode.TooLarge, errcode.Get(err), "%.40s: %v", text, err)
	}
}

func TestLongConditionsBecomeOneLeaf(t *testing.T) {
	const count = 20_000
	var numbers []string
	for number := range count {
		numbers = append(numbers, fmt.Sprint(2*number))
	}
	for _, condition := range []string{"size IN (" + strings.Join(numbers, ",") + ")", "NOT (size <> " + strings.Join(numbers, " AND size <> ") + ")"} {
		bound, err := bindText("SELECT count(*) FROM t WHERE "+condition, newEnvironment())
		require.NoError(t, err)
		require.Equal(t, count, len(bound.Query.Filter.Intervals))
	}
}

// TestSplitStepsGiveTheSameResult applies the partial steps of each plan to partitions of its group rows.
func TestSplitStepsGiveTheSameResult(t *testing.T) {
	const pairs = "(SELECT url, size % 7 AS remainder, count(*) AS n FROM t GROUP BY 1, 2) q"
	for text, expected := range map[string]string{
		"SELECT * FROM " + pairs: "[0 1] 0",
		"SELECT * FROM " + pairs + " WHERE n > 2 ORDER BY n LIMIT 3 OFFSET 2":                                  "[0 1] 3",
		"SELECT remainder, median(n) FROM " + pairs + " GROUP BY 1 HAVING sum(n) > 14":                         "[1] 2",
		"SELECT median(n) FROM " + pairs + " WHERE n > 2":                                                      "[0 1] 1",
		"SELECT n, count(*) FROM " + pairs + " GROUP BY 1":                                                     "[0 1] 0",
		"SELECT DISTINCT ON (url) * FROM " + pairs + " ORDER BY url, n LIMIT 3":                                "[0] 4",
		"SELECT rank() OVER (PARTITION BY url ORDER BY n), sum(n) OVER (PARTITION BY remainder) FROM " + pairs: "[0] 1",
	} {
		bound, err := bindText(text, newEnvironment())
		require.NoError(t, err)
		split := bound.Query.SplitSteps()
		require.Equal(t, expected, fmt.Sprint(split.KeyIndexes, len(split.Partial)), text)
		groupRows, err := plantest.ComputeSourceRows(bound.Query, listRecords())
		require.NoError(t, err)
		partitions := map[string][][]value.Value{}
		for _, row := range groupRows {
			key := fmt.Sprint(mapSlice(split.KeyIndexes, func(index int) value.Value { return row[index] }))
			partitions[key] = append(partitions[key], row)
		}
		var partials [][]value.Value
		for _, rows := range partitions {
			partial, err := postprocess.ApplySteps(t.Context(), split.Partial, rows)
			require.NoError(t, err)
			partials = append(partials, partial...)
		}
		actual, err := postprocess.ApplySteps(t.Context(), split.Final, postprocess.SortSourceRows(partials))
		require.NoError(t, err)
		whole, err := postprocess.Apply(t.Context(), bound.Query, groupRows)
		require.NoError(t, err)
		require.Equal(t, whole, actual, text)
	}
}

func TestDescribeInfersParameterTypes(t *testing.T) {
	statement, err := Parse("SELECT date_bin($1, ts, $2) AS bucket, percentile_disc($3) WITHIN GROUP (ORDER BY latency) FROM t " +
		"WHERE url = ANY($4) AND size > $5 AND ts > now() - $6 * interval '1 day' GROUP BY 1 LIMIT $7")
	require.NoError(t, err)
	declared := make([]Parameter, 7)
	declared[4].Type = FindType("numeric")
	columns, parameters, err := Describe(t.Context(), statement.(*Select), Environment{Table: testTable, Parameters: declared})
	require.NoError(t, err)
	require.Equal(t, []Column{{Name: "bucket", Type: value.Timestamp}, {Name: "percentile_disc", Type: value.Double}}, columns)
	require.Equal(t, []string{"interval", "timestamptz", "float8", "_text", "numeric", "float8", "int8"},
		mapSlice(parameters, func(parameter Parameter) string { return parameter.getValueType().GetCatalogName() }))
}

func TestIntegerLiteralsOverflowAsInPostgres(t *testing.T) {
	_, err := runText("SELECT count(*) FROM t WHERE size < 5 * 1024 * 1024 * 1024", newEnvironment())
	require.ErrorContains(t, err, "integer out of range")
}

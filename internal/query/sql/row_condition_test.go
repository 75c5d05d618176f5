package sql

import (
	"context"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/plan/plantest"
)

// tableMap is a Catalog without views.
type tableMap map[string]*Table

func (m tableMap) FindRelation(_ context.Context, name string) (*Table, *schema.View, error) {
	if m[name] == nil {
		return nil, nil, fmt.Errorf("table %q does not exist", name)
	}
	return m[name], nil, nil
}

// newRestrictedTable returns a table whose manifest counts recordCount records.
func newRestrictedTable(t *testing.T, definition *schema.Table, conditionText string, recordCount int) *Table {
	condition, err := BindRowCondition(t.Context(), definition, conditionText)
	require.NoError(t, err)
	return &Table{Schema: definition, RowCondition: condition, Manifest: &snapshot.Manifest{Extents: []*snapshot.Extent{{RecordCount: uint64(recordCount)}}}}
}

func newRestrictedEnvironment(t *testing.T, condition string, records [][]value.Value) Environment {
	return Environment{
		Now: newEnvironment().Now, Catalog: tableMap{"t": newRestrictedTable(t, testTable, condition, len(records))},
		RunSubquery: func(_ context.Context, query *plan.Query) ([][]value.Value, error) {
			return plantest.Evaluate(query, records)
		},
	}
}

// listDifferentialQueries returns the statements of the comparison with PostgreSQL, with the names of testTable.
func listDifferentialQueries(t *testing.T) (texts []string) {
	paths, err := filepath.Glob("../../../test/postgres/testdata/*.sql")
	require.NoError(t, err)
	renamer := strings.NewReplacer("requests", "t", "object_id", "url", "customer", "url", "response_bytes", "size", "port", "size", "hops", "size")
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		texts = slices.AppendSeq(texts, strings.Lines(renamer.Replace(string(content))))
	}
	return texts
}

func TestHiddenRecordsChangeNoResultAndNoError(t *testing.T) {
	visible, all := listRecords(), listRecords()
	for index, size := range []int64{0, -1, math.MaxInt64, math.MinInt64} {
		url := []value.Value{value.New("/hidden"), value.New("/HIDDEN")}[index%2]
		all = append(all, []value.Value{value.NewInt(int64(index) << 50), url, value.NewInt(size), value.NewInt(value.EncodeDouble(math.MaxFloat64))})
	}
	texts := append(listDifferentialQueries(t),
		"SELECT count(*) FROM t WHERE 100 / size > 3", "SELECT sum(size + 1) FROM t", "SELECT mode(url) FROM t GROUP BY 7 / size",
		"SELECT count(*) FROM t a JOIN t b ON 1000 / a.size = b.size", "SELECT size FROM t ORDER BY 1000 / size FETCH FIRST 2 ROWS WITH TIES",
		"SELECT count(*) FROM t WHERE EXISTS (SELECT 1 FROM t u WHERE u.size = t.size AND 5 / u.size > 0)")
	answeredCount := 0
	// A scan tests the first condition on stored columns, and the second one on a derived column.
	for _, condition := range []string{"size BETWEEN 1 AND 100", "lower(url) IS DISTINCT FROM '/hidden'"} {
		for _, text := range texts {
			expected, expectedErr := runText(text, newRestrictedEnvironment(t, "true", visible))
			actual, actualErr := runText(text, newRestrictedEnvironment(t, condition, all))
			require.Equal(t, fmt.Sprint(expectedErr), fmt.Sprint(actualErr), text)
			if expectedErr == nil {
				require.Equal(t, expected, actual, text)
				answeredCount++
			}
		}
	}
	require.Greater(t, answeredCount, 400)
}

func TestRowConditionGivesThePlanOfTheWrittenCondition(t *testing.T) {
	for _, condition := range []string{"url = '/a'", "url IN ('/a', '/b') AND ts >= '2021-09-05 03:10Z'", "lower(url) = '/a' OR size > 90"} {
		for _, format := range []string{
			"SELECT mode(size) FROM t WHERE %s",
			"SELECT size, count(*) FROM t WHERE %s AND latency > 1 GROUP BY 1 ORDER BY 2 DESC LIMIT 3",
			"SELECT date_bin('5 min', ts, '2000-01-01'), sum(size) FROM t WHERE %s AND ts < '2021-09-06' GROUP BY 1",
			"SELECT median(size) FROM t WHERE %s AND size %% 2 = 0",
			"SELECT * FROM t WHERE %s ORDER BY ts DESC LIMIT 5",
		} {
			written, err := bindText(fmt.Sprintf(format, "("+condition+")"), newRestrictedEnvironment(t, "true", nil))
			require.NoError(t, err)
			restricted, err := bindText(fmt.Sprintf(format, "true"), newRestrictedEnvironment(t, condition, nil))
			require.NoError(t, err)
			require.Equal(t, written.Query, restricted.Query, format)
		}
	}
}

func TestFailingExpressionIsConfinedToSelectedRecords(t *testing.T) {
	for condition, expected := range map[string]bool{"true": false, "url = '/a'": true} {
		bound, err := bindText("SELECT count(*) FROM t GROUP BY floor(latency)::int", newRestrictedEnvironment(t, condition, nil))
		require.NoError(t, err)
		require.Equal(t, expected, bound.Query.Derived[0].IsConfined)
		require.Equal(t, !expected, bound.Query.Derived[0].IsStepFunction)
	}
}

func TestHiddenRecordsDoNotChooseTheLookupOfAJoin(t *testing.T) {
	for _, test := range []struct {
		name               string
		otherColumns       []schema.Column
		expectedCountPlans int
	}{
		{"lookup without a time column", testTable.Columns[1:], 0},
		{"two logs", testTable.Columns, 2},
	} {
		// Of the 100 records, t has 90 visible ones, and u 10.
		for _, hiddenCounts := range [][2]int{{0, 500_000}, {500_000, 0}} {
			environment, countPlanCount := newEnvironment(), 0
			run := environment.RunSubquery
			environment.Table, environment.Catalog = nil, tableMap{
				"t": newRestrictedTable(t, testTable, "size > 10", 100+hiddenCounts[0]),
				"u": newRestrictedTable(t, &schema.Table{ID: 2, Name: "u", Columns: test.otherColumns}, "size > 90", 100+hiddenCounts[1]),
			}
			environment.RunSubquery = func(ctx context.Context, query *plan.Query) ([][]value.Value, error) {
				countPlanCount += len(query.Aggregates)
				return run(ctx, query)
			}
			bound, err := bindText("SELECT t.url FROM u JOIN t USING (size)", environment)
			require.NoError(t, err)
			require.Equal(t, testTable.ID, bound.Query.Table, test.name)
			require.Equal(t, test.expectedCountPlans, countPlanCount, test.name)
		}
	}
}

func TestUnsafeRowConditionIsRefused(t *testing.T) {
	for text, expected := range map[string]string{
		"url = '/a' size = 1":                   "the end of the expression",
		"url = '/a') OR (true":                  "the end of the expression",
		"missing = 1":                           "does not exist",
		"size":                                  "boolean",
		"url::int = 1":                          "able to fail",
		"10 / size = 1":                         "able to fail",
		"ts > now() - interval '1 day'":         "clock",
		"ts::date = '2021-09-05'":               "time zone",
		"url IN (SELECT url FROM t)":            "subquery",
		"EXISTS (SELECT 1)":                     "subquery",
		"url = $1":                              "$1",
		"count(*) > 0":                          "a row condition",
		"url = current_setting('search_path')":  "current_setting",
		"row_number() OVER (ORDER BY size) < 5": "a row condition",
	} {
		_, err := BindRowCondition(t.Context(), testTable, text)
		require.ErrorContains(t, err, expected, text)
	}
	require.ErrorContains(t, CheckRowConditionLiterals(t.Context(), testTable, "ts >= 'today'", time.Now()), "clock")
	require.NoError(t, CheckRowConditionLiterals(t.Context(), testTable, "ts >= '2021-09-05'", time.Now()))
}

package export

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/plan/plantest"
	"github.com/shardstat/shardstat/internal/query/sql"
)

func TestSortKeyMayFailForFilteredRecords(t *testing.T) {
	requireExportsEqualQueries(t,
		"SELECT url IS NULL, 1000 / size, total FROM (SELECT *, sum(size) OVER (PARTITION BY url IS NULL) total FROM t) s WHERE size <> 0 ORDER BY 1, 2",
		"SELECT * FROM (SELECT *, count(*) FILTER (WHERE size > 3) OVER (PARTITION BY size > 3) total FROM t) s WHERE total > 0 ORDER BY size > 3, size / total DESC",
		"SELECT * FROM (SELECT *, rank() OVER (PARTITION BY url IS NULL ORDER BY ts IS NULL) r FROM t) s WHERE size <> 0 ORDER BY url IS NULL, r, 9.0 / size",
	)
}

func TestSortKeyThatFailsForASelectedRecordFailsTheExport(t *testing.T) {
	var records [][]value.Value
	for size := range int64(10 * maxPageRows) {
		records = append(records, []value.Value{value.NewInt(0), value.NewText("a"), value.NewInt(size)})
	}
	text := "SELECT * FROM (SELECT *, count(*) OVER (PARTITION BY url IS NULL) total FROM t) s WHERE total > 0 ORDER BY url IS NULL, 1000 / size LIMIT 100"
	_, rows, err := runExport(t, text, records, 0)
	require.ErrorContains(t, err, "division by zero")
	require.Empty(t, rows)
}

func TestFilterBetweenWindowsIsExported(t *testing.T) {
	const windows = " FROM t WINDOW by_url AS (PARTITION BY url IS NULL), by_digit AS (PARTITION BY url IS NULL, coalesce(size % 3, 1))) s "
	const totals = " FROM (SELECT *, count(*) OVER (PARTITION BY url IS NULL) FROM t) s "
	requireExportsEqualQueries(t,
		"SELECT * FROM (SELECT *, count(*) OVER (PARTITION BY url IS NULL) a, count(*) OVER (PARTITION BY url IS NULL, ts) b FROM t) s WHERE ts < to_timestamp(300) ORDER BY url IS NULL, ts, size",
		"SELECT * FROM (SELECT *, coalesce(size % 3, 1) digit, count(*) OVER by_url a, sum(6 / coalesce(size % 3, 1)) OVER by_digit b"+windows+
			"WHERE digit <> 0 AND b > 3 ORDER BY url IS NULL, digit DESC, ts",
		"SELECT *, row_number() OVER w, rank() OVER w, count(*) FILTER (WHERE 9 / size > 0) OVER w"+totals+
			"WHERE coalesce(size, 1) % 2 <> 0 AND ts < to_timestamp(500) WINDOW w AS (PARTITION BY url IS NULL ORDER BY 1000 / size) ORDER BY url IS NULL, 1000 / size",
	)
}

func TestFilterOnAWindowResultBetweenWindowsIsRefused(t *testing.T) {
	text := "SELECT count(*) OVER (PARTITION BY url IS NULL) FROM (SELECT *, rank() OVER (PARTITION BY url IS NULL ORDER BY ts) r FROM t) s WHERE r < 90 ORDER BY url IS NULL"
	_, _, err := runExport(t, text, generateRecords(rand.New(rand.NewPCG(1, 0))), 0)
	require.Equal(t, errcode.TooLarge, errcode.Get(err), err)
}

// generateLargePartition returns records that differ only in their sizes, which count from 0.
func generateLargePartition() (records [][]value.Value) {
	for size := range int64(10 * maxPageRows) {
		records = append(records, []value.Value{value.NewInt(0), value.NewText("a"), value.NewInt(size)})
	}
	return records
}

func TestSortKeyMayBeTooLargeOrUnsupportedOnlyForFilteredRecords(t *testing.T) {
	records := generateLargePartition()
	const source = "SELECT * FROM (SELECT *, count(*) OVER (PARTITION BY url IS NULL) total FROM t) s "
	for expectedCode, key := range map[errcode.Code]string{
		errcode.TooLarge:    "repeat('x', CASE size WHEN 0 THEN 5000000 ELSE size::int END)",
		errcode.Unsupported: "ts AT TIME ZONE CASE size WHEN 0 THEN 'b' ELSE 'UTC' END",
	} {
		t.Run(key, func(t *testing.T) {
			_, rows, err := runExport(t, source+"WHERE size > 0 ORDER BY url IS NULL, "+key, records, 0)
			require.NoError(t, err)
			require.Len(t, rows, len(records)-1)
			_, rows, err = runExport(t, source+"WHERE total > 0 ORDER BY url IS NULL, "+key, records, 0)
			require.Equal(t, expectedCode, errcode.Get(err), err)
			require.Empty(t, rows)
		})
	}
}

// nestLargeArguments returns a text expression that holds depth arguments of 4 MB while it evaluates operand, if the record has largeSize.
func nestLargeArguments(operand, largeSize string, depth int) string {
	return strings.Repeat("left(repeat('x', CASE size WHEN "+largeSize+" THEN 4000000 ELSE 1 END), length(", depth) + operand + strings.Repeat("))", depth)
}

func TestSortKeyMayHaveTooManyArgumentBytesForAFilteredRecord(t *testing.T) {
	key, records := nestLargeArguments("url", "0", 18), generateLargePartition()
	const source = "SELECT * FROM (SELECT *, count(*) OVER (PARTITION BY url IS NULL) total FROM t) s "
	query, rows, err := runExport(t, source+"WHERE size > 0 ORDER BY url IS NULL, "+key, records, 0)
	require.NoError(t, err)
	expected, err := plantest.Evaluate(query, records)
	require.NoError(t, err)
	require.Equal(t, expected, rows)
	_, rows, err = runExport(t, source+"WHERE total > 0 ORDER BY url IS NULL, "+key, records, 0)
	require.ErrorContains(t, err, "bytes of text arguments at once")
	require.Empty(t, rows)
}

// The key and the generated column exceed the limit only together, so the record of size 70 must not be ordered as a failing one.
func TestArgumentBytesOfAGeneratedColumnDoNotReorderTheExport(t *testing.T) {
	table, records := *testTable, generateLargePartition()[:2*maxPageRows]
	table.Columns = append(slices.Clip(table.Columns), schema.Column{
		ID: 4, Name: "label", Type: value.Text, GeneratedAs: nestLargeArguments("url", "70", 9), HasOlderRecords: true, EvaluatorVersion: 1,
	})
	query, rows, err := runTableExport(t, &table, "SELECT size FROM (SELECT *, count(*) OVER (PARTITION BY url IS NULL) total FROM t) s "+
		"WHERE total > 0 ORDER BY url IS NULL, size + length("+nestLargeArguments("label", "70", 9)+")", records, 0)
	require.NoError(t, err)
	expected, err := plantest.Evaluate(query, records)
	require.NoError(t, err)
	require.Equal(t, expected, rows)
}

// checkRemovedRecordKeys returns an error if the export computes a long value for a record of size 1,000,000, which condition must remove.
func checkRemovedRecordKeys(t *testing.T, condition, key string) error {
	statement, err := sql.Parse("SELECT * FROM (SELECT *, count(*) OVER (PARTITION BY url IS NULL) total FROM t) s WHERE " + condition + " ORDER BY url IS NULL, " + key)
	require.NoError(t, err)
	bound, err := sql.Bind(t.Context(), statement.(*sql.Select), sql.Environment{Table: testTable, IsExport: true})
	require.NoError(t, err)
	require.Positive(t, bound.GroupPaging.WindowKeyCount)
	record := []value.Value{value.NewInt(0), value.NewText("a"), value.NewInt(1_000_000)}
	for _, derived := range bound.Query.Derived {
		var inputs []value.Value
		for _, input := range derived.Inputs {
			inputs = append(inputs, record[input.ID-1])
		}
		program, err := expression.Compile(derived.Expression)
		require.NoError(t, err)
		cell, err := program.EvaluateRow(inputs)
		require.NoError(t, err)
		if len(cell.Key) > 4096 {
			return fmt.Errorf("a page key of a removed record has %d bytes", len(cell.Key))
		}
	}
	return nil
}

func TestPageKeyOfAFilteredRecordIsShort(t *testing.T) {
	for _, condition := range []string{"size <= 100", "total > 0 AND size::int <= 100", "nullif(size, 1000000) > 0"} {
		for _, key := range []string{"repeat('x', size::int)", "ARRAY[repeat('x', size::int)] DESC"} {
			require.NoError(t, checkRemovedRecordKeys(t, condition, key), "%s: %s", condition, key)
		}
	}
}

// A record that only a later filter removes counts in the window between the filters, so its long key must keep its order.
func TestLongSortKeysOfSelectedAndFilteredRecordsAreExported(t *testing.T) {
	const key, source = "repeat('x', 4090) || size * 7919 % 10000000", " FROM (SELECT *, count(*) OVER (PARTITION BY url IS NULL) total FROM t) s "
	for _, text := range []string{
		"SELECT size, total" + source + "WHERE size % 3 = 0 ORDER BY url IS NULL, " + key,
		"SELECT size, total" + source + "WHERE size > 0 AND 100 / size < 9 ORDER BY url IS NULL, " + key + " DESC",
		"SELECT size, r FROM (SELECT *, rank() OVER (PARTITION BY url IS NULL ORDER BY " + key + ") r" + source + "WHERE size % 3 > 0) q " +
			"WHERE size % 2 = 0 ORDER BY url IS NULL, " + key,
	} {
		records := generateLargePartition()
		query, rows, err := runExport(t, text, records, 0)
		require.NoError(t, err, text)
		expected, err := plantest.Evaluate(query, records)
		require.NoError(t, err)
		require.Equal(t, expected, rows, text)
	}
}

func TestRecordsThatAWindowResultFiltersAreDividedByAKeyPrefix(t *testing.T) {
	const source = "SELECT size FROM (SELECT *, count(*) OVER (PARTITION BY url IS NULL) total FROM t) s WHERE size * 2 < total ORDER BY url IS NULL, "
	records := generateLargePartition()
	statement, err := sql.Parse(source + "size || repeat('x', 5000)")
	require.NoError(t, err)
	bound, err := sql.Bind(t.Context(), statement.(*sql.Select), sql.Environment{Table: testTable, IsExport: true})
	require.NoError(t, err)
	keys := bound.GroupPaging.Keys
	column := keys[slices.IndexFunc(keys, func(key plan.PageKey) bool { return key.Key.Column.Type == value.Text })].Key.Column
	maxima, err := plantest.Evaluate(&plan.Query{Derived: bound.Query.Derived, Aggregates: []plan.Aggregate{{Function: plan.Max, Column: column}}}, records)
	require.NoError(t, err)
	require.Len(t, maxima[0][0].Key, 1024)

	for _, key := range []string{"size || repeat('x', 5000)", "repeat('é', 1022) || size * 7919 % 1000 DESC", "(repeat('x', 2000) || nullif(size % 90, 3))::varchar NULLS FIRST"} {
		query, rows, err := runExport(t, source+key, records, 0)
		require.NoError(t, err, key)
		expected, err := plantest.Evaluate(query, records)
		require.NoError(t, err)
		require.Equal(t, expected, rows, key)
	}
}

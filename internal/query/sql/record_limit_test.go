package sql

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/plan/plantest"
)

// recordCopyCount is the number of copies of each of listRecords that the subqueries of bindLargeExport count.
const recordCopyCount = plan.MaxResultRows + 1

func bindLargeExport(t *testing.T, text string) (query *plan.Query, isDivisible bool) {
	environment := newEnvironment()
	environment.IsExport = true
	environment.RunSubquery = func(ctx context.Context, query *plan.Query) ([][]value.Value, error) {
		rows, err := newEnvironment().RunSubquery(ctx, query)
		require.NoError(t, err)
		for index, aggregate := range query.Aggregates {
			if aggregate.Function == plan.Count {
				rows[0][index] = value.NewInt(rows[0][index].Key.Int() * recordCopyCount)
			}
		}
		return rows, nil
	}
	bound, err := bindText(text, environment)
	require.NoError(t, err, text)
	ending, found := bound.Query.FindEnding()
	return bound.Query, found && ending.StartIndex == 0
}

func TestExportReplacesALargeLimitByAFilter(t *testing.T) {
	for _, format := range []string{
		"SELECT size FROM t WHERE size > 1 ORDER BY %s FETCH FIRST %d ROWS WITH TIES",
		"SELECT size FROM (SELECT * FROM t WHERE size > 1 ORDER BY %s LIMIT %d) q ORDER BY latency DESC",
	} {
		for _, order := range []string{"url", "url DESC", "url NULLS FIRST, latency DESC", "url DESC NULLS LAST, size % 3, url", "round(size / 30, length(url))", "60 / (size - 1)"} {
			for _, count := range []int{1, 39, 40, 41, 59, 60, 70, 98, 99, 200} {
				text := fmt.Sprintf(format, order, count*recordCopyCount)
				query, isDivisible := bindLargeExport(t, text)
				require.True(t, isDivisible, text)
				actual, err := plantest.Evaluate(query, listRecords())
				require.NoError(t, err)
				bound, err := bindText(fmt.Sprintf(format, order, count), newEnvironment())
				require.NoError(t, err)
				expected, err := plantest.Evaluate(bound.Query, listRecords())
				require.NoError(t, err)
				require.Equal(t, expected, actual, text)
			}
		}
	}
}

func TestExportKeepsALargeLimitThatNoFilterReplaces(t *testing.T) {
	for _, limit := range []string{fmt.Sprint(2*recordCopyCount + 1), fmt.Sprint(2*recordCopyCount, " OFFSET 1")} {
		_, isDivisible := bindLargeExport(t, "SELECT * FROM (SELECT * FROM t ORDER BY url LIMIT "+limit+") q ORDER BY size")
		require.False(t, isDivisible, limit)
	}
}

func TestExportReplacesALargeLimitWithAnOffsetByAFilter(t *testing.T) {
	const format = "SELECT size FROM (SELECT * FROM t WHERE size > 1 ORDER BY %s LIMIT %d OFFSET %d) q ORDER BY latency DESC"
	for _, order := range []string{"url", "url DESC", "url NULLS FIRST", "url DESC NULLS LAST", "size % 3 DESC", "60 / (size - 1)"} {
		for _, offset := range []int{1, 19, 20, 39, 40, 41, 60, 98, 99, 200} {
			for _, count := range []int{1, 20, 200} {
				text := fmt.Sprintf(format, order, count*recordCopyCount, offset*recordCopyCount)
				query, isDivisible := bindLargeExport(t, text)
				require.True(t, isDivisible, text)
				actual, err := plantest.Evaluate(query, listRecords())
				require.NoError(t, err)
				bound, err := bindText(fmt.Sprintf(format, order, count, offset), newEnvironment())
				require.NoError(t, err)
				expected, err := plantest.Evaluate(bound.Query, listRecords())
				require.NoError(t, err)
				require.Equal(t, expected, actual, text)
			}
		}
	}
}

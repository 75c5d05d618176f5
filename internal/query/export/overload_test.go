package export

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/plan/plantest"
	"github.com/shardstat/shardstat/internal/query/sql"
)

const testOverloadTimeout = 2 * time.Second

// runOverloadedExport refuses all queries with errcode.Overloaded for overloadDuration, starting with the query number firstRefusedNumber.
// It requires that every page is released.
func runOverloadedExport(t *testing.T, bound *sql.Bound, records [][]value.Value, firstRefusedNumber int64, overloadDuration time.Duration,
) (rows [][]value.Value, queryCount int64, err error) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		var startedCount, heldCount, overloadEndNanos atomic.Int64
		err = Run(t.Context(), Config{
			Query: bound.Query, GroupPaging: bound.GroupPaging, PageRecords: maxPageRows, PageBytes: 1 << 20, OverloadTimeout: testOverloadTimeout,
			RunQuery: func(_ context.Context, query *plan.Query) (Page, error) {
				if startedCount.Add(1) == firstRefusedNumber {
					overloadEndNanos.Store(time.Now().Add(overloadDuration).UnixNano())
				}
				if time.Now().UnixNano() < overloadEndNanos.Load() {
					return Page{}, errcode.New(errcode.Overloaded, "other queries hold the memory")
				}
				pageRows, err := plantest.Evaluate(query, records)
				if err != nil {
					return Page{}, err
				}
				if len(pageRows) > maxPageRows {
					return Page{}, errcode.New(errcode.TooLarge, "too many rows")
				}
				heldCount.Add(1)
				return Page{pageRows, func() { heldCount.Add(-1) }}, nil
			},
			WriteRows: func(batch [][]value.Value) error {
				rows = append(rows, batch...)
				return nil
			},
			Flush:          func(func()) error { return nil },
			IsMemoryScarce: func() bool { return false },
		})
		require.Zero(t, heldCount.Load())
		queryCount = startedCount.Load()
	})
	return rows, queryCount, err
}

func TestEveryQueryOfAnExportIsRetriedUntilTheOverloadTimeout(t *testing.T) {
	records := make([][]value.Value, 2*maxPageRows)
	for index := range records {
		records[index] = []value.Value{value.NewInt(int64(index)), value.NewText("a"), value.NewInt(int64(index % 7))}
	}
	for _, text := range []string{"SELECT * FROM t", "SELECT ts, lag(size) OVER (PARTITION BY url ORDER BY ts) FROM t ORDER BY url, ts"} {
		statement, err := sql.Parse(text)
		require.NoError(t, err)
		bound, err := sql.Bind(t.Context(), statement.(*sql.Select), sql.Environment{Table: testTable, IsExport: true})
		require.NoError(t, err)
		expected, queryCount, err := runOverloadedExport(t, bound, records, 0, 0)
		require.NoError(t, err, text)
		require.Len(t, expected, len(records))
		for number := int64(1); number <= queryCount; number++ {
			actual, _, err := runOverloadedExport(t, bound, records, number, time.Second)
			require.NoError(t, err, "query %d of %s", number, text)
			require.True(t, slices.EqualFunc(expected, actual, slices.Equal), "query %d of %s", number, text)
			_, _, err = runOverloadedExport(t, bound, records, number, 10*testOverloadTimeout)
			require.Equal(t, errcode.Overloaded, errcode.Get(err), "query %d of %s", number, text)
		}
	}
}

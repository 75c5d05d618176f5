package export

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/plan/plantest"
	"github.com/shardstat/shardstat/internal/query/sql"
)

func TestPrefetchedPagesDoNotStarveTheFirst(t *testing.T) {
	// The records become so wide that the memory holds only one of the pages that were planned for narrow ones.
	records, longText := make([][]value.Value, 1000), strings.Repeat("x", 150_000)
	for index := range records {
		records[index] = []value.Value{value.NewInt(int64(index)), value.NewText(longText[:min(index/500, 1)*len(longText)]), {}}
	}
	statement, err := sql.Parse("SELECT * FROM t")
	require.NoError(t, err)
	bound, err := sql.Bind(t.Context(), statement.(*sql.Select), sql.Environment{Table: testTable})
	require.NoError(t, err)
	for _, isLocalMemory := range []bool{true, false} {
		clocktest.RunInBubble(t, func(t *testing.T) {
			budget, rowCount, startTime := memory.NewBudget(memory.MinSize), 0, time.Now()
			require.NoError(t, Run(t.Context(), Config{
				Query: bound.Query, PageRecords: 100, PageBytes: 1 << 20,
				RunQuery: func(ctx context.Context, query *plan.Query) (Page, error) {
					rows, err := plantest.Evaluate(query, records)
					if err == nil { // Later pages finish first.
						err = clock.Sleep(ctx, time.Millisecond-time.Duration(rows[0][0].Key.Int()*100))
					}
					reservation := budget.NewReservation(memory.Query, "a page")
					if err == nil {
						err = reservation.Grow(ctx, int64(CountBytes(rows...)))
					}
					return Page{rows, reservation.Release}, err
				},
				WriteRows: func(rows [][]value.Value) error {
					require.EqualValues(t, rowCount, rows[0][0].Key.Int())
					rowCount += len(rows)
					return nil
				},
				Flush:          func(func()) error { return nil },
				IsMemoryScarce: func() bool { return isLocalMemory && !budget.NewReservation(memory.Query, "").MaybeGrow(0) },
			}))
			require.Len(t, records, rowCount)
			require.Equal(t, isLocalMemory, time.Since(startTime) < 5*time.Second, "a wait for memory expires only on another node")
		})
	}
}

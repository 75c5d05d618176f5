package summaryscan_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan/aggregatescan"
	"github.com/shardstat/shardstat/internal/query/summaryscan"
)

var invoice = plan.Query{
	GroupBy:    []plan.GroupKey{{Column: customerColumn}},
	Aggregates: []plan.Aggregate{{Function: plan.Count}, {Function: plan.Sum, Column: sizeColumn}, {Function: plan.Count, Column: sizeColumn}},
}

// checkAggregate reports whether summaries were used.
func (h *history) checkAggregate(task summaryscan.Task, query plan.Query) bool {
	table, recordCount, err := summaryscan.Aggregate(h.t.Context(), task, query.GroupBy, query.Aggregates,
		func(ranges []snapshot.BatchRange, filter *plan.Predicate) (*aggregate.Table, uint64, error) {
			input, recordCount := h.newInput(ranges, filter)
			table, err := aggregatescan.Aggregate(h.t.Context(), input, query.GroupBy, query.Aggregates)
			return table, recordCount, err
		})
	if errors.Is(err, summaryscan.ErrUnused) {
		return false
	}
	require.NoError(h.t, err)
	rows, err := table.ListRows()
	require.NoError(h.t, err)
	expected, expectedCount := h.evaluateNaively(task, query)
	require.Equal(h.t, expectedCount, recordCount)
	require.True(h.t, slices.EqualFunc(sortRows(expected), sortRows(rows), slices.Equal), "query %+v, filter %+v", query, task.Filter)
	return true
}

func sortRows(rows [][]value.Value) [][]value.Value {
	slices.SortFunc(rows, func(a, b []value.Value) int { return slices.CompareFunc(a, b, value.Compare) })
	return rows
}

func drawBucket(t *testing.T, random *rand.Rand) *calendar.Bucket {
	zone, err := calendar.LoadZone(draw(random, "UTC", "America/New_York", "Asia/Kolkata"))
	require.NoError(t, err)
	truncation, err := calendar.NewTruncation(draw(random, "hour", "day", "month"), zone)
	require.NoError(t, err)
	return new(draw(random, truncation, calendar.NewBin(draw[int64](random, 1, 5, 15, 97)*calendar.Minute, draw[int64](random, 0, 0, 7))))
}

func TestAggregateEqualsNaiveGrouping(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		h, usedCount := newHistory(t, random, false), 0
		for range 30 {
			byTime, byCustomer := plan.GroupKey{Column: timeColumn, Bucket: drawBucket(t, random)}, invoice.GroupBy[0]
			query := plan.Query{
				GroupBy: draw(random, nil, invoice.GroupBy, []plan.GroupKey{byTime}, []plan.GroupKey{byCustomer, byTime}, []plan.GroupKey{{Column: h.key}}),
				Aggregates: draw(random, invoice.Aggregates, invoice.Aggregates, invoice.Aggregates[:1], invoice.Aggregates[1:2],
					[]plan.Aggregate{{Function: plan.Sum, Column: extremeColumn}}, []plan.Aggregate{{Function: plan.Max, Column: sizeColumn}}),
			}
			if h.checkAggregate(h.newTask(h.drawFilter()), query) {
				usedCount++
			}
		}
		require.Positive(t, usedCount)
	})
}

func TestInvoiceOfWholeHoursOpensNoSegment(t *testing.T) {
	h := newHistory(t, rand.New(rand.NewPCG(1, 2)), true)
	window := newWindow(firstDay*calendar.Day+5*calendar.Hour, (firstDay+2)*calendar.Day+5*calendar.Hour)
	require.True(t, h.checkAggregate(h.newTask(&window), invoice))
	require.True(t, h.checkAggregate(h.newTask(combine(plan.And, window, newCustomerFilter(3))), invoice))
	require.Zero(t, h.openCount.Load())
}

// Each check compares with the naive result unless it gets ErrUnused.
func TestEveryFailedReadOfASummaryLeavesTheRoundToSegments(t *testing.T) {
	h := newHistory(t, rand.New(rand.NewPCG(2, 2)), true)
	h.extents = h.extents[:2]
	for name, check := range map[string]func(summaryscan.Task) bool{
		"invoice":    func(task summaryscan.Task) bool { return h.checkAggregate(task, invoice) },
		"top-k":      func(task summaryscan.Task) bool { return h.checkTopK(task, h.key, sizeColumn, 3) },
		"customers":  func(task summaryscan.Task) bool { return h.checkTopK(task, customerColumn, sizeColumn, 3) },
		"percentile": func(task summaryscan.Task) bool { return h.checkPercentiles(task, sizeColumn) },
	} {
		for readCount := int64(0); ; readCount++ {
			task := h.newTask(nil)
			h.remainingReads.Store(readCount)
			isUsed := check(task)
			hasFailed := h.remainingReads.Swap(-1) < 0
			if require.NotEqual(t, hasFailed, isUsed, "%s after %d reads", name, readCount); !hasFailed {
				require.Positive(t, readCount, name)
				break
			}
		}
	}
}

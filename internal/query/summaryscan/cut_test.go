package summaryscan_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/topk"
	"github.com/shardstat/shardstat/internal/storage/summary"
)

// longHistoryDays is enough for a window that cuts two days to have few cut records.
const longHistoryDays = 12

func newLongHistory(t *testing.T, random *rand.Rand, isTidy bool) *history {
	h := &history{t: t, random: random, key: draw(random, urlColumn, objectColumn), isTidy: true}
	h.remainingReads.Store(-1)
	model := recordModel{random: random, keyCount: 3000}
	options := summary.Options{MemoryBytes: 1 << 30, RecordsPerCluster: 1, RecordsPerCell: 1, RecordsPerKey: 1, ShortListKeys: 8, LongListKeys: 64}
	options.HistogramBytesPerRecord = 16
	for day := range longHistoryDays {
		if model.day = int64(firstDay + day); !isTidy {
			model.nullShare, model.negativeShare, model.strayShare = draw(random, 0, 0, 0, 0.002), draw(random, 0, 0, 0, 0.3), draw(random, 0, 0, 0.03)
			options.LongListKeys = draw(random, 16, 64, 1024)
		}
		h.extents = append(h.extents, h.newExtent(model, options, 1100))
	}
	return h
}

// drawCutWindow returns a window from some time of the first day to some time of the last but one.
func drawCutWindow(random *rand.Rand) plan.Predicate {
	return newWindow(firstDay*calendar.Day+1+random.Int64N(calendar.Day-1), (firstDay+longHistoryDays-2)*calendar.Day+1+random.Int64N(calendar.Day-1))
}

func TestWindowsThatCutDaysEqualNaiveEvaluation(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		h := newLongHistory(t, random, false)
		for range 3 {
			c := topKTask{history: h, key: draw(random, h.key, h.key, customerColumn), weight: draw(random, plan.Column{}, sizeColumn)}
			// The second window is an expiry cutoff.
			cutoff := newIntervals(timeColumn, plan.Interval{Start: value.NewIntKey(firstDay*calendar.Day + random.Int64N(calendar.Day))})
			filter := combine(plan.And, drawCutWindow(random), *combine(plan.Or, cutoff, plan.Predicate{Operator: plan.IsNull, Column: timeColumn}))
			if c.key == h.key && random.IntN(2) == 0 {
				filter.Children = append(filter.Children, newCustomerFilter(random.IntN(customerCount)))
			}
			c.task = h.newTask(filter)
			require.True(t, h.checkTopK(c.task, c.key, c.weight, draw(random, 1, 3, 20)))
			h.checkPercentiles(c.task, sizeColumn)

			groups, _ := c.groupNaively()
			groups = slices.DeleteFunc(groups, func(group topk.Group) bool { return !group.Key.Valid })
			for range 4 {
				totals, _, err := c.openTotals()
				require.NoError(t, err)
				totals.SetLookupLimit(draw(random, 0.0, 1e9, 1e9))
				residual := draw(random, 0, uint64(1)<<random.IntN(18))
				if random.IntN(2) == 0 {
					residual = totals.FindResidual(64, draw(random, 1, 10))
				}
				c.checkScans(totals, groups, c.drawRanges(groups), residual)
			}
		}
	})
}

func TestListsBoundTheDaysThatAWindowCuts(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 2))
	h := newLongHistory(t, random, true)
	totals, _, err := topKTask{history: h, task: h.newTask(new(drawCutWindow(random))), key: h.key, weight: sizeColumn}.openTotals()
	require.NoError(t, err)
	entryCount := 0
	totals.ScanBounds([]keyhash.Range{keyhash.All}, totals.FindResidual(16, 3), func(entries []topk.Entry) { entryCount += len(entries) })
	require.GreaterOrEqual(t, entryCount, 3)
	require.Zero(t, h.openCount.Load())
}

package summaryscan_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/rank"
	"github.com/shardstat/shardstat/internal/query/scan/rankscan"
	"github.com/shardstat/shardstat/internal/query/summaryscan"
	"github.com/shardstat/shardstat/internal/storage/summary"
)

// rankTask runs the rounds of a search on one task.
type rankTask struct {
	*history
	task        summaryscan.Task
	column      plan.Column
	recordCount uint64
}

func (c rankTask) RunRound(ctx context.Context, round rank.Round) ([][]byte, error) {
	values, recordCount, err := summaryscan.NewValues(ctx, c.task, c.column, func(ranges []snapshot.BatchRange, filter *plan.Predicate) (rank.Source, uint64, error) {
		input, recordCount := c.newInput(ranges, filter)
		values, err := rankscan.NewValues(ctx, input, c.column)
		return values, recordCount, err
	})
	if err != nil {
		return nil, err
	}
	require.Equal(c.t, c.recordCount, recordCount)
	return [][]byte{(&rank.Operator{Request: round.Request}).Report(values, 0)}, values.Err()
}

// checkPercentiles reports whether summaries were used.
func (h *history) checkPercentiles(task summaryscan.Task, column plan.Column) bool {
	query := rank.Query{TaskCount: 1, RunCount: len(task.Ranges), Seed: h.random.Uint64(), KeyBytes: 8}
	if !h.isTidy {
		// Long keys shorten the samples, and so take the search through more kinds of round.
		query.KeyBytes, query.Bisection = draw(h.random, 8.0, 1<<20), h.random.IntN(8) == 0
	}
	for _, percent := range []uint64{0, 50, 95, 100, h.random.Uint64N(100)} {
		fraction := plan.Fraction{Numerator: percent, Denominator: 100}
		query.Percentiles = append(query.Percentiles, plan.Aggregate{Function: plan.Percentile, Column: column, Fraction: fraction})
	}
	expected, recordCount := h.evaluateNaively(task, plan.Query{Aggregates: query.Percentiles})
	answers, err := rank.Search(h.t.Context(), rankTask{h, task, column, recordCount}, query)
	if errors.Is(err, summaryscan.ErrUnused) {
		return false
	}
	require.NoError(h.t, err)
	require.Equal(h.t, expected[0], answers, "filter %+v", task.Filter)
	return true
}

func TestPercentilesEqualNaiveSorting(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		h, usedCount := newHistory(t, random, false), 0
		for range 12 {
			if h.checkPercentiles(h.newTask(h.drawFilter()), draw(random, sizeColumn, sizeColumn, latencyColumn, extremeColumn)) {
				usedCount++
			}
		}
		require.Positive(t, usedCount)
	})
}

func TestPercentilesOfWholeDaysOpenNoSegment(t *testing.T) {
	h := newHistory(t, rand.New(rand.NewPCG(4, 2)), true)
	window := newWindow(firstDay*calendar.Day, (firstDay+3)*calendar.Day)
	require.True(t, h.checkPercentiles(h.newTask(&window), sizeColumn))
	require.True(t, h.checkPercentiles(h.newTask(&window), latencyColumn))
	require.True(t, h.checkPercentiles(h.newTask(combine(plan.And, window, newCustomerFilter(1))), sizeColumn))
	require.Zero(t, h.openCount.Load())
}

func TestPercentilesOfManyHistogramPagesEqualNaiveSorting(t *testing.T) {
	t.Parallel()
	h := newHistory(t, rand.New(rand.NewPCG(5, 2)), true)
	options := summary.DefaultOptions
	options.MemoryBytes, options.HistogramBytesPerRecord = 1<<30, 16
	// The sample of so many pages is interpolated from their index.
	h.extents = slices.Repeat([]*extent{h.newExtent(recordModel{random: h.random, keyCount: 3000}, options, 6000)}, 16)
	require.True(t, h.checkPercentiles(h.newTask(nil), sizeColumn))
	require.Zero(t, h.openCount.Load())
}

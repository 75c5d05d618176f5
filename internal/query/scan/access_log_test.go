package scan_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/aggregatescan"
	"github.com/shardstat/shardstat/internal/query/scan/rankscan"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/query/scan/scantest"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

// drawAccessLogFilter returns a window and up to two other conditions.
func drawAccessLogFilter(random *rand.Rand, rows []segmenttest.Row) *plan.Predicate {
	drawKey := func(column plan.Column) value.Key { return rows[random.IntN(len(rows))][column.ID-1].Key }
	start := (random.Int64N(3*int64(len(rows))) - 2*int64(len(rows))) * calendar.Second
	end := start + random.Int64N(4*int64(len(rows)))*calendar.Second
	filter := &plan.Predicate{Operator: plan.And, Children: []plan.Predicate{scantest.NewRangePredicate(scantest.TimeColumn, value.NewIntKey(start), value.NewIntKey(end))}}
	if third := (end - start) / 3; third > 0 && random.IntN(4) == 0 { // A query reads the two ends of its window beside a summary.
		filter.Children[0].Intervals = []plan.Interval{
			{Start: value.NewIntKey(start), End: value.NewIntKey(start + third)}, {Start: value.NewIntKey(end - third), End: value.NewIntKey(end)},
		}
	}
	for range []int{0, 1, 1, 1, 2}[random.IntN(5)] {
		customer, status := drawKey(scantest.CustomerColumn), []int64{200, 304, 404}[random.IntN(3)]
		patterns := []string{"%/api/%", "%/img/%", "%.mp4", "%/js/_/a%", "%/img/__%s/1%", "%ab%c%", "%/video/%", "%jpg/c%", "/c1%", "%/img/_/%"}
		filter.Children = append(filter.Children, []plan.Predicate{
			scantest.NewRangePredicate(scantest.CustomerColumn, customer, customer+"\x00"),
			scantest.NewRangePredicate(scantest.StatusColumn, value.NewIntKey(status), value.NewIntKey(status+1+150*random.Int64N(2))),
			scantest.NewRangePredicate(scantest.SizeColumn, drawKey(scantest.SizeColumn), ""),
			scantest.NewRangePredicate(scantest.SizeColumn, "", drawKey(scantest.SizeColumn)),
			scantest.NewRangePredicate(scantest.URLColumn, "/c1/img/", "/c1/img0"),
			{Operator: plan.Like, Column: scantest.URLColumn, Pattern: patterns[random.IntN(len(patterns))]},
			{Operator: plan.Like + plan.Operator(random.IntN(2)), Column: scantest.URLColumn, Pattern: patterns[random.IntN(len(patterns))]},
			scantest.DrawPredicate(random, rows, 1),
		}[random.IntN(8)])
	}
	return filter
}

func TestAccessLogScansEqualNaiveEvaluation(t *testing.T) {
	for seed, order := range []schema.RowOrder{schema.KeyOrder, schema.KeyOrder, schema.KeyOrder, schema.HybridOrder, schema.TimeOrder} {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(seed), 1))
			minSize, nullShare := []int64{-3000, math.MaxInt64 - 1<<40, math.MinInt64}[seed%3], []float64{0, 0.001}[seed%2]
			var inputSlices []segment.Slice
			var rows []segmenttest.Row
			for index, rowCount := range []int{20_000, 3000} {
				batches := scantest.GenerateAccessLog(random, len(rows), rowCount, minSize, nullShare)
				slice := segmenttest.Build(t, batches, scantest.GetAccessLogOptions(order)).SliceAll()
				require.Equal(t, order != schema.TimeOrder, slice.Segment.OpenLateRows() != nil)
				slice.EndBatch -= index * random.IntN(2)
				inputSlices, rows = append(inputSlices, slice), append(rows, segmenttest.ListRows(batches[:slice.EndBatch])...)
			}
			_, hasSums := inputSlices[0].Segment.GetColumn(scantest.StatusColumn.ID).MaybeSumRows(inputSlices[0].Segment.GetColumn(scantest.SizeColumn.ID), 0, 1)
			require.True(t, hasSums)
			for range 50 {
				filter := drawAccessLogFilter(random, rows)
				matches := scantest.CompileReference(*filter)
				c := scantest.Case{Random: random, Input: scan.Input{Slices: inputSlices, Filter: filter, Parallelism: random.IntN(4)}}
				c.Rows = slices.DeleteFunc(slices.Clone(rows), func(row segmenttest.Row) bool { return !matches(row) })
				scantest.CheckValues(t, c, rankscan.NewValues, []plan.Column{scantest.SizeColumn, scantest.SizeColumn, scantest.SizeColumn, scantest.TimeColumn, scantest.StatusColumn}[random.IntN(5)])
				scantest.CheckSums(t, c, aggregatescan.Aggregate, nil)
				scantest.CheckSums(t, c, aggregatescan.Aggregate, [][]plan.GroupKey{{{Column: scantest.StatusColumn}}, {{Column: scantest.CustomerColumn}}}[random.IntN(2)])
			}
			for _, stride := range []int64{calendar.Hour, 1000 * calendar.Day} {
				bucket := plan.GroupKey{Column: scantest.TimeColumn, Bucket: new(calendar.NewBin(stride, -500*calendar.Day))}
				whole := scantest.Case{Input: scan.Input{Slices: inputSlices}, Rows: rows}
				scantest.CheckSums(t, whole, aggregatescan.Aggregate, []plan.GroupKey{{Column: scantest.CustomerColumn}, bucket})
				scantest.CheckSums(t, whole, aggregatescan.Aggregate, []plan.GroupKey{bucket, {Column: scantest.StatusColumn}})
			}
		})
	}
}

func TestPatternIsEvaluatedInParallelWithinOneSegment(t *testing.T) {
	t.Parallel()
	batches := scantest.GenerateAccessLog(rand.New(rand.NewPCG(1, 2)), 0, (rowfilter.MinChunkPages+1)*segment.PageValues, 0, 0.001)
	for _, current := range batches {
		current.Vectors = current.Vectors[1:3]
	}
	c := scantest.Case{Input: scan.Input{Slices: []segment.Slice{segmenttest.Build(t, batches, segment.Options{}).SliceAll()}, Parallelism: 4}}
	c.Input.Filter = &plan.Predicate{Operator: plan.Like, Column: scantest.URLColumn, Pattern: "%1.jpg"}
	c.Rows = slices.DeleteFunc(segmenttest.ListRows(batches), func(row segmenttest.Row) bool {
		url := row[scantest.URLColumn.ID-1].Key
		return url[max(len(url)-5, 0):] != "1.jpg"
	})
	scantest.CheckSums(t, c, aggregatescan.Aggregate, nil)
}

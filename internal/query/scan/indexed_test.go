package scan

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

// The segments of an access log are regular and large enough to have every optional index, which random ones rarely do.
var (
	timeColumn     = plan.Column{ID: 1, Type: value.Timestamp}
	urlColumn      = plan.Column{ID: 3, Type: value.Text}
	sizeColumn     = plan.Column{ID: 4, Type: value.Bigint}
	customerColumn = plan.Column{ID: 5, Type: value.Text}
	statusColumn   = plan.Column{ID: 6, Type: value.Bigint}
)

// generateAccessLog returns a row a second from startRow on, of which 0.6% are late. Sizes are at least minSize.
func generateAccessLog(random *rand.Rand, startRow, rowCount int, minSize int64, nullShare float64) (batches []*batch.Batch) {
	for row := startRow; row < startRow+rowCount; row++ {
		if (row-startRow)%(rowCount/8+1) == 0 {
			batches = append(batches, batch.New(&schema.Table{Columns: slices.Concat(segmenttest.Columns[:1], segmenttest.Columns[2:6])}))
		}
		current, customer, object := batches[len(batches)-1], int(math.Pow(12, random.Float64()*random.Float64())), random.IntN(rowCount/2)
		url := fmt.Appendf(nil, "/c%d/%s/%s/assets/%x%s", customer, []string{"img", "img", "api", "js"}[object%4], []string{"€", "₭"}[object/4%2],
			object*7919, []string{"", ".jpg", ".mp4"}[object%3])
		time := int64(row) * calendar.Second
		if random.IntN(170) == 0 {
			time -= random.Int64N(4 * int64(rowCount) * calendar.Second)
		}
		size := minSize + int64(math.Exp(8+2*random.NormFloat64()))
		for index, number := range []int64{time, 0, size, 0, []int64{200, 200, 200, 200, 200, 304, 404}[random.IntN(7)]} {
			switch vector := &current.Vectors[index]; {
			case random.Float64() < nullShare*float64(index%4+random.IntN(2)):
				vector.AppendNull()
			case vector.Column == urlColumn.ID:
				vector.AppendText(url)
			case vector.Column == customerColumn.ID:
				vector.AppendText(fmt.Appendf(nil, "c%d", customer))
			default:
				vector.AppendNumber(number)
			}
		}
		current.RowCount++
	}
	return batches
}

func getAccessLogOptions(order schema.RowOrder) segment.Options {
	return segment.Options{Layout: schema.Layout{Order: order, KeyColumn: urlColumn.ID, ClusterColumn: customerColumn.ID}}
}

func newRangePredicate(column plan.Column, start, end value.Key) plan.Predicate {
	return plan.Predicate{Operator: plan.InIntervals, Column: column, Intervals: []plan.Interval{{Start: start, End: end}}}
}

// drawAccessLogFilter returns a window and up to two other conditions.
func drawAccessLogFilter(random *rand.Rand, rows []segmenttest.Row) *plan.Predicate {
	drawKey := func(column plan.Column) value.Key { return rows[random.IntN(len(rows))][column.ID-1].Key }
	start := (random.Int64N(3*int64(len(rows))) - 2*int64(len(rows))) * calendar.Second
	end := start + random.Int64N(4*int64(len(rows)))*calendar.Second
	filter := &plan.Predicate{Operator: plan.And, Children: []plan.Predicate{newRangePredicate(timeColumn, value.NewIntKey(start), value.NewIntKey(end))}}
	if third := (end - start) / 3; third > 0 && random.IntN(4) == 0 { // A query reads the two ends of its window beside a summary.
		filter.Children[0].Intervals = []plan.Interval{
			{Start: value.NewIntKey(start), End: value.NewIntKey(start + third)}, {Start: value.NewIntKey(end - third), End: value.NewIntKey(end)},
		}
	}
	for range []int{0, 1, 1, 1, 2}[random.IntN(5)] {
		customer, status := drawKey(customerColumn), []int64{200, 304, 404}[random.IntN(3)]
		patterns := []string{"%/api/%", "%/img/%", "%.mp4", "%/js/_/a%", "%/img/__%s/1%", "%ab%c%", "%/video/%", "%jpg/c%", "/c1%", "%/img/_/%"}
		filter.Children = append(filter.Children, []plan.Predicate{
			newRangePredicate(customerColumn, customer, customer+"\x00"),
			newRangePredicate(statusColumn, value.NewIntKey(status), value.NewIntKey(status+1+150*random.Int64N(2))),
			newRangePredicate(sizeColumn, drawKey(sizeColumn), ""),
			newRangePredicate(sizeColumn, "", drawKey(sizeColumn)),
			newRangePredicate(urlColumn, "/c1/img/", "/c1/img0"),
			{Operator: plan.Like, Column: urlColumn, Pattern: patterns[random.IntN(len(patterns))]},
			{Operator: plan.Like + plan.Operator(random.IntN(2)), Column: urlColumn, Pattern: patterns[random.IntN(len(patterns))]},
			drawPredicate(random, rows, 1),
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
				batches := generateAccessLog(random, len(rows), rowCount, minSize, nullShare)
				slice := segmenttest.Build(t, batches, getAccessLogOptions(order)).SliceAll()
				require.Equal(t, order != schema.TimeOrder, slice.Segment.OpenLateRows() != nil)
				slice.EndBatch -= index * random.IntN(2)
				inputSlices, rows = append(inputSlices, slice), append(rows, segmenttest.ListRows(batches[:slice.EndBatch])...)
			}
			_, hasSums := inputSlices[0].Segment.GetColumn(statusColumn.ID).MaybeSumRows(inputSlices[0].Segment.GetColumn(sizeColumn.ID), 0, 1)
			require.True(t, hasSums)
			for range 50 {
				filter := drawAccessLogFilter(random, rows)
				matches := compileReference(*filter)
				c := scanCase{random: random, input: Input{Slices: inputSlices, Filter: filter, Parallelism: random.IntN(4)}}
				c.rows = slices.DeleteFunc(slices.Clone(rows), func(row segmenttest.Row) bool { return !matches(row) })
				checkValues(t, c, []plan.Column{sizeColumn, sizeColumn, sizeColumn, timeColumn, statusColumn}[random.IntN(5)])
				checkSums(t, c, nil)
				checkSums(t, c, [][]plan.GroupKey{{{Column: statusColumn}}, {{Column: customerColumn}}}[random.IntN(2)])
			}
			for _, stride := range []int64{calendar.Hour, 1000 * calendar.Day} {
				bucket := plan.GroupKey{Column: timeColumn, Bucket: new(calendar.NewBin(stride, -500*calendar.Day))}
				whole := scanCase{input: Input{Slices: inputSlices}, rows: rows}
				checkSums(t, whole, []plan.GroupKey{{Column: customerColumn}, bucket})
				checkSums(t, whole, []plan.GroupKey{bucket, {Column: statusColumn}})
			}
		})
	}
}

func TestLongWindowIsRankedByItsComplement(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 3))
	batches := generateAccessLog(random, 0, 5*segment.PageValues, -3000, 0)
	c := scanCase{random: random, input: Input{Slices: []segment.Slice{segmenttest.Build(t, batches, getAccessLogOptions(schema.TimeOrder)).SliceAll()}}}
	c.input.Filter = new(newRangePredicate(timeColumn, "", value.NewIntKey(70_000*calendar.Second)))
	matches := compileReference(*c.input.Filter)
	c.rows = slices.DeleteFunc(segmenttest.ListRows(batches), func(row segmenttest.Row) bool { return !matches(row) })
	values, err := NewValues(t.Context(), c.input, sizeColumn)
	require.NoError(t, err)
	defer values.Close()
	require.True(t, values.parts[0].scanned.scansComplement)
	for _, column := range []plan.Column{sizeColumn, sizeColumn, statusColumn, urlColumn} {
		checkValues(t, c, column)
	}
}

func checkSums(t *testing.T, c scanCase, groupBy []plan.GroupKey) {
	aggregates := []plan.Aggregate{{Function: plan.Count}, {Function: plan.Sum, Column: sizeColumn}, {Function: plan.Count, Column: sizeColumn}}
	expected := aggregate.NewTable(groupBy, aggregates)
	var key aggregate.GroupKey
	for _, row := range c.rows {
		key = key[:0]
		for _, definition := range groupBy {
			cell := row[definition.Column.ID-1]
			if bucket := definition.Bucket; bucket != nil && cell.Valid {
				cell = value.NewInt(cell.Key.Int() - ((cell.Key.Int()-bucket.Phase)%bucket.Stride+bucket.Stride)%bucket.Stride)
			}
			key = key.AppendValue(cell)
		}
		states, _ := expected.FindStates(key)
		if states[0].AddCount(1); row[sizeColumn.ID-1].Valid {
			states[1].Add(aggregates[1], row[sizeColumn.ID-1].Key)
			states[2].AddCount(1)
		}
	}
	actual, err := Aggregate(t.Context(), c.input, groupBy, aggregates)
	require.NoError(t, err)
	require.Equal(t, listSortedRows(t, expected), listSortedRows(t, actual), "filter %+v", c.input.Filter)
}

func listSortedRows(t *testing.T, table *aggregate.Table) [][]value.Value {
	rows, err := table.ListRows()
	require.NoError(t, err)
	slices.SortFunc(rows, func(a, b []value.Value) int { return slices.CompareFunc(a, b, value.Compare) })
	return rows
}

func TestPatternIsEvaluatedInParallelWithinOneSegment(t *testing.T) {
	t.Parallel()
	batches := generateAccessLog(rand.New(rand.NewPCG(1, 2)), 0, (minChunkPages+1)*segment.PageValues, 0, 0.001)
	for _, current := range batches {
		current.Vectors = current.Vectors[1:3]
	}
	c := scanCase{input: Input{Slices: []segment.Slice{segmenttest.Build(t, batches, segment.Options{}).SliceAll()}, Parallelism: 4}}
	c.input.Filter = &plan.Predicate{Operator: plan.Like, Column: urlColumn, Pattern: "%1.jpg"}
	c.rows = slices.DeleteFunc(segmenttest.ListRows(batches), func(row segmenttest.Row) bool {
		url := row[urlColumn.ID-1].Key
		return url[max(len(url)-5, 0):] != "1.jpg"
	})
	checkSums(t, c, nil)
}

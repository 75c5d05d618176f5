package scantest

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

// The segments of an access log are regular and large enough to have every optional index, which random ones rarely do.
var (
	TimeColumn     = plan.Column{ID: 1, Type: value.Timestamp}
	URLColumn      = plan.Column{ID: 3, Type: value.Text}
	SizeColumn     = plan.Column{ID: 4, Type: value.Bigint}
	CustomerColumn = plan.Column{ID: 5, Type: value.Text}
	StatusColumn   = plan.Column{ID: 6, Type: value.Bigint}
)

// GenerateAccessLog returns a row a second from startRow on, of which 0.6% are late. Sizes are at least minSize.
func GenerateAccessLog(random *rand.Rand, startRow, rowCount int, minSize int64, nullShare float64) (batches []*batch.Batch) {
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
			case vector.Column == URLColumn.ID:
				vector.AppendText(url)
			case vector.Column == CustomerColumn.ID:
				vector.AppendText(fmt.Appendf(nil, "c%d", customer))
			default:
				vector.AppendNumber(number)
			}
		}
		current.RowCount++
	}
	return batches
}

// GetAccessLogOptions returns the options for a segment of GenerateAccessLog in the given row order.
func GetAccessLogOptions(order schema.RowOrder) segment.Options {
	return segment.Options{Layout: schema.Layout{Order: order, KeyColumn: URLColumn.ID, ClusterColumn: CustomerColumn.ID}}
}

// NewRangePredicate returns the predicate start <= column < end. An empty key is no bound.
func NewRangePredicate(column plan.Column, start, end value.Key) plan.Predicate {
	return plan.Predicate{Operator: plan.InIntervals, Column: column, Intervals: []plan.Interval{{Start: start, End: end}}}
}

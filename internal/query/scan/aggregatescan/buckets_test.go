package aggregatescan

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
	"github.com/shardstat/shardstat/internal/query/plan/plantest"
	"github.com/shardstat/shardstat/internal/query/postprocess"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/scantest"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

// The times are enough for a segment.MinuteIndex, which the earlier queries fill for the later ones. They lie next to whole minutes,
// leave minutes and hours empty, and span a change of the UTC offset. The filters select fewer and more than rowfilter.CountSparseRows.
func TestTimeSeriesOfScatteredRowsMatchesRowByRowEvaluation(t *testing.T) {
	const rowCount, minuteCount = 7000, 4000
	random, startTime := rand.New(rand.NewPCG(1, 0)), calendar.NewDate(2025, 11, 1)
	columns := []schema.Column{segmenttest.Columns[0], segmenttest.Columns[1]}
	generated, records := batch.New(&schema.Table{Columns: columns}), make([][]value.Value, rowCount)
	generated.RowCount = rowCount
	for row := range records {
		minute, object := random.Int64N(minuteCount), int64(math.Pow(100, random.Float64()))
		if minute/90%5 == 0 {
			minute += 90
		}
		timestamp := startTime + minute*calendar.Minute + []int64{-1, 0, random.Int64N(calendar.Minute)}[random.IntN(3)]
		records[row] = []value.Value{value.NewInt(timestamp), value.NewInt(object)}
		if generated.Vectors[1].AppendNumber(object); row%100 == 0 {
			generated.Vectors[0].AppendNull()
			records[row][0] = value.Value{}
		} else {
			generated.Vectors[0].AppendNumber(timestamp)
		}
	}
	inputSlices := []segment.Slice{segmenttest.Build(t, []*batch.Batch{generated}, segment.Options{}).SliceAll()}
	for range 60 {
		bucket := []string{
			"date_trunc('minute', ts)", "date_bin('5 minutes', ts, '2000-01-01')", "date_bin('90 s', ts, '2000-01-01')",
			"date_trunc('hour', ts, 'America/New_York')", "date_trunc('day', ts, 'America/New_York')",
		}[random.IntN(5)]
		firstSecond := startTime/calendar.Second + random.Int64N(60*minuteCount)
		window := fmt.Sprintf("ts BETWEEN to_timestamp(%d) AND to_timestamp(%d)", firstSecond, firstSecond+1800<<random.IntN(6))
		filter := []string{"true", "ts IS NULL", window, window, "(ts IS NULL OR " + window + ")"}[random.IntN(5)]
		text := fmt.Sprintf("SELECT %s, count(*), sum(object) FROM t WHERE %s AND object >= %d GROUP BY 1", bucket, filter, []int{0, 30, 95}[random.IntN(3)])
		query := scantest.BindQuery(t, text)
		table, err := Aggregate(t.Context(), scan.Input{Slices: inputSlices, Filter: query.Filter}, query.GroupBy, query.Aggregates)
		require.NoError(t, err)
		groupRows, err := table.ListRows()
		require.NoError(t, err)
		actual, err := postprocess.Apply(t.Context(), query, groupRows)
		require.NoError(t, err)
		expected, err := plantest.Evaluate(query, records)
		require.NoError(t, err)
		require.True(t, slices.EqualFunc(expected, actual, slices.Equal), text)
	}
}

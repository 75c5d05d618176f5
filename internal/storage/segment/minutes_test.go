package segment_test

import (
	"math"
	"math/rand/v2"
	"sort"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

func TestMinuteIndexGivesTheResultOfTheSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, outlier := range []int64{0, math.MinInt64, math.MaxInt64} {
		drawTime := func() int64 {
			return (random.Int64N(6000)-500)*calendar.Minute + []int64{-2, -1, 0, 1, calendar.Second - 1}[random.IntN(5)]
		}
		times := batch.Vector{Column: 1, Type: value.Timestamp}
		const rowCount = 20_000
		for times.AppendNumber(outlier); len(times.Numbers) < rowCount; {
			times.AppendNumber(drawTime())
		}
		column := segmenttest.Build(t, []*batch.Batch{{RowCount: rowCount, Vectors: []batch.Vector{times}}}, segment.Options{}).GetColumn(1)
		index, searchCount := column.LoadMinuteIndex(), 0
		const lookupCount = 100_000
		for range lookupCount {
			lastTime := drawTime()
			expected := uint32(sort.Search(column.DistinctCount, func(code int) bool { return column.GetNumber(uint32(code)) > lastTime }))
			require.Equal(t, expected, index.FindFirstAbove(lastTime, func() uint32 { searchCount++; return expected }))
		}
		require.Equal(t, outlier != math.MaxInt64, searchCount < lookupCount*95/100, "the index holds the newest minutes")
	}
}

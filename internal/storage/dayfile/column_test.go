package dayfile_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/logbucket"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
)

func TestBucketsDivideAllNumbersInOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	numbers := []int64{math.MinInt64, -129, -128, -1, 0, 127, 128, math.MaxInt64}
	for range 2000 {
		numbers = append(numbers, int64(random.Uint64())>>random.IntN(64))
	}
	for index, number := range numbers {
		for shift := range uint8(logbucket.Bits + 3) {
			grid := logbucket.Grid{IsDouble: index%2 == int(shift)%2, Shift: shift}
			bucket := grid.GetBucket(number)
			bounds := grid.GetBounds(bucket)
			require.True(t, bounds.Min <= number && number <= bounds.Max, "%+v, number %d", grid, number)
			require.True(t, grid.GetBucket(bounds.Min) == bucket && grid.GetBucket(bounds.Max) == bucket, "%+v, number %d", grid, number)
			require.True(t, bounds.Min == math.MinInt64 || grid.GetBucket(bounds.Min-1) == bucket-1, "%+v, number %d", grid, number)
			require.True(t, bounds.Max == math.MaxInt64 || grid.GetBucket(bounds.Max+1) == bucket+1, "%+v, number %d", grid, number)
		}
	}
}

func TestTimeSlotsRoundDown(t *testing.T) {
	for time, expected := range map[int64]int64{-11: -2, -10: -1, -1: -1, 0: 0, 9: 0, 10: 1, math.MinInt64: math.MinInt64/10 - 1} {
		require.Equal(t, expected, dayfile.GetTimeSlot(time, 10), "time %d", time)
	}
}

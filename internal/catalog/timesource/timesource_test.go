package timesource

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
)

const (
	trueTime = int64(1_800_000_000_000_000)
	hour     = int64(time.Hour / time.Microsecond)
)

func TestMajorityTimeNeedsAnAgreeingMajority(t *testing.T) {
	for _, test := range []struct {
		name         string
		wallTimes    []int64
		witnessCount int
		expected     int64
	}{
		{"one is ahead", []int64{trueTime + hour, trueTime, trueTime + 1}, 3, trueTime},
		{"one is behind", []int64{trueTime - hour, trueTime, trueTime + 1}, 3, trueTime},
		{"one is ahead and one is down", []int64{trueTime + hour, trueTime}, 3, 0},
		{"all differ", []int64{trueTime + hour, trueTime, trueTime + 2*hour}, 3, 0},
		{"two of five agree", []int64{trueTime, trueTime}, 5, 0},
		{"half agree", []int64{trueTime, trueTime, trueTime + hour, trueTime + hour}, 4, 0},
		{"one clock alone", []int64{trueTime}, 1, 0},
	} {
		majorityTime, isFound := FindMajorityTime(test.wallTimes, test.witnessCount)
		require.Equal(t, test.expected, majorityTime, test.name)
		require.Equal(t, test.expected != 0, isFound, test.name)
	}
}

func TestMinorityCannotMoveTheTimeBeyondTheTolerance(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 10_000 {
		witnessCount := 3 + random.IntN(7)
		var wallTimes []int64
		for index := range witnessCount {
			skew := int64(0)
			if index < (witnessCount-1)/2 {
				skew = (random.Int64N(2001) - 1000) << random.IntN(32)
			}
			if random.IntN(5) > 0 {
				wallTimes = append(wallTimes, trueTime+skew)
			}
		}
		if majorityTime, isFound := FindMajorityTime(wallTimes, witnessCount); isFound {
			require.InDelta(t, trueTime, majorityTime, float64(Tolerance.Microseconds()))
		}
	}
}

func TestSourceAdvancesByElapsedTimeWithoutAMajority(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		var source Source
		disagreeing := []Reading{{WallTime: trueTime + 100*hour}, {WallTime: trueTime - 100*hour}}
		source.AddReadings(disagreeing, 3)
		require.Zero(t, source.GetEstimate(0))
		require.Equal(t, trueTime, source.GetEstimate(trueTime))
		time.Sleep(time.Hour)
		require.Equal(t, trueTime+hour, source.GetEstimate(trueTime))

		source.AddReadings(append(disagreeing, Reading{CatalogTime: trueTime + 2*hour}), 3)
		require.Equal(t, trueTime+2*hour, source.GetEstimate(trueTime))
		require.False(t, source.IsConfirmed())

		source.AddReadings([]Reading{{WallTime: trueTime + 3*hour}, {WallTime: trueTime + 3*hour}}, 3)
		require.True(t, source.IsConfirmed())
		time.Sleep(time.Hour)
		require.False(t, source.IsConfirmed())
		require.Equal(t, trueTime+4*hour, source.GetEstimate(trueTime))
	})
}

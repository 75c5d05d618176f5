package scan

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
)

func TestRunParallelPanicsInTheCallerAfterAllCallsEnd(t *testing.T) {
	const callCount = 4
	for failingIndex := range callCount {
		clocktest.RunInBubble(t, func(t *testing.T) {
			var finishedCount atomic.Int32
			require.Panics(t, func() {
				RunParallel(t.Context(), callCount, callCount, func(index int) {
					time.Sleep(time.Second)
					if index == failingIndex {
						panic("index out of range")
					}
					time.Sleep(time.Second)
					finishedCount.Add(1)
				})
			})
			require.EqualValues(t, callCount-1, finishedCount.Load())
		})
	}
}

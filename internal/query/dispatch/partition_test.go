package dispatch_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
)

func TestPartitionThatLeavesNoDriverAllShardsIsAnOutage(t *testing.T) {
	for timeout := 3 * time.Second; timeout < 12*time.Second; timeout += time.Second / 2 {
		t.Run(timeout.String(), func(t *testing.T) {
			clocktest.RunInBubble(t, func(t *testing.T) {
				c := newFilledCluster(t, 10)
				firstZone := []string{"w0", "w1", "w2", "w3", "w4"}
				c.network.Partition(firstZone, c.listOtherWorkers(firstZone...))
				for queryIndex := range 3 {
					startTime := time.Now()
					err := c.runWithTimeout(modeQuery, "", timeout)
					require.Equal(t, errcode.ShardUnavailable, errcode.Get(err), "query %d: %v", queryIndex, err)
					require.Less(t, time.Since(startTime), timeout+time.Second)
				}
			})
		})
	}
}

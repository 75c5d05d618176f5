package collective

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

// One copy is silent and the other answers pings, so only the subtree's timeout keeps the root from repeating the round.
func TestRoundIsNotRepeatedAfterASlowCopyTimesOut(t *testing.T) {
	runWithSlowCluster(t, 100, 1, time.Second, func(t *testing.T, c *slowCluster) {
		c.network.Pause("w16")
		c.operators[17].workTime = 10 * time.Hour
		// Every repetition would start with a call from the root to w2.
		startTime := time.Now()
		c.root.deadline = startTime.Add(2 * time.Minute)
		var lateMessageCount atomic.Int32
		c.network.SetFilter(func(message simnet.Message) simnet.Verdict {
			if message.From == "w0" && message.To == "w2" && time.Since(startTime) > time.Minute {
				lateMessageCount.Add(1)
			}
			return simnet.Verdict{}
		})
		_, stats, err := c.root.Reduce(t.Context(), c.parts, []byte{0}, false)
		require.Error(t, err)
		require.True(t, stats.HasTimedOut)
		require.Zero(t, lateMessageCount.Load())
	})
}

package dispatch_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/query/dispatch"
	"github.com/shardstat/shardstat/internal/query/driver"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

// A cancellation does not pass the filter, and takes no time on the simulated network. So the test checks when the answer leaves the driver.
func TestDriverEndsTheWaitForAnExchangeWithTheQuery(t *testing.T) {
	const coordinatorDelay, workerDelay = time.Millisecond, 12 * time.Millisecond
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := newTestCluster(t, 1, 4, keyhash.Hasher{})
		for worker := range 4 {
			c.addExtent(worker, []*batch.Batch{c.generateUniformBatch(100, 10)}, 1)
		}
		answerTimes := make(chan time.Time, 2)
		c.network.SetFaults(simnet.Faults{})
		c.network.SetFilter(func(message simnet.Message) simnet.Verdict {
			if message.IsReply && (message.Method == driver.Run.Method || message.Method == driver.WaitForExchange.Method) {
				answerTimes <- time.Now()
			}
			if message.From == "c0" || message.To == "c0" {
				return simnet.Verdict{Delay: coordinatorDelay}
			}
			return simnet.Verdict{Delay: workerDelay}
		})
		_, err := c.dispatcher.Run(t.Context(), dispatch.Request{Query: modeQuery, Manifest: c.manifest})
		require.NoError(t, err)
		require.Len(t, answerTimes, 2)
		require.Equal(t, <-answerTimes, <-answerTimes)
	})
}

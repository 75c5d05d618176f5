package dispatch_test

import (
	"sync/atomic"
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

func TestDriverOfAnExchangeIsReplacedOnlyIfItStaysSilent(t *testing.T) {
	for delay, expectedDriverCount := range map[time.Duration]int32{450 * time.Millisecond: 1, time.Hour: 2} {
		clocktest.RunInBubble(t, func(t *testing.T) {
			c := newTestCluster(t, 1, 4, keyhash.Hasher{})
			for worker := range 4 {
				c.addExtent(worker, []*batch.Batch{c.generateUniformBatch(50_000, 1<<30)}, 1)
			}
			var driverCount atomic.Int32
			var busyDriver atomic.Value
			c.network.SetFilter(func(message simnet.Message) (verdict simnet.Verdict) {
				switch {
				case message.Method == driver.Run.Method && !message.IsReply:
					driverCount.Add(1)
				case message.Method == driver.WaitForExchange.Method && message.IsReply:
					busyDriver.CompareAndSwap(nil, message.From)
				case message.From == busyDriver.Load():
					verdict.Delay = delay
				case message.From != "c0" && message.To != "c0":
					verdict.Delay = 10 * time.Millisecond
				}
				return verdict
			})
			startTime := time.Now()
			result, err := c.dispatcher.Run(t.Context(), dispatch.Request{Query: modeQuery, Manifest: c.manifest, Method: "shuffle"})
			require.NoError(t, err)
			require.Equal(t, computeExpected(modeQuery, c.listRows(c.manifest.Extents...)), result.Rows)
			require.NotNil(t, busyDriver.Load(), "no exchange was announced")
			require.Equal(t, expectedDriverCount, driverCount.Load())
			require.Less(t, time.Since(startTime), 4*time.Second)
		})
	}
}

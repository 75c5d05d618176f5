package dispatch_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/dispatch"
	"github.com/shardstat/shardstat/internal/query/driver"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

// receivingTransport reports that it has received 100 kB/s since startTime.
type receivingTransport struct {
	rpc.Transport
	startTime time.Time
}

func (r receivingTransport) GetReceivedBytes(rpc.Peer) uint64 {
	return uint64(time.Since(r.startTime) / (10 * time.Microsecond))
}

func TestDriverWithALargeResultIsReplacedOnlyIfItsOwnLinkIsSlow(t *testing.T) {
	const transferDuration = 20 * time.Second
	for sampleDuration, expectedDriverCount := range map[time.Duration]int32{time.Millisecond: 2, 300 * time.Millisecond: 1} {
		clocktest.RunInBubble(t, func(t *testing.T) {
			c := newTestCluster(t, 1, 4, keyhash.Hasher{})
			for worker := range 4 {
				c.addExtent(worker, []*batch.Batch{c.generateUniformBatch(100, 10)}, 1)
			}
			c.dispatcher = dispatch.New(dispatch.Config{
				Transport: receivingTransport{c.network.Listen("c1", new(rpc.Mux)), time.Now()}, GetRoster: func() *snapshot.Roster { return c.roster },
			})
			var driverCount atomic.Int32
			var firstDriver atomic.Value
			c.network.SetFilter(func(message simnet.Message) (verdict simnet.Verdict) {
				switch {
				case message.Method == driver.Run.Method && !message.IsReply:
					driverCount.Add(1)
					firstDriver.CompareAndSwap(nil, message.To)
				case message.From == firstDriver.Load() && message.To == "c1":
					verdict.Delay = transferDuration
				case message.Method == driver.FetchSample.Method && message.IsReply:
					verdict.Delay = sampleDuration
				}
				return verdict
			})
			result, err := c.dispatcher.Run(t.Context(), dispatch.Request{Query: modeQuery, Manifest: c.manifest})
			require.NoError(t, err)
			require.Equal(t, computeExpected(modeQuery, c.listRows(c.manifest.Extents...)), result.Rows)
			require.Equal(t, expectedDriverCount, driverCount.Load())
		})
	}
}

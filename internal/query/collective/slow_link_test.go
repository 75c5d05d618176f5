package collective

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

// receivingTransport reports that 1 MB/s arrives from each peer.
type receivingTransport struct {
	rpc.Transport
	startTime time.Time
}

func (r receivingTransport) GetReceivedBytes(rpc.Peer) uint64 {
	return uint64(time.Since(r.startTime).Microseconds())
}

const transferDuration = 30 * time.Second

// delayReplies makes the results of each slow sender take transferDuration to reach the root. Its answers to pings are queued behind them.
func (c *slowCluster) delayReplies(isSlow func(sender string) bool) {
	ledger := c.root.node.ledger
	ledger.transport = receivingTransport{ledger.transport, time.Now()}
	c.network.SetFilter(func(message simnet.Message) (verdict simnet.Verdict) {
		if message.IsReply && isSlow(message.From) && (message.Method == methodServe || message.Method == methodPing) {
			verdict.Delay = transferDuration
		}
		return verdict
	})
}

func TestLeavesAreNotSilentWhileTheirLargeRepliesArrive(t *testing.T) {
	runWithSlowCluster(t, 4, 1, time.Millisecond, func(t *testing.T, c *slowCluster) {
		c.parts = c.parts[1:3]
		c.delayReplies(func(string) bool { return true })
		stats, elapsed := c.runRound("wide")
		require.Empty(t, stats.Suspects)
		require.Less(t, elapsed, transferDuration+time.Second)
	})
}

func TestOnlyLeafIsHedgedIfItsReplyArrivesSlowly(t *testing.T) {
	runWithSlowCluster(t, 4, 1, time.Millisecond, func(t *testing.T, c *slowCluster) {
		c.parts = c.parts[1:2]
		c.delayReplies(func(sender string) bool { return sender == "w1" })
		_, elapsed := c.runRound("wide")
		require.Less(t, elapsed, transferDuration/10)
	})
}

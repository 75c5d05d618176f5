package simulation

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/query/driver"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

// delayByteCounts loses the first reply of a driver, so that the coordinator collects the ledgers of
// all workers, and delays their replies beyond the collection's timeouts. It calls onCollection for each of those.
func (c *cluster) delayByteCounts(onCollection func()) {
	const methodCollectTraffic = 102
	var hasLostReply atomic.Bool
	c.setFilter(func(message simnet.Message) simnet.Verdict {
		switch {
		case message.Method == driver.Run.Method && message.IsReply && !hasLostReply.Swap(true):
			return simnet.Verdict{Drop: true}
		case message.Method == methodCollectTraffic && message.IsReply:
			onCollection()
			return simnet.Verdict{Delay: 2 * time.Second}
		}
		return simnet.Verdict{}
	})
}

func TestScenarioByteCountBeyondTheDeadlineKeepsTheAnswer(t *testing.T) {
	const timeout, count = time.Second, "SELECT count(*) FROM " + tableName
	for _, text := range []string{count, "SELECT * FROM (" + count + ") counts", count + " HAVING count(*) > (SELECT count(*) - 1 FROM " + tableName + " LIMIT 1)"} {
		runScenario(t, 3, func(c *cluster) {
			coordinator, request := newPeer(c.coordinators[0].name), queryRequest{SQL: text, NoCache: true}
			expected, err := queryProcedure.Call(c.ctx, c.client, coordinator, &request)
			require.NoError(t, err)
			c.delayByteCounts(func() {})
			startTime := time.Now()
			request.Timeout = timeout
			reply, err := queryProcedure.Call(c.ctx, c.client, coordinator, &request)
			require.NoError(t, err, text)
			require.Equal(t, expected.Rows, reply.Rows)
			require.Greater(t, time.Since(startTime), timeout, "the byte count must outlast the deadline")
			require.Less(t, time.Since(startTime), timeout+time.Second)
		})
	}
}

func TestScenarioAnswerAfterTheDeadlineNeedsADurableReceipt(t *testing.T) {
	runScenario(t, 3, func(c *cluster) {
		var hasLostQuorum atomic.Bool
		c.delayByteCounts(func() {
			if !hasLostQuorum.Swap(true) {
				c.tasks.Go(func() { c.isolate(c.coordinators[1:]...) })
			}
		})
		startTime := time.Now()
		_, err := c.sendQuery(c.ctx, queries[0], 0, queryRequest{NoCache: true, Timeout: time.Second}, c.coordinators[0])
		require.Equal(t, errcode.CatalogUnavailable, errcode.Get(err), "error: %v", err)
		require.ErrorContains(t, err, "receipt")
		require.Less(t, time.Since(startTime), 3*time.Second)
	})
}

package worker

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

func TestEqualRecordIDsAtTwoWorkersDoNotBlockTheShard(t *testing.T) {
	runDedupCluster(t, "cached", func(t *testing.T, c *cluster) {
		const pairCount, recordsPerRequest, leaseTimeout = 10, 5, time.Second
		c.Network.SetFaults(simnet.Faults{MinDelay: time.Millisecond, MaxDelay: time.Millisecond})
		blockedPairCount := 0
		for pair := range pairCount {
			request := testRequest{quarantineParameter, formatRecords(pair*recordsPerRequest, (pair+1)*recordsPerRequest, pair)}
			startTime := time.Now() // The clock is virtual.
			var senders sync.WaitGroup
			for workerIndex := range 2 {
				senders.Go(func() {
					_, err := c.sendRecords(t.Context(), workerIndex, "object_id", request)
					assert.NoError(t, err)
				})
			}
			senders.Wait()
			if time.Since(startTime) > leaseTimeout/2 {
				blockedPairCount++
			}
		}
		require.Equal(t, pairCount*recordsPerRequest, c.countStoredRecords(tableName))
		require.LessOrEqual(t, blockedPairCount, 1, "only the first pair may be slow, since it opens the extents")
	})
}

package dispatch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func TestPartitionIsAnOutageWithMoreThan64ReplicaPairs(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		// The replicas of an extent are a worker and its successor. Only the last two pairs do not span the partition.
		const spanningPairCount = 66
		c, firstZone := newTestCluster(t, 1, 2*spanningPairCount+4, keyhash.Hasher{}), []string{fmt.Sprint("w", 2*spanningPairCount+1)}
		for pairIndex := range spanningPairCount + 2 {
			c.addExtent(2*pairIndex, []*batch.Batch{c.generateUniformBatch(10, 5)}, 1)
			if pairIndex <= spanningPairCount {
				firstZone = append(firstZone, fmt.Sprint("w", 2*pairIndex))
			}
		}
		c.network.Partition(firstZone, c.listOtherWorkers(firstZone...))
		err := c.runWithTimeout(modeQuery, "", 4*time.Second)
		require.Error(t, err)
		if errcode.Get(err) == errcode.ShardUnavailable {
			err = nil
		}
		knownbug.ExpectFailure(t, "did not finish before its timeout", err)
	})
}

package collective

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/rpc/simnet"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func TestReportedBytesIncludeAResultThatCrossesItsCancellation(t *testing.T) {
	runWithDuplicates(t, 8, LateDuplicates, func(t *testing.T, c *duplicateCluster) {
		c.parts = c.parts[:4]
		c.network.SetFilter(func(message simnet.Message) simnet.Verdict {
			if message.From == "w3" && message.IsReply {
				return simnet.Verdict{Delay: 10 * extentTime}
			}
			return simnet.Verdict{}
		})
		stats, _ := c.requireRound("wide")
		require.EqualValues(t, 1, stats.DuplicateCount)
		time.Sleep(time.Second) // The delayed result arrives.
		var meteredBytes uint64
		for _, worker := range c.workers {
			meteredBytes += worker.node.ledger.getRecord(Account{}).meter.GetTotalBytes()
		}
		var err error
		if stats.Bytes < meteredBytes {
			err = fmt.Errorf("the round reported only %d of %d bytes", stats.Bytes, meteredBytes)
		}
		knownbug.ExpectFailure(t, "the round reported only", err)
	})
}

package worker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

func TestExtentWithoutRecordIDsIsDeletedWhileThoseOfAnotherAreRead(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		c.requireCounts(0, formatRecords(0, 3, 0), recordCounts{stored: 3})
		c.writeBatch(testRequest{body: formatRecords(3, 4, 0)}, Identity{Key: "key"})
		require.Equal(t, 2, c.worker.GetStoreStats().ExtentCount)
		c.Network.SetFilter(func(message simnet.Message) simnet.Verdict {
			if message.Method == catalog.ListIDDigestsProcedure.Method {
				return simnet.Verdict{Delay: 25 * time.Second}
			}
			return simnet.Verdict{}
		})
		c.purgeAllRecords()
		time.Sleep(20 * time.Second)
		require.Equal(t, 1, c.worker.GetStoreStats().ExtentCount)
	})
}

package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
)

func TestScenarioCoordinatorWithFailedDiskRefusesQueriesAtOnce(t *testing.T) {
	runScenario(t, 3, func(c *cluster) {
		faulty := listOthers(c.coordinators, c.findLeader())[0]
		faulty.setDiskFaults(diskFaults{failingOperation: vfstest.OperationSync, failureRate: 1})
		c.writeBatches(1, c.workers[0])
		time.Sleep(15 * time.Second)
		start := time.Now()
		_, err := c.sendQuery(c.ctx, inventoryQuery, 0, queryRequest{}, faulty)
		require.Equal(c.t, errcode.CatalogUnavailable, errcode.Get(err))
		require.Less(c.t, time.Since(start), time.Second)
	})
}

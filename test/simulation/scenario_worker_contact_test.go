package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/server/coordinator"
)

func TestScenarioCoordinatorThatReachesNoWorkerYieldsToTheOthers(t *testing.T) {
	for _, isLeader := range []bool{false, true} {
		runScenario(t, 3, func(c *cluster) {
			isolated := []*machine{c.findLeader()}
			if !isLeader {
				isolated = listOthers(c.coordinators, isolated...)[:1]
			}
			node := isolated[0].getNode().(*coordinator.Coordinator)
			c.block(isolated, c.workers)
			c.block(c.workers, isolated)
			time.Sleep(15 * time.Second)
			_, err := c.sendQuery(c.ctx, inventoryQuery, 0, queryRequest{NoCache: true}, isolated[0])
			require.Equal(c.t, errcode.CatalogUnavailable, errcode.Get(err))
			require.Error(c.t, node.CheckReady())
			c.writeBatches(1, c.workers[0])
			c.heal()
			c.waitUntil(checkAvailability, "the coordinator is ready", node.CheckReady)
		})
	}
}

func TestScenarioCoordinatorsStayReadyWhileAllWorkersAreDown(t *testing.T) {
	runScenario(t, 3, func(c *cluster) {
		c.crash(c.workers...)
		for range 60 {
			time.Sleep(500 * time.Millisecond)
			for _, m := range c.coordinators {
				require.NoError(c.t, m.getNode().(*coordinator.Coordinator).CheckReady())
			}
		}
	})
}

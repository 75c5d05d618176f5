package service

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func TestLeaderThatReachesOneOfFourWorkersResigns(t *testing.T) {
	runCluster(t, 1, 4, func(c *testCluster) {
		leader := c.findCoordinator(consensus.Leader)
		c.Network.Partition([]string{leader.name}, []string{"w1", "w2", "w3"})
		time.Sleep(time.Minute)
		var err error
		if c.findCoordinator(consensus.Leader) == leader {
			err = fmt.Errorf("%s is still the leader, expected a coordinator that reaches all workers", leader.name)
		}
		knownbug.ExpectFailure(c.t, "is still the leader", err)
	})
}

func TestRebalanceEndsAfterATargetChangesItsZone(t *testing.T) {
	runCluster(t, 1, 0, func(c *testCluster) {
		c.startInZones("ab")
		for index := range 24 {
			worker := c.workers[index%2]
			worker.appendBatch(worker.openExtent(catalog.ExtentOptions{}), 0, catalog.BatchSummary{RecordCount: 1, RawBytes: 1_000})
		}
		c.startInZones("ab")
		time.Sleep(15 * time.Second)
		require.NoError(c.t, c.findCoordinator(consensus.Leader).Rebalance(c.t.Context()))
		c.waitUntil("the moves are planned", func() bool { return c.getStatus().MovingCount > 0 })
		target := c.workers[3]
		require.NoError(c.t, target.stop())
		target.zone = "a"
		target.start()
		time.Sleep(time.Minute)
		var err error
		if c.getStatus().IsRebalancing {
			err = errors.New("the rebalance is still running")
		}
		knownbug.ExpectFailure(c.t, "still running", err)
	})
}

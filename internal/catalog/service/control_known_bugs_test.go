package service

import (
	"fmt"
	"testing"
	"time"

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

package collective

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

// newClusterWithMixedCopysets returns 5 workers. Two extents of each have their other copies on the same workers, in opposite order.
func newClusterWithMixedCopysets(t *testing.T) *testCluster {
	const workerCount = 5
	c := newTestCluster(t, 1, workerCount)
	for index := range c.parts {
		first := c.parts[index].Replicas[0]
		c.parts[index].Replicas = append(c.parts[index].Replicas, (first+2-snapshot.WorkerID(index%2))%workerCount)
	}
	return c
}

func TestTwoPausedWorkersAreReplacedByTheThirdCopies(t *testing.T) {
	for _, topology := range topologies {
		for first := 1; first < 5; first++ {
			for second := first + 1; second < 5; second++ {
				t.Run(fmt.Sprint(topology, first, second), func(t *testing.T) {
					clocktest.RunInBubble(t, func(t *testing.T) {
						c := newClusterWithMixedCopysets(t)
						c.network.Pause(fmt.Sprint("w", first))
						c.network.Pause(fmt.Sprint("w", second))
						startTime := time.Now()
						_, err := c.runRound(topology)
						require.NoError(t, err)
						if topology != "grid" {
							require.Less(t, time.Since(startTime), 2*time.Second)
						}
					})
				})
			}
		}
	}
}

func TestExchangeReplacesTwoPausedWorkersWithinFiveSeconds(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := newClusterWithMixedCopysets(t)
		c.network.Pause("w3")
		c.network.Pause("w4")
		knownbug.ExpectFailure(t, "the exchange took", c.checkExchangeDuration(5*time.Second))
	})
}

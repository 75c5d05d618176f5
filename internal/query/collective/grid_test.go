package collective

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

// newDistantCluster divides the workers at random into zones that are roundTrip apart.
func newDistantCluster(t *testing.T, workerCount, zoneCount int, roundTrip time.Duration) *testCluster {
	c, zones := newTestCluster(t, 1, workerCount), make([]ZoneNumber, workerCount)
	for index, worker := range rand.New(rand.NewPCG(1, 0)).Perm(workerCount) {
		zones[worker] = ZoneNumber(1 + index%zoneCount)
	}
	c.directory = NewDirectory(c.directory.Peers, zones...)
	for _, worker := range c.workers {
		worker.node.PutDirectory(c.directory)
	}
	getZone := func(name string) ZoneNumber {
		index, _ := strconv.Atoi(name[1:])
		return zones[index]
	}
	c.network.SetFilter(func(message simnet.Message) (verdict simnet.Verdict) {
		if getZone(message.From) != getZone(message.To) {
			verdict.Delay = roundTrip / 2
		}
		return verdict
	})
	return c
}

func TestRoundThroughATreeCrossesZonesOnce(t *testing.T) {
	const roundTrip = 80 * time.Millisecond
	// The pieces of an exchange cross between the zones, as do the results of its verifiers, and its first round's lists of tasks.
	for topology, expectedCount := range map[string]time.Duration{"wide": 1, "narrow": 1, "grid": 3} {
		for _, workerCount := range []int{12, 37, 120} {
			for zoneCount := 2; zoneCount <= 4; zoneCount++ {
				t.Run(fmt.Sprint(topology, "/", workerCount, "/", zoneCount), func(t *testing.T) {
					clocktest.RunInBubble(t, func(t *testing.T) {
						c := newDistantCluster(t, workerCount, zoneCount, roundTrip)
						for _, hasDistance := range []bool{false, true} {
							startTime := time.Now()
							stats, err := c.runRound(topology)
							require.NoError(t, err)
							require.Less(t, time.Since(startTime), expectedCount*roundTrip+roundTrip/2)
							require.False(t, hasDistance && stats.HedgeCount > 0)
							time.Sleep(time.Second)
						}
					})
				})
			}
		}
	}
}

package collective

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

// setTimeout replaces the timeout of an hour, whose pings are expensive to simulate.
func (c *slowCluster) setTimeout(timeout time.Duration) {
	c.root = c.root.node.StartQuery(c.root.directory, Health{}, time.Now().Add(timeout))
	c.t.Cleanup(c.root.Close)
}

func TestSlowMachineAtEveryIndexOfASmallClusterIsReplaced(t *testing.T) {
	for _, topology := range topologies {
		for workerCount, slowWorkerCount := range map[int]int{8: machineSize, 9: machineSize, 12: machineSize, 16: 2 * machineSize, 25: 2 * machineSize} {
			for firstWorker := range workerCount - slowWorkerCount + 1 {
				t.Run(fmt.Sprint(topology, "/", workerCount, "/w", firstWorker), func(t *testing.T) {
					runWithSlowCluster(t, workerCount, 1, time.Second, func(t *testing.T, c *slowCluster) {
						c.setTimeout(time.Minute)
						c.moveSecondariesToOtherMachines()
						for _, operator := range c.operators[firstWorker:][:slowWorkerCount] {
							operator.workTime = 10 * time.Hour
						}
						c.runRound(topology)
						require.LessOrEqual(t, c.scanCount.Load(), int64(workerCount+minHedgedTasks))
					})
				})
			}
		}
	}
}

func TestOverdueLeavesOfSeveralParentsShareTheirPartners(t *testing.T) {
	runWithSlowCluster(t, 9, 4, time.Minute, func(t *testing.T, c *slowCluster) {
		for index, part := range c.parts {
			if worker := part.Replicas[0]; worker >= 1 && worker <= machineSize {
				part.Replicas[1], c.operators[worker].workTime = snapshot.WorkerID(5+index/9), 10*time.Hour
			}
		}
		_, elapsed := c.runRound("wide")
		require.Less(t, elapsed, 30*time.Minute)
	})
}

func TestOverdueLeafIsHedgedOnceItsPartnerHasFinished(t *testing.T) {
	runWithSlowCluster(t, 2, 1, 25*time.Minute, func(t *testing.T, c *slowCluster) {
		c.operators[1].workTime = 10 * time.Hour
		_, elapsed := c.runRound("wide")
		require.Less(t, elapsed, 56*time.Minute)
		require.EqualValues(t, 3, c.scanCount.Load())
	})
}

func TestRoundThatNeedsMostOfItsTimeoutStartsNoHedge(t *testing.T) {
	for _, topology := range topologies {
		for _, workerCount := range []int{9, 64} {
			runWithSlowCluster(t, workerCount, 1, 45*time.Second, func(t *testing.T, c *slowCluster) {
				c.setTimeout(time.Minute)
				var callCount atomic.Int64
				c.network.SetFilter(func(message simnet.Message) simnet.Verdict {
					if message.Method == methodFetchTaskAge && !message.IsReply {
						callCount.Add(1)
					}
					return simnet.Verdict{}
				})
				stats, _ := c.runRound(topology)
				require.Zero(t, stats.HedgeCount, topology)
				require.EqualValues(t, workerCount, c.scanCount.Load(), topology)
				if topology != "narrow" {
					require.LessOrEqual(t, callCount.Load(), int64(3*maxBusyPartners*getSquareSide(workerCount)), topology)
				}
			})
		}
	}
}

package collective

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// machineSize is the number of workers per machine. They register together, so their IDs are adjacent.
const machineSize = 4

// moveSecondariesToOtherMachines puts each part's second copy half the cluster away from its first.
func (c *slowCluster) moveSecondariesToOtherMachines() {
	workerCount := snapshot.WorkerID(len(c.operators))
	for _, part := range c.parts {
		part.Replicas[1] = (part.Replicas[0] + workerCount/2) % workerCount
	}
}

func TestPausedMachineCostsHedgesAndNoFailureTimeout(t *testing.T) {
	const workTime = 50 * time.Millisecond
	// The first worker of the second row is an aggregator, and so is its neighbor's first replacement.
	for workerCount, firstWorkers := range map[int][]int{36: {6, 8}, 1000: {32, 40}} {
		for _, firstWorker := range firstWorkers {
			t.Run(fmt.Sprint(workerCount, "/w", firstWorker), func(t *testing.T) {
				runWithSlowCluster(t, workerCount, 1, workTime, func(t *testing.T, c *slowCluster) {
					c.moveSecondariesToOtherMachines()
					var paused []snapshot.WorkerID
					for worker := firstWorker; worker < firstWorker+machineSize; worker++ {
						c.network.Pause(fmt.Sprint("w", worker))
						paused = append(paused, snapshot.WorkerID(worker))
					}
					stats, elapsed := c.runRound("wide")
					require.Less(t, elapsed, 20*workTime)
					require.Subset(t, stats.Suspects, paused)
				})
			})
		}
	}
}

func TestSuspectIsPreferredToWorkerThatIsDown(t *testing.T) {
	const workTime = 50 * time.Millisecond
	for _, topology := range topologies {
		runWithSlowCluster(t, 36, 1, workTime, func(t *testing.T, c *slowCluster) {
			c.network.Pause("w7")
			health := Health{Avoided: []snapshot.WorkerID{7, 8}, Down: []snapshot.WorkerID{7}}
			c.root = c.root.node.StartQuery(c.root.directory, health, time.Now().Add(time.Hour))
			defer c.root.Close()
			stats, elapsed := c.runRound(topology)
			require.Zero(t, stats.HedgeCount, topology)
			require.Less(t, elapsed, 2*workTime, topology)
		})
	}
}

func TestBusyPartnerOfAWorkerThatIsDownIsNotHedged(t *testing.T) {
	runWithSlowCluster(t, 36, 1, time.Second, func(t *testing.T, c *slowCluster) {
		c.network.Crash("w7")
		c.operators[8].workTime *= 2
		health := Health{Avoided: []snapshot.WorkerID{7}, Down: []snapshot.WorkerID{7}}
		c.root = c.root.node.StartQuery(c.root.directory, health, time.Now().Add(time.Hour))
		defer c.root.Close()
		c.runRound("wide")
		require.EqualValues(t, 35, c.scanCount.Load())
	})
}

func TestSlowWorkersLeaveHedgesForPausedOnes(t *testing.T) {
	const workTime = 50 * time.Millisecond
	runWithSlowCluster(t, 400, 1, workTime, func(t *testing.T, c *slowCluster) {
		// Two slow leaves in each row are late first, and use up the hedges for late workers.
		for worker := 3; worker < len(c.operators); worker += 10 {
			c.operators[worker].workTime *= 10
		}
		for _, worker := range []int{25, 125, 225} {
			time.AfterFunc(8*workTime, func() { c.network.Pause(fmt.Sprint("w", worker)) })
			c.operators[worker].workTime *= 10
			c.operators[worker+2].workTime *= 10
		}
		_, elapsed := c.runRound("wide")
		require.Less(t, elapsed, 60*workTime)
	})
}

func TestSlowMachineWithMostLeavesOfAParentIsReplaced(t *testing.T) {
	for _, topology := range topologies {
		runWithSlowCluster(t, 36, 1, time.Second, func(t *testing.T, c *slowCluster) {
			c.moveSecondariesToOtherMachines()
			for worker := 8; worker < 8+machineSize; worker++ {
				c.operators[worker].workTime = 10 * time.Hour
			}
			c.runRound(topology)
			require.LessOrEqual(t, c.scanCount.Load(), int64(36+minHedgedTasks), topology)
		})
	}
}

func TestSlowMachineWithMostTasksIsReplacedByPartnersThatHaveFinished(t *testing.T) {
	runWithSlowCluster(t, 8, 1, time.Second, func(t *testing.T, c *slowCluster) {
		c.moveSecondariesToOtherMachines()
		c.parts = c.parts[2:]
		for worker := machineSize; worker < 2*machineSize; worker++ {
			c.operators[worker].workTime = 10 * time.Hour
		}
		c.runRound("wide")
		require.EqualValues(t, len(c.parts)+machineSize, c.scanCount.Load())
	})
}

func TestSlowMachineAtAnyIndexIsReplacedWithoutRepeatingTheRound(t *testing.T) {
	for _, testCase := range []struct {
		topology                                  string
		workerCount, slowWorkerCount, firstWorker int
	}{
		// The hedges of the late subtrees exceed the budget before the leaves are late.
		{"grid", 64, machineSize, 1},
		{"narrow", 25, machineSize, 7},
		{"narrow", 64, machineSize, 21},
		{"wide", 36, 2 * machineSize, 7},
		// Most leaves of a row are slow, so its verifier needs a relay from another row.
		{"grid", 16, machineSize, 5},
		{"grid", 25, machineSize, 10},
		{"grid", 36, machineSize, 13},
	} {
		t.Run(fmt.Sprint(testCase), func(t *testing.T) {
			runWithSlowCluster(t, testCase.workerCount, 1, time.Second, func(t *testing.T, c *slowCluster) {
				c.moveSecondariesToOtherMachines()
				for _, operator := range c.operators[testCase.firstWorker:][:testCase.slowWorkerCount] {
					operator.workTime = 10 * time.Hour
				}
				c.runRound(testCase.topology)
				require.LessOrEqual(t, c.scanCount.Load(), int64(testCase.workerCount+minHedgedTasks))
			})
		})
	}
}

func TestSlowMachineWithMostSubtreesIsReplaced(t *testing.T) {
	runWithSlowCluster(t, 9, 1, time.Second, func(t *testing.T, c *slowCluster) {
		c.moveSecondariesToOtherMachines()
		// Two of the three rows wait for the machine, so neither is late compared with its siblings.
		for _, operator := range c.operators[1:][:machineSize] {
			operator.workTime = 10 * time.Hour
		}
		c.runRound("wide")
		require.EqualValues(t, len(c.parts)+machineSize, c.scanCount.Load())
	})
}

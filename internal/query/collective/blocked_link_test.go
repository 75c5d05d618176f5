package collective

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

// blockedGridWidth makes worker 10*r+c the relay and the verifier of row r in column c. Row 0 has the heads.
const blockedGridWidth = 10

// newBlockedCluster returns a full grid in which the two workers of each pair cannot reach each other.
func newBlockedCluster(t *testing.T, pairs ...[2]int) *testCluster {
	c := newTestCluster(t, 1, blockedGridWidth*blockedGridWidth)
	c.columnCount, c.verifierCount = blockedGridWidth, blockedGridWidth
	for _, pair := range pairs {
		c.network.Partition([]string{c.directory.Peers[pair[0]].Name}, []string{c.directory.Peers[pair[1]].Name})
	}
	return c
}

// checkExchangeDuration returns an error if a correct exchange takes longer than maxDuration on the simulated clock.
func (c *testCluster) checkExchangeDuration(maxDuration time.Duration) error {
	startTime := time.Now()
	_, err := c.runRound("grid")
	require.NoError(c.t, err)
	if elapsed := time.Since(startTime); elapsed > maxDuration {
		return fmt.Errorf("the exchange took %s, over maxDuration %s", elapsed, maxDuration)
	}
	return nil
}

func TestUnreachableRelaysOfSeveralColumnsAreHedgedWithinTheBudget(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := newBlockedCluster(t, [2]int{11, 21}, [2]int{32, 42}, [2]int{53, 63}, [2]int{74, 84})
		require.NoError(t, c.checkExchangeDuration(2*time.Second))
	})
}

func TestVerifiersShareTheFailureOfARelay(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := newBlockedCluster(t, [2]int{51, 53}, [2]int{51, 54})
		startTime := time.Now()
		var leafCallCount atomic.Int64
		c.network.SetFilter(func(message simnet.Message) simnet.Verdict {
			if message.From == "w51" && message.To == "w52" && message.Method == methodServe && !message.IsReply {
				leafCallCount.Add(1)
			}
			isToIntermediary := message.From == "w51" && (message.To == "w59" || message.To == "w0")
			isForwarded := isToIntermediary && message.Method == methodServe && !message.IsReply && time.Since(startTime) > linkCheckInterval
			return simnet.Verdict{Drop: message.Method == methodHedge || isForwarded}
		})
		// The relay waits for two failure timeouts in sequence, one for each copy.
		require.NoError(t, c.checkExchangeDuration(25*time.Second))
		require.EqualValues(t, 1, leafCallCount.Load(), "the relay must gather its row once for all verifiers")
	})
}

func TestExchangeAvoidsBlockedLinksWithinThreeSeconds(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := newBlockedCluster(t, [2]int{1, 21}, [2]int{1, 31}, [2]int{2, 42}, [2]int{2, 52}, [2]int{3, 63}, [2]int{3, 73})
		require.NoError(t, c.checkExchangeDuration(3*time.Second))
	})
}

// newClusterWithBlockedMachines blocks all links between the two machines of each pair. Second copies are half the cluster away.
func newClusterWithBlockedMachines(t *testing.T, machinePairs ...[2]int) *testCluster {
	var pairs [][2]int
	for _, machines := range machinePairs {
		for index := range machineSize * machineSize {
			pairs = append(pairs, [2]int{machines[0]*machineSize + index/machineSize, machines[1]*machineSize + index%machineSize})
		}
	}
	const workerCount = blockedGridWidth * blockedGridWidth
	c := newBlockedCluster(t, pairs...)
	for _, part := range c.parts {
		part.Replicas[1] = (part.Replicas[0] + workerCount/2) % workerCount
	}
	return c
}

func TestExchangeAvoidsBlockedLinksBetweenMachines(t *testing.T) {
	for name, machinePairs := range map[string][][2]int{
		"a row and its neighbors":            {{15, 6}, {15, 20}, {8, 17}, {8, 16}},
		"the root is cut off from some rows": {{20, 0}, {20, 10}, {2, 17}, {2, 5}},
	} {
		t.Run(name, func(t *testing.T) {
			clocktest.RunInBubble(t, func(t *testing.T) {
				require.NoError(t, newClusterWithBlockedMachines(t, machinePairs...).checkExchangeDuration(3*time.Second))
			})
		})
	}
}

func TestExchangeAvoidsARelayThatReachesNoCopyOfATask(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := newClusterWithBlockedMachines(t, [2]int{24, 19}, [2]int{24, 2}, [2]int{17, 4}, [2]int{17, 16})
		require.NoError(t, c.checkExchangeDuration(3*time.Second))
	})
}

func TestExchangeAvoidsARelayThatReachesFewLeavesOfItsRow(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := newClusterWithBlockedMachines(t, [2]int{4, 5}, [2]int{4, 18}, [2]int{3, 21}, [2]int{3, 20})
		require.NoError(t, c.checkExchangeDuration(3*time.Second))
	})
}

func TestLateChildrenOfAnExchangeStayWithinTheBudgetIfAllPingsAreLate(t *testing.T) {
	runWithSlowCluster(t, 400, 1, time.Second, func(t *testing.T, c *slowCluster) {
		for worker := 2; worker < len(c.operators); worker += 3 {
			c.operators[worker].workTime *= 4
		}
		c.network.SetFilter(func(message simnet.Message) (verdict simnet.Verdict) {
			if message.Method == methodPing && message.IsReply {
				verdict.Delay = time.Second
			}
			return verdict
		})
		c.runRound("grid")
		require.LessOrEqual(t, c.scanCount.Load(), int64(440))
	})
}

func TestProfiledExchangeForwardsATaskWithSeveralSecondCopies(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		// Extent 107 is on workers 53 and 54, and extent 108 on workers 53 and 55. Worker 51 is a relay of their row.
		c := newBlockedCluster(t, [2]int{51, 53}, [2]int{51, 54}, [2]int{51, 55})
		c.health.IsProfiled = true
		c.network.SetFilter(func(message simnet.Message) simnet.Verdict {
			return simnet.Verdict{Drop: message.Method == methodHedge}
		})
		require.NoError(t, c.checkExchangeDuration(2*time.Second))
	})
}

func TestForwardingDoesNotDelayTheReportOfAnOutage(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := newBlockedCluster(t)
		c.network.Pause("w53")
		c.network.Pause("w54")
		startTime := time.Now()
		_, err := c.runRound("grid")
		var missing *MissingError
		require.ErrorAs(t, err, &missing)
		require.Equal(t, []snapshot.ExtentID{107}, missing.Extents)
		require.Less(t, time.Since(startTime), 10*time.Second)
	})
}

package collective

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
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
		c.network.SetFilter(func(message simnet.Message) simnet.Verdict {
			return simnet.Verdict{Drop: message.Method == methodHedge}
		})
		// The relay waits for two failure timeouts in sequence, one for each copy.
		require.NoError(t, c.checkExchangeDuration(25*time.Second))
	})
}

func TestExchangeAvoidsBlockedLinksWithinThreeSeconds(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := newBlockedCluster(t, [2]int{1, 21}, [2]int{1, 31}, [2]int{2, 42}, [2]int{2, 52}, [2]int{3, 63}, [2]int{3, 73})
		knownbug.ExpectFailure(t, "over maxDuration", c.checkExchangeDuration(3*time.Second))
	})
}

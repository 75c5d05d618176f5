package hungdisk

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

// If another goroutine makes the first read of a hang, the statement waits for the mutex, and ends in time.
// So no batch is written during the hangs, and there are several, each at another phase of the node's timers.
func TestStatementInAHungReadOfTheCatalogEndsAtItsTimeout(t *testing.T) {
	const batchCount, hangCount = 25, 10
	runCluster(t, 3, 2, func(c *cluster) {
		index := c.findCoordinator(consensus.Follower)
		node, fault := c.Coordinators[index], c.faults[c.Members[index].Name]
		require.NoError(c.t, c.writeBatch("requests", "first", 700))
		for range batchCount { // The checkpoints of these commits move the table's definition to the disk.
			require.NoError(c.t, c.writeBatch("requests", "live", 1))
		}
		var err error
		for hangIndex := 0; hangIndex < hangCount && err == nil; hangIndex++ {
			c.waitForSum(node, "the coordinator answers")
			time.Sleep(time.Second + time.Duration(hangIndex)*37*time.Millisecond)
			fault.hangCalls("State.ReadAt", "")
			startTime := time.Now()
			_, _ = c.sumSizes(node, "", statementTimeout)
			if time.Since(startTime) > statementTimeout+time.Second {
				err = fmt.Errorf("a statement is still running 1 s after its timeout of %s", statementTimeout)
			}
			fault.resumeCalls()
		}
		require.False(c.t, fault.getHangTime().IsZero(), "no read has hung")
		knownbug.ExpectFailure(c.t, "is still running", err)
	})
}

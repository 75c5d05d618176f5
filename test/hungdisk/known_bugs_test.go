package hungdisk

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func TestStatementInAHungReadOfTheCatalogEndsAtItsTimeout(t *testing.T) {
	runCluster(t, 3, 2, func(c *cluster) {
		index := c.findCoordinator(consensus.Follower)
		node, fault := c.Coordinators[index], c.faults[c.Members[index].Name]
		pending := c.startCoordinatorLoad(node)
		fault.hangCalls("State.ReadAt", "")
		time.Sleep(time.Until(c.waitForHang(fault).Add(2 * statementTimeout)))
		var err error
		if pending.hasStatementSince(time.Now().Add(-statementTimeout - time.Second)) {
			err = fmt.Errorf("a statement is still running 1 s after its timeout of %s", statementTimeout)
		}
		knownbug.ExpectFailure(c.t, "is still running", err)
	})
}

package simulation

import (
	"errors"
	"testing"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func TestScenarioClientsLeaveACoordinatorThatReachesNoWorker(t *testing.T) {
	errFinalCode := errors.New("the query failed with a code that clients do not retry")
	runScenario(t, 3, func(c *cluster) {
		isolated := listOthers(c.coordinators, c.findLeader())[:1]
		c.block(isolated, c.workers)
		_, err := c.sendQuery(c.ctx, inventoryQuery, 0, queryRequest{NoCache: true}, isolated[0])
		var failure error
		if code := errcode.Get(err); code == errcode.ShardUnavailable || code == errcode.Timeout {
			failure = errFinalCode
		}
		knownbug.ExpectFailure(c.t, errFinalCode.Error(), failure)
	})
}

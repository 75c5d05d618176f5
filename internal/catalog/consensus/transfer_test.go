package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A member that gives up one copy and starts another cannot stop its first request from arriving last.
func TestLateRequestDoesNotEndANewerTransfer(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		leader, followers := c.waitForLeader()
		source, requester := leader.node, followers[0].node.config.Name
		var group identity
		source.withLock(func() { group = source.storage.log.identity })
		const currentID, abandonedID = 2, 1
		for _, id := range []uint64{currentID, abandonedID} {
			_, err := source.serveOpenTransfer(c.t.Context(),
				&openTransferRequest{Recipient: source.config.Name, Requester: requester, TransferID: id, Identity: group})
			require.NoError(c.t, err)
		}
		_, err := source.serveReadTransfer(c.t.Context(),
			&readTransferRequest{Recipient: source.config.Name, Requester: requester, TransferID: currentID, IsState: true})
		require.NoError(c.t, err)
	})
}

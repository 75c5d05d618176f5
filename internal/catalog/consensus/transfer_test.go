package consensus

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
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

// The duplicate arrives after a later checkpoint, and before the requester reads the state of the first offer.
func TestDuplicateRequestDoesNotChangeTheCopiedState(t *testing.T) {
	for _, restartsSource := range []bool{false, true} {
		t.Run(fmt.Sprint("restartsSource=", restartsSource), func(t *testing.T) {
			runInitializedCluster(t, 3, func(c *testCluster) {
				c.checkConvergence()
				leader, followers := c.waitForLeader()
				c.waitUntil("the offer would have no entries", func() (isCheckpointed bool) {
					require.NoError(c.t, leader.node.WaitForBarrier(c.t.Context()))
					time.Sleep(time.Second)
					s := leader.node.storage
					leader.node.withLock(func() { isCheckpointed = s.checkpoint.Applied == s.log.getLast() })
					return isCheckpointed
				})
				var openRequest atomic.Pointer[simnet.Message]
				var isReading atomic.Bool
				c.network.SetFilter(func(message simnet.Message) simnet.Verdict {
					if message.Method == openTransferProcedure.Method {
						openRequest.CompareAndSwap(nil, &message)
					} else if message.Method == readTransferProcedure.Method && !isReading.Swap(true) {
						return simnet.Verdict{Delay: transferCallTimeout / 2}
					}
					return simnet.Verdict{}
				})
				c.restartOn(followers[0], newTestDisk())
				c.waitUntil("the member requests the state", isReading.Load)
				c.commitCommands(7) // one checkpoint, but no compaction, after which a second copy would replace the first
				duplicate := openRequest.Load()
				for _, member := range c.members {
					if restartsSource && member.name == duplicate.To {
						c.restartOn(member, member.disk.clone())
					}
				}
				_, err := c.admin.Call(c.t.Context(), rpc.Peer{Name: duplicate.To}, rpc.Interactive, duplicate.Method, duplicate.Payload)
				require.NoError(c.t, err)
				c.checkConvergence()
			})
		})
	}
}

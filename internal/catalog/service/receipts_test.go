package service

import (
	"bytes"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

func TestReceiptIsNotProposedAgainWhileItsCommitIsUnknown(t *testing.T) {
	runCluster(t, 1, 0, func(c *testCluster) {
		leader, origin := c.findCoordinator(consensus.Leader), c.findCoordinator(consensus.Follower)
		getRevision := func() catalog.Revision {
			revision, err := readLatest(c.t.Context(), leader.Service, func(kv.Reader) (catalog.Revision, error) { return leader.machine.GetRevision(), nil })
			require.NoError(c.t, err)
			return revision
		}
		c.acquireView(origin, 0).Release() // This starts its epoch.
		before, logIndex, result := getRevision(), leader.GetConsensusStatus().AppliedIndex, make(chan error)
		// The origin can apply the entry before the leader does, so it is paused as the leader sends it the entry.
		pauseOrigin := sync.OnceFunc(func() { c.Network.Pause(origin.name) })
		c.Network.SetFilter(func(message simnet.Message) simnet.Verdict {
			if message.To == origin.name && bytes.Contains(message.Payload, []byte("body")) {
				pauseOrigin()
			}
			return simnet.Verdict{}
		})
		go func() {
			_, err := origin.StoreReceipt(c.t.Context(), []byte("body"))
			result <- err
		}()
		for leader.GetConsensusStatus().AppliedIndex == logIndex {
			time.Sleep(healthyNetwork.MinDelay / 2)
		}
		time.Sleep(20 * time.Second)
		require.GreaterOrEqual(c.t, logIndex, origin.GetConsensusStatus().AppliedIndex)
		c.Network.Resume(origin.name)
		require.NoError(c.t, <-result)
		require.Equal(c.t, before+1, getRevision())
	})
}

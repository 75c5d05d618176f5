package service

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog/consensus"
)

func TestReadAtASnapshotThatARecoveryHasLostFails(t *testing.T) {
	runCluster(t, 1, 2, func(c *testCluster) {
		var lost *View
		c.loseCommands(func() {
			c.workers[0].writeExtent()
			lost = c.acquireView(c.findCoordinator(consensus.Leader), 0)
		})
		leader := c.findCoordinator(consensus.Leader)
		_, err := leader.AcquireRelation(c.t.Context(), testTable, lost.Snapshot, true)
		require.Equal(c.t, errcode.Expired, errcode.Get(err))
		_, err = leader.RestrictView(lost.View, nil)
		require.Equal(c.t, errcode.Expired, errcode.Get(err))
	})
}

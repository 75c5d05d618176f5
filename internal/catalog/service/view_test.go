package service

import (
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

func TestConcurrentQueriesShareASnapshotThatNoLaterQueryGets(t *testing.T) {
	runCluster(t, 1, 0, func(c *testCluster) {
		follower := c.findCoordinator(consensus.Follower)
		earlier, err := follower.GetSnapshot(c.t.Context(), 0)
		require.NoError(c.t, err)
		ids := make([]snapshot.ID, 100)
		var queries sync.WaitGroup
		for index := range ids {
			queries.Go(func() {
				taken, err := follower.GetSnapshot(c.t.Context(), 0)
				assert.NoError(c.t, err)
				ids[index] = taken.ID
			})
		}
		queries.Wait()
		slices.Sort(ids)
		require.Greater(c.t, ids[0], earlier.ID)
		require.LessOrEqual(c.t, len(slices.Compact(ids)), 2, "the first query's snapshot, and one for those that arrived after its proposal")
	})
}

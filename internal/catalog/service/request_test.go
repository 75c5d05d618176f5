package service

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

func (c *testCluster) newAttemptContext(id catalog.RequestID) context.Context {
	return WithAttempt(c.t.Context(), Attempt{GetID: func() catalog.RequestID { return id }})
}

func TestRequestThatEndsBeforeItsCommandHasOneResult(t *testing.T) {
	runCluster(t, 1, 0, func(c *testCluster) {
		pinDraft := func(coordinatorIndex int, id catalog.RequestID) (catalog.Pin, error) {
			return c.coordinators[coordinatorIndex].PinReference(c.newAttemptContext(id), "invoice", "draft")
		}
		_, refusal := pinDraft(0, 1)
		require.Equal(c.t, errcode.InvalidInput, errcode.Get(refusal))
		_, err := c.coordinators[0].PinSnapshot(c.t.Context(), "draft", 0)
		require.NoError(c.t, err)
		_, err = pinDraft(1, 1)
		require.EqualError(c.t, err, refusal.Error())

		expected, err := pinDraft(0, 2)
		require.NoError(c.t, err)
		require.NoError(c.t, c.coordinators[0].UnpinSnapshot(c.t.Context(), "draft"))
		actual, err := pinDraft(1, 2)
		require.NoError(c.t, err)
		require.Equal(c.t, expected, actual)
	})
}

func TestDeposedLeaderForwardsNoCallOfAWorker(t *testing.T) {
	runCluster(t, 1, 0, func(c *testCluster) {
		deposed := c.isolateLeader()
		result := make(chan error)
		go func() {
			request := &catalog.CreateTableRequest{RequestID: 1, Name: "rejects", Columns: []schema.Column{{Name: "line", Type: value.Text}}}
			_, err := deposed.createTable(c.t.Context(), request)
			result <- err
		}()
		c.waitUntil("another coordinator leads", func() bool { return c.findCoordinator(consensus.Leader) != deposed })
		c.Network.Heal()
		require.ErrorContains(c.t, <-result, "no longer the leader")
		_, err := deposed.GetTable(c.t.Context(), "rejects")
		require.Equal(c.t, errcode.NotFound, errcode.Get(err))
	})
}

// The other coordinators may have raised the retention.
func TestIsolatedLeaderRefusesNoBatchByItsRetention(t *testing.T) {
	runCluster(t, 1, 0, func(c *testCluster) {
		_, err := c.findCoordinator(consensus.Leader).SetRetention(c.t.Context(), testTable, time.Hour)
		require.NoError(c.t, err)
		isolated := c.isolateLeader()
		ctx, cancel := context.WithTimeout(c.t.Context(), 10*time.Second)
		defer cancel()
		recordTime := time.Now().Add(-2 * time.Hour).UnixMicro()
		group := &catalog.Group{Batches: []catalog.BatchSummary{{RecordCount: 1}}, MinTime: recordTime, MaxTime: recordTime}
		_, err = isolated.checkBatches(ctx, &catalog.CheckRequest{Table: c.table, Group: group})
		require.Equal(c.t, errcode.CatalogUnavailable, errcode.Get(err))
	})
}

package service

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

var generatedColumn = schema.Column{Name: "one", Type: value.Bigint, GeneratedAs: "1"}

func (c *testCluster) getTableSchema() *schema.Table {
	table, err := c.findCoordinator(consensus.Leader).GetTable(c.t.Context(), testTable)
	require.NoError(c.t, err)
	return table.Schema
}

func TestAbandonedColumnCheckEnds(t *testing.T) {
	for _, fault := range []string{"canceled statement", "restarted coordinator", "stopped coordinator"} {
		for _, role := range []consensus.Role{consensus.Leader, consensus.Follower} {
			t.Run(fault+"/"+string(role), func(t *testing.T) {
				runCluster(t, 1, 2, func(c *testCluster) {
					ctx, cancel := context.WithCancel(c.t.Context())
					defer cancel()
					owner := c.findCoordinator(role)
					_, err := owner.BeginColumnCheck(ctx, c.table, generatedColumn)
					require.NoError(c.t, err)
					require.Len(c.t, c.getTableSchema().ColumnChecks, 1)
					if fault == "canceled statement" {
						cancel()
					} else {
						c.stopCoordinator(owner)
					}
					if fault == "restarted coordinator" {
						c.startCoordinator(owner)
					}
					elapsed := c.waitUntil("the check has ended", func() bool { return len(c.getTableSchema().ColumnChecks) == 0 })
					require.Equal(c.t, fault == "stopped coordinator", elapsed >= unconfirmedCheckTimeout, "elapsed: %s", elapsed)
				})
			})
		}
	}
}

func TestColumnCheckOfARunningStatementSurvivesALeaderChange(t *testing.T) {
	runCluster(t, 1, 2, func(c *testCluster) {
		owner := c.findCoordinator(consensus.Follower)
		check, err := owner.BeginColumnCheck(c.t.Context(), c.table, generatedColumn)
		require.NoError(c.t, err)
		time.Sleep(2 * unconfirmedCheckTimeout)
		c.stopCoordinator(c.findCoordinator(consensus.Leader))
		time.Sleep(2 * unconfirmedCheckTimeout)
		require.NoError(c.t, owner.AddCheckedColumn(c.t.Context(), c.getTableSchema(), generatedColumn, check, false))
	})
}

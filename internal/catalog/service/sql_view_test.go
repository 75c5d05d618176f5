package service

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/schema"
)

func TestTableCreatedDuringAStatementIsNotFoundUnlessTheClientChoseTheSnapshot(t *testing.T) {
	runCluster(t, 1, 0, func(c *testCluster) {
		const name = "created_later"
		leader := c.findCoordinator(consensus.Leader)
		taken, err := leader.GetSnapshot(c.t.Context(), 0)
		require.NoError(c.t, err)
		_, err = leader.CreateTable(c.t.Context(), name, logformat.AccessLogColumns, schema.Layout{}, false)
		require.NoError(c.t, err)
		for isNew, expectedCode := range map[bool]errcode.Code{true: errcode.NotFound, false: errcode.Expired} {
			_, err = leader.AcquireRelation(c.t.Context(), name, taken, isNew)
			require.Equal(c.t, expectedCode, errcode.Get(err), "isNew %t", isNew)
		}
	})
}

package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

func TestImportCheckWaitsForEarlierDeletions(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		coordinator := c.coordinators[0]
		c.appendLabels(0, 0, 1)
		require.NoError(t, coordinator.DropTable(t.Context(), c.table.Name, false))
		_, err := coordinator.PurgeTable(t.Context(), c.table.Name, true)
		require.NoError(t, err)
		started, err := coordinator.BeginImport(t.Context())
		for ; errcode.Get(err) == errcode.Conflict; started, err = coordinator.BeginImport(t.Context()) {
			time.Sleep(time.Millisecond)
		}
		require.NoError(t, err)
		for _, worker := range c.workers {
			require.NoError(t, worker.CheckImportAttempt(t.Context(), started.GetAttempt()))
			require.Empty(t, worker.GetStore().ListExtents())
		}

		_, err = coordinator.BeginImport(t.Context())
		require.NoError(t, err)
		require.Equal(t, errcode.Conflict, errcode.Get(c.workers[0].CheckImportAttempt(t.Context(), started.GetAttempt())))
	})
}

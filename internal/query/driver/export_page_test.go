package driver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
)

func TestPageDoesNotWaitForTheOutputOfItsExport(t *testing.T) {
	t.Parallel()
	cluster := newSkewedCluster(t)
	output := cluster.services[0].config.Memory.NewReservation(memory.Query, "the export's output")
	output.MarkConsumer()
	require.NoError(t, output.TryGrow(output.GetMaxBytes()-1000))
	cluster.request.IsExportPage = true
	_, err := cluster.runQuery(t, bindQuery(t, "SELECT object, count(*) FROM t WHERE size < 50000 GROUP BY 1"), "")
	require.Equal(t, errcode.TooLarge, errcode.Get(err), err)
}

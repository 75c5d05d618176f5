package replication

import (
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/test/simcluster"
)

func TestPanicOfAWriterFailsOnlyItsGroup(t *testing.T) {
	runCluster(t, 1, 2, Limits{}, func(t *testing.T, c *cluster) {
		c.appendLabels(0, 0, 1)
		request, withoutContext := c.newRequest(0), &pendingBatch{done: make(chan struct{})}
		c.Workers[0].enqueueBatch(shardKey{table: request.Table.ID, shard: cmp.Or(request.Shard, simcluster.FormatWorkerName(0))}, withoutContext)
		<-withoutContext.done
		require.Equal(t, errcode.Panicked, errcode.Get(withoutContext.err))
		c.appendLabels(0, 1, 2)
		c.requireTwoCopies(2)
	})
}

package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
)

func TestRemovedWorkerOpensNoExtent(t *testing.T) {
	f := newFixture(t, 3, nil)
	run[any](f, &SetDraining{Worker: "w0", IsDraining: true})
	extent := f.openExtent(0).Extent
	command, release, err := f.machine.PlanExtent(f.workers[0], catalog.ExtentOptions{Table: f.table, Shard: "w0"})
	require.NoError(t, err)
	defer release()
	run[any](f, &RemoveWorker{Worker: "w0"})
	require.Equal(t, catalog.Sealed, f.commit(extent, 0, catalog.BatchSummary{RecordCount: 1}).Status)
	f.requireError(errcode.ShardUnavailable, command)
}

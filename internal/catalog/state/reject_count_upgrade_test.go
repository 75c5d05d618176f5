package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/schema"
)

func TestUpgradeCountsEachStoredRejectOnce(t *testing.T) {
	f := newFixture(t, 2, nil)
	run[*catalog.Table](f, &CreateTable{Name: testRejectsTable, Columns: schema.RejectsColumns})
	for _, id := range []string{"counted", "uncounted"} {
		require.True(t, f.commitRangeWithRejects(id, 0, 1, &catalog.LoadAttributes{Source: id}))
	}
	expectedLoads, expectedSources := listLoads(f.store, f.table, catalog.LoadFilter{}), f.machine.ListSources(f.store)
	require.NotZero(t, expectedSources[1].RejectCount)
	key := newLoadKey(f.table, "uncounted")
	record := getRecord[loadRecord](f.store, key)
	record.Load.RejectCount = 0 // Release 0.3.0 has no such field.
	f.store.Put(key, wire.Marshal(record))
	updateSource(f.store, f.table, "uncounted", func(source *sourceRecord) { source.RejectCount = 0 })
	f.machine.HasQuarantinedTimes = false
	f.takeSnapshot()
	require.Equal(t, expectedLoads, listLoads(f.store, f.table, catalog.LoadFilter{}))
	require.Equal(t, expectedSources, f.machine.ListSources(f.store))
}

package state

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/model/loadtag"
)

func TestLoadsOfRelease010AreTaggedWhenMigratedImportedOrCommitted(t *testing.T) {
	f, name, digest := newFixture(t, 2, nil), "edge:access.log", "01"+strings.Repeat("a", 50)
	newPair := func(id string) kv.Pair {
		return kv.Pair{Key: newLoadKey(f.table, id), Value: wire.Marshal(loadRecord{Load: catalog.Load{ID: id, Name: name, Offset: 1, Digest: digest}})}
	}
	for _, id := range []string{"a", "b", "c"} {
		f.store.Put(newPair(id).Key, newPair(id).Value)
	}
	f.machine.Version = version2
	f.machine.Flush(f.store)
	for isCurrent := false; !isCurrent; {
		isCurrent = migrateKeys(f.store, 2)
	}
	require.NoError(t, f.machine.Restore(f.store))
	for _, pair := range ConvertExportedPair(newPair("imported")) {
		f.store.Put(pair.Key, pair.Value)
	}
	batch := newLoadBatch("committed", 0, 1, nil)
	batch.Identity.Load.Name, batch.Identity.Load.EndDigest = name, digest
	require.NotZero(t, f.commitLoadBatch(f.table, batch))
	run[catalog.Retraction](f, &RetractLoad{Table: testTable, Load: "a"})
	for _, tag := range []string{loadtag.FormatNameTag(name), loadtag.FormatContentTag(digest)} {
		require.Len(t, listLoads(f.store, f.table, catalog.LoadFilter{Tags: []string{tag}}), 4)
	}
}

func TestFollowerMarkListsTheRetractionsOfAnEarlierRelease(t *testing.T) {
	f := newFixture(t, 2, nil)
	for _, id := range []string{"current", "earlier", "kept", "reloaded"} {
		require.NotZero(t, f.commitLoadBatch(f.table, newLoadBatch(id, 0, 1, nil)))
	}
	for _, id := range []string{"earlier", "reloaded"} {
		require.NoError(t, f.applyVersion2(0, &RetractLoad{Table: testTable, Load: id}).err)
	}
	require.NotZero(t, f.commitLoadBatch(f.table, newLoadBatch("reloaded", 0, 1, nil)))
	run[catalog.Retraction](f, &RetractLoad{Table: testTable, Load: "current"})
	var command UpdateFollowerMark
	command.Update.FollowerID, command.Update.Mark = "follower", "mark"
	run[string](f, &command)
	f.restart(t)
	var ids []string
	for _, load := range listLoads(f.store, f.table, catalog.LoadFilter{IsRetracted: true}) {
		ids = append(ids, load.ID)
	}
	require.Equal(t, []string{"current", "earlier" + loadtag.LegacyRetractionSuffix}, ids)
	require.NotZero(t, f.commitLoadBatch(f.table, newLoadBatch("earlier", 0, 1, nil)))
}

func TestRetractionsOfAnEarlierReleaseAreListedAgainAfterARestoreInPlace(t *testing.T) {
	f := newFixture(t, 2, nil)
	require.NotZero(t, f.commitLoadBatch(f.table, newLoadBatch("earlier", 0, 1, nil)))
	require.NoError(t, f.applyVersion2(0, &RetractLoad{Table: testTable, Load: "earlier"}).err)
	pairs := f.exportPairs()
	command := &UpdateFollowerMark{Update: catalog.FollowerMarkUpdate{FollowerID: "follower", Mark: "mark"}}
	run[string](f, command)
	run[any](f, &DropTable{Name: testTable})
	run[any](f, &PurgeTable{Name: testTable, IsDropped: true})
	f.enforceRetention()
	run[any](f, &FinishRestore{Attempt: f.stagePairs(pairs)})
	run[string](f, command)
	require.Len(t, listLoads(f.store, f.table, catalog.LoadFilter{IsRetracted: true}), 1)
}

package state

import (
	"slices"
	"strings"
	"testing"
	"time"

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

// A member whose checkpoint precedes an earlier release's restore applies that restore after its migration.
func TestRestoreOfAnEarlierReleaseInTheLogGetsTheDerivedKeys(t *testing.T) {
	source := newFixture(t, 2, nil)
	for _, id := range []string{"first", "second"} {
		batch := newLoadBatch(id, 0, 1, &catalog.LoadAttributes{Source: "edge", Tags: []string{id}})
		require.NotZero(t, source.commitLoadBatch(source.table, batch))
	}
	source.machine.Version = version4
	isDerived := func(pair kv.Pair) bool {
		return keyPrefix(pair.Key[0]) == freshnessPrefix
	}
	pairs := source.exportPairs()
	expected := slices.DeleteFunc(slices.Clone(pairs), func(pair kv.Pair) bool { return !isDerived(pair) })
	require.Len(t, expected, 2)

	target := newEmptyFixture(t, 2, source.now)
	target.twin = nil
	attempt := target.stagePairs(nil)
	for _, command := range []Command{&RestoreRecords{Attempt: attempt, Pairs: slices.DeleteFunc(pairs, isDerived)}, &FinishRestore{Attempt: attempt}} {
		result := target.machine.Apply(target.store, Proposal{Time: target.now, Command: command, Version: version4}.Encode())
		require.NoError(t, result.(Result).err)
	}
	for _, pair := range expected {
		require.NotNil(t, target.store.Get(pair.Key), "key %q", pair.Key)
	}
}

// The next logged command starts where that release has stopped, without the keys that the migration has added.
func TestClearRecordsOfAnEarlierReleaseDoesNotStopAtDerivedKeys(t *testing.T) {
	f := newEmptyFixture(t, 2, time.Unix(1_800_000_000, 0))
	f.twin = nil
	attempt := f.stagePairs(nil)
	for index := range uint64(clearedKeyCount + 1) {
		f.store.Put(newKey(freshnessPrefix, 1, index), []byte{})
	}
	result := f.machine.Apply(f.store, Proposal{Time: f.now, Command: &ClearRecords{Attempt: attempt}, Version: version4}.Encode())
	require.NoError(t, result.(Result).err)
	require.Nil(t, f.store.Get(newKey(freshnessPrefix, 1, clearedKeyCount)))
}

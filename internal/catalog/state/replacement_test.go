package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// newLoadBatch returns a batch that advances a load from offset by recordCount.
func newLoadBatch(id string, offset, recordCount uint64, attributes *catalog.LoadAttributes) catalog.BatchSummary {
	load := &catalog.LoadRange{ID: id, StartOffset: offset, EndOffset: offset + recordCount, Attributes: attributes}
	return catalog.BatchSummary{Identity: catalog.Identity{Kind: catalog.ByLoad, Load: load}, RecordCount: recordCount}
}

func (f *fixture) countRecords(taken catalog.Snapshot) (recordCount uint64, visibleBatchCount snapshot.Sequence) {
	for _, version := range f.getView(taken).Manifest.Extents {
		recordCount, visibleBatchCount = recordCount+version.RecordCount, visibleBatchCount+version.BatchCount
		for _, span := range version.Retracted {
			visibleBatchCount -= span.End - span.Start
		}
	}
	return recordCount, visibleBatchCount
}

func TestEverySnapshotHasOneVersionOfAReplacedLoad(t *testing.T) {
	f := newFixture(t, 3, nil)
	first, second := f.openExtent(0).Extent, f.openExtent(1).Extent
	replacing := &catalog.LoadAttributes{State: catalog.LoadIncomplete, Replaces: "old"}
	type expectation struct {
		taken       catalog.Snapshot
		recordCount uint64
		batchCount  snapshot.Sequence
	}
	var expectations []expectation
	expect := func(recordCount uint64, batchCount snapshot.Sequence) {
		expectations = append(expectations, expectation{f.takeSnapshot(), recordCount, batchCount})
		for index, expected := range expectations {
			recordCount, batchCount := f.countRecords(expected.taken)
			require.Equal(t, expected, expectation{expected.taken, recordCount, batchCount}, "snapshot %d", index)
		}
	}
	f.commit(first, 0, newLoadBatch("old", 0, 1, nil))
	expect(1, 1)
	f.commit(first, 1, newLoadBatch("new", 0, 10, replacing), newLoadBatch("other", 0, 2, nil))
	expect(3, 2)
	f.commit(second, 0, newLoadBatch("new", 10, 100, nil))
	f.commit(second, 1, newLoadBatch("rival", 0, 5000, replacing))
	expect(3, 2)
	require.Len(t, f.machine.ListIncompleteLoads(f.store, f.machine.Time), 2)

	f.commit(second, 2, newLoadBatch("new", 110, 1000, &catalog.LoadAttributes{Replaces: "old"}))
	expect(1112, 4)
	refusal := f.commit(first, 3, newLoadBatch("rival", 5000, 1, &catalog.LoadAttributes{Replaces: "old"}))
	require.Equal(t, catalog.Conflict, refusal.CheckResults[0].Outcome)
	f.restart(t)
	expect(1112, 4)
	require.Empty(t, f.machine.ListIncompleteLoads(f.store, f.machine.Time))
	run[catalog.Retraction](f, &RetractLoad{Table: testTable, Load: "new"})
	expect(2, 1)
}

func TestRecordFromTheFutureDoesNotHideAStalledSource(t *testing.T) {
	f := newFixture(t, 2, nil)
	batch := newLoadBatch("a", 0, 1, &catalog.LoadAttributes{Source: "edge", Tags: []string{"t"}})
	batch.Identity.Load.NewestTime = f.now.Add(1000 * time.Hour).UnixMicro()
	f.commit(f.openExtent(0).Extent, 0, batch)
	freshness := catalog.Freshness{NewestTime: f.now.UnixMicro(), CommitTime: f.now.UnixMicro()}
	require.Equal(t, []catalog.SourceStatus{{Table: testTable, Source: "edge", Freshness: freshness}}, f.machine.ListSources(f.store))
	require.Len(t, listLoads(f.store, f.table, catalog.LoadFilter{Tags: []string{"u", "t"}}), 1)
}

// Two loaders send the same file in different chunks, in any order and with retries.
func TestLoadIsAPrefixWhateverTheOrderOfItsRanges(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		const fileLength = 24
		f := newFixture(t, 3, nil)
		offsetBySnapshot := map[catalog.Snapshot]uint64{}
		getOffset := func() uint64 { return listLoads(f.store, f.table, catalog.LoadFilter{})[0].Offset }
		extent, sequence := f.openExtent(0).Extent, snapshot.Sequence(0)
		send := func(batches ...catalog.BatchSummary) {
			if f.commit(extent, sequence, batches...).Status == catalog.Committed && rapid.Bool().Draw(r, "keepsExtent") {
				sequence += snapshot.Sequence(len(batches))
			} else {
				extent, sequence = f.openExtent(rapid.IntRange(0, 2).Draw(r, "writer")).Extent, 0
			}
		}
		send(newLoadBatch("a", 0, 6, nil))
		for range 30 {
			var group []catalog.BatchSummary
			for range rapid.IntRange(1, 2).Draw(r, "batchCount") {
				chunkLength := rapid.Uint64Range(2, 3).Draw(r, "chunkLength")
				batch := newLoadBatch("a", chunkLength*rapid.Uint64Range(2, fileLength/chunkLength-1).Draw(r, "chunk"), chunkLength, nil)
				batch.Identity.Load.Pipeline = chunkLength
				group = append(group, batch)
			}
			if send(group...); rapid.Bool().Draw(r, "takesSnapshot") {
				offsetBySnapshot[f.takeSnapshot()] = getOffset()
			}
		}
		send(newLoadBatch("a", getOffset(), fileLength+1-getOffset(), nil))
		f.restart(t)
		offsetBySnapshot[f.takeSnapshot()] = fileLength + 1
		for taken, offset := range offsetBySnapshot {
			recordCount, _ := f.countRecords(taken)
			require.Equal(r, offset, recordCount)
		}
	})
}

func TestOnlyAttributesOfAnAdminCompleteAReplacement(t *testing.T) {
	f := newFixture(t, 2, nil)
	require.NotZero(t, f.commitLoadBatch(f.table, newLoadBatch("old", 0, 100, nil)))
	require.NotZero(t, f.commitLoadBatch(f.table, newLoadBatch("new", 0, 10, &catalog.LoadAttributes{Replaces: "old", State: catalog.LoadIncomplete})))
	unprivileged, partition := newLoadBatch("new", 10, 1, nil), newLoadBatch("new", 10, 1, nil)
	unprivileged.Identity.Load.LacksAdminRole = true
	partition.Identity.Load.Partition = new(catalog.PartitionUpdate)
	require.Zero(t, f.commitLoadBatch(f.table, unprivileged))
	require.Zero(t, f.commitLoadBatch(f.table, partition))
	require.NotZero(t, f.commitLoadBatch(f.table, newLoadBatch("new", 10, 1, nil)))
	unprivileged = newLoadBatch("old", 100, 1, nil)
	unprivileged.Identity.Load.LacksAdminRole = true
	require.NotZero(t, f.commitLoadBatch(f.table, unprivileged))
}

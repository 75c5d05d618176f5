package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/schema"
)

var testRejectsTable = schema.GetRejectsTableName(testTable)

// storeRejects commits rejectCount hidden rejects of a load, or of a request if load is empty.
func (f *fixture) storeRejects(load string, rejectCount uint64) catalog.BatchID {
	table := run[*catalog.Table](f, &CreateTable{Name: testRejectsTable, Columns: testColumns, IfNotExists: true}).Schema.ID
	rejects := newLoadBatch(catalog.GetRejectsLoadID(f.table, load), 0, rejectCount, nil)
	rejects.Identity.Load.IsRejects = true
	return f.commitLoadBatch(table, rejects)
}

// commitRangeWithRejects sends one record at offset with rejectCount rejects, and reports whether it was committed.
func (f *fixture) commitRangeWithRejects(load string, offset, rejectCount uint64, attributes *catalog.LoadAttributes) bool {
	batch := newLoadBatch(load, offset, 1, attributes)
	batch.Identity.Load.Pipeline, batch.Identity.Load.Rejects = 1, f.storeRejects(load, rejectCount)
	return f.commitLoadBatch(f.table, batch) != catalog.BatchID{}
}

func (f *fixture) getRejectsView() *View {
	view, err := f.machine.GetView(f.store, testRejectsTable, f.takeSnapshot())
	require.NoError(f.t, err)
	return view
}

func countViewRecords(view *View) (recordCount int) {
	for _, extent := range view.Manifest.Extents {
		recordCount += int(extent.RecordCount)
	}
	return recordCount
}

func TestReplacementDoesNotFinishAfterItsRejectsAreDropped(t *testing.T) {
	f := newFixture(t, 2, nil)
	f.commitLoadBatch(f.table, newLoadBatch("old", 0, 1, nil))
	require.True(t, f.commitRangeWithRejects("new", 0, 1, &catalog.LoadAttributes{State: catalog.LoadIncomplete, Replaces: "old"}))
	run[any](f, &DropTable{Name: testRejectsTable})
	last := newLoadBatch("new", 1, 1, &catalog.LoadAttributes{Replaces: "old"})
	require.Contains(t, f.checkIdentity(last.Identity).Reason, "undrop it, or retract that load")
	require.Zero(t, f.commitLoadBatch(f.table, last))
	run[any](f, &UndropTable{Name: testRejectsTable})
	require.NotZero(t, f.commitLoadBatch(f.table, last))
	require.Equal(t, 1, countViewRecords(f.getRejectsView()))
}

func TestLegacyRejectsAreRefusedOnceTheirLoadHasAttachedRejects(t *testing.T) {
	f := newFixture(t, 2, nil)
	require.True(t, f.commitRangeWithRejects("other", 0, 1, nil))
	rejectsTable := f.getRejectsView().Table.Schema.ID
	require.NotZero(t, f.commitLoadBatch(f.table, newLoadBatch("file", 0, 1, nil)))
	require.NotZero(t, f.commitLoadBatch(rejectsTable, newLoadBatch("file", 0, 1, nil)))
	require.True(t, f.commitRangeWithRejects("file", 1, 1, nil))
	require.Zero(t, f.commitLoadBatch(rejectsTable, newLoadBatch("file", 1, 1, nil)))
	require.True(t, f.commitRangeWithRejects("file", 2, 1, nil))
	require.Equal(t, 4, countViewRecords(f.getRejectsView()))
}

func TestLegacyRejectsAreNotRepeatedByARangeInProgress(t *testing.T) {
	f, batch := newFixture(t, 2, nil), newLoadBatch("file", 0, 1, nil)
	batch.Identity.Load.Rejects = f.storeRejects("file", 1)
	f.commitLoadBatch(f.getRejectsView().Table.Schema.ID, newLoadBatch("file", 0, 1, nil))
	f.commitLoadBatch(f.table, batch)
	require.Equal(t, 1, countViewRecords(f.getRejectsView()))
}

func TestLegacyRejectsDiscardTheEarlyRangesOfOnlyTheirLoad(t *testing.T) {
	f := newFixture(t, 2, nil)
	for _, load := range []string{"file", "other"} {
		require.NotZero(t, f.commitLoadBatch(f.table, newLoadBatch(load, 0, 1, nil)))
		require.True(t, f.commitRangeWithRejects(load, 2, 10, nil))
	}
	require.NotZero(t, f.commitLoadBatch(f.getRejectsView().Table.Schema.ID, newLoadBatch("file", 0, 3, nil)))
	for _, load := range []string{"file", "other"} {
		require.True(t, f.commitRangeWithRejects(load, 1, 100, nil))
	}
	require.Equal(t, 5, countViewRecords(f.getView(f.takeSnapshot())))
	require.Equal(t, 213, countViewRecords(f.getRejectsView()))
	require.True(t, f.commitRangeWithRejects("file", 2, 10, nil))
	require.Equal(t, 6, countViewRecords(f.getView(f.takeSnapshot())))
}

func TestEarlyRangeIsDiscardedAfterItsRejectsAreDropped(t *testing.T) {
	f := newFixture(t, 2, nil)
	require.True(t, f.commitRangeWithRejects("file", 0, 1, nil))
	require.True(t, f.commitRangeWithRejects("file", 2, 10, nil))
	run[any](f, &DropTable{Name: testRejectsTable})
	require.True(t, f.commitRangeWithRejects("file", 1, 100, nil))
	require.Equal(t, 2, countViewRecords(f.getView(f.takeSnapshot())))
	require.True(t, f.commitRangeWithRejects("file", 2, 10, nil))
	require.Equal(t, 3, countViewRecords(f.getView(f.takeSnapshot())))
	require.Equal(t, 110, countViewRecords(f.getRejectsView()))
}

func TestColumnCheckReadsOnlyTheRejectsThatCanBecomeVisible(t *testing.T) {
	f := newFixture(t, 2, nil)
	require.True(t, f.commitRangeWithRejects("old", 0, 1, nil))
	require.True(t, f.commitRangeWithRejects("old", 2, 2, nil))
	require.True(t, f.commitRangeWithRejects("new", 0, 4, &catalog.LoadAttributes{State: catalog.LoadIncomplete, Replaces: "old"}))
	ofRange, ofRequest := f.storeRejects("old", 100), f.storeRejects("", 200)
	table := f.getRejectsView().Table.Schema.ID
	f.commitLoadBatch(table, newLoadBatch("client@1", 0, 8, nil))
	early := newLoadBatch("client@1", 20, 16, nil)
	early.Identity.Load.Pipeline = 1
	require.NotZero(t, f.commitLoadBatch(table, early))

	run[any](f, &BeginColumnCheck{Table: table})
	require.Equal(t, 31, countViewRecords(f.getRejectsView().IncludeRestorable()))
	next := newLoadBatch("old", 1, 1, nil)
	next.Identity = next.Identity.WithRejects(ofRange)
	require.Zero(t, f.commitLoadBatch(f.table, next))
	request := catalog.BatchSummary{Identity: identityMakers["key"](1, 1).WithRejects(ofRequest)}
	require.Equal(t, catalog.StaleDefinition, f.commit(f.openExtent(0).Extent, 0, request).Status)
}

func TestRevealedRejectsLeaveMemoryAndStayOutOfEarlierSnapshots(t *testing.T) {
	f := newFixture(t, 2, nil)
	var snapshots []catalog.Snapshot
	for index := range 20 {
		identity := identityMakers["content"](byte(2*index+1), byte(index+1)).WithRejects(f.storeRejects("", 1))
		snapshots = append(snapshots, f.takeSnapshot())
		require.Equal(t, []catalog.Outcome{catalog.New}, f.writeIdentities(identity))
	}
	for _, e := range f.machine.extents {
		require.Empty(t, e.HiddenBatches)
	}
	run[any](f, &Sweep{})
	f.restoreBackup(0)
	for index, taken := range snapshots {
		view, err := f.machine.GetView(f.store, testRejectsTable, taken)
		require.NoError(t, err)
		require.Equal(t, index, countViewRecords(view))
	}
}

// A recovery can lose the commit of the rejects, but keep their extent.
func TestBatchWhoseRejectsAreNotCommittedIsRefused(t *testing.T) {
	f := newFixture(t, 2, nil)
	committed := f.storeRejects("", 1)
	commitWith := func(rejects catalog.BatchID) catalog.CommitStatus {
		return f.commit(f.openExtent(0).Extent, 0, catalog.BatchSummary{Identity: identityMakers["key"](1, 1).WithRejects(rejects)}).Status
	}
	require.Equal(t, catalog.StaleDefinition, commitWith(catalog.BatchID{Extent: committed.Extent, Sequence: committed.Sequence + 1}))
	require.Equal(t, catalog.Committed, commitWith(committed))
	require.Equal(t, 1, countViewRecords(f.getRejectsView()))
}

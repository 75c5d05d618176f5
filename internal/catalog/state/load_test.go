package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// commitLoadBatch commits batch to a new extent of table. It returns the zero BatchID for a conflict.
func (f *fixture) commitLoadBatch(table schema.TableID, batch catalog.BatchSummary) catalog.BatchID {
	original := f.table
	defer func() { f.table = original }()
	f.table = table
	extent := f.openExtent(0).Extent
	if reply := f.commit(extent, 0, batch); reply.Status != catalog.Committed {
		require.Equal(f.t, catalog.Conflict, reply.CheckResults[0].Outcome)
		return catalog.BatchID{}
	}
	return catalog.BatchID{Extent: extent}
}

func TestRetractedAndReplacedLoadsAreFenced(t *testing.T) {
	f := newFixture(t, 2, nil)
	for _, id := range []string{"retracted", "replaced", "version2"} {
		require.NotZero(t, f.commitLoadBatch(f.table, newLoadBatch(id, 0, 1, nil)))
	}
	expected := listLoads(f.store, f.table, catalog.LoadFilter{IDPrefix: "re"})
	require.Len(t, expected, 2)
	run[catalog.Retraction](f, &RetractLoad{Table: testTable, Load: "retracted"})
	require.NotZero(t, f.commitLoadBatch(f.table, newLoadBatch("new", 0, 1, &catalog.LoadAttributes{Replaces: "replaced"})))
	require.NoError(t, f.applyVersion2(0, &RetractLoad{Table: testTable, Load: "version2"}).err)
	run[any](f, &Sweep{})
	f.restart(t)
	require.Zero(t, f.commitLoadBatch(f.table, newLoadBatch("retracted", 0, 1, nil)))
	require.Zero(t, f.commitLoadBatch(f.table, newLoadBatch("replaced", 0, 1, nil)))
	require.NotZero(t, f.commitLoadBatch(f.table, newLoadBatch("version2", 0, 1, nil)))
	require.Equal(t, expected, listLoads(f.store, f.table, catalog.LoadFilter{IsRetracted: true}))
}

func TestCommitChecksAbsentTags(t *testing.T) {
	f := newFixture(t, 2, nil)
	newIdentity := func(id string, recordCount uint64) catalog.Identity {
		identity := newLoadBatch(id, 0, recordCount, &catalog.LoadAttributes{Tags: []string{"t"}}).Identity
		identity.Load.AbsentTags = []string{"u", "t"}
		return identity
	}
	require.NotZero(t, f.commitLoadBatch(f.table, catalog.BatchSummary{Identity: newIdentity("empty", 0)}))
	require.Equal(t, []catalog.Outcome{catalog.New, catalog.Deferred}, f.writeIdentities(newIdentity("a", 1), newIdentity("b", 1)))
	require.Equal(t, []catalog.Outcome{catalog.New}, f.writeIdentities(newIdentity("a", 1)))
	require.Equal(t, []catalog.Outcome{catalog.Duplicate, catalog.Conflict}, f.writeIdentities(newIdentity("a", 1), newIdentity("b", 1)))
}

func TestCommitOfRelease030UpdatesEndTagsAndTheirIndex(t *testing.T) {
	f := newFixture(t, 2, nil)
	require.NotZero(t, f.commitLoadBatch(f.table, newLoadBatch("a", 0, 1, &catalog.LoadAttributes{Tags: []string{"Ra", "Ta", "Tb", "follow"}})))
	batch := newLoadBatch("a", 1, 2, nil)
	batch.Identity.Load.EndTags = &catalog.EndTagUpdate{KeptCount: 1, AddedTags: []string{"Tc"}}
	require.NotZero(t, f.commitLoadBatch(f.table, batch))
	f.restart(t)
	expectedTags := []string{"Ra", "Ta", "follow", "Tc"}
	for _, tag := range expectedTags {
		loads := listLoads(f.store, f.table, catalog.LoadFilter{Tags: []string{tag}})
		require.Len(t, loads, 1)
		require.Equal(t, expectedTags, loads[0].Attributes.Tags)
	}
	require.Empty(t, listLoads(f.store, f.table, catalog.LoadFilter{Tags: []string{"Tb"}}))
}

func TestRejectsAreVisibleExactlyWhileTheirRecordsAre(t *testing.T) {
	f, rejectsName := newFixture(t, 2, nil), schema.GetRejectsTableName(testTable)
	rejectsTable := run[*catalog.Table](f, &CreateTable{Name: rejectsName, Columns: testColumns}).Schema.ID
	addRejects := func(batch catalog.BatchSummary, count uint64) catalog.BatchSummary {
		rejects := newLoadBatch(catalog.GetRejectsLoadID(f.table, batch.Identity.Load.ID), 0, count, nil)
		rejects.Identity.Load.IsRejects = true
		batch.Identity.Load.Rejects = f.commitLoadBatch(rejectsTable, rejects)
		return batch
	}
	countRejects := func() (count int) {
		view, err := f.machine.GetView(f.store, rejectsName, f.takeSnapshot())
		require.NoError(t, err)
		for _, extent := range view.Manifest.Extents {
			count += int(extent.RecordCount)
		}
		return count
	}
	commitRange := func(batch catalog.BatchSummary, expectedCount int) {
		t.Helper()
		batch.Identity.Load.Pipeline = 1
		require.NotZero(t, f.commitLoadBatch(f.table, batch))
		require.Equal(t, expectedCount, countRejects())
	}
	foreign := newLoadBatch("other", 0, 1, nil)
	foreign.Identity.Load.Rejects = addRejects(newLoadBatch("old", 0, 1, nil), 1000).Identity.Load.Rejects
	require.Zero(t, f.commitLoadBatch(f.table, foreign))

	require.NotZero(t, f.commitLoadBatch(rejectsTable, newLoadBatch("old", 0, 4, nil))) // This is how release 0.2.0 stored rejects.
	commitRange(addRejects(newLoadBatch("old", 0, 1, nil), 1), 5)
	commitRange(addRejects(newLoadBatch("old", 2, 1, nil), 2), 5)
	commitRange(newLoadBatch("old", 1, 1, nil), 7)
	commitRange(addRejects(newLoadBatch("new", 0, 1, &catalog.LoadAttributes{State: catalog.LoadIncomplete, Replaces: "old"}), 10), 7)
	f.restart(t)
	commitRange(addRejects(newLoadBatch("new", 1, 1, &catalog.LoadAttributes{Replaces: "old"}), 20), 30)
	require.Equal(t, catalog.Retraction{BatchCount: 2, RecordCount: 2, RejectCount: 30}, run[catalog.Retraction](f, &RetractLoad{Table: testTable, Load: "new"}))
	require.Zero(t, countRejects())
}

func TestCompletedReplacementRetractsAnInterruptedOneAndItsRejects(t *testing.T) {
	f, rejectsName := newFixture(t, 2, nil), schema.GetRejectsTableName(testTable)
	rejectsTable := run[*catalog.Table](f, &CreateTable{Name: rejectsName, Columns: testColumns}).Schema.ID
	for _, id := range []string{"old", "other"} {
		require.NotZero(t, f.commitLoadBatch(f.table, newLoadBatch(id, 0, 1, nil)))
		require.NotZero(t, f.commitLoadBatch(f.table, newLoadBatch(id+"-interrupted", 0, 1, &catalog.LoadAttributes{State: catalog.LoadIncomplete, Replaces: id})))
	}
	require.NotZero(t, f.commitLoadBatch(rejectsTable, newLoadBatch("old-interrupted", 0, 4, nil))) // This is how release 0.2.0 stored rejects.
	require.NotZero(t, f.commitLoadBatch(f.table, newLoadBatch("new", 0, 1, &catalog.LoadAttributes{Replaces: "old"})))

	incomplete := f.machine.ListIncompleteLoads(f.store, f.machine.Time)
	require.Len(t, incomplete, 1)
	require.Equal(t, "other-interrupted", incomplete[0].Load.ID)
	view, err := f.machine.GetView(f.store, rejectsName, f.takeSnapshot())
	require.NoError(t, err)
	for _, extent := range view.Manifest.Extents {
		require.Zero(t, extent.RecordCount)
	}
}

func TestLoadsAreListedInPages(t *testing.T) {
	f := newFixture(t, 2, nil)
	for index, id := range []string{"a", "b", "b0", "b1", "b2", "c"} {
		f.commitLoadBatch(f.table, newLoadBatch(id, 0, 1, &catalog.LoadAttributes{Tags: []string{fmt.Sprint(index % 2)}}))
	}
	for _, tags := range [][]string{nil, {"0", "1"}} {
		for afterID, expected := range map[string][]string{"": {"b", "b0"}, "b": {"b0", "b1"}, "b1": {"b2"}, "b2": nil} {
			var ids []string
			for _, load := range listLoads(f.store, f.table, catalog.LoadFilter{IDPrefix: "b", Tags: tags, AfterID: afterID, Limit: 2}) {
				ids = append(ids, load.ID)
			}
			require.Equal(t, expected, ids, "after %q with tags %q", afterID, tags)
		}
	}
}

func TestSwapChecksTheOffsetOfTheReplacedLoad(t *testing.T) {
	f := newFixture(t, 2, nil)
	newSwap := func(maxReplacedOffset uint64) catalog.Identity {
		identity := newLoadBatch("new", 0, 1, &catalog.LoadAttributes{Replaces: "old"}).Identity
		identity.Load.MaxReplacedOffset = maxReplacedOffset
		return identity
	}
	newRange := func(offset uint64) catalog.Identity { return newLoadBatch("old", offset, 1, nil).Identity }
	require.Equal(t, []catalog.Outcome{catalog.New}, f.writeIdentities(newRange(0)))
	require.Equal(t, []catalog.Outcome{catalog.New, catalog.Deferred}, f.writeIdentities(newRange(1), newSwap(1)))
	require.Equal(t, []catalog.Outcome{catalog.New}, f.writeIdentities(newRange(1)))
	require.Equal(t, []catalog.Outcome{catalog.Conflict}, f.writeIdentities(newSwap(1)))
	require.Equal(t, []catalog.Outcome{catalog.New, catalog.Deferred}, f.writeIdentities(newSwap(2), newRange(2)))
	require.Equal(t, []catalog.Outcome{catalog.New}, f.writeIdentities(newSwap(2)))
	require.Equal(t, []catalog.Outcome{catalog.Duplicate, catalog.Conflict}, f.writeIdentities(newSwap(2), newRange(2)))
}

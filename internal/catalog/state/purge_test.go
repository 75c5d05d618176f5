package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// commitAtTime commits batch to a new extent of table, with recordTime as the time of its records.
func (f *fixture) commitAtTime(table schema.TableID, batch catalog.BatchSummary, recordTime time.Time) catalog.BatchID {
	command, release, err := f.machine.PlanExtent(f.workers[0], catalog.ExtentOptions{Table: table, Shard: "w0"})
	require.NoError(f.t, err)
	defer release()
	group := &catalog.Group{
		Extent: run[*catalog.OpenReply](f, command).Extent, Batches: []catalog.BatchSummary{batch}, MinTime: recordTime.UnixMicro(), MaxTime: recordTime.UnixMicro(),
	}
	require.Equal(f.t, catalog.Committed, run[[]*catalog.CommitReply](f, &CommitGroups{Groups: []*catalog.Group{group}})[0].Status)
	return group.GetBatchID(0)
}

func newRejectsBatch(owner schema.TableID) catalog.BatchSummary {
	load := &catalog.LoadRange{ID: catalog.GetRejectsLoadID(owner, ""), IsRejects: true}
	return catalog.BatchSummary{RecordCount: 1, Identity: catalog.Identity{Kind: catalog.ByLoad, Load: load}}
}

// quarantineRecord commits one record and one reject of the test table at the current time.
func (f *fixture) quarantineRecord() {
	rejectsTable := run[*catalog.Table](f, &CreateTable{Name: testRejectsTable, Columns: schema.RejectsColumns, IfNotExists: true}).Schema.ID
	rejects := f.commitAtTime(rejectsTable, newRejectsBatch(f.table), f.now)
	f.commitAtTime(f.table, catalog.BatchSummary{RecordCount: 1, Identity: catalog.Identity{Rejects: rejects}}, f.now)
}

// storeReceiptWithRows stores the receipt of a query of table on taken.
func (f *fixture) storeReceiptWithRows(table schema.TableID, taken catalog.Snapshot) ReceiptID {
	id := ReceiptID{Time: uint64(f.now.UnixMicro()), Nonce: 1<<31 + uint32(f.machine.Revision%(1<<31))}
	run[any](f, &StoreReceiptPart{ID: id, Body: wire.Marshal(map[int]any{7: fmt.Sprint(taken.ID), 10: [][]string{{"row"}}, 110: table})})
	return id
}

// listErasedReceipts returns the receipts whose rows the unfinished erasures remove.
func (f *fixture) listErasedReceipts() (erased []ReceiptID) {
	erasures := f.machine.ListErasures(f.store, false)
	for next := new(ReceiptID); next != nil; {
		var page []ReceiptID
		page, next = f.machine.SearchReceipts(f.store, erasures, *next, nil)
		erased = append(erased, page...)
	}
	return erased
}

func TestErasedRejectsExpireEarlierSnapshotsWithACutoff(t *testing.T) {
	f := newFixture(t, 2, nil)
	run[any](f, &SetRetention{Table: testTable, Retention: time.Minute})
	f.quarantineRecord()
	f.now = f.now.Add(2 * time.Minute)
	withoutRejects := f.takeSnapshot()
	f.quarantineRecord()
	withRejects := f.takeSnapshot()
	run[any](f, &DropTable{Name: testTable})
	run[any](f, &PurgeTable{Name: testTable, IsDropped: true})

	view, err := f.machine.GetView(f.store, testRejectsTable, withoutRejects)
	require.NoError(t, err)
	require.NoError(t, view.CheckWindow(nil))
	view, err = f.machine.GetView(f.store, testRejectsTable, withRejects)
	require.NoError(t, err)
	require.Equal(t, errcode.Expired, errcode.Get(view.CheckWindow(nil)))
	require.Contains(t, run[catalog.Pin](f, &PinSnapshot{Name: "late", Snapshot: withRejects.ID}).PartialTables, testRejectsTable)
}

func TestErasureFindsTheReceiptsOfRejectsThatAreNoLongerStored(t *testing.T) {
	for name, commands := range map[string][]Command{
		"purged rejects":       {&PurgeTable{Name: testTable}},
		"purged rejects table": {&DropTable{Name: testRejectsTable}},
	} {
		for _, firstVersion := range []int{version4, version5} {
			f := newFixture(t, 2, nil)
			f.quarantineRecord()
			expected := f.storeReceiptWithRows(f.machine.tablesByName[testRejectsTable].getID(), f.takeSnapshot())
			run[any](f, &SetRetention{Table: testTable, Retention: time.Minute})
			f.now = f.now.Add(2 * time.Minute)
			for _, command := range commands {
				run[any](f, command)
			}
			f.now = f.now.Add(2 * catalog.UndoPeriod)
			f.enforceRetention()
			run[any](f, &DropTable{Name: testTable})
			purge := &PurgeTable{Name: testTable, IsDropped: true}
			f.machine.Apply(f.store, Proposal{Time: f.now, Version: firstVersion, Command: purge}.Encode())
			if firstVersion == version4 {
				require.Empty(t, f.listErasedReceipts(), name)
				run[any](f, purge)
			}
			require.Equal(t, []ReceiptID{expected}, f.listErasedReceipts(), name)
			f.requireError(errcode.NotFound, purge)
		}
	}
}

func TestErasureKeepsTheReceiptsOfAUserTableWithTheNameOfRejects(t *testing.T) {
	f := newFixture(t, 2, nil)
	other := run[*catalog.Table](f, &CreateTable{Name: testRejectsTable, Columns: testColumns}).Schema.ID
	f.storeReceiptWithRows(other, f.takeSnapshot())
	run[any](f, &DropTable{Name: testTable})
	run[any](f, &PurgeTable{Name: testTable, IsDropped: true})
	require.Empty(t, f.listErasedReceipts())
}

func TestRejectsHaveTheCopiesOfEachOfTheirTables(t *testing.T) {
	createRejects := &CreateTable{Name: testRejectsTable, Columns: schema.RejectsColumns}
	createTable, dropTable := &CreateTable{Name: testTable, Columns: testColumns}, &DropTable{Name: testTable}
	setThreeCopies := &SetReplicaCount{Table: testTable, ReplicaCount: 3}
	for name, commands := range map[string][]Command{
		"undrop of the table": {setThreeCopies, dropTable, createTable, createRejects, dropTable,
			&UndropTable{Name: testTable, NewName: "interim"}, &UndropTable{Name: testTable}},
		"undrop of the rejects":     {createRejects, &DropTable{Name: testRejectsTable}, setThreeCopies, &UndropTable{Name: testRejectsTable}},
		"change of a renamed table": {createRejects, dropTable, &UndropTable{Name: testTable, NewName: "old"}, &SetReplicaCount{Table: "old", ReplicaCount: 3}},
		"change of a later table":   {createRejects, setThreeCopies, dropTable, createTable, &SetReplicaCount{Table: testTable, ReplicaCount: 2}},
	} {
		f := newFixture(t, 3, nil)
		for _, command := range commands {
			run[any](f, command)
		}
		require.Equal(t, 3, f.machine.tablesByName[testRejectsTable].getReplicaCount(), name)
	}
}

func TestEarlyPurgeIgnoresADroppedTableThatAPinHolds(t *testing.T) {
	f := newFixture(t, 2, nil)
	f.writeExtent(0)
	taken := f.takeSnapshot()
	run[any](f, &DropTable{Name: testTable})
	planPurge := func() *PlannedPurge { return f.machine.PlanEarlyPurge([]snapshot.WorkerID{0}, f.now.UnixMicro()) }
	run[any](f, &PinSnapshot{Name: "after the drop"})
	require.NotNil(t, planPurge())
	run[any](f, &PinSnapshot{Name: "before the drop", Snapshot: taken.ID})
	require.Nil(t, planPurge())
}

func TestErasureFindsAnEarlierReceiptWhoseStatementNoLongerParses(t *testing.T) {
	f := newFixture(t, 2, nil)
	run[any](f, &CreateTable{Name: "other", Columns: testColumns})
	taken, parsedNames := f.takeSnapshot(), map[string]string{}
	var expected []ReceiptID
	for index, testCase := range []struct {
		sql, parsedName string
		isErased        bool
	}{
		{"WITH RECURSIVE a AS (SELECT count(*) FROM Requests), requests AS (SELECT 1) SELECT * FROM a", "", true},
		{`SELECT * FROM later, public."requests"`, "later", true},
		{"SELECT all_requests FROM requests_2020", "", false},
		{"SELECT count(*) AS requests FROM other", "other", false},
	} {
		id := ReceiptID{Time: uint64(f.now.UnixMicro()), Nonce: 1<<31 + uint32(index)}
		run[any](f, &StoreReceiptPart{ID: id, Body: wire.Marshal(map[int]any{3: testCase.sql, 7: fmt.Sprint(taken.ID), 10: [][]string{{"row"}}})})
		parsedNames[testCase.sql] = testCase.parsedName
		if testCase.isErased {
			expected = append(expected, id)
		}
	}
	run[any](f, &DropTable{Name: testTable})
	run[any](f, &PurgeTable{Name: testTable, IsDropped: true})
	found, _ := f.machine.SearchReceipts(f.store, f.machine.ListErasures(f.store, false), ReceiptID{}, func(sql string) string { return parsedNames[sql] })
	require.Equal(t, expected, found)
}

func TestPurgeReleasesTheExtentsThatARecoveryHasSkipped(t *testing.T) {
	for name, commands := range map[string][]Command{
		"drop":      {&DropTable{Name: testTable}, &PurgeTable{Name: testTable, IsDropped: true}},
		"retention": {&SetRetention{Table: testTable, Retention: time.Minute}, &PurgeTable{Name: testTable}},
	} {
		f := newFixture(t, 2, nil)
		f.writeExtent(0)
		skipped := f.openExtent(0).Extent
		f.table = run[*catalog.Table](f, &CreateTable{Name: "other", Columns: testColumns}).Schema.ID
		ofOtherTable := f.openExtent(0).Extent
		f.machine.StartGeneration(f.store, 1<<60)
		f.restart(t)
		f.workers = []catalog.Incarnation{f.register(0), f.register(1)}
		require.Empty(t, f.offerCopies(skipped, ofOtherTable), name)
		f.now = f.now.Add(2 * time.Minute)
		before := f.listAssignments(0, nil)
		for _, command := range commands {
			run[any](f, command)
		}
		require.True(t, f.listAssignments(0, before).IsFull, name)
		require.Equal(t, []snapshot.ExtentID{skipped}, f.offerCopies(skipped, ofOtherTable), name)
	}
}

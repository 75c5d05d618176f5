package state

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/placement"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
)

var reusedNames = []string{testTable, "staging", "archive"}

// tableContent is what a query sees of a table.
type tableContent struct {
	id          schema.TableID
	columnCount int
	manifest    string
}

// namedSnapshot has the tables of a snapshot when it was taken, and those that were readable when it was pinned.
type namedSnapshot struct {
	catalog.Snapshot
	tables, pinnedTables map[string]tableContent
}

func (f *fixture) readTables(taken catalog.Snapshot) map[string]tableContent {
	tables := map[string]tableContent{}
	for _, name := range reusedNames {
		if view, err := f.machine.GetView(f.store, name, taken); err == nil {
			require.NoError(f.t, view.CheckWindow(nil))
			require.Equal(f.t, name, view.Table.Schema.Name)
			tables[name] = tableContent{id: view.Table.Schema.ID, columnCount: view.ColumnCount, manifest: formatManifest(view)}
		}
	}
	return tables
}

// applySchemaChange applies a random command, which may fail.
func (f *fixture) applySchemaChange(random *rand.Rand) {
	name, otherName := reusedNames[random.IntN(len(reusedNames))], reusedNames[random.IntN(len(reusedNames))]
	commands := []Command{
		&CreateTable{Name: name, Columns: testColumns}, &DropTable{Name: name}, &DropTable{Name: name},
		&UndropTable{Name: name, NewName: otherName}, &UndropTable{Name: otherName, NewName: name}, &PurgeTable{Name: name, IsDropped: true},
		&AddColumn{Table: name, Column: schema.Column{Name: fmt.Sprint("column", random.Uint32()), Type: value.Bigint}},
	}
	f.apply(0, commands[random.IntN(len(commands))])
	if t := f.machine.tablesByName[name]; t != nil && random.IntN(8) == 0 {
		f.table = t.getID()
		f.writeExtent(0)
	}
	f.enforceRetention()
}

func TestSnapshotKeepsItsTablesThroughSchemaChanges(t *testing.T) {
	for seed := range uint64(20) {
		f, random := newFixture(t, 2, new(newReplica(t))), rand.New(rand.NewPCG(seed, 0))
		var snapshots []*namedSnapshot
		for range 120 {
			f.applySchemaChange(random)
			taken := f.takeSnapshot()
			snapshots = append(snapshots, &namedSnapshot{Snapshot: taken, tables: f.readTables(taken)})
			for _, old := range snapshots {
				actual := f.readTables(old.Snapshot)
				require.Subset(t, actual, old.pinnedTables, "seed %d", seed)
				for name, content := range actual {
					if expected, isKnown := old.tables[name]; isKnown {
						require.Equal(t, expected, content, "seed %d, table %s", seed, name)
					}
				}
				maps.Copy(old.tables, actual)
				if old.pinnedTables != nil && random.IntN(10) == 0 {
					run[any](f, &UnpinSnapshot{Name: fmt.Sprint("pin", old.ID)})
					old.pinnedTables = nil
				} else if old.pinnedTables == nil && random.IntN(10*len(snapshots)) == 0 {
					run[any](f, &PinSnapshot{Name: fmt.Sprint("pin", old.ID), Snapshot: old.ID})
					old.pinnedTables = actual
				}
			}
			f.twin.restart(t)
		}
		require.Equal(t, dumpStore(f.replica), dumpStore(*f.twin), "seed %d", seed)
	}
}

func TestUndropKeepsTheTableOptions(t *testing.T) {
	f, layout := newFixture(t, 0, nil), schema.Layout{Order: schema.KeyOrder, KeyColumn: 2}
	run[any](f, &CreateTable{Name: "ordered", Columns: testColumns, Layout: layout})
	run[any](f, &DropTable{Name: "ordered"})
	require.Equal(t, layout, run[*catalog.Table](f, &UndropTable{Name: "ordered"}).Schema.Layout)
}

func TestRenamedPinKeepsPurgedRecords(t *testing.T) {
	for _, isVersion2Pin := range []bool{false, true} {
		f := newFixture(t, 2, nil)
		f.commitAt(catalog.BatchID{Extent: f.openExtent(0).Extent}, f.now.Add(-day).UnixMicro())
		taken := run[catalog.Pin](f, &PinSnapshot{Name: "draft"}).Snapshot
		run[any](f, &SetRetention{Table: testTable, Retention: time.Hour})
		run[any](f, &PurgeTable{Name: testTable})
		if second := (&PinSnapshot{Name: "invoice", Snapshot: taken.ID}); isVersion2Pin {
			require.NoError(t, f.applyVersion2(0, second).err)
		} else {
			require.Empty(t, run[catalog.Pin](f, second).PartialTables)
		}
		run[any](f, &UnpinSnapshot{Name: "draft"})
		f.enforceRetention()
		f.restart(t)
		require.NoError(t, f.getView(taken).CheckWindow(nil))
		require.Len(t, f.getView(taken).Manifest.Extents, 1)
	}
}

func TestPinAfterADropHoldsTheTable(t *testing.T) {
	f := newFixture(t, 2, nil)
	run[any](f, &CreateTable{Name: "staging", Columns: testColumns})
	f.writeExtent(0)
	taken := f.takeSnapshot()
	expected := f.readTables(taken)
	for name := range expected {
		run[any](f, &DropTable{Name: name})
	}
	require.Empty(t, run[catalog.Pin](f, &PinSnapshot{Name: "dispute", Snapshot: taken.ID}).PartialTables)
	require.EqualValues(t, 1, run[catalog.Purge](f, &PurgeTable{Name: testTable, IsDropped: true}).PinnedExtentCount)
	f.advanceUptime(catalog.UndoPeriod)
	require.Empty(t, f.machine.ListDroppedTables())
	f.restoreBackup(time.Hour)
	require.Equal(t, expected, f.readTables(taken))

	run[any](f, &UnpinSnapshot{Name: "dispute"})
	f.enforceRetention()
	require.Empty(t, f.machine.tables)
	require.ElementsMatch(t, []string{testTable, "staging"}, run[catalog.Pin](f, &PinSnapshot{Name: "late", Snapshot: taken.ID}).PartialTables)
}

func TestPurgeOfLaterBatchesTakesNothingFromASnapshot(t *testing.T) {
	for _, hasCutoff := range []bool{false, true} {
		f := newFixture(t, 2, nil)
		writeRecord := func(age time.Duration) {
			require.Equal(t, catalog.Committed, f.commitAt(catalog.BatchID{Extent: f.openExtent(0).Extent}, f.now.Add(-age).UnixMicro()).Status)
		}
		if writeRecord(day); hasCutoff {
			writeRecord(40 * day)
			run[any](f, &SetRetention{Table: testTable, Retention: 30 * day})
		}
		taken, window := f.takeSnapshot(), &plan.Window{Min: f.now.Add(-25 * day).UnixMicro(), Max: math.MaxInt64}
		for index := range 3 * maxPurgeBoundCount {
			writeRecord(15*day - time.Duration(index)*time.Minute)
		}
		run[any](f, &SetRetention{Table: testTable, Retention: 10 * day})
		run[any](f, &PurgeTable{Name: testTable})
		f.enforceRetention()
		require.NoError(t, f.getView(taken).CheckWindow(window))
		require.Empty(t, run[catalog.Pin](f, &PinSnapshot{Name: "dispute", Snapshot: taken.ID}).PartialTables)
		require.NoError(t, f.getView(taken).CheckWindow(window))
		require.Equal(t, errcode.Expired, errcode.Get(f.getView(f.takeSnapshot()).CheckWindow(window)))
	}
}

func TestPinnedExtentOfAPurgedTableIsRepaired(t *testing.T) {
	f := newFixture(t, 3, nil)
	f.writeExtent(0)
	taken := f.takeSnapshot()
	run[any](f, &DropTable{Name: testTable})
	run[any](f, &PinSnapshot{Name: "dispute", Snapshot: taken.ID})
	run[any](f, &PurgeTable{Name: testTable, IsDropped: true})
	run[any](f, &SetWorkerHealth{Workers: []WorkerHealth{{Incarnation: f.workers[0], IsDown: true}}})
	require.Equal(t, 1, f.machine.GetStatus(f.now.UnixMicro()).UnderReplicatedCount)
	require.NotNil(t, f.machine.PlanRepairs([]placement.CopyVerificationState{placement.Lost, placement.Verified, placement.Verified}).Command)
}

func TestPinDoesNotHoldATableThatWasDroppedInItsSnapshot(t *testing.T) {
	f := newFixture(t, 2, nil)
	f.writeExtent(0)
	run[any](f, &DropTable{Name: testTable})
	run[any](f, &PinSnapshot{Name: "invoice"})
	run[any](f, &UndropTable{Name: testTable})
	require.NoError(t, f.apply(0, &DropTable{Name: testTable}).err)
}

func TestNameThatAnEarlierReleaseMovedIsRefusedOnEarlierSnapshots(t *testing.T) {
	f := newFixture(t, 2, nil)
	staging := run[*catalog.Table](f, &CreateTable{Name: "staging", Columns: testColumns}).Schema.ID
	taken := f.takeSnapshot()
	for _, command := range []Command{&DropTable{Name: testTable}, &DropTable{Name: "staging"}, &UndropTable{Name: "staging", NewName: testTable}} {
		require.NoError(t, f.applyVersion2(0, command).err)
	}
	later := f.takeSnapshot()
	run[any](f, &PinSnapshot{Name: "later", Snapshot: later.ID})
	run[any](f, &RecordUpgradeChoice{Choice: catalog.ConfirmNames}) // It does not override two recorded holders of a name.
	for _, command := range []Command{
		&PinSnapshot{Name: "invoice", Snapshot: taken.ID}, &PurgeTable{Name: testTable, IsDropped: true},
		&DropTable{Name: testTable}, &UndropTable{Name: testTable, NewName: "archive"},
	} {
		run[any](f, command)
		_, err := f.machine.GetView(f.store, testTable, taken)
		require.ErrorContains(t, err, "cannot be determined", "after %T", command)
		require.Equal(t, staging, f.readTables(later)[testTable].id, "after %T", command)
	}
	require.Equal(t, staging, f.readTables(taken)["archive"].id)
}

func TestUndropOfAnEarlierReleaseKeepsTheSnapshotsBeforeTheOtherTable(t *testing.T) {
	f := newFixture(t, 2, nil)
	taken := f.takeSnapshot()
	expected := f.readTables(taken)
	for _, command := range []Command{
		&DropTable{Name: testTable}, &CreateTable{Name: testTable, Columns: testColumns}, &DropTable{Name: testTable},
		&UndropTable{Name: testTable, NewName: "staging"}, &UndropTable{Name: testTable},
	} {
		require.NoError(t, f.applyVersion2(0, command).err)
	}
	require.Equal(t, expected, f.readTables(taken))
}

// The lease of a backup can delay the deletion for hours.
func TestExtentOfAPurgedTableLeavesADrainingWorker(t *testing.T) {
	f := newFixture(t, 3, nil)
	f.writeExtent(0)
	run[any](f, &DropTable{Name: testTable})
	run[any](f, &PurgeTable{Name: testTable, IsDropped: true})
	states := []placement.CopyVerificationState{placement.Verified, placement.Verified, placement.Verified}
	require.Nil(t, f.machine.PlanRepairs(states).Command)
	run[any](f, &SetDraining{Worker: "w0", IsDraining: true})
	require.NotNil(t, f.machine.PlanRepairs(states).Command)
}

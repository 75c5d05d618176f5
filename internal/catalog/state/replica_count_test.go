package state

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/placement"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// planVerifiedRepairs plans with all workers verified, except that those in lost are Lost.
func (f *fixture) planVerifiedRepairs(lost ...int) RepairPlan {
	states := slices.Repeat([]placement.CopyVerificationState{placement.Verified}, len(f.workers))
	for _, worker := range lost {
		states[worker] = placement.Lost
	}
	return f.machine.PlanRepairs(states)
}

func TestChangeOfTheCountVoidsWhatWasPlannedForTheOldOne(t *testing.T) {
	f := newFixture(t, 3, nil)
	run[any](f, &SetReplicaCount{Table: testTable, ReplicaCount: 3})
	extent := f.writeExtent(0)
	run[any](f, &SetReplicaCount{Table: testTable, ReplicaCount: 2})
	require.Equal(t, catalog.Sealed, f.commit(extent, 1, catalog.BatchSummary{}).Status)
	removal := f.planVerifiedRepairs().Command
	require.Len(t, removal.Repairs[0].Remove, 1)
	open, release, err := f.machine.PlanExtent(f.workers[0], catalog.ExtentOptions{Table: f.table, Shard: "s"})
	require.NoError(t, err)
	release()

	run[any](f, &SetReplicaCount{Table: testTable, ReplicaCount: 3})
	run[any](f, removal)
	f.verifyCopies(extent)
	require.Len(t, f.getView(f.takeSnapshot()).Manifest.Extents[0].Replicas, 3)
	f.requireError(errcode.CatalogUnavailable, open)
	f.requireError(errcode.InvalidInput, &SetReplicaCount{Table: testTable, ReplicaCount: 1})
	f.requireError(errcode.NotFound, &SetReplicaCount{Table: "other", ReplicaCount: 3})
}

func TestCountSurvivesOtherChangesOfTheTableAndExtendsToItsRejects(t *testing.T) {
	f := newFixture(t, 0, nil)
	rejectsName := schema.GetRejectsTableName(testTable)
	requireCounts := func(expected int) {
		list, err := f.machine.ListTables("", f.machine.Time)
		require.NoError(t, err)
		require.Len(t, list.Tables, 2)
		for _, table := range list.Tables {
			require.Equal(t, expected, table.GetReplicaCount(), table.Schema.Name)
		}
	}
	run[any](f, &SetReplicaCount{Table: testTable, ReplicaCount: 3})
	run[any](f, &CreateTable{Name: rejectsName, Columns: logformat.RejectsColumns})
	run[any](f, &AddColumn{Table: testTable, Column: schema.Column{Name: "other", Type: testColumns[0].Type}})
	run[any](f, &SetRetention{Table: testTable, Retention: catalog.UndoPeriod})
	run[any](f, &DropTable{Name: testTable})
	run[any](f, &UndropTable{Name: testTable})
	requireCounts(3)
	run[any](f, &SetReplicaCount{Table: testTable, ReplicaCount: 2})
	requireCounts(2)
}

func TestScarceSpaceGoesToTheFewestCopiesAndThenTheNewestRecords(t *testing.T) {
	const rawBytes, dayCount = 1_000, 6
	f := newFixture(t, 2, nil)
	extentsByDay := make([]snapshot.ExtentID, dayCount)
	for _, day := range []int64{5, 0, 3, 4, 1, 2} { // A backfill makes the order of the IDs differ from that of the records.
		extentsByDay[day] = f.openExtent(0).Extent
		group := catalog.Group{Extent: extentsByDay[day], Batches: []catalog.BatchSummary{{RecordCount: 1, RawBytes: rawBytes}}, MinTime: day, MaxTime: day}
		run[any](f, &CommitGroups{Groups: []*catalog.Group{&group}})
	}
	run[any](f, &SealExtents{Extents: extentsByDay})
	f.workers = append(f.workers, catalog.Incarnation{})
	f.workers[2] = f.register(2)
	// The newest day gets a third copy, so it is the only one with two after the failure.
	run[any](f, &RepairExtents{Repairs: []ExtentRepair{{Extent: extentsByDay[5], Add: []snapshot.WorkerID{2}}}})
	f.reportCopy(2, catalog.CopyReport{Extent: extentsByDay[5], IsComplete: true, IncompleteSince: f.machine.Revision})
	f.workers = append(f.workers, catalog.Incarnation{})
	f.workers[3] = f.register(3)
	run[any](f, &SetReplicaCount{Table: testTable, ReplicaCount: 3})
	run[any](f, &SetWorkerHealth{Workers: []WorkerHealth{{Incarnation: f.workers[0], IsDown: true}}})

	f.machine.SetDiskSpaces([]placement.DiskSpace{{}, {StoredBytes: dayCount * rawBytes, FreeBytes: 1}, {StoredBytes: rawBytes, FreeBytes: 1}, {FreeBytes: 3 * rawBytes}})
	plan := f.planVerifiedRepairs(0)
	target := []snapshot.WorkerID{3}
	require.Equal(t, []ExtentRepair{{Extent: extentsByDay[4], Add: target}, {Extent: extentsByDay[3], Add: target}}, plan.Command.Repairs)
	require.Equal(t, dayCount-2, plan.NoSpaceCount)
	run[any](f, plan.Command)
	require.True(t, f.listAssignments(3, nil).Assignments[0].IsLastCopy)

	// The copies are complete, but no heartbeat has reported their size yet.
	for _, assignment := range f.listAssignments(3, nil).Assignments {
		f.reportCopy(3, catalog.CopyReport{Extent: assignment.Extent, IsComplete: true, IncompleteSince: assignment.IncompleteSince})
	}
	require.Nil(t, f.planVerifiedRepairs(0).Command)
}

func TestMoveBecomesTheRepairOfALastCopyWhenASourceGoesDown(t *testing.T) {
	f := newFixture(t, 3, nil)
	extent := f.writeExtent(0)
	run[any](f, &SealExtents{Extents: []snapshot.ExtentID{extent}})
	run[any](f, &RepairExtents{Repairs: []ExtentRepair{{Extent: extent, Add: []snapshot.WorkerID{2}}}})
	before := f.listAssignments(2, nil)
	require.False(t, before.Assignments[0].IsLastCopy)
	run[any](f, &SetWorkerHealth{Workers: []WorkerHealth{{Incarnation: f.workers[0], IsDown: true}}})
	require.True(t, f.listAssignments(2, before).Assignments[0].IsLastCopy)
}

package state

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/placement"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/rpc"
)

// listAssignments returns the changes since previous, or all assignments if that is nil.
func (f *fixture) listAssignments(worker int, previous *catalog.AssignmentList) *catalog.AssignmentList {
	request := &catalog.AssignmentRequest{Incarnation: f.workers[worker]}
	if previous != nil {
		request.Since, request.LastChange = previous.Revision, previous.LastChange
	}
	list, err := f.machine.ListAssignments(request)
	require.NoError(f.t, err)
	return list
}

func (f *fixture) reportCopy(worker int, report catalog.CopyReport) {
	run[any](f, &ReportCopies{Request: catalog.ReportRequest{Incarnation: f.workers[worker], Copies: []catalog.CopyReport{report}}})
}

func TestTableDefinitions(t *testing.T) {
	f := newFixture(t, 0, nil)
	status := schema.Column{Name: "status", Type: value.Bigint}
	f.requireError(errcode.Conflict, &CreateTable{Name: testTable, Columns: testColumns})
	f.requireError(errcode.Conflict, &CreateTable{Name: "other", Columns: []schema.Column{status, status}})
	f.requireError(errcode.InvalidInput, &CreateTable{Name: "other"})
	f.requireError(errcode.InvalidInput, &SetRetention{Table: testTable, Retention: -1})
	f.requireError(errcode.NotFound, &AddColumn{Table: "other", Column: status})
	f.requireError(errcode.NotFound, &DropTable{Name: "other"})
	run[any](f, &DropTable{Name: "other", IfExists: true})

	before := run[*catalog.Table](f, &CreateTable{Name: testTable, IfNotExists: true})
	after := run[*catalog.Table](f, &AddColumn{Table: testTable, Column: status})
	require.Len(t, before.Schema.Columns, 2, "a published definition is immutable")
	require.Equal(t, schema.Column{ID: 3, Name: "status", Type: value.Bigint}, after.Schema.Columns[2])
	f.requireError(errcode.Conflict, &AddColumn{Table: testTable, Column: status})
	require.Equal(t, after, run[*catalog.Table](f, &AddColumn{Table: testTable, Column: status, IfNotExists: true}))
}

func TestRepeatedRequestGetsFirstResult(t *testing.T) {
	f := newFixture(t, 0, nil)
	command := &CreateTable{Name: "other", Columns: testColumns}
	first, err := GetValue[*catalog.Table](f.apply(7, command))
	require.NoError(t, err)
	second, err := GetValue[*catalog.Table](f.apply(7, command))
	require.NoError(t, err)
	require.Equal(t, first, second)
}

func TestRegistrationFencesWriterAndReplica(t *testing.T) {
	for restarted := range 2 {
		f := newFixture(t, 2, nil)
		extent := f.writeExtent(0)
		delayedOpen, _, err := f.machine.PlanExtent(f.workers[restarted], catalog.ExtentOptions{Table: f.table, Shard: "s"})
		require.NoError(t, err)
		require.Equal(t, f.workers[restarted].Worker, f.register(restarted).Worker)

		require.Equal(t, catalog.Committed, f.commit(extent, 0, catalog.BatchSummary{}).Status, "the retry of an applied commit succeeds")
		require.Equal(t, catalog.Sealed, f.commit(extent, 1, catalog.BatchSummary{}).Status)
		f.requireError(errcode.ShardUnavailable, delayedOpen)
	}
}

func TestManifestsShareUnchangedExtents(t *testing.T) {
	f := newFixture(t, 2, nil)
	changed, _ := f.writeExtent(0), f.writeExtent(1)
	first := f.takeSnapshot()
	before := f.getView(first).Manifest.Extents
	f.commit(changed, 1, catalog.BatchSummary{RecordCount: 1})
	after, replayed := f.getView(f.takeSnapshot()).Manifest.Extents, f.getView(first).Manifest.Extents
	require.NotSame(t, before[0], after[0])
	require.Same(t, before[1], after[1])
	require.Same(t, before[0], replayed[0])
}

func TestRepairMovesOldSnapshotsToNewReplicas(t *testing.T) {
	f := newFixture(t, 3, nil)
	extent := f.writeExtent(0)
	old := f.takeSnapshot()
	f.commit(extent, 1, catalog.BatchSummary{RecordCount: 1})
	run[any](f, &SetWorkerHealth{Workers: []WorkerHealth{{Incarnation: f.workers[0], IsDown: true}}})
	require.True(t, f.machine.GetRoster().Workers[0].Down)
	f.requireError(errcode.Conflict, &RemoveWorker{Worker: "w0"})
	run[any](f, f.machine.PlanRepairs([]placement.CopyVerificationState{placement.Lost, placement.Verified, placement.Verified}).Command)

	assignment := f.listAssignments(2, nil).Assignments[0]
	require.Equal(t, catalog.CopyIncomplete, assignment.State)
	require.Equal(t, snapshot.Sequence(2), assignment.BatchCount)
	require.Equal(t, []rpc.Peer{{Name: "w1"}, {Name: "w0"}}, assignment.Sources)
	f.reportCopy(2, catalog.CopyReport{Extent: extent, IsComplete: true, IncompleteSince: assignment.IncompleteSince - 1})
	require.Equal(t, []snapshot.WorkerID{0, 1}, f.getView(old).Manifest.Extents[0].Replicas, "a report of another generation is ignored")
	f.reportCopy(2, catalog.CopyReport{Extent: extent, IsComplete: true, IncompleteSince: assignment.IncompleteSince})
	require.Equal(t, []snapshot.WorkerID{0, 1, 2}, f.getView(old).Manifest.Extents[0].Replicas)

	run[any](f, &RemoveWorker{Worker: "w0"})
	replayed := f.getView(old).Manifest.Extents[0]
	require.Equal(t, []snapshot.WorkerID{1, 2}, replayed.Replicas)
	require.Equal(t, uint64(1), replayed.RecordCount)
}

func TestRestartCancelsPlannedRemoval(t *testing.T) {
	f := newFixture(t, 3, nil)
	extent := f.writeExtent(0)
	run[any](f, &SealExtents{Extents: []snapshot.ExtentID{extent}})
	run[any](f, &RepairExtents{Repairs: []ExtentRepair{{Extent: extent, Add: []snapshot.WorkerID{2}}}})
	f.reportCopy(2, catalog.CopyReport{Extent: extent, IsComplete: true, IncompleteSince: f.machine.Revision})
	removal := f.machine.PlanRepairs([]placement.CopyVerificationState{placement.Verified, placement.Verified, placement.Verified}).Command
	require.Equal(t, []snapshot.WorkerID{2}, removal.Repairs[0].Remove)

	f.workers[1] = f.register(1) // Its disk may be empty now.
	run[any](f, removal)
	f.verifyCopies(extent)
	require.Equal(t, catalog.CopyComplete, f.listAssignments(2, nil).Assignments[0].State)
}

func TestAssignmentsAreDeltasUntilWorkerFallsBehind(t *testing.T) {
	f := newFixture(t, 2, nil)
	f.writeExtent(0)
	since := f.listAssignments(1, nil)
	empty := f.openExtent(0).Extent
	run[any](f, &SealExtents{Extents: []snapshot.ExtentID{empty}})
	require.Equal(t, []catalog.Assignment{{Extent: empty, State: catalog.CopyRemoved}}, f.listAssignments(1, since).Assignments)
	for range maxChangeCount {
		run[any](f, &SealExtents{Extents: []snapshot.ExtentID{f.writeExtent(0)}})
	}
	list := f.listAssignments(1, since)
	require.True(t, list.IsFull)
	require.Len(t, list.Assignments, maxChangeCount+1)
	f.restart(t)
	require.False(t, f.listAssignments(1, list).IsFull)
}

func TestRetentionAndPins(t *testing.T) {
	f := newFixture(t, 2, nil)
	run[any](f, &SetRetention{Table: testTable, Retention: 36 * time.Hour})
	var dayStarts []int64
	for range 2 {
		dayStarts = append(dayStarts, f.now.UnixMicro())
		f.writeExtent(0)
		f.now = f.now.Add(24 * time.Hour)
	}
	checkWindow := func(taken catalog.Snapshot, day int) errcode.Code {
		return errcode.Get(f.getView(taken).CheckWindow(&plan.Window{Min: dayStarts[day], Max: math.MaxInt64}))
	}
	run[any](f, &SetRetention{Table: testTable})
	old := f.takeSnapshot()
	run[any](f, &SetRetention{Table: testTable, Retention: 36 * time.Hour})
	run[any](f, &PurgeTable{Name: testTable})
	f.enforceRetention()
	for _, taken := range []catalog.Snapshot{old, f.takeSnapshot()} {
		require.Equal(t, errcode.Expired, checkWindow(taken, 0))
		require.Empty(t, checkWindow(taken, 1))
		require.Equal(t, taken == old, f.getView(taken).CheckWindow(nil) != nil)
	}

	require.Equal(t, []string{testTable}, run[catalog.Pin](f, &PinSnapshot{Name: "dispute", Snapshot: old.ID}).PartialTables)
	f.requireError(errcode.Conflict, &PinSnapshot{Name: "dispute"})
	f.requireError(errcode.NotFound, &PinSnapshot{Name: "other", Snapshot: 1})
	f.now = f.now.Add(24 * time.Hour)
	run[any](f, &PurgeTable{Name: testTable})
	f.enforceRetention()
	f.restart(t)
	require.Equal(t, errcode.Expired, checkWindow(old, 0))
	require.Empty(t, checkWindow(old, 1))
	require.Len(t, f.getView(old).Manifest.Extents, 1)
	require.Empty(t, f.getView(f.takeSnapshot()).Manifest.Extents)

	f.requireError(errcode.Conflict, &DropTable{Name: testTable})
	run[any](f, &UnpinSnapshot{Name: "dispute"})
	require.Equal(t, errcode.Expired, checkWindow(old, 1))
}

func TestDroppedTableLeavesNothingBehind(t *testing.T) {
	f := newFixture(t, 2, nil)
	f.writeIdentities(catalog.NewProducerIdentity("shipper", 0, [16]byte{}), newLoadIdentity(t, "file", 0, 1))
	empty, old := f.openExtent(1).Extent, f.takeSnapshot()
	run[any](f, &DropTable{Name: testTable})
	require.Equal(t, catalog.Sealed, f.commit(empty, 0, catalog.BatchSummary{}).Status)
	f.restart(t)
	f.now = f.now.Add(catalog.UndoPeriod)
	f.enforceRetention()
	run[any](f, &Sweep{})
	f.restart(t)
	for _, prefix := range []keyPrefix{tablePrefix, extentPrefix, chunkPrefix, openChunkPrefix, identityPrefix, producerPrefix, loadPrefix, loadExtentPrefix} {
		require.Zero(t, countKeys(f.store, prefix), "prefix %c", prefix)
	}

	require.NotEqual(t, f.table, run[*catalog.Table](f, &CreateTable{Name: testTable, Columns: testColumns}).Schema.ID)
	_, err := f.machine.GetView(f.store, testTable, old)
	require.Equal(t, errcode.Expired, errcode.Get(err))
}

func TestIdentifiersOfLostCommandsAreNeitherReusedNorDeleted(t *testing.T) {
	const firstID = 1 << 52
	f := newFixture(t, 2, nil)
	lostExtent := f.machine.NextExtent + 40
	run[any](f, &RegisterWorker{Registration: catalog.Registration{Peer: rpc.Peer{Name: "w2"}}, MaxExtent: lostExtent})
	require.Equal(t, lostExtent+1, f.listAssignments(0, nil).MinExtent)
	extent := f.writeExtent(0)
	require.Equal(t, lostExtent+1, extent)

	f.machine.StartGeneration(f.store, firstID)
	require.Equal(t, catalog.Sealed, f.commit(extent, 1, catalog.BatchSummary{}).Status)
	reply, err := f.machine.AnswerHeartbeat(f.workers[0], catalog.ChangeID{})
	require.NoError(t, err)
	require.Equal(t, &rpc.Peer{}, reply.Successor)
	f.workers[0] = f.register(0)
	require.Equal(t, snapshot.ExtentID(firstID), f.listAssignments(0, nil).MinExtent)
	require.Equal(t, snapshot.ExtentID(firstID), f.writeExtent(0))
	require.Greater(t, f.takeSnapshot().ID, snapshot.ID(firstID))
}

func TestUnknownVersionsAreRefused(t *testing.T) {
	r := newReplica(t)
	require.PanicsWithError(t, "catalog command has format version 6; this release reads version 5", func() { r.machine.Apply(r.store, []byte{6}) })
	r.store.Put(newKey(headerPrefix), wire.Marshal(header{Version: 6}))
	require.ErrorContains(t, r.machine.Restore(r.store), "format version 6")
}

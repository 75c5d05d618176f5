package state

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/plan"
)

const (
	// nullTime is the time of a timedRecord that has none.
	nullTime = math.MaxInt64
)

// timedRecord is a batch of one record.
type timedRecord struct {
	id   catalog.BatchID
	time int64
}

// answeredSnapshot is a snapshot with what it held when it was taken.
type answeredSnapshot struct {
	catalog.Snapshot
	records       []timedRecord
	retainedSince *int64
	pinName       string
}

// retentionModel keeps every acknowledged record, and checks snapshots record by record.
type retentionModel struct {
	*fixture
	random    *rand.Rand
	records   []timedRecord
	snapshots []*answeredSnapshot
	next      catalog.BatchID
}

func (f *fixture) commitAt(id catalog.BatchID, recordTime int64) *catalog.CommitReply {
	group := &catalog.Group{Extent: id.Extent, Start: id.Sequence, Batches: []catalog.BatchSummary{{RecordCount: 1}}, MinTime: recordTime, MaxTime: recordTime}
	if recordTime == nullTime {
		group.MaxTime = math.MinInt64
	}
	return run[[]*catalog.CommitReply](f, &CommitGroups{Groups: []*catalog.Group{group}})[0]
}

// listVisible returns the records that a query without a window reads.
func (m *retentionModel) listVisible(view *View) []timedRecord {
	return slices.DeleteFunc(slices.Clone(m.records), func(record timedRecord) bool {
		isListed := slices.ContainsFunc(view.Manifest.Extents, func(extent *snapshot.Extent) bool {
			return extent.ID == record.id.Extent && record.id.Sequence < extent.BatchCount
		})
		return !isListed || (view.RetainedSince != nil && record.time < *view.RetainedSince)
	})
}

func (m *retentionModel) writeRecord() {
	if m.next.Extent == 0 || m.random.IntN(5) == 0 {
		m.next = catalog.BatchID{Extent: m.openExtent(0).Extent}
	}
	recordTime := m.now.Add(-time.Duration(m.random.Int64N(int64(4 * day)))).UnixMicro()
	if draw := m.random.IntN(30); draw < 6 {
		recordTime = nullTime
	} else if draw == 6 {
		recordTime = m.now.AddDate(70, 0, 0).UnixMicro()
	}
	reply := m.commitAt(m.next, recordTime)
	if reply.Status == catalog.Rejected {
		require.Equal(m.t, errcode.Expired, errcode.Get(reply.CheckResults[0].CheckCutoff(recordTime)))
	}
	if reply.Status != catalog.Committed {
		m.next = catalog.BatchID{}
		return
	}
	record := timedRecord{id: m.next, time: recordTime}
	m.records, m.next.Sequence = append(m.records, record), m.next.Sequence+1
	require.Contains(m.t, m.addSnapshot().records, record, "an acknowledged record is hidden")
}

// addSnapshot requires that a new snapshot has exactly the timed records from its cutoff on.
func (m *retentionModel) addSnapshot() *answeredSnapshot {
	taken := &answeredSnapshot{Snapshot: m.takeSnapshot()}
	view := m.getView(taken.Snapshot)
	require.NoError(m.t, view.CheckWindow(nil))
	taken.records, taken.retainedSince = m.listVisible(view), view.RetainedSince
	for _, record := range m.records {
		if record.time != nullTime {
			require.Equal(m.t, view.RetainedSince == nil || record.time >= *view.RetainedSince, slices.Contains(taken.records, record))
		}
	}
	m.snapshots = append(m.snapshots, taken)
	return taken
}

// replaySnapshot requires that each query returns what it first did, or fails as expired.
func (m *retentionModel) replaySnapshot(taken *answeredSnapshot) {
	view := m.getView(taken.Snapshot)
	require.Equal(m.t, taken.retainedSince, view.RetainedSince)
	visible := m.listVisible(view)
	if view.CheckWindow(nil) == nil {
		require.True(m.t, slices.Equal(taken.records, visible), "snapshot %d changed", taken.ID)
	} else {
		require.Empty(m.t, taken.pinName, "a pinned snapshot expired")
	}
	for _, record := range m.records {
		if record.time != nullTime && view.CheckWindow(&plan.Window{Min: record.time, Max: record.time}) == nil {
			require.Equal(m.t, slices.Contains(taken.records, record), slices.Contains(visible, record))
		}
	}
}

func (m *retentionModel) togglePin(taken *answeredSnapshot) {
	if taken.pinName != "" {
		run[any](m.fixture, &UnpinSnapshot{Name: taken.pinName})
		taken.pinName = ""
	} else if !m.getView(taken.Snapshot).IsPartial() {
		taken.pinName = run[catalog.Pin](m.fixture, &PinSnapshot{Name: fmt.Sprint("pin", taken.ID), Snapshot: taken.ID}).Name
	}
}

func (m *retentionModel) runStep() {
	taken := m.snapshots[len(m.snapshots)-1-m.random.IntN(1+m.random.IntN(len(m.snapshots)))]
	switch draw := m.random.IntN(100); {
	case draw < 35:
		m.writeRecord()
	case draw < 60:
		m.replaySnapshot(taken)
	case draw < 75:
		m.now = m.now.Add(time.Duration(m.random.Int64N(int64(day/2))) >> (8 * m.random.IntN(2)))
		m.enforceRetention()
		m.addSnapshot()
	case draw < 85:
		run[any](m.fixture, &SetRetention{Table: testTable, Retention: time.Duration(m.random.IntN(6)) * day / 2})
		m.addSnapshot()
	case draw < 87:
		run[any](m.fixture, &PurgeTable{Name: testTable})
	case draw < 89:
		run[any](m.fixture, &PurgeDueData{Table: m.table, IsEarly: true})
	case draw < 93:
		run[any](m.fixture, &RecordTime{IsConfirmed: m.random.IntN(3) > 0})
	case draw < 97:
		m.togglePin(taken)
	default:
		m.twin.restart(m.t)
	}
}

func TestSnapshotsKeepTheirRecordsThroughExpiryUndoAndPurge(t *testing.T) {
	for seed := range uint64(40) {
		m := &retentionModel{fixture: newFixture(t, 2, new(newReplica(t))), random: rand.New(rand.NewPCG(seed, 0))}
		m.addSnapshot()
		for range 250 {
			m.runStep()
		}
		for _, taken := range m.snapshots {
			m.replaySnapshot(taken)
		}
		require.Equal(t, dumpStore(m.replica), dumpStore(*m.twin), "seed %d", seed)
	}
}

func (f *fixture) countCurrentExtents() int { return len(f.getView(f.takeSnapshot()).Manifest.Extents) }

func TestExpiryCanBeUndoneForOneDay(t *testing.T) {
	for _, delay := range []time.Duration{0, catalog.UndoPeriod - time.Minute, catalog.UndoPeriod + time.Minute} {
		f := newFixture(t, 2, nil)
		f.writeExtent(0)
		f.now = f.now.Add(10 * day)
		change := run[catalog.RetentionChange](f, &SetRetention{Table: testTable, Retention: time.Minute})
		require.Equal(t, f.now.Add(-time.Minute).UnixMicro(), *change.RetainedSince)
		require.Zero(t, f.countCurrentExtents())
		for end := f.now.Add(delay); f.now.Before(end); f.enforceRetention() {
			f.now = f.now.Add(time.Minute)
		}
		change = run[catalog.RetentionChange](f, &SetRetention{Table: testTable, Retention: 60 * day})
		isRestored := delay < catalog.UndoPeriod
		require.Equal(t, isRestored, change.RetainedSince == nil)
		require.Equal(t, isRestored, f.countCurrentExtents() == 1)
		require.Equal(t, isRestored, len(f.machine.extents) == 1)
	}
}

func TestUndoPeriodStartsAfterAnOutage(t *testing.T) {
	f := newFixture(t, 2, nil)
	run[any](f, &SetRetention{Table: testTable, Retention: day})
	f.writeExtent(0)
	f.now = f.now.Add(40 * day)
	f.advanceUptime(catalog.UndoPeriod - time.Minute)
	require.Zero(t, f.countCurrentExtents())
	require.Len(t, f.machine.extents, 1)
	f.advanceUptime(time.Minute)
	require.Zero(t, f.countCurrentExtents())
	require.Empty(t, f.machine.extents)
}

func TestRetryOfAnExpiredBatchIsStillADuplicate(t *testing.T) {
	f := newFixture(t, 2, nil)
	batch := catalog.BatchSummary{Identity: catalog.NewKeyIdentity("key", [16]byte{}), RecordCount: 1}
	group := &catalog.Group{Extent: f.openExtent(0).Extent, Batches: []catalog.BatchSummary{batch}}
	run[any](f, &CommitGroups{Groups: []*catalog.Group{group}})
	run[any](f, &SetRetention{Table: testTable, Retention: day})
	group.Extent = f.openExtent(0).Extent
	reply := run[[]*catalog.CommitReply](f, &CommitGroups{Groups: []*catalog.Group{group}})[0]
	require.Equal(t, catalog.Duplicate, reply.CheckResults[0].Outcome)
}

func TestDropCanBeUndoneUntilItIsPurged(t *testing.T) {
	f := newFixture(t, 2, nil)
	f.writeExtent(0)
	old := f.takeSnapshot()
	run[any](f, &DropTable{Name: testTable})
	f.now = f.now.Add(catalog.UndoPeriod - time.Second)
	f.enforceRetention()
	f.restart(t)
	require.EqualValues(t, 1, f.machine.ListDroppedTables()[0].RecordCount)
	run[any](f, &UndropTable{Name: testTable})
	require.Len(t, f.getView(old).Manifest.Extents, 1)

	run[any](f, &DropTable{Name: testTable})
	run[any](f, &CreateTable{Name: testTable, Columns: testColumns})
	f.requireError(errcode.Conflict, &UndropTable{Name: testTable})
	require.Equal(t, f.table, run[*catalog.Table](f, &UndropTable{Name: testTable, NewName: "restored"}).Schema.ID)

	run[any](f, &DropTable{Name: "restored"})
	run[any](f, &PinSnapshot{Name: "after the drop"})
	require.Equal(t, catalog.Purge{ExtentCount: 1, RecordCount: 1}, run[catalog.Purge](f, &PurgeTable{Name: "restored", IsDropped: true}))
	f.requireError(errcode.NotFound, &UndropTable{Name: "restored"})
	f.enforceRetention()
	require.Empty(t, f.machine.extents)
}

func TestSnapshotsOfVersion1KeepTheirWholeExtents(t *testing.T) {
	f := &fixture{replica: newReplica(t), t: t, now: time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)}
	applyVersion1 := func(command Command) {
		require.NoError(t, f.machine.Apply(f.store, Proposal{Time: f.now, Command: command, Version: version1}.Encode()).(Result).err)
	}
	f.table = run[*catalog.Table](f, &CreateTable{Name: testTable, Columns: testColumns}).Schema.ID
	f.workers = []catalog.Incarnation{f.register(0), f.register(1)}
	applyVersion1(&SetRetention{Table: testTable, Retention: day})
	deletedTime, deleted, straddling := f.now.Add(-3*day).UnixMicro(), f.openExtent(0).Extent, f.openExtent(1).Extent
	f.commitAt(catalog.BatchID{Extent: deleted}, deletedTime)
	f.commitAt(catalog.BatchID{Extent: straddling}, f.now.Add(-2*day).UnixMicro())
	f.commitAt(catalog.BatchID{Extent: straddling, Sequence: 1}, f.now.UnixMicro())
	applyVersion1(&version1ExpireExtents{Extents: []snapshot.ExtentID{deleted, straddling}})
	old := f.takeSnapshot()

	run[any](f, &StartEpoch{MajorityTime: f.now.UnixMicro()})
	view := f.getView(old)
	require.Nil(t, view.RetainedSince)
	require.EqualValues(t, 2, view.Manifest.Extents[0].RecordCount)
	require.Equal(t, deletedTime+1, view.GetCompleteSince())
	require.Equal(t, f.now.Add(-day).UnixMicro(), *f.getView(f.takeSnapshot()).RetainedSince)

	run[any](f, &SetRetention{Table: testTable})
	require.Equal(t, deletedTime+1, f.getView(f.takeSnapshot()).GetCompleteSince())
}

func TestSnapshotIsResolvedByIDOrPinName(t *testing.T) {
	f := newFixture(t, 2, nil)
	first := f.takeSnapshot()
	for _, name := range []string{"invoice", "202401"} {
		pinned := run[catalog.Pin](f, &PinSnapshot{Name: name}).Snapshot
		for _, reference := range []string{name, fmt.Sprint(pinned.ID)} {
			found, err := f.machine.ResolveSnapshot(f.store, reference)
			require.NoError(t, err)
			require.Equal(t, pinned, found)
		}
	}
	run[any](f, &PinSnapshot{Name: fmt.Sprint(first.ID)})
	for reference, expected := range map[string]errcode.Code{fmt.Sprint(first.ID): errcode.Conflict, "7": errcode.NotFound, "other": errcode.InvalidInput} {
		_, err := f.machine.ResolveSnapshot(f.store, reference)
		require.Equal(t, expected, errcode.Get(err), reference)
	}
}

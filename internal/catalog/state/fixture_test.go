package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/rpc"
)

const testTable = "requests"

var testColumns = []schema.Column{{Name: "ts", Type: value.Timestamp}, {Name: "object_id", Type: value.Text}}

type replica struct {
	machine *Machine
	store   *kv.Overlay
}

func newReplica(t testing.TB) replica {
	r := replica{machine: new(Machine), store: new(kv.Overlay)}
	require.NoError(t, r.machine.Restore(r.store))
	return r
}

func (r replica) restart(t testing.TB) {
	r.machine.Flush(r.store)
	require.NoError(t, r.machine.Restore(r.store))
}

// fixture is a catalog with one table and registered workers.
type fixture struct {
	replica
	t testing.TB
	// twin, if not nil, applies the same commands and must return the same results.
	twin    *replica
	now     time.Time
	table   schema.TableID
	workers []catalog.Incarnation
	// token is the token that openExtent gives to each extent.
	token snapshot.Token
}

func newFixture(t testing.TB, workerCount int, twin *replica) *fixture {
	return newFixtureWithTable(t, workerCount, twin, testTable)
}

func newFixtureWithTable(t testing.TB, workerCount int, twin *replica, tableName string) *fixture {
	f := &fixture{replica: newReplica(t), t: t, twin: twin, now: time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)}
	run[any](f, &StartEpoch{MajorityTime: f.now.UnixMicro()})
	f.table = run[*catalog.Table](f, &CreateTable{Name: tableName, Columns: testColumns}).Schema.ID
	for index := range workerCount {
		f.workers = append(f.workers, f.register(index))
	}
	return f
}

func (f *fixture) apply(requestID catalog.RequestID, command Command) Result {
	encoded := Proposal{Time: f.now, RequestID: requestID, Command: command}.Encode()
	result := f.machine.Apply(f.store, encoded).(Result)
	if f.twin != nil {
		require.Equal(f.t, result, f.twin.machine.Apply(f.twin.store, encoded))
	}
	return result
}

// run applies a command that must succeed.
func run[Value any](f *fixture, command Command) Value {
	f.t.Helper()
	result, err := GetValue[Value](f.apply(0, command))
	require.NoError(f.t, err)
	return result
}

func (f *fixture) requireError(expected errcode.Code, command Command) {
	f.t.Helper()
	err := f.apply(0, command).err
	require.Equal(f.t, expected, errcode.Get(err), "error: %v", err)
}

func (f *fixture) register(index int) catalog.Incarnation {
	return run[catalog.Incarnation](f, &RegisterWorker{Registration: catalog.Registration{Peer: rpc.Peer{Name: fmt.Sprintf("w%d", index)}}})
}

func (f *fixture) openExtent(writer int) *catalog.OpenReply {
	command, release, err := f.machine.PlanExtent(f.workers[writer], catalog.ExtentOptions{Table: f.table, Shard: fmt.Sprintf("w%d", writer)})
	require.NoError(f.t, err)
	defer release()
	command.Token = f.token
	return run[*catalog.OpenReply](f, command)
}

// commit sends batches whose records all have the current time.
func (f *fixture) commit(extent snapshot.ExtentID, start snapshot.Sequence, batches ...catalog.BatchSummary) *catalog.CommitReply {
	now := f.now.UnixMicro()
	group := &catalog.Group{Extent: extent, Start: start, Batches: batches, MinTime: now, MaxTime: now}
	return run[[]*catalog.CommitReply](f, &CommitGroups{Groups: []*catalog.Group{group}})[0]
}

// writeExtent commits one batch to a new extent.
func (f *fixture) writeExtent(writer int) snapshot.ExtentID {
	extent := f.openExtent(writer).Extent
	require.Equal(f.t, catalog.Committed, f.commit(extent, 0, catalog.BatchSummary{RecordCount: 1, RawBytes: 8}).Status)
	return extent
}

func (f *fixture) takeSnapshot() catalog.Snapshot { return run[catalog.Snapshot](f, &TakeSnapshot{}) }

func (f *fixture) getView(taken catalog.Snapshot) *View {
	view, err := f.machine.GetView(f.store, testTable, taken)
	require.NoError(f.t, err)
	return view
}

// enforceRetention purges and deletes whatever would be due if the cluster had been running whenever the test advanced f.now.
func (f *fixture) enforceRetention() {
	run[any](f, &RecordTime{IsConfirmed: f.machine.IsTimeConfirmed()})
	if f.machine.TimeSteps = nil; f.twin != nil {
		f.twin.machine.TimeSteps = nil
	}
	f.applyRetentionPlan()
}

// applyRetentionPlan purges and deletes whatever is due.
func (f *fixture) applyRetentionPlan() {
	run[any](f, &RecordTime{IsConfirmed: f.machine.IsTimeConfirmed()})
	for _, due := range f.machine.PlanRetention(f.now.UnixMicro()).Purge {
		run[any](f, due.Command)
	}
	deletion := &DeleteExtents{}
	for _, purged := range f.machine.PlanRetention(f.now.UnixMicro()).Delete {
		deletion.Extents = append(deletion.Extents, purged.ID)
	}
	run[any](f, deletion)
}

func countKeys(store kv.Reader, prefix keyPrefix) (keyCount int) {
	for range kv.ScanPrefix(store, newKey(prefix)) {
		keyCount++
	}
	return keyCount
}

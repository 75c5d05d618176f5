package state

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// exportPairs returns the records of a backup, with each extent on the first two workers.
func (f *fixture) exportPairs() (pairs []kv.Pair) {
	f.machine.Flush(f.store)
	for key, value := range f.store.Scan(nil, nil) {
		if IsExported(key) {
			pairs = append(pairs, kv.Pair{Key: key, Value: value})
		}
	}
	for _, batches := range f.machine.ListRetainedExtents() {
		pairs = append(pairs, NewPlacementPair(batches.Extent, []snapshot.WorkerID{0, 1}))
	}
	return pairs
}

// newEmptyFixture returns a catalog whose only table, with the same ID as that of any other fixture, was purged.
func newEmptyFixture(t testing.TB, workerCount int, now time.Time) *fixture {
	const tableName = "purged" // A restore refuses another history's table with the same ID and name.
	f := newFixtureWithTable(t, workerCount, new(newReplica(t)), tableName)
	f.now = now
	f.commit(f.openExtent(0).Extent, 0, catalog.BatchSummary{RecordCount: 1, Identity: catalog.NewKeyIdentity("1", [16]byte{})})
	f.requireError(errcode.Conflict, &BeginRestore{})
	run[any](f, &DropTable{Name: tableName})
	run[any](f, &PurgeTable{Name: tableName, IsDropped: true})
	f.enforceRetention()
	return f
}

func (f *fixture) stagePairs(pairs []kv.Pair) RestoreAttempt {
	attempt := run[RestoreAttempt](f, &BeginRestore{Token: snapshot.Token(2*f.machine.Revision + 1)})
	require.Empty(f.t, run[[]byte](f, &ClearRecords{Attempt: attempt}))
	run[any](f, &RestoreRecords{Attempt: attempt, Pairs: pairs})
	return attempt
}

// moveToNewCluster first interrupts a restore of stalePairs, which must leave no trace.
func (m *model) moveToNewCluster(stalePairs []kv.Pair) {
	last, workerCount := m.takeSnapshot(), 2+m.random.IntN(4)
	nextExtent, target := m.machine.NextExtent, newEmptyFixture(m.t, workerCount, m.now)
	interrupted := target.stagePairs(stalePairs)
	attempt := target.stagePairs(m.exportPairs())
	target.twin.restart(m.t)
	for _, refused := range []Command{&TakeSnapshot{}, &CreateTable{Name: "other", Columns: testColumns}, &FinishRestore{Attempt: interrupted}} {
		target.requireError(errcode.Conflict, refused)
	}
	require.Empty(m.t, target.machine.listTables())
	tokens, err := target.machine.GetRestoreTokens(attempt)
	require.NoError(m.t, err)
	require.NotContains(m.t, tokens.Failed, tokens.Current)
	run[any](target, &FinishRestore{Attempt: attempt, Nonce: m.random.Uint64()})
	require.Greater(m.t, target.takeSnapshot().ID, last.ID)
	require.Greater(m.t, target.machine.NextExtent, nextExtent)
	for _, extent := range target.getView(target.takeSnapshot()).IncludeRestorable().Manifest.Extents {
		require.Equal(m.t, tokens.Current, extent.Token)
	}
	require.Zero(m.t, countKeys(target.store, stagedPrefix)+countKeys(target.store, placementPrefix))
	m.fixture, m.extents = target, make([]snapshot.ExtentID, workerCount)
}

func TestRandomHistoriesMatchModelAcrossRestores(t *testing.T) {
	newModel := func(t *testing.T, seed uint64) *model {
		m := &model{
			fixture: newFixture(t, 3, new(newReplica(t))), random: rand.New(rand.NewPCG(seed, 1)),
			extents: make([]snapshot.ExtentID, 3), loadOffsets: map[string]uint64{},
		}
		run[any](m.fixture, &SetRetention{Table: testTable, Retention: modelRetention})
		return m
	}
	for seed := range uint64(15) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			m, unrelated := newModel(t, seed), newModel(t, seed+100)
			for range 3 {
				for range 100 {
					m.runStep()
					unrelated.runStep()
				}
				m.moveToNewCluster(unrelated.exportPairs())
				for _, taken := range m.snapshots {
					m.checkSnapshot(taken)
				}
			}
			require.Equal(t, dumpStore(m.replica), dumpStore(*m.twin))
		})
	}
}

func TestRecordsThatExpiredSinceTheBackupGetTheirWholeUndoPeriod(t *testing.T) {
	source := newFixture(t, 2, nil)
	run[any](source, &SetRetention{Table: testTable, Retention: modelRetention})
	source.writeExtent(0)
	target := newEmptyFixture(t, 2, source.now.Add(10*modelRetention))
	run[any](target, &FinishRestore{Attempt: target.stagePairs(source.exportPairs())})
	target.enforceRetention()
	require.Empty(t, target.getView(target.takeSnapshot()).Manifest.Extents)
	run[any](target, &SetRetention{Table: testTable})
	require.Len(t, target.getView(target.takeSnapshot()).Manifest.Extents, 1)
}

func TestOfferAfterARestoreDependsOnTheToken(t *testing.T) {
	source := newFixture(t, 2, nil)
	id := source.writeExtent(0)
	f := newEmptyFixture(t, 3, source.now)
	f.stagePairs(nil)
	attempt := f.stagePairs(source.exportPairs())
	tokens, err := f.machine.GetRestoreTokens(attempt)
	require.NoError(t, err)
	run[any](f, &FinishRestore{Attempt: attempt})
	offer := func(token snapshot.Token) (isObsolete bool) {
		request := catalog.OfferRequest{Incarnation: f.workers[2], Copies: []snapshot.ExtentIdentity{{Extent: id, Token: token}}}
		return len(run[catalog.OfferReply](f, &OfferCopies{Request: request}).Obsolete) > 0
	}
	const lostToken = 0xa1
	require.False(t, offer(tokens.Failed[0]), "the restored copies have not been read")
	f.verifyCopies(id)
	require.Equal(t, []bool{true, true, false}, []bool{offer(tokens.Failed[0]), offer(snapshot.NoToken), offer(lostToken)})
	run[any](f, &SetWorkerHealth{Workers: []WorkerHealth{{Incarnation: f.workers[1], IsDown: true}}})
	require.False(t, offer(tokens.Failed[0]), "the files may be the last ones with these records")
	require.Len(t, f.machine.extents[id].Copies, 2)
	require.False(t, offer(tokens.Current))
	require.Len(t, f.machine.extents[id].Copies, 3)
}

func TestCopiesWithoutATokenCountAsFetchedOnlyAfterAFailedRestoreOfAnEarlierRelease(t *testing.T) {
	for _, hasFailedEarlier := range []bool{false, true} {
		f := newEmptyFixture(t, 2, time.Now())
		if f.twin = nil; hasFailedEarlier {
			require.NoError(t, f.applyVersion2(0, &BeginRestore{}).err)
		}
		tokens, err := f.machine.GetRestoreTokens(f.stagePairs(nil))
		require.NoError(t, err)
		require.Equal(t, hasFailedEarlier, slices.Contains(tokens.Failed, snapshot.NoToken))
	}
}

func TestCommandsOfRelease030AssignNoRestoredExtentToAWorkerWithLeftovers(t *testing.T) {
	source := newFixture(t, 2, nil)
	id := source.writeExtent(0)
	f := newEmptyFixture(t, 3, source.now)
	f.twin = nil
	applyVersion3 := func(command Command) {
		require.NoError(t, f.machine.Apply(f.store, Proposal{Time: f.now, Command: command, Version: version3}.Encode()).(Result).err)
	}
	source.machine.Version = version3
	applyVersion3(&FinishRestore{Attempt: f.stagePairs(source.exportPairs())})
	repair := &RepairExtents{Repairs: []ExtentRepair{{Extent: id, Add: []snapshot.WorkerID{2}}}}
	applyVersion3(repair)
	require.Len(t, f.machine.extents[id].Copies, 2)
	run[any](f, repair)
	require.Len(t, f.machine.extents[id].Copies, 3)
}

func TestDrainThatIsRepeatedAfterARestoreTakesEffect(t *testing.T) {
	source, id, drain := newFixture(t, 2, nil), catalog.NewClientRequestID(7), &SetDraining{Worker: "w0", IsDraining: true}
	require.NoError(t, source.apply(id, drain).err)
	run[any](source, &SetDraining{Worker: "w0"})
	require.NoError(t, source.apply(id, drain).err)
	require.False(t, source.machine.workers[0].IsDraining, "the same cluster applies a request once")

	f := newEmptyFixture(t, 2, source.now)
	run[any](f, &FinishRestore{Attempt: f.stagePairs(source.exportPairs())})
	require.NoError(t, f.apply(id, drain).err)
	require.True(t, f.machine.workers[0].IsDraining)
}

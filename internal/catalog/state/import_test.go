package state

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/catalog/placement"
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
	f := newFixture(t, workerCount, new(newReplica(t)))
	f.now = now
	f.commit(f.openExtent(0).Extent, 0, catalog.BatchSummary{RecordCount: 1, Identity: catalog.NewKeyIdentity("1", [16]byte{})})
	f.requireError(errcode.Conflict, &BeginImport{})
	run[any](f, &DropTable{Name: testTable})
	run[any](f, &PurgeTable{Name: testTable, IsDropped: true})
	f.enforceRetention()
	return f
}

func (f *fixture) stagePairs(pairs []kv.Pair) ImportAttempt {
	attempt := run[ImportAttempt](f, &BeginImport{})
	require.Empty(f.t, run[[]byte](f, &ClearRecords{Attempt: attempt}))
	run[any](f, &ImportRecords{Attempt: attempt, Pairs: pairs})
	return attempt
}

// moveToNewCluster first interrupts an import of stalePairs, which must leave no trace.
func (m *model) moveToNewCluster(stalePairs []kv.Pair) {
	last, workerCount := m.takeSnapshot(), 2+m.random.IntN(4)
	nextExtent, target := m.machine.NextExtent, newEmptyFixture(m.t, workerCount, m.now)
	interrupted := target.stagePairs(stalePairs)
	attempt := target.stagePairs(m.exportPairs())
	target.twin.restart(m.t)
	for _, refused := range []Command{&TakeSnapshot{}, &CreateTable{Name: "other", Columns: testColumns}, &FinishImport{Attempt: interrupted}} {
		target.requireError(errcode.Conflict, refused)
	}
	require.Empty(m.t, target.machine.listTables())
	run[any](target, &FinishImport{Attempt: attempt, Nonce: m.random.Uint64()})
	require.Greater(m.t, target.takeSnapshot().ID, last.ID)
	require.Greater(m.t, target.machine.NextExtent, nextExtent)
	require.Greater(m.t, target.getView(target.takeSnapshot()).IncludeRestorable().Manifest.ImportID, uint64(nextExtent))
	require.Zero(m.t, countKeys(target.store, stagedPrefix)+countKeys(target.store, placementPrefix))
	m.fixture, m.extents = target, make([]snapshot.ExtentID, workerCount)
}

func TestRandomHistoriesMatchModelAcrossImports(t *testing.T) {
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
	run[any](target, &FinishImport{Attempt: target.stagePairs(source.exportPairs())})
	target.enforceRetention()
	require.Empty(t, target.getView(target.takeSnapshot()).Manifest.Extents)
	run[any](target, &SetRetention{Table: testTable})
	require.Len(t, target.getView(target.takeSnapshot()).Manifest.Extents, 1)
}

func TestWorkerGetsNoImportedExtentUntilItHasDeletedItsLeftovers(t *testing.T) {
	source := newFixture(t, 2, nil)
	id := source.writeExtent(0)
	f := newEmptyFixture(t, 3, source.now)
	run[any](f, &FinishImport{Attempt: f.stagePairs(source.exportPairs())})
	run[any](f, &SetWorkerHealth{Workers: []WorkerHealth{{Incarnation: f.workers[0], IsDown: true}}})
	states := []placement.CopyVerificationState{placement.Lost, placement.Verified, placement.Verified}
	offer := &OfferCopies{Request: catalog.OfferRequest{Incarnation: f.workers[2], Extents: []snapshot.ExtentID{id}}}

	run[any](f, offer)
	run[any](f, &RepairExtents{Repairs: []ExtentRepair{{Extent: id, Add: []snapshot.WorkerID{2}}}})
	require.Len(t, f.machine.extents[id].Copies, 2)
	require.Nil(t, f.machine.PlanRepairs(states))

	list, err := f.machine.ListAssignments(&catalog.AssignmentRequest{Incarnation: f.workers[2]})
	require.NoError(t, err)
	require.Greater(t, list.LeftoverEnd, id)
	run[any](f, &ReportCopies{Request: catalog.ReportRequest{Incarnation: f.workers[2], DeletedLeftoverEnd: list.LeftoverEnd}})
	require.NotNil(t, f.machine.PlanRepairs(states))
	run[any](f, offer)
	require.Len(t, f.machine.extents[id].Copies, 3)
}

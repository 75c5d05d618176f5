package state

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
)

// restoreCopy replaces the state by a result of dumpStore.
func (f *fixture) restoreCopy(pairs map[string]string) {
	f.store = new(kv.Overlay)
	for key, encoded := range pairs {
		f.store.Put([]byte(key), []byte(encoded))
	}
	require.NoError(f.t, f.machine.Restore(f.store))
}

// Each round restores a random earlier copy, and starts with a right, a wrong or an unconfirmed time.
func TestRestoredCopiesNeverReuseAnID(t *testing.T) {
	f, random := newFixture(t, 2, nil), rand.New(rand.NewPCG(1, 0))
	copies, startTime := []map[string]string{dumpStore(f.replica)}, f.now
	isSnapshotIssued, isExtentIssued := map[snapshot.ID]bool{}, map[snapshot.ExtentID]bool{}
	for range 200 {
		lost := f.takeSnapshot()
		f.restoreCopy(copies[random.IntN(len(copies))])
		f.now = f.now.Add(time.Second)
		majorityTimes := []int64{f.now.UnixMicro(), f.now.UnixMicro(), 0, startTime.Add(-time.Hour).UnixMicro()}
		run[any](f, &StartEpoch{MajorityTime: majorityTimes[random.IntN(len(majorityTimes))], Nonce: random.Uint64()})
		for range 5 {
			extent, taken := f.writeExtent(0), f.takeSnapshot()
			require.False(t, isExtentIssued[extent] || isSnapshotIssued[taken.ID], "extent %d, snapshot %d", extent, taken.ID)
			require.Less(t, max(uint64(extent), uint64(taken.ID)), uint64(1<<53))
			isExtentIssued[extent], isSnapshotIssued[taken.ID] = true, true
		}
		_, err := FindSnapshot(f.store, lost.ID)
		require.Equal(t, errcode.NotFound, errcode.Get(err))
		copies = append(copies, dumpStore(f.replica))
	}
}

func TestRecoveryOnAWrongClockSkipsTheLostIDs(t *testing.T) {
	f := newFixture(t, 2, nil)
	stale := dumpStore(f.replica)
	lostExtent, lost := f.writeExtent(0), f.takeSnapshot()
	f.restoreCopy(stale)
	f.machine.StartGeneration(f.store, 1<<40)
	f.workers[0] = f.register(0)
	require.Greater(t, f.writeExtent(0), lostExtent)
	require.Greater(t, f.takeSnapshot().ID, lost.ID)
}

func TestWorkersKeepTheExtentsThatRestoredCoordinatorsLack(t *testing.T) {
	f := newFixture(t, 2, nil)
	known := f.writeExtent(0)
	stale := dumpStore(f.replica)
	lost := f.writeExtent(0)
	f.restoreCopy(stale)
	run[any](f, &StartEpoch{MajorityTime: f.now.Add(time.Hour).UnixMicro()})
	for maxExtent, isKept := range []bool{false, true} {
		registration := &RegisterWorker{Registration: catalog.Registration{Peer: rpc.Peer{Name: "w2"}}, MaxExtent: known + snapshot.ExtentID(maxExtent)}
		run[any](f, registration)
		require.Equal(t, isKept, f.listAssignments(0, nil).MinExtent > lost)
	}
}

func TestCatalogTimeNeverDecreases(t *testing.T) {
	f := newFixture(t, 2, nil)
	first := f.takeSnapshot()
	f.restart(t)
	f.now = f.now.Add(-time.Hour)
	require.Equal(t, first.Time, f.takeSnapshot().Time)
}

package store_test

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/storage/store"
)

func TestBothCopiesSurviveAPowerLossAtEachStepOfTheirExchange(t *testing.T) {
	runSeeds(t, 3, func(t *testing.T, random *rand.Rand) {
		const batchCount, shortCount = 60, 20
		for _, disk := range []*vfstest.Memory{newLoggedDisk(t, batchCount), newLegacyDisk(t)} {
			f := openFixture(t, disk)
			ownCatalog := newCatalogTotals(batchCount, 0, openFixture(t, disk.Clone()).readTimeBounds(batchCount))
			otherCatalog := f.replaceForeignCopy(random)
			var snapshots []*vfstest.Memory
			f.fs.SetFaultHook(func(operation vfstest.Operation, _ string) error {
				if operation == vfstest.OperationRename || operation == vfstest.OperationSync {
					snapshots = append(snapshots, f.fs.Clone(), f.fs.CloneDurable())
				}
				return nil
			})
			f.registerWithCatalog(newCatalogTotals(batchCount, 0, otherTimes))
			f.fs.SetFaultHook(nil)
			require.NotEmpty(t, snapshots)
			for _, crashed := range snapshots {
				restarted := openFixture(t, crashed)
				restarted.registerWithCatalog(otherCatalog)
				restarted.requireBatches(0, shortCount)
				restarted.registerWithCatalog(newCatalogTotals(batchCount, 0, otherTimes))
				restarted.registerWithCatalog(ownCatalog)
				restarted.requireBatches(0, batchCount)
			}
		}
	})
}

// repairedBatchCount is that of the source of failQuarantine.
const repairedBatchCount = 20

// failQuarantine returns a foreign copy whose repair from source has failed at the rename with the 1-based index failingRename.
func failQuarantine(t *testing.T, random *rand.Rand, failingRename int) (f, source *fixture) {
	const batchCount = 60
	f, source = openFixture(t, newLoggedDisk(t, batchCount)), newSealedFixture(t, random, repairedBatchCount)
	f.registerWithCatalog(newCatalogTotals(batchCount, 0, otherTimes))
	f.failRepair(source, vfstest.OperationRename, failingRename)
	return f, source
}

// failRepair runs a repair from source in which the call of failingOperation with the 1-based index failingCall fails.
func (f *fixture) failRepair(source *fixture, failingOperation vfstest.Operation, failingCall int) {
	callCount := 0
	f.fs.SetFaultHook(func(operation vfstest.Operation, _ string) error {
		if operation == failingOperation {
			if callCount++; callCount == failingCall {
				return errors.New("injected error")
			}
		}
		return nil
	})
	defer f.fs.SetFaultHook(nil)
	require.ErrorContains(f.t, f.Repair(f.t.Context(), testExtent, repairedBatchCount, []store.Source{source}), "injected error")
}

func TestFailedRenameDoesNotQuarantineALaterRepairedCopy(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, random *rand.Rand) {
		for failingRename := 1; failingRename <= 3; failingRename++ {
			f, source := failQuarantine(t, random, failingRename)
			require.NoError(t, f.CheckCopies(t.Context(), newCatalogTotals(repairedBatchCount, 0, allTimes)))
			require.NoError(t, f.Repair(t.Context(), testExtent, repairedBatchCount, []store.Source{source}))
			openFixture(t, f.fs.Clone()).requireBatches(0, repairedBatchCount)
		}
	})
}

func TestFailedRenameDoesNotQuarantineALaterAppendedCopy(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, random *rand.Rand) {
		const appendedCount = 5
		for failingRename := 1; failingRename <= 3; failingRename++ {
			f, _ := failQuarantine(t, random, failingRename)
			require.NoError(t, f.Delete(t.Context(), testExtent))
			require.NoError(t, f.appendGroup(0, appendedCount))
			openFixture(t, f.fs.Clone()).requireBatches(0, appendedCount)
		}
	})
}

func TestRepeatedQuarantineKeepsACopyUnderOneNumberAfterAnError(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, random *rand.Rand) {
		const batchCount = 60
		for _, failingOperation := range []vfstest.Operation{vfstest.OperationRename, vfstest.OperationSync} {
			for failingCall := 1; failingCall <= 3; failingCall++ {
				disk := newLoggedDisk(t, batchCount)
				ownCatalog := newCatalogTotals(batchCount, 0, openFixture(t, disk.Clone()).readTimeBounds(batchCount))
				advanceTime(time.Hour)
				f, source := openFixture(t, disk), newSealedFixture(t, random, repairedBatchCount)
				f.registerWithCatalog(newCatalogTotals(batchCount, 0, otherTimes))
				f.failRepair(source, failingOperation, failingCall)
				require.NoError(t, f.CheckCopies(t.Context(), newCatalogTotals(repairedBatchCount, 0, source.readTimeBounds(repairedBatchCount))))
				require.NoError(t, f.Repair(t.Context(), testExtent, repairedBatchCount, []store.Source{source}))
				restarted := openFixture(t, f.fs.Clone())
				restarted.registerWithCatalog(ownCatalog)
				restarted.requireBatches(0, batchCount)
			}
		}
	})
}

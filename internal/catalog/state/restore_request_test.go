package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
)

// maxDigest has every bit set, including the one that marks the IDs of nodes.
const maxDigest = 1<<64 - 1

func TestRestoreKeepsTheResultsOfClientRequests(t *testing.T) {
	source, dropID, failedID := newFixture(t, 2, nil), catalog.NewClientRequestID(maxDigest), catalog.NewClientRequestID(2)
	drop, failedDrop := &DropTable{Name: testTable}, &DropTable{Name: "staging"}
	require.NoError(t, source.apply(dropID, drop).err)
	firstErr := source.apply(failedID, failedDrop).err
	createID, create := catalog.NewClientRequestID(4), &CreateTable{Name: "staging", Columns: testColumns}
	expected, err := GetValue[*catalog.Table](source.apply(createID, create))
	require.NoError(t, err)
	run[any](source, &CreateTable{Name: testTable, Columns: testColumns})

	target := newEmptyFixture(t, 2, source.now.Add(40*day))
	attempt := target.stagePairs(source.exportPairs())
	require.Equal(t, errcode.Conflict, errcode.Get(target.apply(dropID, drop).err), "the result is not visible before the restore ends")
	run[any](target, &FinishRestore{Attempt: attempt})
	run[any](target, &Sweep{})
	require.NoError(t, target.apply(dropID, drop).err)
	require.EqualError(t, target.apply(failedID, failedDrop).err, firstErr.Error())
	actual, err := GetValue[*catalog.Table](target.apply(createID, create))
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.Len(t, target.machine.listTables(), 2)

	target.advanceUptime(requestLifetime + time.Second)
	run[any](target, &Sweep{})
	require.Zero(t, countKeys(target.store, requestPrefix))
}

func TestRestoreOmitsTheResultsOfNodesAndOfAnInterruptedAttempt(t *testing.T) {
	source, dropID, drop := newFixture(t, 2, nil), catalog.NewClientRequestID(1), &DropTable{Name: testTable}
	require.NoError(t, source.apply(catalog.NewRequestID(), &CreateTable{Name: "staging", Columns: testColumns}).err)
	earlierPairs := source.exportPairs()
	require.NoError(t, source.apply(dropID, drop).err)

	target := newEmptyFixture(t, 2, source.now)
	target.stagePairs(source.exportPairs())
	run[any](target, &FinishRestore{Attempt: target.stagePairs(earlierPairs)})
	require.Zero(t, countKeys(target.store, requestPrefix))
	require.NoError(t, target.apply(dropID, drop).err)
	require.Len(t, target.machine.listTables(), 1)
}

func TestRestoreKeepsTheResultsOfTheTarget(t *testing.T) {
	source, dropID, drop := newFixture(t, 2, nil), catalog.NewClientRequestID(1), &DropTable{Name: testTable}
	target := newEmptyFixture(t, 2, source.now)
	require.Equal(t, errcode.NotFound, errcode.Get(target.apply(dropID, drop).err))
	run[any](target, &FinishRestore{Attempt: target.stagePairs(source.exportPairs())})
	require.Equal(t, errcode.NotFound, errcode.Get(target.apply(dropID, drop).err))
	require.Len(t, target.machine.listTables(), 1)
}

func TestRestoreFinishesIfTheBackupHasAResultOfTheSameRestoreRequest(t *testing.T) {
	restoreID := catalog.NewClientRequestID(1)
	for name, settle := range map[string]*SettleRequest{"success": {}, "failure": {Failure: &Failure{Code: errcode.Conflict}}} {
		t.Run(name, func(t *testing.T) {
			source := newFixture(t, 2, nil)
			source.apply(restoreID, settle)
			target := newEmptyFixture(t, 2, source.now)
			require.NoError(t, target.apply(restoreID, &FinishRestore{Attempt: target.stagePairs(source.exportPairs())}).err)
			require.Len(t, target.machine.listTables(), 1)
			repeated, err := GetValue[RestoreAttempt](target.apply(restoreID, &BeginRestore{}))
			require.NoError(t, err)
			require.Zero(t, repeated)
		})
	}
}

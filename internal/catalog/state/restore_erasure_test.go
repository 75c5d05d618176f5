package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
)

func TestPurgeAfterARestoreErasesTheReceiptsOfTheTargetsTables(t *testing.T) {
	for _, isInBackup := range []bool{false, true} {
		f := newFixture(t, 2, new(newReplica(t)))
		pairs := newFixtureWithTable(t, 2, nil, "other").exportPairs() // Its table has the same ID.
		if f.takeSnapshot(); isInBackup {
			pairs = f.exportPairs()
		}
		f.quarantineRecord()
		expected := []ReceiptID{
			f.storeReceiptWithRows(f.table, f.takeSnapshot()),
			f.storeReceiptWithRows(f.machine.tablesByName[testRejectsTable].getID(), f.takeSnapshot()),
		}
		run[any](f, &DropTable{Name: testTable})
		run[any](f, &DropTable{Name: testRejectsTable})
		f.now = f.now.Add(2 * catalog.UndoPeriod)
		f.enforceRetention()
		f.stagePairs(pairs)
		f.restorePairs(pairs)
		require.Empty(t, f.listErasedReceipts())

		purge := &PurgeTable{Name: testTable, IsDropped: true}
		if isInBackup {
			f.requireError(errcode.NotFound, purge)
			run[any](f, &DropTable{Name: testTable})
		}
		run[any](f, purge)
		require.Equal(t, expected, f.listErasedReceipts())
		f.requireError(errcode.NotFound, purge)
		run[any](f, &RemoveReceiptRows{Finished: f.machine.ListErasures(f.store, false)})
		require.Empty(t, f.machine.ListErasures(f.store, false))
	}
}

func TestPurgeOfARestoredAndRenamedTableErasesTheReceiptsOfItsRejects(t *testing.T) {
	f := newFixture(t, 2, new(newReplica(t)))
	f.takeSnapshot()
	pairs := f.exportPairs()
	f.quarantineRecord()
	receipt := f.storeReceiptWithRows(f.machine.tablesByName[testRejectsTable].getID(), f.takeSnapshot())
	run[any](f, &DropTable{Name: testTable})
	run[any](f, &DropTable{Name: testRejectsTable})
	f.now = f.now.Add(2 * catalog.UndoPeriod)
	f.enforceRetention()
	f.stagePairs(pairs)
	f.restorePairs(pairs)

	run[any](f, &DropTable{Name: testTable})
	run[any](f, &UndropTable{Name: testTable, NewName: "renamed"})
	run[any](f, &DropTable{Name: "renamed"})
	require.Empty(t, f.listErasedReceipts())
	run[any](f, &PurgeTable{Name: "renamed", IsDropped: true})
	require.Equal(t, []ReceiptID{receipt}, f.listErasedReceipts())
}

func TestRestoreKeepsAnUnfinishedErasure(t *testing.T) {
	f := newFixture(t, 2, new(newReplica(t)))
	pairs := newFixtureWithTable(t, 2, nil, "other").exportPairs()
	f.quarantineRecord()
	receipt := f.storeReceiptWithRows(f.table, f.takeSnapshot())
	for _, name := range []string{testTable, testRejectsTable} {
		run[any](f, &DropTable{Name: name})
		run[any](f, &PurgeTable{Name: name, IsDropped: true})
	}
	f.now = f.now.Add(2 * catalog.UndoPeriod)
	f.enforceRetention()
	f.stagePairs(pairs)
	f.restorePairs(pairs)
	require.Equal(t, []ReceiptID{receipt}, f.listErasedReceipts())
}

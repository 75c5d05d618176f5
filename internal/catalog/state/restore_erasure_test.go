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

package state

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func TestSnapshotKeepsItsTableAfterAnUndropAndAPurgeOfAnEarlierRelease(t *testing.T) {
	f := newFixture(t, 2, nil)
	run[*catalog.Table](f, &CreateTable{Name: "staging", Columns: testColumns})
	taken := f.takeSnapshot()
	expected := f.readTables(taken)[testTable].id
	for _, command := range []Command{
		&DropTable{Name: testTable}, &DropTable{Name: "staging"}, &UndropTable{Name: "staging", NewName: testTable}, &PurgeTable{Name: testTable, IsDropped: true},
	} {
		require.NoError(t, f.applyVersion2(0, command).err)
	}
	var err error
	if actual, isReadable := f.readTables(taken)[testTable]; isReadable && actual.id != expected {
		err = fmt.Errorf("the snapshot reads table %d instead of %d", actual.id, expected)
	}
	knownbug.ExpectFailure(t, "the snapshot reads table", err)
}

// Release 0.2.0 deleted the name and the revisions of a purged table.
func TestPinNamesATableThatRelease020Purged(t *testing.T) {
	f := newFixture(t, 2, nil)
	f.writeExtent(0)
	taken := f.takeSnapshot()
	require.NoError(t, f.applyVersion2(0, &DropTable{Name: testTable}).err)
	require.NoError(t, f.applyVersion2(0, &PurgeTable{Name: testTable, IsDropped: true}).err)
	f.enforceRetention()
	require.Empty(t, f.machine.tables)

	var err error
	if names := run[catalog.Pin](f, &PinSnapshot{Name: "invoice", Snapshot: taken.ID}).PartialTables; !slices.Contains(names, testTable) {
		err = fmt.Errorf("PartialTables lacks the purged table %q: %v", testTable, names)
	}
	knownbug.ExpectFailure(t, "lacks the purged table", err)
}

// Release 0.2.0 stored the same table records whether two tables were renamed, or only dropped and restored.
func TestSnapshotKeepsItsTableAfterANameSwapOfAnEarlierRelease(t *testing.T) {
	renameTables := func(firstName, secondName string) (records [][]byte, err error) {
		f := newFixture(t, 2, nil)
		for _, name := range []string{firstName, secondName} {
			run[*catalog.Table](f, &CreateTable{Name: name, Columns: testColumns})
		}
		taken := f.takeSnapshot()
		expected := f.machine.tablesByName["current"].getID()
		for _, rename := range []*UndropTable{{Name: firstName, NewName: "previous"}, {Name: secondName, NewName: "current"}} {
			require.NoError(t, f.applyVersion2(0, &DropTable{Name: rename.Name}).err)
			require.NoError(t, f.applyVersion2(0, rename).err)
			records = append(records, wire.Marshal(f.machine.tablesByName[rename.NewName]), wire.Marshal(f.machine.header))
		}
		if actual, _ := f.machine.findTableAt(f.store, "current", catalog.Revision(taken.ID), nil); actual != nil && actual.getID() != expected {
			err = fmt.Errorf("the snapshot reads table %d instead of %d", actual.getID(), expected)
		}
		return records, err
	}
	expectedRecords, err := renameTables("previous", "current")
	require.NoError(t, err)
	records, err := renameTables("current", "staging")
	require.Equal(t, expectedRecords, records)
	knownbug.ExpectFailure(t, "the snapshot reads table", err)
}

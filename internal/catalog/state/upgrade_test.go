package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog"
)

func (f *fixture) applyVersion2Commands(commands ...Command) {
	for _, command := range commands {
		require.NoError(f.t, f.applyVersion2(0, command).err)
	}
}

func (f *fixture) getViewError(taken catalog.Snapshot) error {
	_, err := f.machine.GetView(f.store, testTable, taken)
	return err
}

func TestNameThatRelease020MayHaveMovedNeedsAConfirmation(t *testing.T) {
	for name, commands := range map[string][]Command{
		"purge": {&UndropTable{Name: "staging", NewName: testTable}, &PurgeTable{Name: testTable, IsDropped: true}},
		"swap":  {&UndropTable{Name: testTable, NewName: "previous"}, &UndropTable{Name: "staging", NewName: testTable}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 2, nil)
			f.applyVersion2Commands(&CreateTable{Name: "staging", Columns: testColumns})
			before := f.takeSnapshot()
			f.applyVersion2Commands(&DropTable{Name: testTable}, &DropTable{Name: "staging"})
			f.applyVersion2Commands(commands...)
			after := f.takeSnapshot()
			f.applyVersion2Commands(&CreateTable{Name: "later", Columns: testColumns})
			require.NoError(t, f.getViewError(f.takeSnapshot()))

			run[any](f, &RecordUpgradeChoice{Choice: catalog.ConfirmNames, Table: "later"})
			require.ErrorContains(t, f.getViewError(after), "shardstat upgrade confirm-names")
			run[any](f, &RecordUpgradeChoice{Choice: catalog.ConfirmNames})
			require.NoError(t, f.getViewError(after))
			run[any](f, &RecordUpgradeChoice{Choice: catalog.ConfirmNames, Table: testTable, Since: after.ID})
			f.restoreBackup(0)
			require.NoError(t, f.getViewError(after))
			require.ErrorContains(t, f.getViewError(before), "shardstat upgrade confirm-names")
		})
	}
}

// After a checkpoint, no command of release 0.2.0 remains in the log to record its last schema change.
func TestNameInACheckpointOfRelease020NeedsAConfirmation(t *testing.T) {
	f := newFixture(t, 2, nil)
	run[any](f, &CreateTable{Name: "staging", Columns: testColumns})
	before := f.takeSnapshot()
	run[any](f, &DropTable{Name: "staging"})
	require.NoError(t, f.getViewError(before))
	f.machine.Version = version2
	f.machine.Flush(f.store)
	for range formatVersion - version2 {
		require.False(t, f.machine.Migrate(f.store))
	}
	require.NoError(t, f.machine.Restore(f.store))
	require.ErrorContains(t, f.getViewError(before), "shardstat upgrade confirm-names")
}

func TestSnapshotWithOneTableNeedsNoConfirmation(t *testing.T) {
	f := newFixture(t, 2, nil)
	taken := f.takeSnapshot()
	f.applyVersion2Commands(&CreateTable{Name: "later", Columns: testColumns})
	require.NoError(t, f.getViewError(taken))
}

func TestRetractedBatchWhoseKeyAnEarlierReleaseDeletedIsListedUntilResendsAreAllowed(t *testing.T) {
	for _, isRetractedBeforeUpgrade := range []bool{false, true} {
		f := newFixture(t, 2, nil)
		f.writeLegacyIdentity(identityMakers["key"](1, 0))
		retraction := &RetractBatch{Table: testTable, Batch: f.checkIdentity(identityMakers["key"](1, 1)).Original}
		f.advanceUptime(catalog.KeyLifetime)
		if f.applyVersion2Commands(&Sweep{}); isRetractedBeforeUpgrade {
			f.applyVersion2Commands(retraction)
		}
		definition := f.describeTable().Schema
		f.machine.HasUpgradedTables = false
		run[catalog.Retraction](f, retraction)
		run[catalog.Retraction](f, &RetractBatch{Table: testTable, Batch: catalog.BatchID{Extent: f.writeExtent(1)}})
		f.restoreBackup(0)

		listed := f.describeTable()
		require.Equal(t, []catalog.LegacyRetraction{{Batch: retraction.Batch, RecordCount: 1}}, listed.LegacyRetractions)
		require.NotEqual(t, definition.ComputeDigest(), listed.Schema.ComputeDigest())
		require.Equal(t, definition.ComputeClientDigest(), listed.Schema.ComputeClientDigest())

		run[any](f, &RecordUpgradeChoice{Choice: catalog.AllowResends, Table: testTable})
		run[catalog.Retraction](f, retraction)
		f.restoreBackup(0)
		require.Empty(t, f.describeTable().LegacyRetractions)
	}
}

// A worker that has cached the definition from before the retraction would store the retracted batch again.
func TestUndropDoesNotBringBackTheDigestFromBeforeALegacyRetraction(t *testing.T) {
	f := newFixture(t, 2, nil)
	f.writeLegacyIdentity(identityMakers["key"](1, 0))
	retraction := &RetractBatch{Table: testTable, Batch: f.checkIdentity(identityMakers["key"](1, 1)).Original}
	f.machine.HasUpgradedTables = false
	staleDigest := f.describeTable().Schema.ComputeDigest()
	run[catalog.Retraction](f, retraction)
	run[any](f, &DropTable{Name: testTable})
	run[any](f, &UndropTable{Name: testTable})
	restored := f.describeTable()
	require.Len(t, restored.LegacyRetractions, 1)
	require.NotEqual(t, staleDigest, restored.Schema.ComputeDigest())
}

func TestInvalidUpgradeChoiceIsRefused(t *testing.T) {
	f := newFixture(t, 2, nil)
	for message, command := range map[string]*RecordUpgradeChoice{
		"expected confirm-names":  {Choice: "other"},
		"has the parameter since": {Choice: catalog.KeepRejects, Since: 1},
		"does not exist":          {Choice: catalog.AllowResends, Table: "missing"},
	} {
		require.ErrorContains(t, f.apply(0, command).err, message)
	}
}

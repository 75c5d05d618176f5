package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

func (f *fixture) describeTable() *catalog.Table {
	list, err := f.machine.ListTables(testTable, f.now.UnixMicro())
	require.NoError(f.t, err)
	return list.Tables[0]
}

func (f *fixture) writeLegacyIdentity(identity catalog.Identity) {
	group := &catalog.Group{Extent: f.openExtent(0).Extent, Batches: []catalog.BatchSummary{{Identity: identity, RecordCount: 1}}}
	require.NoError(f.t, f.applyVersion2(0, &CommitGroups{Groups: []*catalog.Group{group}}).err)
}

func TestLegacyIdentitiesAreReportedAfterATimeStep(t *testing.T) {
	f, identity := newFixture(t, 2, nil), identityMakers["content"](1, 0)
	f.writeLegacyIdentity(identity)
	f.writeExtent(0)
	f.now = f.now.Add(2 * catalog.KeyLifetime)
	f.takeSnapshot()
	require.Equal(t, catalog.Duplicate, f.checkIdentity(identity).Outcome)
	require.True(t, f.describeTable().HasLegacyIdentities)
}

func TestLegacyColumnsAreUncertainWhileAnIdentityPrecedesThem(t *testing.T) {
	f := newFixture(t, 2, nil)
	newCommand := func(name string) Command {
		return &AddColumn{Table: testTable, Column: schema.Column{Name: name, Type: value.Text}}
	}
	require.NoError(t, f.applyVersion2(0, newCommand("first")).err)
	f.writeLegacyIdentity(identityMakers["content"](1, 0))
	require.False(t, f.describeTable().HasUncertainLegacyColumns)
	require.NoError(t, f.applyVersion2(0, newCommand("second")).err)
	require.True(t, f.describeTable().HasUncertainLegacyColumns)

	f.takeSnapshot()
	f.advanceUptime(catalog.KeyLifetime - time.Hour)
	f.restoreBackup(0)
	run[any](f, newCommand("third"))
	require.True(t, f.describeTable().HasUncertainLegacyColumns)
	f.writeExtent(0)
	require.True(t, f.describeTable().HasUncertainLegacyColumns)
	f.advanceUptime(2 * time.Hour)
	require.False(t, f.describeTable().HasUncertainLegacyColumns)
	require.True(t, f.describeTable().HasLegacyIdentities)
}

func TestMigrationRecordsTheLastLegacySchemaChange(t *testing.T) {
	f := newFixture(t, 2, nil)
	f.writeLegacyIdentity(identityMakers["content"](1, 0))
	run[any](f, &CreateTable{Name: "other", Columns: testColumns})
	f.machine.Version = version2
	f.machine.Flush(f.store)
	for range formatVersion - version2 {
		require.False(t, f.machine.Migrate(f.store))
	}
	require.NoError(t, f.machine.Restore(f.store))
	require.True(t, f.describeTable().HasUncertainLegacyColumns)
}

func TestTableReportsThatItsLegacyRejectsMayBeElsewhere(t *testing.T) {
	name := schema.GetRejectsTableName(testTable)
	create := &CreateTable{Name: name, Columns: []schema.Column{{Name: schema.RejectionTimeColumn, Type: value.Timestamp}}}
	drop, purge := &DropTable{Name: name}, &PurgeTable{Name: name, IsDropped: true}
	createOther, dropOther := &CreateTable{Name: "other", Columns: testColumns}, &DropTable{Name: "other"}
	for description, test := range map[string]struct {
		commands []Command
		expected bool
	}{
		"no rejects":          {[]Command{createOther, dropOther}, false},
		"rejects":             {[]Command{create}, false},
		"later table deleted": {[]Command{create, createOther, dropOther, &PurgeTable{Name: "other", IsDropped: true}}, false},
		"dropped":             {[]Command{create, drop}, true},
		"dropped and created": {[]Command{create, drop, create}, true},
		"deleted":             {[]Command{create, drop, purge}, true},
		"deleted and created": {[]Command{create, drop, purge, create}, true},
		"renamed":             {[]Command{create, drop, &UndropTable{Name: name, NewName: "old"}}, true},
		"renamed with suffix": {[]Command{create, drop, &UndropTable{Name: name, NewName: "old_rejects"}}, true},
	} {
		f := newFixture(t, 2, nil)
		f.writeLegacyIdentity(identityMakers["content"](1, 0))
		for _, command := range test.commands {
			require.NoError(t, f.applyVersion2(0, command).err, description)
		}
		require.Equal(t, test.expected, f.describeTable().MayLackRejects, description)
	}
}

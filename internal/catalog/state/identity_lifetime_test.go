package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog"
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

package state

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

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

package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog/kv"
)

// A member that discards a damaged directory restores an empty state, and then replays the commands.
func TestRosterKeepsItsWorkersWhileARestoredStateCatchesUp(t *testing.T) {
	f := newFixture(t, 3, nil)
	published := f.machine.GetRoster()
	f.store = new(kv.Overlay)
	require.NoError(t, f.machine.Restore(f.store))
	require.Equal(t, published, f.machine.GetRoster())

	run[any](f, &StartEpoch{MajorityTime: f.now.UnixMicro()})
	run[any](f, &CreateTable{Name: testTable, Columns: testColumns})
	for index := range 4 {
		f.register(index)
		require.Len(t, f.machine.GetRoster().Workers, max(3, index+1))
	}
}

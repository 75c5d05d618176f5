package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog"
)

// applyVersion2 applies a command as release 0.2.0 left it in the log.
func (f *fixture) applyVersion2(requestID catalog.RequestID, command Command) Result {
	return f.machine.Apply(f.store, Proposal{Time: f.now, RequestID: requestID, Command: command, Version: version2}.Encode()).(Result)
}

func TestVersion2StateAndCommandsAreRead(t *testing.T) {
	f := newFixture(t, 2, nil)
	f.writeExtent(0)
	taken := f.takeSnapshot()
	expected := formatManifest(f.getView(taken))
	f.machine.Version = version2
	f.machine.Flush(f.store)

	for range formatVersion - version2 {
		require.False(t, f.machine.Migrate(f.store))
	}
	require.True(t, f.machine.Migrate(f.store))
	require.NoError(t, f.machine.Restore(f.store))
	require.Equal(t, formatVersion, f.machine.Version)
	require.Equal(t, expected, formatManifest(f.getView(taken)))
	require.NoError(t, f.applyVersion2(1, &PinSnapshot{Name: "invoice", Snapshot: taken.ID}).err)
	require.Len(t, f.machine.ListPins(), 1)
}

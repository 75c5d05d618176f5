package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
)

// restoreLogOntoSmallDisks restores one log onto a worker per element of zones. The first two disks fit the log or its segment, but not both.
func restoreLogOntoSmallDisks(t *testing.T, location string, zones ...string) error {
	source, target := startCluster(t, "a", "b"), startCluster(t, zones...)
	source.writeLogs(1)
	result, err := source.BackUp(t.Context(), location, true)
	require.NoError(t, err)
	for _, name := range []string{"w0", "w1"} {
		target.GetDisk(name).SetCapacity(2 * int(result.TotalBytes))
	}
	_, err = target.Restore(t.Context(), location, 0)
	return err
}

func TestRestoreMovesALogThatADiskCannotConvert(t *testing.T) {
	location := t.TempDir()
	clocktest.RunInBubble(t, func(t *testing.T) {
		require.NoError(t, restoreLogOntoSmallDisks(t, location, "a", "b", "c", "d"))
	})
}

func TestRestoreOfALogNeedsOnlyTheSpaceOfItsSegment(t *testing.T) {
	location := t.TempDir()
	clocktest.RunInBubble(t, func(t *testing.T) {
		require.NoError(t, restoreLogOntoSmallDisks(t, location, "a", "b"))
	})
}

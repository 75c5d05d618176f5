package store_test

import (
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/storage/store"
	"github.com/shardstat/shardstat/internal/storage/store/storetest"
)

func TestStartReservesTheLogsThatItScans(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, _ *rand.Rand) {
		f := openFixture(t, vfstest.NewMemory())
		require.NoError(t, f.appendGroup(0, 5))
		fs, budget := f.fs.KillProcess(), memory.NewBudget(64<<20)
		// Only the first read is certain to belong to the start, and not to the scrubber.
		var firstRead sync.Once
		var logBytes, reservedBytes int64
		fs.SetFaultHook(func(operation vfstest.Operation, name string) error {
			if operation == vfstest.OperationRead && fs.CountOpenReaders() > 0 {
				firstRead.Do(func() { logBytes, reservedBytes = int64(fs.GetFileSize(name)), budget.GetReservedBytes(memory.Ingest) })
			}
			return nil
		})
		opened, err := store.Open(store.Config{FS: fs, Directory: directory, Policy: storetest.SmallPolicy, Resources: store.Resources{Memory: budget}})
		require.NoError(t, err)
		defer opened.Close()
		require.Positive(t, logBytes)
		require.Equal(t, logBytes, reservedBytes)
		require.Zero(t, budget.GetReservedBytes(memory.Ingest))
	})
}

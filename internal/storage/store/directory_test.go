package store_test

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/storage/store"
	"github.com/shardstat/shardstat/internal/storage/store/storetest"
)

type listCountingFS struct {
	vfs.FS
	listCount atomic.Int64
}

func (f *listCountingFS) List(directory string) ([]string, error) {
	f.listCount.Add(1)
	return f.FS.List(directory)
}

// A listing for each copy would make the repair of a disk quadratic in its copies.
func TestRepairAndDeleteDoNotListTheDirectory(t *testing.T) {
	runSeeds(t, 3, func(t *testing.T, random *rand.Rand) {
		const batchCount = 20
		source, disk := newSealedFixture(t, random, batchCount), &listCountingFS{FS: vfstest.NewMemory()}
		target, err := store.Open(store.Config{FS: disk, Directory: directory, Policy: storetest.SmallPolicy})
		require.NoError(t, err)
		defer target.Close()
		disk.listCount.Store(0)

		require.NoError(t, target.Repair(t.Context(), newRange(0, batchCount), []store.Source{source}))
		synctest.Wait()
		labels, err := storetest.ReadLabels(target, newRange(0, batchCount))
		require.NoError(t, err)
		require.Equal(t, listExpectedLabels(0, batchCount), labels)
		require.NoError(t, target.Delete(t.Context(), testIdentity))
		require.Zero(t, disk.listCount.Load())

		names, err := disk.List(directory)
		require.NoError(t, err)
		require.Empty(t, names)
	})
}

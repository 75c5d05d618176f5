package store_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/store"
)

func TestLeftoversAreDeletedDurablyAndOncePerImport(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		fs := vfstest.NewMemory()
		openStore := func() *store.Store {
			opened, err := store.Open(store.Config{FS: fs, Directory: directory, Policy: store.DefaultPolicy})
			require.NoError(t, err)
			return opened
		}
		writeWideExtents(t, fs, 4)
		opened := openStore()
		isAssigned := func(extent snapshot.ExtentID) bool { return extent == 2 }
		err := opened.RunImport(func() error { return opened.DeleteLeftovers(t.Context(), 4, isAssigned) })
		require.Equal(t, errcode.Conflict, errcode.Get(err))
		require.NoError(t, opened.DeleteLeftovers(t.Context(), 4, isAssigned))
		fs = fs.Crash(rand.New(rand.NewPCG(1, 1)))
		opened.Close()

		opened = openStore()
		defer opened.Close()
		isNeverAssigned := func(snapshot.ExtentID) bool { return false }
		require.NoError(t, opened.DeleteLeftovers(t.Context(), 4, isNeverAssigned))
		require.Equal(t, []snapshot.ExtentID{2, 4}, opened.ListExtents())
		require.NoError(t, opened.DeleteLeftovers(t.Context(), 5, isNeverAssigned))
		require.Empty(t, opened.ListExtents())
	})
}

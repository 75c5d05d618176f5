package store_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/storage/store"
)

func TestLogsStaySmallOnASmallDisk(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, _ *rand.Rand) {
		const capacityBytes = 256 << 10
		f := &fixture{t: t, fs: vfstest.NewMemory()}
		f.fs.SetCapacity(capacityBytes)
		policy := store.DefaultPolicy
		policy.IdleDelay = time.Hour
		var err error
		f.Store, err = store.Open(store.Config{FS: f.fs, Directory: directory, Policy: policy})
		require.NoError(t, err)
		defer f.Close()
		for sequence := range 300 {
			require.NoError(t, f.appendGroup(sequence, sequence+1))
		}
		require.Less(t, f.fs.GetFileSize(directory+"/7-0-0.log"), capacityBytes/100)
		require.Greater(t, f.fs.GetUsedBytes(), capacityBytes/50)
	})
}

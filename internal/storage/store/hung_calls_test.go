package store_test

import (
	"math/rand/v2"
	"path"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/storage/store/storetest"
)

func TestCopyWhoseReadsHangIsReportedAsDamaged(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, random *rand.Rand) {
		const batchCount = 40
		f := newSealedFixture(t, random, batchCount)
		advanceTime(time.Minute)
		var monitor sync.WaitGroup
		t.Cleanup(monitor.Wait)
		monitor.Go(func() { f.MonitorDisk(t.Context(), directory) })
		var blockedCount atomic.Int64
		f.fs.SetFaultHook(func(operation vfstest.Operation, name string) error {
			if operation == vfstest.OperationRead && path.Ext(name) == ".segment" {
				blockedCount.Add(1)
				<-t.Context().Done()
			}
			return nil
		})
		advanceTime(storetest.SmallPolicy.ScrubInterval + 5*time.Minute)
		require.NotEmpty(t, f.damaged)
		require.True(t, f.IsDiskFailing())

		require.Equal(t, errcode.ShardUnavailable, errcode.Get(f.VerifyCopy(t.Context(), newRange(0, batchCount))))
		require.Equal(t, errcode.ShardUnavailable, errcode.Get(f.Repair(t.Context(), newRange(0, batchCount), nil)))
		advanceTime(storetest.SmallPolicy.ScrubInterval)
		require.EqualValues(t, 1, blockedCount.Load(), "no further read of the copy may block a thread")
	})
}

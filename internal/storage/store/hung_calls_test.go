package store_test

import (
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/store"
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

func TestHungReadMakesTheStoreCheckItsOtherCopies(t *testing.T) {
	for name, test := range map[string]struct {
		hungExtents          []snapshot.ExtentID
		expectedBlockedCount int
	}{
		"one copy":        {[]snapshot.ExtentID{2}, 1},
		"separate copies": {[]snapshot.ExtentID{2, 4, 6}, 3},
		"all copies":      {[]snapshot.ExtentID{1, 2, 3, 4, 5, 6, 7, 8}, 2},
		"all but one":     {[]snapshot.ExtentID{2, 3, 4, 5, 6, 7, 8}, 3},
	} {
		t.Run(name, func(t *testing.T) {
			clocktest.RunInBubble(t, func(t *testing.T) {
				damaged, blockedCount := verifyHungCopy(t, vfstest.NewMemory(), test.hungExtents)
				require.ElementsMatch(t, test.hungExtents, damaged)
				require.Equal(t, test.expectedBlockedCount, blockedCount)
			})
		})
	}
}

// hookedFS is a file system whose calls run a fault hook.
type hookedFS interface {
	vfs.FS
	SetFaultHook(hook vfstest.FaultHook)
}

// verifyHungCopy stores the extents 1 to 8, and verifies extent 2 while the reads of hungExtents hang. No scrub is due meanwhile.
func verifyHungCopy(t *testing.T, disk hookedFS, hungExtents []snapshot.ExtentID) (damaged []snapshot.ExtentID, blockedCount int) {
	reports, policy := make(chan snapshot.ExtentID, 100), storetest.SmallPolicy
	policy.ScrubInterval = 1_000 * time.Hour
	s, err := store.Open(store.Config{FS: disk, Directory: directory, Policy: policy, OnDamage: func(extent snapshot.ExtentID) { reports <- extent }})
	require.NoError(t, err)
	t.Cleanup(s.Close)
	var hungNames []string
	for extent := snapshot.ExtentID(1); extent <= 8; extent++ {
		require.NoError(t, s.Append(t.Context(), &store.Group{Extent: extent, Batches: [][]byte{batch.Encode(storetest.NewBatch(0, time.Now()))}}))
		require.NoError(t, s.Seal(snapshot.BatchRange{Extent: extent, Span: snapshot.Span{End: 1}}))
		advanceTime(time.Minute)
		names, err := disk.List(directory)
		require.NoError(t, err)
		if slices.Contains(hungExtents, extent) {
			prefix, _, _ := strings.Cut(slices.Max(names), "-")
			hungNames = append(hungNames, prefix)
		}
	}
	var monitor sync.WaitGroup
	t.Cleanup(monitor.Wait)
	monitor.Go(func() { s.MonitorDisk(t.Context(), directory) })
	var blockedReads atomic.Int64
	disk.SetFaultHook(func(operation vfstest.Operation, name string) error {
		if prefix, _, _ := strings.Cut(path.Base(name), "-"); operation == vfstest.OperationRead && slices.Contains(hungNames, prefix) {
			blockedReads.Add(1)
			<-t.Context().Done()
		}
		return nil
	})
	require.Error(t, s.VerifyCopy(t.Context(), snapshot.BatchRange{Extent: 2, Span: snapshot.Span{End: 1}}))
	advanceTime(70 * time.Second)
	for len(reports) > 0 {
		damaged = append(damaged, <-reports)
	}
	return damaged, int(blockedReads.Load())
}

package store_test

import (
	"errors"
	"math/rand/v2"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/store"
	"github.com/shardstat/shardstat/internal/storage/store/storetest"
)

func TestExtentsAlternateInTheOnlyMergeSlot(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, _ *rand.Rand) {
		const batchCount, mergeDuration = 300, time.Second
		f := openFixture(t, vfstest.NewMemory())
		mergedExtents := make(chan string, 2*batchCount)
		f.fs.SetFaultHook(func(operation vfstest.Operation, name string) error {
			if operation == vfstest.OperationCreate && strings.Contains(name, ".segment") {
				extent, _, _ := strings.Cut(path.Base(name), "-")
				mergedExtents <- extent
				time.Sleep(mergeDuration)
			}
			return nil
		})
		var batches [][]byte
		for label := range batchCount {
			encoded, err := f.EncodeBatch(t.Context(), storetest.NewBatch(label, time.Now()), nil)
			require.NoError(t, err)
			batches = append(batches, encoded)
		}
		for _, extent := range []snapshot.ExtentID{8, 7} {
			require.NoError(t, f.Append(t.Context(), &store.Group{Extent: extent, Batches: batches}))
			require.NoError(t, f.Seal(snapshot.BatchRange{Extent: extent, Span: snapshot.Span{End: batchCount}}))
			advanceTime(mergeDuration / 4)
		}
		// Extent 8 requested its second merge before extent 7 existed.
		for _, expected := range []string{"8", "8", "7", "8", "7", "8", "7"} {
			require.Equal(t, expected, <-mergedExtents)
		}
		advanceTime(time.Minute)
		f.requireBatches(0, batchCount)
	})
}

func TestCopyDoesNotWaitForASourceWhoseFileSplitsAPart(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, _ *rand.Rand) {
		const batchCount, plainBatchCount = 200, 4
		f := openFixture(t, vfstest.NewMemory())
		source := faultySource{Store: openFixture(t, vfstest.NewMemory()).Store, editList: func(list *store.MergedFileList) error {
			// The file starts within the part that the plain batches form.
			list.Files = []store.FileSummary{{Range: store.FileID{Extent: testExtent, Span: snapshot.Span{Start: 1, End: 50}}}}
			return nil
		}}
		appendedCount := 0
		f.runBackfill(source, batchCount, func() bool { return appendedCount >= plainBatchCount }, func(end int) {
			appendedCount = end
			advanceTime(10 * time.Millisecond)
		})
		require.Zero(t, f.GetStats().ThrottledSeconds)
		require.Contains(t, f.listFiles(), ".segment")
		f.requireBatches(0, batchCount)
	})
}

func TestAppendDoesNotRestoreAFailedMergeSource(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, _ *rand.Rand) {
		var requestCount atomic.Int64
		f := openFixture(t, vfstest.NewMemory())
		source := faultySource{Store: openFixture(t, vfstest.NewMemory()).Store, editList: func(*store.MergedFileList) error {
			requestCount.Add(1)
			return errors.New("unreachable")
		}}
		f.runBackfill(source, 150, selectAll, func(int) { advanceTime(10 * time.Millisecond) })
		require.EqualValues(t, 1, requestCount.Load())
	})
}

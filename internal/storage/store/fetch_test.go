package store_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/store"
	"github.com/shardstat/shardstat/internal/storage/store/storetest"
)

// faultySource is a merge source whose replies pass through the hooks that are set.
type faultySource struct {
	*store.Store
	editList  func(*store.MergedFileList) error
	editChunk func([]byte)
}

func (s faultySource) ListMergedFiles(ctx context.Context, identity snapshot.ExtentIdentity) (*store.MergedFileList, error) {
	list, err := s.Store.ListMergedFiles(ctx, identity)
	if err == nil && s.editList != nil {
		err = s.editList(list)
	}
	return list, err
}

func (s faultySource) ReadChunk(ctx context.Context, request *store.ChunkRequest) ([]byte, error) {
	data, err := s.Store.ReadChunk(ctx, request)
	if err == nil && s.editChunk != nil {
		s.editChunk(data)
	}
	return data, err
}

// runBackfill commits batchCount batches to both stores, of which isPrebuilt selects those that are
// segments. It calls afterBatch with the number so far, and returns the number before the first error of f.
func (f *fixture) runBackfill(source faultySource, batchCount int, isPrebuilt func() bool, afterBatch func(end int)) int {
	for label := range batchCount {
		records := storetest.NewBatch(label, time.Now())
		encoded, err := batch.Encode(records), error(nil)
		if isPrebuilt() {
			encoded, err = f.EncodeBatch(f.t.Context(), records, nil)
			require.NoError(f.t, err)
		}
		group := &store.Group{Extent: testExtent, Start: snapshot.Sequence(label), Batches: [][]byte{encoded}}
		require.NoError(f.t, source.Append(f.t.Context(), group))
		if f.Append(f.t.Context(), group) != nil {
			return label
		}
		f.SetMergeSource(testExtent, source)
		source.Commit(testExtent, group.Start+1)
		f.Commit(testExtent, group.Start+1)
		afterBatch(label + 1)
	}
	return batchCount
}

func selectAll() bool { return true }

func TestBackfillIsMergedByOneCopy(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, _ *rand.Rand) {
		source, f := openFixture(t, vfstest.NewMemory()), openFixture(t, vfstest.NewMemory())
		f.runBackfill(faultySource{Store: source.Store}, 150, selectAll, func(int) { advanceTime(10 * time.Millisecond) })
		advanceTime(2 * storetest.SmallPolicy.IdleDelay)
		require.Equal(t, source.listFiles(), f.listFiles())
		require.NotContains(t, f.listFiles(), ".log")
		stats := f.GetStats()
		require.Equal(t, stats.WrittenSegmentBytes, stats.FetchedBytes)
		require.Zero(t, stats.PendingCompactionCount)
		openFixture(t, f.fs.Crash(nil)).requireBatches(0, 150)
	})
}

func TestCopyMergesLocallyIfItsSourceDoesNotDeliver(t *testing.T) {
	for name, faults := range map[string]faultySource{
		"unreachable": {editList: func(*store.MergedFileList) error { return errors.New("unreachable") }},
		"stalled": {editList: func(list *store.MergedFileList) error {
			*list = store.MergedFileList{IsPending: true}
			return nil
		}},
		"corrupt": {editChunk: func(data []byte) { data[len(data)/2]++ }},
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, 1, func(t *testing.T, _ *rand.Rand) {
				f := openFixture(t, vfstest.NewMemory())
				faults.Store = openFixture(t, vfstest.NewMemory()).Store
				f.runBackfill(faults, 60, selectAll, func(int) { advanceTime(10 * time.Millisecond) })
				advanceTime(3 * time.Minute)
				require.Regexp(t, `^(\S+\.segment ?)+$`, f.listFiles())
				require.Zero(t, f.GetStats().FetchedBytes)
				require.Zero(t, f.GetStats().PendingCompactionCount)
				f.requireBatches(0, 60)
			})
		})
	}
}

// Queries and plain batches give the two copies different boundaries.
func TestFetchingCopyReturnsExactlyTheRange(t *testing.T) {
	var fetchedBytes int64
	runSeeds(t, 10, func(t *testing.T, random *rand.Rand) {
		source, f := openFixture(t, vfstest.NewMemory()), openFixture(t, vfstest.NewMemory())
		f.runBackfill(faultySource{Store: source.Store}, 100, func() bool { return random.IntN(3) > 0 }, func(end int) {
			time.Sleep(time.Duration(random.ExpFloat64() * float64(300*time.Millisecond)))
			if random.IntN(4) == 0 {
				f.requireBatches(random.IntN(end), end)
			}
		})
		advanceTime(time.Minute)
		require.NotContains(t, f.listFiles(), ".log")
		openFixture(t, f.fs.Crash(nil)).requireBatches(0, 100)
		fetchedBytes += f.GetStats().FetchedBytes
	})
	require.Positive(t, fetchedBytes)
}

func TestPowerLossAtEveryOperationOfAFetchKeepsAcknowledgedBatches(t *testing.T) {
	runAtEveryOperation(t, func(t *testing.T, operationCount int, random *rand.Rand) bool {
		source, f := openFixture(t, vfstest.NewMemory()), openFixture(t, vfstest.NewMemory())
		hasFailed := failAfter(f.fs, operationCount)
		durableCount := f.runBackfill(faultySource{Store: source.Store}, 8, selectAll, func(int) { advanceTime(200 * time.Millisecond) })
		advanceTime(2 * storetest.SmallPolicy.IdleDelay)
		if restarted := openFixture(t, f.fs.Crash(random)); durableCount > 0 {
			require.NoError(t, restarted.Seal(newRange(0, durableCount)))
			restarted.requireBatches(0, durableCount)
		}
		require.True(t, hasFailed() || f.GetStats().FetchedBytes > 0)
		return hasFailed()
	})
}

func TestSlowBackfillIsNotTakenForIdle(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, _ *rand.Rand) {
		source, f := openFixture(t, vfstest.NewMemory()), openFixture(t, vfstest.NewMemory())
		f.runBackfill(faultySource{Store: source.Store}, 6, selectAll, func(int) { advanceTime(2 * storetest.SmallPolicy.IdleDelay) })
		require.Regexp(t, `7-0-1\.segment .*\.log`, source.listFiles(), "only the first pause is unexpected")
	})
}

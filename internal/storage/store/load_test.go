package store_test

import (
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/store"
	"github.com/shardstat/shardstat/internal/storage/store/storetest"
)

const (
	// loadBudgetBytes is a small fraction of what loadBatchCount batches take decoded, and of one merge of them all.
	loadBudgetBytes, loadCoreCount = 4 << 20, 2
	loadBatchRows, loadBatchCount  = 1000, 300
	// buildDuration is how long each build or merge takes on the test's clock.
	buildDuration = 20 * time.Millisecond
)

// loadedStore is a store with a small memory budget, whose writer is faster than its cores.
type loadedStore struct {
	*store.Store
	t      *testing.T
	fs     *vfstest.Memory
	budget *memory.Budget
	// runningCount is the number of log reads in progress, of which each build makes one.
	runningCount, maxRunningCount atomic.Int64
	mu                            sync.Mutex
}

func openLoadedStore(t *testing.T, fs *vfstest.Memory) *loadedStore {
	s := &loadedStore{t: t, fs: fs, budget: memory.NewBudget(loadBudgetBytes)}
	var err error
	s.Store, err = store.Open(store.Config{FS: fs, Directory: directory, Resources: store.Resources{Memory: s.budget, CoreCount: loadCoreCount}})
	require.NoError(t, err)
	t.Cleanup(s.Close)
	fs.SetFaultHook(func(operation vfstest.Operation, name string) error {
		if operation == vfstest.OperationRead && path.Ext(name) == ".log" {
			s.mu.Lock()
			s.maxRunningCount.Store(max(s.maxRunningCount.Load(), s.runningCount.Add(1)))
			s.mu.Unlock()
			time.Sleep(buildDuration)
			s.runningCount.Add(-1)
		}
		return nil
	})
	return s
}

// appendUniqueRows appends a batch of incompressible numbers.
func (s *loadedStore) appendUniqueRows(random *rand.Rand, sequence, rowCount int) {
	rows := batch.New(&schema.Table{Columns: storetest.Columns})
	for ; rows.RowCount < rowCount; rows.RowCount++ {
		rows.Vectors[0].AppendNumber(random.Int64N(1 << 50))
		rows.Vectors[1].AppendNumber(random.Int64())
	}
	group := &store.Group{Extent: testExtent, Start: snapshot.Sequence(sequence), Batches: [][]byte{batch.Encode(rows)}}
	require.NoError(s.t, s.Append(s.t.Context(), group))
	s.Commit(testExtent, group.Start+1)
}

func (s *loadedStore) countRecords(batchCount int) (int, error) {
	lease, err := s.Acquire(s.t.Context(), []snapshot.BatchRange{newRange(0, batchCount)})
	if err != nil {
		return 0, err
	}
	defer lease.Release()
	return int(lease.CountRecords()), nil
}

func (s *loadedStore) requireRecordCount(batchCount, expected int) {
	recordCount, err := s.countRecords(batchCount)
	require.NoError(s.t, err)
	require.Equal(s.t, expected, recordCount)
}

func TestFloodIsThrottledSoThatMemoryAndQueryWaitsStayBounded(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, random *rand.Rand) {
		s := openLoadedStore(t, vfstest.NewMemory())
		for sequence := range loadBatchCount {
			s.appendUniqueRows(random, sequence, loadBatchRows)
			stats := s.GetStats()
			reservedBytes := s.budget.GetReservedBytes(memory.Index) + s.budget.GetReservedBytes(memory.Merge)
			require.Less(t, stats.HeapBytes+stats.Cache.CapacityBytes+reservedBytes, int64(loadBudgetBytes))
			require.Less(t, stats.BacklogBytes, int64(loadBudgetBytes/16))
			if sequence%50 == 49 {
				startTime := time.Now()
				s.requireRecordCount(sequence+1, (sequence+1)*loadBatchRows)
				require.LessOrEqual(t, time.Since(startTime), 10*buildDuration, "a query waits for about one build")
			}
		}
		require.NoError(t, s.Seal(newRange(0, loadBatchCount)))
		advanceTime(time.Minute)
		stats := s.GetStats()
		assert.Positive(t, stats.ThrottledSeconds)
		assert.GreaterOrEqual(t, s.maxRunningCount.Load(), int64(loadCoreCount), "builds run in parallel")
		assert.Zero(t, stats.PendingCompactionCount+int(stats.HeapBytes))
		assert.Greater(t, stats.SegmentCount, 1, "the budget limits the size of a merge")
		assert.Less(t, stats.WrittenSegmentBytes, 3*int64(stats.SegmentBytes))
		s.requireRecordCount(loadBatchCount, loadBatchCount*loadBatchRows)
	})
}

func TestBatchThatExceedsTheBudgetIsIndexedAfterARestartToo(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, random *rand.Rand) {
		const rowCount = 50 * loadBatchRows
		s := openLoadedStore(t, vfstest.NewMemory())
		s.appendUniqueRows(random, 0, rowCount)
		restarted := openLoadedStore(t, s.fs.CloneDurable())
		for _, each := range []*loadedStore{s, restarted} {
			each.requireRecordCount(1, rowCount)
			require.NoError(t, each.Seal(newRange(0, 1)))
			advanceTime(time.Minute)
			require.Equal(t, each.budget.GetCacheBytes(), each.GetStats().Cache.CapacityBytes, "the cache gets back what it lent")
		}
	})
}

func TestHeapStaysBoundedWhileSegmentsCannotBeWritten(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, random *rand.Rand) {
		const batchCount = loadBatchCount / 2
		s := openLoadedStore(t, vfstest.NewMemory())
		s.fs.SetFaultHook(func(operation vfstest.Operation, name string) error {
			if operation == vfstest.OperationCreate && path.Ext(name) != ".log" {
				return syscall.ENOSPC
			}
			return nil
		})
		for sequence := range batchCount {
			s.appendUniqueRows(random, sequence, loadBatchRows)
		}
		_, err := s.countRecords(batchCount)
		require.Equal(t, errcode.ShardUnavailable, errcode.Get(err))
		synctest.Wait()
		require.Less(t, s.GetStats().HeapBytes, int64(loadBudgetBytes/2))
		require.Zero(t, s.GetLastDiskFailure(), "appends still succeed")

		s.fs.SetFaultHook(nil)
		advanceTime(time.Minute)
		s.requireRecordCount(batchCount, batchCount*loadBatchRows)
	})
}

func TestPrebuiltBatchesAreVerifiedAndReadFromTheLog(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, _ *rand.Rand) {
		const batchCount = 12
		f := openFixture(t, vfstest.NewMemory())
		group := &store.Group{Extent: testExtent}
		for label := range batchCount {
			encoded, err := f.EncodeBatch(t.Context(), storetest.NewBatch(label, time.Now()), nil)
			require.NoError(t, err)
			group.Batches = append(group.Batches, encoded)
		}
		damaged := slices.Clone(group.Batches[0])
		damaged[len(damaged)/2]++
		require.Equal(t, errcode.InvalidInput, errcode.Get(f.Append(t.Context(), &store.Group{Extent: testExtent, Batches: [][]byte{damaged}})))
		require.NoError(t, f.Append(t.Context(), group))
		require.Zero(t, f.GetStats().BacklogBytes)

		restarted := openFixture(t, f.fs.Crash(nil))
		restarted.fs.SetCapacity(restarted.fs.GetUsedBytes())
		restarted.requireBatches(0, batchCount)
		restarted.fs.SetCapacity(0)
		require.NoError(t, restarted.Seal(newRange(0, batchCount)))
		advanceTime(time.Minute)
		require.Equal(t, "7-0-12.segment", restarted.listFiles())
		restarted.requireBatches(0, batchCount)
	})
}

func TestShortLoadIsIndexedOnceItPauses(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, random *rand.Rand) {
		const batchCount, rowCount = 8, 5000
		s := &loadedStore{t: t}
		var err error
		s.Store, err = store.Open(store.Config{FS: vfstest.NewMemory(), Directory: directory})
		require.NoError(t, err)
		defer s.Close()
		for sequence := range batchCount {
			s.appendUniqueRows(random, sequence, rowCount)
			advanceTime(store.DefaultPolicy.IdleDelay / 4)
			require.Zero(t, s.GetStats().SegmentCount)
		}
		advanceTime(store.DefaultPolicy.IdleDelay)
		require.Equal(t, 1, s.GetStats().SegmentCount)
		s.requireRecordCount(batchCount, batchCount*rowCount)
	})
}

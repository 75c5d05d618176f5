package store_test

import (
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/store"
	"github.com/shardstat/shardstat/internal/storage/store/storetest"
	"github.com/shardstat/shardstat/internal/storage/summary"
)

func TestNoSummaryIsBuiltOfSegmentsThatExceedALoweredBudget(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		fs, random, records := vfstest.NewMemory(), rand.New(rand.NewPCG(1, 0)), storetest.NewBatch(0, time.Now())
		for ; records.RowCount < 100_000; records.RowCount++ {
			records.Vectors[0].AppendNumber(time.Now().UnixMicro())
			records.Vectors[1].AppendNumber(random.Int64N(1000))
		}
		buildsSummary := func(size memory.Size, summaryRows int) bool {
			policy := store.DefaultPolicy
			policy.SummaryRows, policy.Summary.Columns = summaryRows, summary.Columns{Time: 1, Measure: 2}
			opened, err := store.Open(store.Config{FS: fs, Directory: directory, Policy: policy, Resources: store.Resources{Memory: memory.NewBudget(size)}})
			require.NoError(t, err)
			defer opened.Close()
			if summaryRows == 0 {
				require.NoError(t, opened.Append(t.Context(), &store.Group{Extent: testExtent, Batches: [][]byte{batch.Encode(records)}}))
			}
			require.NoError(t, opened.Seal(newRange(0, 1)))
			advanceTime(time.Minute)
			summaries, release := opened.AcquireSummaries(t.Context(), []snapshot.BatchRange{newRange(0, 1)})
			defer release()
			return summaries[0] != nil
		}
		require.False(t, buildsSummary(1<<30, 0))
		require.False(t, buildsSummary(1<<20, 1), "the decoded segment alone exceeds the budget")
		require.True(t, buildsSummary(64<<20, 1))
	})
}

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

package store_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
	"github.com/shardstat/shardstat/internal/storage/store"
	"github.com/shardstat/shardstat/internal/storage/store/storetest"
)

// readTimes returns the time of each record in the batches below batchCount.
func (f *fixture) readTimes(batchCount int) (times []int64) {
	lease, err := f.Acquire(f.t.Context(), []snapshot.BatchRange{newRange(0, batchCount)})
	require.NoError(f.t, err)
	defer lease.Release()
	for _, slice := range lease.Slices {
		rows, batchIndexes := segmenttest.ReadRows(slice.Segment, storetest.Columns[:1])
		for row, index := range batchIndexes {
			if slice.StartBatch <= int(index) && int(index) < slice.EndBatch {
				times = append(times, rows[row][0].Key.Int())
			}
		}
	}
	return times
}

func (f *fixture) requireDigestTotals(batchCount int, timeColumn schema.ColumnID, minTime, maxTime int64) {
	f.t.Helper()
	digest, err := f.ComputeRowDigest(f.t.Context(), newRange(0, batchCount), timeColumn)
	require.NoError(f.t, err)
	expected := snapshot.RowDigest{Hash: digest.Hash, RecordCount: uint64(len(listExpectedLabels(0, batchCount))), MinTime: minTime, MaxTime: maxTime}
	require.Equal(f.t, expected, digest, "%d batches, time column %d", batchCount, timeColumn)
}

// The catalog compares these totals with its own, so an error in them either refuses a right copy or accepts a wrong one.
func TestRowDigestHasTheCountAndTimesOfEveryPrefixInEveryKindOfFile(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, random *rand.Rand) {
		const maxBatchCount = 60
		running := openFixture(t, vfstest.NewMemory())
		running.fillExtent(random, maxBatchCount)
		restarted := openFixture(t, running.fs.Clone())
		for _, f := range []*fixture{running, restarted, newSealedFixture(t, random, maxBatchCount), openFixture(t, newLegacyDisk(t))} {
			for batchCount := 1; batchCount <= maxBatchCount; batchCount++ {
				times := f.readTimes(batchCount)
				f.requireDigestTotals(batchCount, storetest.Columns[0].ID, slices.Min(times), slices.Max(times))
			}
		}
	})
}

func TestRowDigestTakesItsTimesOnlyFromTheValuesOfTheTimeColumn(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, _ *rand.Rand) {
		const batchCount, firstColumnTime, laterColumnTime = 2, 100, 200
		table := &schema.Table{Columns: append(slices.Clone(storetest.Columns), schema.Column{ID: 3, Name: "end_ts", Type: value.Timestamp})}
		f, group := openFixture(t, vfstest.NewMemory()), &store.Group{Extent: testExtent}
		for label := range batchCount {
			records := batch.New(table)
			for _, number := range storetest.ListLabels(label) {
				if label == 0 {
					records.Vectors[0].AppendNull()
				} else {
					records.Vectors[0].AppendNumber(firstColumnTime)
				}
				records.Vectors[1].AppendNumber(int64(number))
				records.Vectors[2].AppendNumber(laterColumnTime)
				records.RowCount++
			}
			group.Batches = append(group.Batches, batch.Encode(records))
		}
		require.NoError(t, f.Append(t.Context(), group))
		logged := openFixture(t, f.fs.Clone())
		require.NoError(t, f.Seal(newRange(0, batchCount)))
		advanceTime(time.Minute)
		for _, f := range []*fixture{logged, f} {
			f.requireDigestTotals(1, 1, math.MaxInt64, math.MinInt64)
			f.requireDigestTotals(batchCount, 1, firstColumnTime, firstColumnTime)
			f.requireDigestTotals(batchCount, 3, laterColumnTime, laterColumnTime)
			f.requireDigestTotals(batchCount, 2, math.MaxInt64, math.MinInt64) // Column 2 is a bigint.
		}
	})
}

// Another digest would make a damaged copy look like one of another history.
func TestRowDigestOfADamagedCopyFailsOrIsThatOfTheIntactOne(t *testing.T) {
	failureCount := 0
	runSeeds(t, 30, func(t *testing.T, random *rand.Rand) {
		const batchCount = 100
		intact := openFixture(t, vfstest.NewMemory())
		intact.fillExtent(random, batchCount)
		disk := intact.fs.Clone()
		expected, err := intact.ComputeRowDigest(t.Context(), newRange(0, batchCount), 1)
		require.NoError(t, err)
		disk.DamageFile(random, drawFile(t, random, disk), vfstest.AllDamage[random.IntN(len(vfstest.AllDamage))])
		if actual, err := openFixture(t, disk).ComputeRowDigest(t.Context(), newRange(0, batchCount), 1); err == nil {
			require.Equal(t, expected, actual)
		} else {
			require.Equal(t, errcode.ShardUnavailable, errcode.Get(err))
			failureCount++
		}
	})
	require.Positive(t, failureCount)
}

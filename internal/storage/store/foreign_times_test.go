package store_test

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/recordstats"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
	"github.com/shardstat/shardstat/internal/storage/store"
	"github.com/shardstat/shardstat/internal/storage/store/storetest"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

// allTimes has the times of every fixture, and otherTimes none.
var (
	allTimes   = recordstats.TimeBounds{Column: 1, Max: math.MaxInt64}
	otherTimes = recordstats.TimeBounds{Column: 1, Min: -2, Max: -1}
)

// readTimeBounds returns the exact bounds of the batches below batchCount.
func (f *fixture) readTimeBounds(batchCount int) recordstats.TimeBounds {
	lease, err := f.Acquire(f.t.Context(), []snapshot.BatchRange{newRange(0, batchCount)})
	require.NoError(f.t, err)
	defer lease.Release()
	var times []int64
	for _, slice := range lease.Slices {
		rows, batchIndexes := segmenttest.ReadRows(slice.Segment, storetest.Columns[:1])
		for row, index := range batchIndexes {
			if slice.StartBatch <= int(index) && int(index) < slice.EndBatch {
				times = append(times, rows[row][0].Key.Int())
			}
		}
	}
	return recordstats.TimeBounds{Column: 1, Min: slices.Min(times), Max: slices.Max(times)}
}

// secondLogStart is the first batch of the second log of newLoggedDisk.
const secondLogStart = 20

// newLoggedDisk returns a copy with two logs and no segment. The batches of the second log are a second later.
func newLoggedDisk(t *testing.T, batchCount int) *vfstest.Memory {
	f := openFixture(t, vfstest.NewMemory())
	require.NoError(t, f.appendGroup(0, secondLogStart))
	disk := f.fs.Clone() // The next append commits the first group, which may then be merged.
	advanceTime(time.Second)
	require.NoError(t, f.appendGroup(secondLogStart, batchCount))
	name := path.Join(directory, store.FileSummary{Range: newRange(secondLogStart, secondLogStart)}.FormatName())
	data, err := f.fs.ReadFile(name)
	require.NoError(t, err)
	require.NoError(t, vfs.WriteFile(disk, name, data))
	return disk
}

func TestSourceOfARepairComparesTheTimesOfEveryPrefixInEveryKindOfFile(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, random *rand.Rand) {
		const maxBatchCount = 60
		for _, disk := range []*vfstest.Memory{newSealedFixture(t, random, maxBatchCount).fs, newLoggedDisk(t, maxBatchCount), newLegacyDisk(t)} {
			reference := openFixture(t, disk.Clone())
			for batchCount := 1; batchCount <= maxBatchCount; batchCount++ {
				f, exact := openFixture(t, disk.Clone()), reference.readTimeBounds(batchCount)
				for _, other := range []recordstats.TimeBounds{
					{Column: 1, Min: exact.Min + 1, Max: math.MaxInt64}, {Column: 1, Max: exact.Max - 1},
					{Column: 2, Max: math.MaxInt64}, {Column: 9, Max: math.MaxInt64},
				} {
					require.False(t, f.checkCopies(batchCount, 0, other), "%d batches, %v", batchCount, other)
					require.True(t, f.checkCopies(batchCount, 0, exact), "%d batches", batchCount)
				}
			}
		}
	})
}

func TestBackupComparesTheTimesOfALogOrALegacyFile(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, _ *rand.Rand) {
		for _, disk := range []*vfstest.Memory{newLoggedDisk(t, secondLogStart+1), newLegacyDisk(t)} {
			f := openFixture(t, disk)
			require.NoError(t, f.CheckCopies(t.Context(), newCatalogTotals(3, 0, otherTimes)))
			_, err := f.ExportFiles(t.Context(), newRange(0, 3), nil, nil)
			require.ErrorContains(t, err, "other records")
		}
	})
}

func TestCatalogWithOtherTimesDoesNotShortenOrDeleteACopy(t *testing.T) {
	const batchCount, shortCount = 60, secondLogStart
	shortCatalog := newCatalogTotals(shortCount, 0, otherTimes)
	for name, applyAssignment := range map[string]func(*fixture) error{
		"seal":   func(f *fixture) error { return f.Seal(testExtent, shortCount) },
		"repair": func(f *fixture) error { return f.Repair(f.t.Context(), testExtent, shortCount, nil) },
		"delete": func(f *fixture) error { return f.DeleteUnassignedCopy(f.t.Context(), testExtent, shortCatalog) },
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, 1, func(t *testing.T, random *rand.Rand) {
				for _, disk := range []*vfstest.Memory{newSealedFixture(t, random, batchCount).fs.Clone(), newLoggedDisk(t, batchCount), newLegacyDisk(t)} {
					f := openFixture(t, disk)
					require.NoError(t, f.CheckCopies(t.Context(), shortCatalog))
					_ = applyAssignment(f) // Only its effect matters.
					advanceTime(time.Minute)
					openFixture(t, disk.Clone()).requireBatches(0, batchCount)

					require.True(t, f.checkCopies(batchCount, 0, allTimes))
					advanceTime(time.Minute)
					require.NoError(t, f.Repair(t.Context(), testExtent, batchCount, nil))
					f.requireBatches(0, batchCount)
				}
			})
		})
	}
}

func TestReplacedForeignCopyIsReinstatedForItsCatalog(t *testing.T) {
	runSeeds(t, 5, func(t *testing.T, random *rand.Rand) {
		const batchCount, shortCount = 50, 20
		ctx, f := t.Context(), newSealedFixture(t, random, batchCount)
		advanceTime(time.Hour)
		source := newSealedFixture(t, random, shortCount)
		ownCatalog := newCatalogTotals(batchCount, 0, f.readTimeBounds(batchCount))
		otherCatalog := newCatalogTotals(shortCount, 0, source.readTimeBounds(shortCount))
		register := func(catalog store.ListTotalsFunc) {
			require.NoError(t, f.CheckCopies(ctx, catalog))
			require.NoError(t, f.ReinstateForeignCopies(ctx, catalog))
		}
		register(otherCatalog)
		require.NoError(t, f.Repair(ctx, testExtent, shortCount, []store.Source{source}))
		for _, restarts := range []bool{false, true} {
			if restarts {
				f = openFixture(t, f.fs.Clone())
			}
			register(otherCatalog)
			f.requireBatches(0, shortCount)
			register(newCatalogTotals(shortCount, 0, otherTimes))
			f.requireUnavailable(0, 1)
			register(ownCatalog)
			require.NoError(t, f.Seal(testExtent, batchCount))
			f.requireBatches(0, batchCount)
		}

		register(otherCatalog)
		require.NoError(t, f.DeleteUnassignedCopy(ctx, testExtent, otherCatalog))
		require.Empty(t, f.ListExtents())
		register(ownCatalog)
		f.requireBatches(0, batchCount)

		register(otherCatalog)
		require.NoError(t, f.DeleteUnassignedCopy(ctx, testExtent, newCatalogTotals(0, 0, allTimes)))
		require.Empty(t, f.listFiles())
	})
}

func TestRepeatedRepairFromAForeignSourceAccumulatesNoFiles(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, _ *rand.Rand) {
		f, source := openFixture(t, vfstest.NewMemory()), openFixture(t, newLegacyDisk(t))
		for range 3 {
			require.NoError(t, f.ExpectTotals(t.Context(), newRange(0, legacyBatchCount), newCatalogTotals(legacyBatchCount, 0, otherTimes)))
			require.ErrorContains(t, f.Repair(t.Context(), testExtent, legacyBatchCount, []store.Source{source}), "other records")
			f.requireUnavailable(0, 1)
		}
		require.Empty(t, f.ListQuarantinedExtents())
	})
}

// openSlowLegacyCopy returns a copy that has been checked against times, and of which each read takes 2 s.
func openSlowLegacyCopy(t *testing.T, times recordstats.TimeBounds) *fixture {
	f := openFixture(t, newLegacyDisk(t))
	require.NoError(t, f.CheckCopies(t.Context(), newCatalogTotals(legacyBatchCount, 0, times)))
	f.fs.SetFaultHook(func(operation vfstest.Operation, _ string) error {
		if operation == vfstest.OperationRead {
			time.Sleep(2 * time.Second)
		}
		return nil
	})
	t.Cleanup(func() { f.fs.SetFaultHook(nil) })
	return f
}

func TestSlowComparisonOfTimesDoesNotTimeOutTheSourceOfARepair(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, _ *rand.Rand) {
		source := openSlowLegacyCopy(t, allTimes)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		files, err := source.ListFiles(ctx, &store.FileListRequest{Extent: testExtent})
		require.NoError(t, err)
		require.Len(t, files, 4)
	})
}

func TestSlowForeignCopyFailsABackupAndTheTargetOfARepair(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, _ *rand.Rand) {
		target, source := openFixture(t, vfstest.NewMemory()), openSlowLegacyCopy(t, otherTimes)
		require.NoError(t, target.ExpectTotals(t.Context(), newRange(0, legacyBatchCount), newCatalogTotals(legacyBatchCount, 0, otherTimes)))
		require.ErrorContains(t, target.Repair(t.Context(), testExtent, legacyBatchCount, []store.Source{source}), "other records")
		target.requireUnavailable(0, 1)
		_, err := source.ExportFiles(t.Context(), newRange(0, 3), nil, nil)
		require.ErrorContains(t, err, "other records")
	})
}

func TestSlowForeignCopyIsNoSourceOfARepair(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, _ *rand.Rand) {
		var bugErr error
		if files, _ := openSlowLegacyCopy(t, otherTimes).ListFiles(t.Context(), &store.FileListRequest{Extent: testExtent}); len(files) > 0 {
			bugErr = errors.New("the source lists a foreign copy")
		}
		knownbug.ExpectFailure(t, "lists a foreign copy", bugErr)
	})
}

// registerWithCatalog makes the calls of a worker's registration.
func (f *fixture) registerWithCatalog(catalog store.ListTotalsFunc) {
	require.NoError(f.t, f.CheckCopies(f.t.Context(), catalog))
	require.NoError(f.t, f.ReinstateForeignCopies(f.t.Context(), catalog))
}

// replaceForeignCopy repairs the copy of f from a source with later times, and returns the catalog of that source.
func (f *fixture) replaceForeignCopy(random *rand.Rand) store.ListTotalsFunc {
	const batchCount = 20
	advanceTime(time.Hour)
	source := newSealedFixture(f.t, random, batchCount)
	catalog := newCatalogTotals(batchCount, 0, source.readTimeBounds(batchCount))
	f.registerWithCatalog(catalog)
	require.NoError(f.t, f.Repair(f.t.Context(), testExtent, batchCount, []store.Source{source}))
	return catalog
}

func TestUnassignedForeignCopyStaysQuarantinedAfterARestart(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, random *rand.Rand) {
		const batchCount = 60
		for _, disk := range []*vfstest.Memory{newSealedFixture(t, random, batchCount).fs.Clone(), newLoggedDisk(t, batchCount)} {
			f := openFixture(t, disk)
			otherCatalog := f.replaceForeignCopy(random)
			require.NoError(t, f.DeleteUnassignedCopy(t.Context(), testExtent, otherCatalog))
			expectedNames := f.listFiles()
			require.NotEmpty(t, expectedNames)

			f = openFixture(t, disk.Clone())
			f.registerWithCatalog(otherCatalog)
			require.Equal(t, expectedNames, f.listFiles())
			require.Empty(t, f.ListExtents())
			f.registerWithCatalog(newCatalogTotals(batchCount, 0, allTimes))
			f.requireBatches(0, batchCount)
		}
	})
}

func TestForeignCopyIsReinstatedWholeAfterACrashBetweenItsRenames(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, random *rand.Rand) {
		const batchCount = 60
		f := openFixture(t, newLoggedDisk(t, batchCount))
		otherCatalog := f.replaceForeignCopy(random)
		require.NoError(t, f.DeleteUnassignedCopy(t.Context(), testExtent, otherCatalog))
		ownCatalog := newCatalogTotals(batchCount, 0, allTimes)

		var crashedDisk *vfstest.Memory
		renameCount := 0
		f.fs.SetFaultHook(func(operation vfstest.Operation, _ string) error {
			if operation == vfstest.OperationRename {
				if renameCount++; renameCount == 2 {
					crashedDisk = f.fs.Clone()
				}
			}
			return nil
		})
		f.registerWithCatalog(ownCatalog)
		f.requireBatches(0, batchCount)

		restarted := openFixture(t, crashedDisk)
		restarted.registerWithCatalog(ownCatalog)
		require.NoError(t, restarted.Seal(testExtent, batchCount))
		restarted.requireBatches(0, batchCount)
	})
}

func TestDeletionWithoutAReplyOfTheCatalogRetainsOnlyAForeignCopy(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, _ *rand.Rand) {
		const batchCount = 60
		unavailableCatalog := func(context.Context, []snapshot.BatchRange) ([]recordstats.RangeTotals, error) {
			return nil, context.DeadlineExceeded
		}
		f := openFixture(t, newLoggedDisk(t, batchCount))
		require.NoError(t, f.CheckCopies(t.Context(), newCatalogTotals(batchCount, 0, otherTimes)))
		require.ErrorContains(t, f.DeleteUnassignedCopy(t.Context(), testExtent, unavailableCatalog), "other records")
		openFixture(t, f.fs.Clone()).requireBatches(0, batchCount)

		f = openFixture(t, newLoggedDisk(t, batchCount))
		require.NoError(t, f.CheckCopies(t.Context(), newCatalogTotals(batchCount, 0, allTimes)))
		require.NoError(t, f.DeleteUnassignedCopy(t.Context(), testExtent, unavailableCatalog))
		require.Empty(t, f.listFiles())
	})
}

func TestLaterTimestampColumnDoesNotMakeACopyForeign(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, _ *rand.Rand) {
		const batchCount, firstColumnTime, laterColumnTime = 2, 100, 200
		table := &schema.Table{Columns: append(slices.Clone(storetest.Columns), schema.Column{ID: 3, Name: "end_ts", Type: value.Timestamp})}
		bounds := recordstats.TimeBounds{Column: 1, Min: firstColumnTime, Max: firstColumnTime}
		// The time column is NULL in batch 0.
		for storedCount := 1; storedCount <= batchCount; storedCount++ {
			f, group := openFixture(t, vfstest.NewMemory()), &store.Group{Extent: testExtent}
			for label := range storedCount {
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
			require.True(t, f.checkCopies(batchCount, 0, bounds), "log of %d batches", storedCount)
			require.NoError(t, f.Seal(testExtent, snapshot.Sequence(storedCount)))
			advanceTime(time.Minute)
			require.Equal(t, store.FileSummary{Range: newRange(0, storedCount)}.FormatName(), f.listFiles())
			require.True(t, f.checkCopies(batchCount, 0, bounds), "segment of %d batches", storedCount)
			f.requireBatches(0, storedCount)
			require.Empty(t, f.damaged)
		}
	})
}

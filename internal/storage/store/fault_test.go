package store_test

import (
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/storage/store"
	"github.com/shardstat/shardstat/internal/storage/store/storetest"
)

// failAfter fails every operation after the first operationCount, and reports whether it did.
func failAfter(fs *vfstest.Memory, operationCount int) (hasFailed func() bool) {
	var usedCount atomic.Int64
	fs.SetFaultHook(func(vfstest.Operation, string) error {
		if usedCount.Add(1) > int64(operationCount) {
			return vfstest.ErrCrashed
		}
		return nil
	})
	return func() bool { return usedCount.Load() > int64(operationCount) }
}

// runAtEveryOperation repeats run with a later crash each time, until one ends before its crash.
func runAtEveryOperation(t *testing.T, run func(t *testing.T, operationCount int, random *rand.Rand) (hasCrashed bool)) {
	for operationCount, hasCrashed := 0, true; hasCrashed; operationCount++ {
		clocktest.RunInBubble(t, func(t *testing.T) {
			hasCrashed = run(t, operationCount, rand.New(rand.NewPCG(uint64(operationCount), 1)))
		})
	}
}

func TestPowerLossAtEveryOperationKeepsAcknowledgedBatches(t *testing.T) {
	runAtEveryOperation(t, func(t *testing.T, operationCount int, random *rand.Rand) bool {
		f := openFixture(t, vfstest.NewMemory())
		hasCrashed := failAfter(f.fs, operationCount)
		durableCount := f.fillExtent(rand.New(rand.NewPCG(1, 1)), 70)
		_ = f.Seal(newRange(0, durableCount))
		synctest.Wait()

		// A process crash leaves unsynced files visible to the recovery, which a power loss then interrupts.
		f.Close()
		failAfter(f.fs, 2+random.IntN(12))
		if reopened, err := store.Open(store.Config{FS: f.fs, Directory: directory}); err == nil {
			reopened.Close()
		}
		restarted := openFixture(t, f.fs.Crash(random))
		if durableCount > 0 {
			require.NoError(t, restarted.Seal(newRange(0, durableCount)), "after %d operations", operationCount)
			restarted.requireBatches(0, durableCount)
			synctest.Wait()
			require.NotContains(t, restarted.listFiles(), ".log")
			require.NotContains(t, restarted.listFiles(), vfs.TemporarySuffix)
			restarted.requireBatches(0, durableCount)
		}
		return hasCrashed()
	})
}

func TestCorruptionIsReportedNeverServedAndRepaired(t *testing.T) {
	detectedCount := 0
	runSeeds(t, 100, func(t *testing.T, random *rand.Rand) {
		const batchCount = 70
		source, original := openFixture(t, vfstest.NewMemory()), openFixture(t, vfstest.NewMemory())
		source.fillExtent(random, batchCount)
		original.fillExtent(random, batchCount)
		damagedDisk := original.fs.Clone()
		damagedDisk.Corrupt(random)

		f := openFixture(t, damagedDisk)
		synctest.Wait()
		isReported := len(f.damaged) > 0 || f.Seal(newRange(0, batchCount)) != nil
		for start := range batchCount {
			if labels, err := storetest.ReadLabels(f.Store, newRange(start, start+1)); err == nil {
				require.Equal(t, listExpectedLabels(start, start+1), labels)
			} else {
				require.Equal(t, errcode.ShardUnavailable, errcode.Get(err))
				synctest.Wait()
				require.True(t, isReported || len(f.damaged) > 0, "a start reads only metadata, so the first failed read reports the damage")
				detectedCount++
			}
		}
		require.NoError(t, f.Repair(t.Context(), newRange(0, batchCount), []store.Source{source}))
		require.NoError(t, f.Seal(newRange(0, batchCount)))
		f.requireBatches(0, batchCount)
		openFixture(t, f.fs.Crash(nil)).requireBatches(0, batchCount)
	})
	require.NotZero(t, detectedCount)
}

func TestScrubFindsDamageWithoutAQuery(t *testing.T) {
	runSeeds(t, 20, func(t *testing.T, random *rand.Rand) {
		f := openFixture(t, vfstest.NewMemory())
		f.fillExtent(random, 70)
		advanceTime(2 * storetest.SmallPolicy.ScrubInterval)
		require.Empty(t, f.damaged)
		f.fs.Corrupt(random)
		advanceTime(2 * storetest.SmallPolicy.ScrubInterval)
		require.Len(t, f.damaged, 1)
	})
}

func TestPowerLossDuringRestoreKeepsTheReadableBatches(t *testing.T) {
	runAtEveryOperation(t, func(t *testing.T, operationCount int, random *rand.Rand) bool {
		source, short := openFixture(t, vfstest.NewMemory()), openFixture(t, vfstest.NewMemory())
		source.fillExtent(rand.New(rand.NewPCG(1, 1)), 120)
		short.fillExtent(rand.New(rand.NewPCG(2, 2)), 60)
		require.Error(t, short.Seal(newRange(0, 120)))
		hasCrashed := failAfter(short.fs, operationCount)
		err := short.Repair(t.Context(), newRange(0, 120), []store.Source{source})

		restarted := openFixture(t, short.fs.Crash(random))
		restarted.requireBatches(0, 60)
		if err != nil {
			require.NoError(t, restarted.Repair(t.Context(), newRange(0, 120), []store.Source{source}))
		}
		restarted.requireBatches(0, 120)
		return hasCrashed()
	})
}

func TestDiskFailureRefusesAppendsWhileReadsGoOn(t *testing.T) {
	for name, injectFailure := range map[string]func(*vfstest.Memory){
		"full disk": func(fs *vfstest.Memory) { fs.SetCapacity(fs.GetUsedBytes() + 10) },
		"failed fsync": func(fs *vfstest.Memory) {
			fs.SetFaultHook(func(operation vfstest.Operation, _ string) error {
				if operation == vfstest.OperationSync {
					return syscall.EIO
				}
				return nil
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, 5, func(t *testing.T, random *rand.Rand) {
				f := openFixture(t, vfstest.NewMemory())
				f.fillExtent(random, 30)
				injectFailure(f.fs)
				require.Equal(t, errcode.DiskUnavailable, errcode.Get(f.appendGroup(30, 32)))
				require.Equal(t, time.Now(), f.GetLastDiskFailure())
				require.NoError(t, f.Seal(newRange(0, 30)))
				advanceTime(time.Minute)
				f.requireBatches(0, 30)
				openFixture(t, f.fs.Clone()).requireBatches(0, 30)

				f.fs.SetCapacity(0)
				f.fs.SetFaultHook(nil)
				require.Error(t, f.appendGroup(30, 32))
				advanceTime(time.Minute)
				require.Equal(t, "7-0-30.segment", f.listFiles())
			})
		})
	}
}

func TestReadErrorDuringRecoveryLosesNothing(t *testing.T) {
	runSeeds(t, 20, func(t *testing.T, random *rand.Rand) {
		f := openFixture(t, vfstest.NewMemory())
		batchCount := f.fillExtent(random, 1+random.IntN(70))
		survivor := f.fs.Crash(random)
		survivor.SetFaultHook(func(operation vfstest.Operation, name string) error {
			if operation == vfstest.OperationRead && name != directory {
				return syscall.EIO
			}
			return nil
		})
		restarted := openFixture(t, survivor)
		require.Error(t, restarted.Seal(newRange(0, batchCount)))
		synctest.Wait()
		survivor.SetFaultHook(nil)
		require.NoError(t, restarted.Repair(t.Context(), newRange(0, batchCount), nil))
		restarted.requireBatches(0, batchCount)
	})
}

func TestOpenRefusesALaterFormatVersion(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, random *rand.Rand) {
		f := openFixture(t, vfstest.NewMemory())
		f.fillExtent(random, 5)
		require.NoError(t, f.Seal(newRange(0, 5)))
		synctest.Wait()
		fs, name := f.fs.Clone(), directory+"/7-0-5.segment"
		data, err := fs.ReadFile(name)
		require.NoError(t, err)
		data[8] = 3
		binary.LittleEndian.PutUint32(data[12:], crc32.Checksum(slices.Concat(data[:12], data[16:64]), crc32.MakeTable(crc32.Castagnoli)))
		require.NoError(t, vfs.WriteFile(fs, name, data))
		_, err = store.Open(store.Config{FS: fs, Directory: directory})
		require.ErrorContains(t, err, "unsupported format version 3")
	})
}

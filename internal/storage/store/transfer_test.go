package store_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/crc32c"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/segment/segmentv1"
	"github.com/shardstat/shardstat/internal/storage/store"
	"github.com/shardstat/shardstat/internal/storage/store/storetest"
)

// observedSource counts the bytes that a repair reads from each file, and lets a test change each chunk.
type observedSource struct {
	store.Source
	onChunk func(data []byte) error

	mu        sync.Mutex
	readBytes map[snapshot.Span]int
}

func (s *observedSource) ReadChunk(ctx context.Context, request *store.ChunkRequest) ([]byte, error) {
	data, err := s.Source.ReadChunk(ctx, request)
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil && s.onChunk != nil {
		err = s.onChunk(data)
	}
	if s.readBytes == nil {
		s.readBytes = map[snapshot.Span]int{}
	}
	if err == nil {
		s.readBytes[request.File.Span] += len(data)
	}
	return data, err
}

// newSealedFixture returns a copy whose merges have ended.
func newSealedFixture(t *testing.T, random *rand.Rand, batchCount int) *fixture {
	f := openFixture(t, vfstest.NewMemory())
	f.fillExtent(random, batchCount)
	require.NoError(t, f.Seal(newRange(0, batchCount)))
	synctest.Wait()
	return f
}

func drawFile(t *testing.T, random *rand.Rand, fs *vfstest.Memory) string {
	names, err := fs.List(directory)
	require.NoError(t, err)
	return path.Join(directory, names[random.IntN(len(names))])
}

// newDamagedDisk returns a copy with segments and logs, of which some are damaged, and the batches that are still intact on it.
func newDamagedDisk(t *testing.T, random *rand.Rand, batchCount int) (disk *vfstest.Memory, isIntact []bool) {
	original := openFixture(t, vfstest.NewMemory())
	original.fillExtent(random, batchCount)
	disk = original.fs.Clone()
	var damagedNames []string
	for range 1 + random.IntN(2) {
		if name := drawFile(t, random, disk); disk.DamageFile(random, name, vfstest.AllDamage[random.IntN(len(vfstest.AllDamage))]) {
			damagedNames = append(damagedNames, name)
		}
	}
	remainder := disk.CloneDurable()
	for _, name := range damagedNames {
		if strings.HasSuffix(name, ".segment") {
			_ = remainder.Remove(name) // It may have been drawn twice.
		}
	}
	reader := openFixture(t, remainder)
	for start := range batchCount {
		_, err := storetest.ReadLabels(reader.Store, newRange(start, start+1))
		isIntact = append(isIntact, err == nil)
	}
	return disk, isIntact
}

func TestTwoDamagedCopiesRepairEachOtherIfEveryBatchIsIntactInOne(t *testing.T) {
	const batchCount = 200
	repairedCount, lostCount := 0, 0
	runSeeds(t, 40, func(t *testing.T, random *rand.Rand) {
		firstDisk, isInFirst := newDamagedDisk(t, random, batchCount)
		secondDisk, isInSecond := newDamagedDisk(t, random, batchCount)
		copies, errs := []*fixture{openFixture(t, firstDisk), openFixture(t, secondDisk)}, make([]error, 2)
		var repairs sync.WaitGroup
		for index, f := range copies {
			repairs.Go(func() { errs[index] = f.Repair(t.Context(), newRange(0, batchCount), []store.Source{copies[1-index]}) })
		}
		repairs.Wait()
		isRecoverable := true
		for sequence := range batchCount {
			isRecoverable = isRecoverable && (isInFirst[sequence] || isInSecond[sequence])
		}
		for index, f := range copies {
			restarted := openFixture(t, f.fs.CloneDurable())
			if isRecoverable {
				require.NoError(t, errs[index])
				require.NoError(t, restarted.Repair(t.Context(), newRange(0, batchCount), nil), "every file is intact")
				require.NotContains(t, f.listFiles(), ".partial")
				f.requireBatches(0, batchCount)
				repairedCount++
				continue
			}
			require.Equal(t, errcode.ShardUnavailable, errcode.Get(errs[index]))
			for sequence, wasIntact := range [][]bool{isInFirst, isInSecond}[index] {
				if wasIntact {
					restarted.requireBatches(sequence, sequence+1)
				}
			}
			lostCount++
		}
	})
	require.Greater(t, repairedCount, 20)
	require.Positive(t, lostCount)
}

func TestDamagedCopyFetchesOnlyTheDamagedBatches(t *testing.T) {
	const batchCount = 300
	runSeeds(t, 8, func(t *testing.T, random *rand.Rand) {
		source, f := &observedSource{Source: newSealedFixture(t, random, batchCount)}, newSealedFixture(t, random, batchCount)
		name := drawFile(t, random, f.fs)
		var damaged snapshot.Span
		_, err := fmt.Sscanf(path.Base(name), "7-%d-%d", &damaged.Start, &damaged.End)
		require.NoError(t, err)
		require.True(t, f.fs.DamageFile(random, name, vfstest.DamageBitFlip))
		require.NoError(t, f.Repair(t.Context(), newRange(0, batchCount), []store.Source{source}))
		f.requireBatches(0, batchCount)
		require.NotEmpty(t, source.readBytes)
		// A neighbor is fetched if that is cheaper than cutting a segment where the boundaries differ.
		require.LessOrEqual(t, len(source.readBytes), 3, "fetched %v for %v", source.readBytes, damaged)
	})
}

func TestRepairResumesAfterRestartsOfBothSides(t *testing.T) {
	const batchCount = 300
	runSeeds(t, 4, func(t *testing.T, random *rand.Rand) {
		sourceDisk, disk, chunkCount := newSealedFixture(t, random, batchCount).fs, vfstest.NewMemory(), 0
		source := &observedSource{onChunk: func([]byte) error {
			if chunkCount++; chunkCount > 1 {
				return errors.New("source is down")
			}
			return nil
		}}
		for attemptCount := 1; ; attemptCount++ {
			f := openFixture(t, disk)
			source.Source, chunkCount = openFixture(t, sourceDisk.Clone()), 0
			if f.Repair(t.Context(), newRange(0, batchCount), []store.Source{source}) == nil {
				require.Greater(t, attemptCount, 3)
				f.requireBatches(0, batchCount)
				break
			}
			require.Less(t, attemptCount, 30)
			disk = disk.Crash(random)
		}
		totalBytes := 0
		for _, readBytes := range source.readBytes {
			totalBytes += readBytes
		}
		require.Equal(t, sourceDisk.GetUsedBytes(), totalBytes, "each byte is fetched once")
	})
}

func TestRepairSurvivesBadSourcesAndAMergingSource(t *testing.T) {
	runSeeds(t, 10, func(t *testing.T, random *rand.Rand) {
		source, f := openFixture(t, vfstest.NewMemory()), openFixture(t, vfstest.NewMemory())
		source.fillExtent(random, 70)
		corrupting := &observedSource{Source: source, onChunk: func(data []byte) error {
			data[len(data)-1]++
			return nil
		}}
		require.Error(t, f.Repair(t.Context(), newRange(0, 70), []store.Source{corrupting}))
		f.requireUnavailable(0, 1)
		require.Empty(t, source.damaged)

		merging := &sealingSource{fixture: source, batchCount: 70}
		require.NoError(t, f.Repair(t.Context(), newRange(0, 70), []store.Source{openFixture(t, vfstest.NewMemory()), merging}))
		f.requireBatches(0, 70)
		require.NoError(t, f.Repair(t.Context(), newRange(0, 70), nil), "an intact copy needs no source")
	})
}

// sealingSource merges its files right after it has listed them.
type sealingSource struct {
	*fixture
	batchCount int
}

func (s *sealingSource) ListFiles(ctx context.Context, request *store.FileListRequest) ([]store.FileSummary, error) {
	files, err := s.fixture.ListFiles(ctx, request)
	require.NoError(s.t, s.Seal(newRange(0, s.batchCount)))
	synctest.Wait()
	return files, err
}

func TestSourceLearnsOfTheDamageThatARepairFinds(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, random *rand.Rand) {
		source, f := newSealedFixture(t, random, 120), openFixture(t, vfstest.NewMemory())
		require.True(t, source.fs.DamageFile(random, drawFile(t, random, source.fs), vfstest.AllDamage[random.IntN(2)*3]))
		require.Error(t, f.Repair(t.Context(), newRange(0, 120), []store.Source{source}))
		require.Len(t, source.damaged, 1)

		restarted := openFixture(t, f.fs.Crash(nil))
		require.NoError(t, restarted.Delete(t.Context(), testIdentity))
		require.Empty(t, restarted.listFiles(), "downloads go with the copy")
	})
}

func TestRepairThatDoesNotFitLeavesTheDiskToAppends(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, random *rand.Rand) {
		source, f := newSealedFixture(t, random, 120), openFixture(t, vfstest.NewMemory())
		f.fs.SetCapacity(source.fs.GetUsedBytes() - 1)
		require.ErrorIs(t, f.Repair(t.Context(), newRange(0, 120), []store.Source{source}), store.ErrNoSpace)
		require.Zero(t, f.fs.GetUsedBytes())
		require.Zero(t, f.GetLastDiskFailure())
	})
}

// newUnconvertedDisk returns a disk with two segment files of release 0.1.0.
func newUnconvertedDisk(t *testing.T) (disk *vfstest.Memory, names []string, batchCount int) {
	disk = vfstest.NewMemory()
	for _, sample := range []string{"seed1.segment", "seed2.segment"} {
		body, err := os.ReadFile(path.Join("../segment/segmentv1/testdata", sample))
		require.NoError(t, err)
		file, err := segmentv1.Open(bytes.NewReader(body), int64(len(body)))
		require.NoError(t, err)
		start := batchCount
		batchCount += file.CountBatches()
		header := binary.LittleEndian.AppendUint64([]byte("SSEXTENT\x01\x00\x00\x00\x00\x00\x00\x00"), uint64(testExtent))
		header = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(header, uint32(start)), uint32(batchCount))
		header = slices.Concat(header, make([]byte, 32))
		binary.LittleEndian.PutUint32(header[12:], crc32c.Compute(header[:12], header[16:]))
		names = append(names, fmt.Sprintf("%s/7-%d-%d.segment", directory, start, batchCount))
		require.NoError(t, vfs.WriteFile(disk, names[len(names)-1], header, body))
	}
	return disk, names, batchCount
}

func TestRepairCombinesCopiesWithDamagedFilesOfRelease010(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, random *rand.Rand) {
		sourceDisk, names, batchCount := newUnconvertedDisk(t)
		intact, disk := openFixture(t, sourceDisk.Clone()), sourceDisk.Clone()
		require.True(t, sourceDisk.DamageFile(random, names[0], vfstest.DamageBitFlip))
		require.True(t, disk.DamageFile(random, names[1], vfstest.DamageBitFlip))
		source, f := openFixture(t, sourceDisk), openFixture(t, disk)
		require.NoError(t, f.Repair(t.Context(), newRange(0, batchCount), []store.Source{source}))
		countRecords := func(f *fixture) uint64 {
			lease, err := f.Acquire(t.Context(), []snapshot.BatchRange{newRange(0, batchCount)})
			require.NoError(t, err)
			defer lease.Release()
			return lease.CountRecords()
		}
		require.Equal(t, countRecords(intact), countRecords(f))
	})
}

func TestInventoryFindsADeletedFile(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, random *rand.Rand) {
		f := newSealedFixture(t, random, 120)
		f.CheckInventory(t.Context())
		require.Empty(t, f.damaged)
		require.NoError(t, f.fs.Remove(drawFile(t, random, f.fs)))
		f.CheckInventory(t.Context())
		require.Len(t, f.damaged, 1)
	})
}

func TestVerificationOfRecoveredCopiesOutlastsALackOfDescriptors(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, random *rand.Rand) {
		f := openFixture(t, newSealedFixture(t, random, 120).fs.Clone())
		synctest.Wait()
		require.True(t, f.fs.DamageFile(random, drawFile(t, random, f.fs), vfstest.DamageBitFlip))
		f.fs.SetFaultHook(func(vfstest.Operation, string) error { return syscall.EMFILE })
		time.AfterFunc(3*time.Second, func() { f.fs.SetFaultHook(nil) })
		damageCounts := map[snapshot.ExtentID]int{}
		f.VerifyRecoveredCopies(t.Context(), func(unverifiedEnd snapshot.ExtentID) { damageCounts[unverifiedEnd] = len(f.damaged) })
		require.Equal(t, map[snapshot.ExtentID]int{testExtent + 1: 0, 0: 1}, damageCounts)
	})
}

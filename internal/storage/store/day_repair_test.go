package store_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/store"
)

// drawDayConfig returns any stage of the rewrite, and any of three sets of boundaries.
func drawDayConfig(random *rand.Rand) []func(*store.Config) {
	stages := []func(*store.Config){withoutDayFile, withoutSlimSegments, func(*store.Config) {}, func(*store.Config) {}}
	return []func(*store.Config){stages[random.IntN(len(stages))], withMergeRows([]int{50, 70, 100}[random.IntN(3)])}
}

func TestCopiesWithOtherBoundariesBuildTheSameDictionary(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		var contents [2][]byte
		for index, f := range []dayFixture{newDayFixture(t, withMergeRows(50)), newDayFixture(t, withMergeRows(100))} {
			var err error
			contents[index], err = f.fs.ReadFile(f.listPaths(".dictionary")[0])
			require.NoError(t, err)
		}
		require.Equal(t, contents[0], contents[1])
	})
}

func TestNewCopyFetchesTheDayFileInsteadOfBuildingIt(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		source, f := newDayFixture(t), openDayFixture(t, vfstest.NewMemory())
		require.NoError(t, f.repairFrom(source))
		require.NoError(t, openDayFixture(t, f.fs.CloneDurable()).checkRows())
		require.Zero(t, f.GetStats().DerivedBytes)
		advanceTime(time.Minute)
		f.requireRewritten()
		require.Positive(t, f.GetStats().DerivedBytes)
		require.Equal(t, source.listFiles(), f.listFiles())
		require.Equal(t, f.GetStats().FetchedBytes, f.GetStats().WrittenSegmentBytes)
	})
}

func TestRepairTakesTheSpaceOfDayFiles(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		f, source := newDayFixture(t), openFixture(t, vfstest.NewMemory())
		batches := snapshot.ExtentIdentity{Extent: testExtent + 1}.GetPrefix(1)
		require.NoError(t, source.Append(t.Context(), &store.Group{Extent: batches.Extent, Batches: [][]byte{batch.Encode(newDayBatch(0))}}))
		require.NoError(t, source.Seal(batches))
		advanceTime(time.Minute)
		f.fs.SetCapacity(f.fs.GetUsedBytes() + source.fs.GetUsedBytes()/2)
		require.NoError(t, f.Repair(t.Context(), batches, []store.Source{source}))
		require.False(t, f.hasDayFile())
		require.NoError(t, f.checkRows())
	})
}

func TestRepairCombinesCopiesAtAnyStageOfTheirRewrite(t *testing.T) {
	runSeeds(t, 30, func(t *testing.T, random *rand.Rand) {
		source, damaged := newDayFixture(t, drawDayConfig(random)...), newDayFixture(t, drawDayConfig(random)...)
		damaged.Close()
		for range 1 + random.IntN(3) {
			damaged.damageOrRemove(random, "")
		}
		f := openDayFixture(t, damaged.fs)
		if random.IntN(2) == 0 {
			scrubAllFiles()
		}
		require.NoError(t, f.repairFrom(source))
		require.NoError(t, f.checkRows())
		require.NoError(t, openDayFixture(t, f.fs.CloneDurable()).checkRows())
		scrubAllFiles()
		f.requireRowsAfterSeal()
	})
}

func TestCrashAtEveryOperationOfARepairKeepsTheBatchesThatOnlyThisCopyHas(t *testing.T) {
	for _, sourceConfig := range [][]func(*store.Config){{withoutDayFile, withMergeRows(70)}, {withMergeRows(70)}, {withMergeRows(50)}} {
		var sourceDisk, targetDisk *vfstest.Memory
		clocktest.RunInBubble(t, func(t *testing.T) {
			source, target := newDayFixture(t, sourceConfig...), newDayFixture(t, withMergeRows(50))
			isFirst := func(name string) bool { return strings.Contains(name, "a1-0-") }
			sourcePaths, targetPaths := source.listPaths(".segment"), target.listPaths(".segment")
			require.NoError(t, source.fs.Remove(sourcePaths[slices.IndexFunc(sourcePaths, isFirst)]))
			require.NoError(t, target.fs.Remove(targetPaths[slices.IndexFunc(targetPaths, func(name string) bool { return strings.Contains(name, "-24.") })]))
			sourceDisk, targetDisk = source.fs.Clone(), target.fs.Clone()
		})
		runAtEveryOperation(t, func(t *testing.T, operationCount int, random *rand.Rand) bool {
			source, f := openDayFixture(t, sourceDisk.Clone()), openDayFixture(t, targetDisk.Clone(), withMergeRows(50))
			hasCrashed := failWritesAfter(f.fs, operationCount)
			_ = f.repairFrom(source)
			advanceTime(time.Minute)
			f = openDayFixture(t, interruptProcess(f.fs, random), withMergeRows(50))
			_ = f.repairFrom(source) // It fails if it continues a download that the crash has left with a hole.
			require.NoError(t, f.repairFrom(source), "after %d operations", operationCount)
			f.requireRowsAfterSeal()
			return hasCrashed()
		})
	}
}

func (f dayFixture) flipBitAt(random *rand.Rand, name string, offset int) {
	require.True(f.t, f.fs.DamageFileAt(random, name, vfstest.DamageBitFlip, offset))
}

func TestTwoCopiesWithDamagedDictionariesRepairEachOther(t *testing.T) {
	runSeeds(t, 10, func(t *testing.T, random *rand.Rand) {
		var copies []dayFixture
		for index, rowCount := range []int{50, 100} {
			built := newDayFixture(t, withMergeRows(rowCount))
			name := built.listPaths(".dictionary")[0]
			// One copy loses a page of texts, and the other its trailer.
			built.flipBitAt(random, name, []int{built.fs.GetFileSize(name) / 2, built.fs.GetFileSize(name) - 1}[index])
			copies = append(copies, openDayFixture(t, built.fs.Clone()))
		}
		var repairs sync.WaitGroup
		errs := make([]error, len(copies))
		for index, f := range copies {
			repairs.Go(func() { errs[index] = f.repairFrom(copies[1-index]) })
		}
		repairs.Wait()
		for index, f := range copies {
			require.NoError(t, errs[index])
			f.requireRowsAfterSeal()
		}
	})
}

func TestRepairOfADictionaryFetchesOnlyItsBadPageAndKeepsTheDayFile(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, random *rand.Rand) {
		source, f := &observedSource{Source: newDayFixture(t)}, newDayFixture(t)
		name := f.listPaths(".dictionary")[0]
		f.flipBitAt(random, name, 64) // The first page follows the header.
		scrubAllFiles()
		require.NotEmpty(t, f.damaged)
		require.False(t, f.hasDayFile())
		require.NoError(t, f.repairFrom(source))
		f.requireRowsAfterSeal()
		require.Len(t, source.readBytes, 1)
		require.Less(t, source.readBytes[snapshot.Span{}], f.fs.GetFileSize(name)/2)
	})
}

func TestSlimSegmentTakesItsBadPageFromADamagedOriginal(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, random *rand.Rand) {
		source := newDayFixture(t, withoutDayFile)
		f := openDayFixture(t, source.fs.Clone())
		f.requireRowsAfterSeal()
		sourceName, name := source.listPaths(".segment")[0], f.listPaths(".segment")[0]
		original, err := source.fs.ReadFile(sourceName)
		require.NoError(t, err)
		source.flipBitAt(random, sourceName, strings.Index(string(original), "/videos/"))
		f.flipBitAt(random, name, f.fs.GetFileSize(name)/3)
		require.NoError(t, f.repairFrom(source))
		f.requireRowsAfterSeal()
	})
}

func TestIncrementalBackupHasTheDictionaryOfEverySlimSegment(t *testing.T) {
	runSeeds(t, 12, func(t *testing.T, random *rand.Rand) {
		archive := &memoryArchive{contents: map[store.FileID][]byte{}}
		for range 3 {
			source := newDayFixture(t, drawDayConfig(random)...)
			require.NoError(t, archive.updateFrom(t, source.fixture, dayBatches))
			for _, file := range archive.files {
				require.NotContains(t, file.FormatName(), ".day", "derived data is not backed up")
			}
			restored := openDayFixture(t, vfstest.NewMemory())
			require.NoError(t, restored.repairFrom(archive))
			restored.requireRowsAfterSeal()
			lostIndex := random.IntN(len(archive.files))
			archive.files = slices.Delete(archive.files, lostIndex, lostIndex+1)
		}
	})
}

func TestBackupRefusesADamagedDictionary(t *testing.T) {
	runSeeds(t, 5, func(t *testing.T, random *rand.Rand) {
		source := newDayFixture(t)
		source.damageOrRemove(random, ".dictionary")
		require.Error(t, (&memoryArchive{contents: map[store.FileID][]byte{}}).updateFrom(t, source.fixture, dayBatches))
		require.NotEmpty(t, source.damaged)
	})
}

func TestFileIDOfASegmentKeepsTheEncodingOfEarlierBackups(t *testing.T) {
	id := store.FileID{Extent: 7, Span: snapshot.Span{Start: 1, End: 2}}
	require.Equal(t, []byte{0x83, 7, 1, 2}, wire.Marshal(id))
	for _, id.Dictionary = range []store.DictionaryID{0, 1 << 63} {
		var decoded store.FileID
		require.NoError(t, wire.Unmarshal(wire.Marshal(id), &decoded))
		require.Equal(t, id, decoded)
	}
}

func TestSegmentWithoutATrailerIsNeverReconstructedAsASlimOne(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, random *rand.Rand) {
		original := newDayFixture(t, withoutDayFile)
		source := openDayFixture(t, original.fs.Clone())
		source.requireRowsAfterSeal()
		intact := openDayFixture(t, source.fs.Clone())
		require.NoError(t, source.fs.Remove(source.listPaths(".dictionary")[0]))
		name := original.listPaths(".segment")[0]
		original.flipBitAt(random, name, original.fs.GetFileSize(name)-1)
		f := openDayFixture(t, original.fs.Clone())
		require.Error(t, f.repairFrom(source))
		require.NoError(t, f.repairFrom(intact))
		f.requireRowsAfterSeal()
	})
}

func TestRepairReplacesAValidPageFileThatDoesNotOpenAsASegment(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		source := newDayFixture(t, withoutDayFile)
		disk, name := source.fs.Clone(), source.listPaths(".segment")[0]
		original, err := disk.ReadFile(name)
		require.NoError(t, err)
		const headerBytes = 64
		empty, err := pagefile.Encode(original[:headerBytes], func(*pagefile.Writer) error { return nil })
		require.NoError(t, err)
		require.NoError(t, vfs.WriteFile(disk, name, empty))
		f := openDayFixture(t, disk)
		require.NoError(t, f.repairFrom(source))
		f.requireRowsAfterSeal()
	})
}

package kv

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
)

var damageTrialCount = flag.Int("damage-trials", 150, "number of trials for each kind of damage")

const (
	testKeyCount  = 900
	testPageBytes = 4096
)

type content = map[string]string

func formatKey(index int) string { return fmt.Sprintf("%06d", index) }

func newTestDirectory(fileSystem pebblevfs.FS) Directory {
	return Directory{Path: "/", FS: fileSystem}
}

// drawChanges returns random changes, and the content after them.
func drawChanges(random *rand.Rand, before content, changeCount int) (*Overlay, content) {
	changes, after := new(Overlay), maps.Clone(before)
	for range changeCount {
		if key := formatKey(random.IntN(testKeyCount)); random.IntN(4) == 0 {
			changes.Delete([]byte(key))
			delete(after, key)
		} else {
			after[key] = fmt.Sprintf("%016x", random.Uint64())
			changes.Put([]byte(key), []byte(after[key]))
		}
	}
	return changes, after
}

// readContent opens directory and scans it. It requires that point reads agree with the scan.
func readContent(t *testing.T, directory Directory) (content, error) {
	store, err := directory.Open()
	if err != nil {
		return nil, err
	}
	defer store.Close()
	snapshot, err := store.OpenSnapshot()
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	actual := content{}
	err = CatchReadFailure(func() {
		for key, value := range snapshot.Scan(nil, nil) {
			actual[string(key)] = string(value)
		}
		for index := 0; index < testKeyCount; index += 17 {
			require.Equal(t, actual[formatKey(index)], string(snapshot.Get([]byte(formatKey(index)))))
		}
	})
	if err != nil {
		require.Equal(t, err, store.GetFailure())
		require.Equal(t, err, store.Commit(new(Overlay).ListChanges()))
	}
	return actual, err
}

type files = map[string][]byte

func newFileSystem(t *testing.T, stored files) *pebblevfs.MemFS {
	fileSystem := pebblevfs.NewCrashableMem()
	for name, data := range stored {
		require.NoError(t, fileSystem.MkdirAll(fileSystem.PathDir(name), 0o700))
		file, err := fileSystem.Create(name, pebblevfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(slices.Clone(data))
		require.NoError(t, err)
		require.NoError(t, file.Sync())
		require.NoError(t, file.Close())
	}
	require.NoError(t, newTestDirectory(fileSystem).syncDirectory())
	return fileSystem
}

// writeStore returns the files of a store with several tables of equal size, and its content after each commit.
func writeStore(t *testing.T) (files, []content) {
	fileSystem, random, history := pebblevfs.NewMem(), rand.New(rand.NewPCG(1, 2)), []content{{}}
	store, err := newTestDirectory(fileSystem).Open()
	require.NoError(t, err)
	for _, changeCount := range []int{2000, 2000, 1, 1, 1} {
		changes, after := drawChanges(random, history[len(history)-1], changeCount)
		require.NoError(t, store.Commit(changes.ListChanges()))
		history = append(history, after)
	}
	require.NoError(t, store.Close())
	names, err := fileSystem.List("/state")
	require.NoError(t, err)
	stored := files{}
	for _, name := range names {
		file, err := fileSystem.Open("/state/" + name)
		require.NoError(t, err)
		stored["/state/"+name], err = io.ReadAll(file)
		require.NoError(t, err)
	}
	return stored, history
}

// readVersion1Fixture returns a file that release 0.1.0 wrote in four commits, of which the last changed nothing.
func readVersion1Fixture(t *testing.T) (files, content) {
	compressed, err := os.ReadFile("testdata/version1.db.zst")
	require.NoError(t, err)
	decoder, err := zstd.NewReader(nil)
	require.NoError(t, err)
	defer decoder.Close()
	data, err := decoder.DecodeAll(compressed, nil)
	require.NoError(t, err)
	expected := content{}
	for index := range testKeyCount {
		if index%7 != 0 {
			expected[formatKey(index)] = fmt.Sprint(index)
		}
	}
	expected[formatKey(450)] = strings.Repeat("large", 2000)
	return files{"/state.db": data}, expected
}

// damages modify data at offset. other is the content of another or the same file.
var damages = map[string]func(random *rand.Rand, data []byte, offset int, other []byte) []byte{
	"bit flip": func(random *rand.Rand, data []byte, offset int, _ []byte) []byte {
		data[offset] ^= 1 << random.IntN(8)
		return data
	},
	"bit flip in a page header": func(random *rand.Rand, data []byte, offset int, _ []byte) []byte {
		page := getPage(data, offset)
		page[random.IntN(min(len(page), 96))] ^= 1 << random.IntN(8)
		return data
	},
	"zeroed page": func(_ *rand.Rand, data []byte, offset int, _ []byte) []byte {
		clear(getPage(data, offset))
		return data
	},
	"misplaced page": func(random *rand.Rand, data []byte, offset int, other []byte) []byte {
		copy(getPage(data, offset), getPage(other, random.IntN(len(other))))
		return data
	},
	"truncation": func(_ *rand.Rand, data []byte, offset int, _ []byte) []byte { return data[:offset] },
	"deletion":   func(*rand.Rand, []byte, int, []byte) []byte { return nil },
}

func getPage(data []byte, offset int) []byte {
	start := offset - offset%testPageBytes
	return data[start:min(start+testPageBytes, len(data))]
}

// runDamageTrials calls check with the content of each damaged store that is not found corrupt.
func runDamageTrials(t *testing.T, intact files, check func(t *testing.T, damagedName string, actual content)) {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(intact)), func(name string) bool { return len(intact[name]) == 0 })
	for kind, damage := range damages {
		if kind == "deletion" && len(intact) == 1 {
			continue // That leaves an empty directory.
		}
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			random, corruptCount := rand.New(rand.NewPCG(7, 8)), 0
			for range *damageTrialCount {
				name, damaged := names[random.IntN(len(names))], maps.Clone(intact)
				other := intact[names[random.IntN(len(names))]]
				if damaged[name] = damage(random, slices.Clone(intact[name]), random.IntN(len(intact[name])), other); damaged[name] == nil {
					delete(damaged, name)
				}
				directory := newTestDirectory(newFileSystem(t, damaged))
				actual, err := readContent(t, directory)
				if err == nil {
					check(t, name, actual)
					continue
				}
				require.ErrorIs(t, err, ErrCorrupt)
				corruptCount++
				require.NoError(t, directory.Discard())
				actual, err = readContent(t, directory)
				require.NoError(t, err)
				require.Empty(t, actual)
			}
			require.Greater(t, corruptCount, *damageTrialCount/10)
		})
	}
}

func TestDamagedStoreIsCorruptOrIntact(t *testing.T) {
	intact, history := writeStore(t)
	runDamageTrials(t, intact, func(t *testing.T, damagedName string, actual content) {
		if strings.Contains(damagedName, "MANIFEST") {
			// A manifest that ends early is a rollback, which the caller must handle in any case.
			require.Contains(t, history, actual)
		} else {
			require.Equal(t, history[len(history)-1], actual, damagedName)
		}
	})
}

func TestDamagedVersion1FileIsCorruptOrIntact(t *testing.T) {
	intact, expected := readVersion1Fixture(t)
	runDamageTrials(t, intact, func(t *testing.T, _ string, actual content) { require.Equal(t, expected, actual) })
}

func TestTableWithContentOfAnotherIsCorrupt(t *testing.T) {
	fileSystem := pebblevfs.NewMem()
	store, err := newTestDirectory(fileSystem).Open()
	require.NoError(t, err)
	for _, key := range []string{"a", "b"} {
		changes := new(Overlay)
		changes.Put([]byte(key), []byte("value"))
		require.NoError(t, store.Commit(changes.ListChanges()))
	}
	require.NoError(t, store.Close())
	names, err := fileSystem.List("/state")
	require.NoError(t, err)
	tables := slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".sst") })
	require.Len(t, tables, 2)
	require.NoError(t, pebblevfs.Copy(fileSystem, "/state/"+tables[0], "/state/"+tables[1]))
	_, err = readContent(t, newTestDirectory(fileSystem))
	require.ErrorIs(t, err, ErrCorrupt)
}

// failFrom makes the operations of one kind fail with err, from the one with the given index on.
func failFrom(fileSystem pebblevfs.FS, kind errorfs.OpReadWrite, index int64, err error) (pebblevfs.FS, func() (hasFailed bool)) {
	var operationCount atomic.Int64
	inject := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == kind && operation.Kind != errorfs.OpFileClose && operationCount.Add(1) > index {
			return err
		}
		return nil
	})
	return errorfs.Wrap(fileSystem, inject), func() bool { return operationCount.Load() > index }
}

// Each run imports the version 1 file and commits, until the disk is full. Then the machine loses power, or only restarts.
func TestFullDiskAtAnyWriteKeepsImportAndCommits(t *testing.T) {
	stored, imported := readVersion1Fixture(t)
	for index := int64(0); ; index++ {
		fileSystem, random := newFileSystem(t, stored), rand.New(rand.NewPCG(uint64(index), 0))
		failing, hasFailed := failFrom(fileSystem, errorfs.OpIsWrite, index, syscall.ENOSPC)
		committed, attempted := imported, imported
		store, err := newTestDirectory(failing).Open()
		for commitCount := 0; err == nil && commitCount < 4; commitCount++ {
			var changes *Overlay
			changes, attempted = drawChanges(random, committed, 100)
			if err = store.Commit(changes.ListChanges()); err == nil {
				committed = attempted
			}
		}
		if store != nil {
			require.NoError(t, store.Close())
		}
		if !hasFailed() {
			require.NoError(t, err)
			require.Greater(t, index, int64(50))
			return
		}
		require.NotErrorIs(t, err, ErrCorrupt)
		for _, unsyncedPercent := range []int{0, 100} {
			survivor := fileSystem.CrashClone(pebblevfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: random})
			actual, err := readContent(t, newTestDirectory(survivor))
			require.NoError(t, err, "write %d", index)
			require.True(t, maps.Equal(committed, actual) || maps.Equal(attempted, actual), "write %d", index)
		}
	}
}

func TestReadErrorAtAnyReadLosesNothing(t *testing.T) {
	current, history := writeStore(t)
	version1, imported := readVersion1Fixture(t)
	for _, test := range []struct {
		stored   files
		expected content
	}{{current, history[len(history)-1]}, {version1, imported}} {
		for index, isDone := int64(0), false; !isDone; index++ {
			for _, injected := range []error{syscall.EIO, syscall.EMFILE} {
				fileSystem := newFileSystem(t, test.stored)
				failing, hasFailed := failFrom(fileSystem, errorfs.OpIsRead, index, injected)
				actual, err := readContent(t, newTestDirectory(failing))
				if isDone = !hasFailed(); err != nil {
					require.ErrorIs(t, err, injected, "read %d", index)
					require.NotErrorIs(t, err, ErrCorrupt)
					actual, err = readContent(t, newTestDirectory(fileSystem))
				}
				require.NoError(t, err, "read %d", index)
				require.True(t, maps.Equal(test.expected, actual), "read %d", index)
			}
		}
	}
}

func TestBadBlockOfTableIsUnreadable(t *testing.T) {
	stored, _ := writeStore(t)
	failing := errorfs.Wrap(newFileSystem(t, stored), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && operation.Offset == 0 && strings.HasSuffix(operation.Path, ".sst") {
			return syscall.EIO
		}
		return nil
	}))
	_, err := readContent(t, newTestDirectory(failing))
	require.ErrorIs(t, err, ErrUnreadable)
}

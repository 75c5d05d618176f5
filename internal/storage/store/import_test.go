package store_test

import (
	"errors"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/store"
	"github.com/shardstat/shardstat/internal/storage/store/storetest"
)

func openImportStore(t *testing.T, fs *vfstest.Memory) *store.Store {
	opened, err := store.Open(store.Config{FS: fs, Directory: directory, Policy: store.DefaultPolicy, OnDamage: func(snapshot.ExtentID) {}})
	require.NoError(t, err)
	return opened
}

func TestLeftoversAreDeletedDurablyAndOncePerImport(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		fs := vfstest.NewMemory()
		writeWideExtents(t, fs, 4)
		opened := openImportStore(t, fs)
		isAssigned := func(extent snapshot.ExtentID) bool { return extent == 2 }
		err := opened.RunImport(func() error { return opened.DeleteLeftovers(t.Context(), 4, isAssigned) })
		require.Equal(t, errcode.Conflict, errcode.Get(err))
		require.NoError(t, opened.DeleteLeftovers(t.Context(), 4, isAssigned))
		fs = fs.Crash(rand.New(rand.NewPCG(1, 1)))
		opened.Close()

		opened = openImportStore(t, fs)
		defer opened.Close()
		isNeverAssigned := func(snapshot.ExtentID) bool { return false }
		require.NoError(t, opened.DeleteLeftovers(t.Context(), 4, isNeverAssigned))
		require.Equal(t, []snapshot.ExtentID{2, 4}, opened.ListExtents())
		require.NoError(t, opened.DeleteLeftovers(t.Context(), 5, isNeverAssigned))
		require.Empty(t, opened.ListExtents())
	})
}

func TestRetryMakesTheImportMarkerDurable(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		fs := vfstest.NewMemory()
		opened := openImportStore(t, fs)
		defer opened.Close()
		deleteLeftovers := func() error {
			return opened.DeleteLeftovers(t.Context(), 4, func(snapshot.ExtentID) bool { return true })
		}
		for index, writeMarker := range []func() error{opened.MarkPendingImport, deleteLeftovers} {
			isRenamed := false
			fs.SetFaultHook(func(operation vfstest.Operation, _ string) error {
				if isRenamed = isRenamed || operation == vfstest.OperationRename; isRenamed && operation == vfstest.OperationSync {
					return errors.New("injected sync failure")
				}
				return nil
			})
			require.Error(t, writeMarker())
			fs.SetFaultHook(nil)
			require.NoError(t, writeMarker())
			recovered := openImportStore(t, fs.CloneDurable())
			isPending := recovered.HasPendingImport()
			recovered.Close()
			require.Equal(t, index == 0, isPending)
		}
	})
}

func TestUnverifiedCopiesAreRenamedAndRemainIntact(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		fs := vfstest.NewMemory()
		writeWideExtents(t, fs, 4)
		opened := openImportStore(t, fs)
		require.NoError(t, opened.MarkPendingImport())
		require.NoError(t, opened.MarkImportedCopy(1, 7))
		require.NoError(t, opened.MarkImportedCopy(2, 8))
		require.NoError(t, opened.QuarantineUnverifiedCopies(t.Context(), 4, 8))
		require.Equal(t, []snapshot.ExtentID{2, 4}, opened.ListExtents())
		names, err := fs.List(directory)
		require.NoError(t, err)
		require.NotContains(t, names, "imported.2")
		fs = fs.CloneDurable()
		opened.Close()

		opened = openImportStore(t, fs)
		extents := opened.ListExtents()
		opened.Close()
		require.Equal(t, []snapshot.ExtentID{2, 4}, extents)
		for _, name := range names {
			if originalName, isRenamed := strings.CutPrefix(name, "unverified.4."); isRenamed {
				require.NoError(t, fs.Rename(path.Join(directory, name), path.Join(directory, originalName)))
			}
		}
		opened = openImportStore(t, fs)
		defer opened.Close()
		require.Equal(t, []snapshot.ExtentID{1, 2, 3, 4}, opened.ListExtents())
	})
}

// openPendingImportStore returns a store with a pending import, and one batch in each of the extents 1 and 2.
func openPendingImportStore(t *testing.T, fs *vfstest.Memory) *store.Store {
	opened := openImportStore(t, fs)
	t.Cleanup(opened.Close)
	for _, extent := range []snapshot.ExtentID{1, 2} {
		group := &store.Group{Extent: extent}
		group.Batches = append(group.Batches, batch.Encode(storetest.NewBatch(1, time.Unix(0, 0))))
		require.NoError(t, opened.Append(t.Context(), group))
	}
	require.NoError(t, opened.MarkPendingImport())
	return opened
}

func TestQuarantinedFilesAreDeletedOnlyAfterTheRepairOfTheirExtent(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		fs := vfstest.NewMemory()
		opened, sources := openPendingImportStore(t, fs), []store.Source{openPendingImportStore(t, vfstest.NewMemory())}
		listQuarantinedFiles := func() []string {
			names, err := fs.List(directory)
			require.NoError(t, err)
			return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "unverified.") })
		}
		require.NoError(t, opened.QuarantineUnverifiedCopies(t.Context(), 4, 8))
		require.Error(t, opened.Repair(t.Context(), 1, 1, nil))
		require.ElementsMatch(t, []string{"unverified.4.1-0-0.log", "unverified.4.2-0-0.log"}, listQuarantinedFiles())
		require.NoError(t, opened.Repair(t.Context(), 1, 1, sources))
		require.Equal(t, []string{"unverified.4.2-0-0.log"}, listQuarantinedFiles())

		fs = fs.Clone()
		restarted := openImportStore(t, fs)
		defer restarted.Close()
		require.NoError(t, restarted.Repair(t.Context(), 2, 1, sources))
		require.Empty(t, listQuarantinedFiles())
	})
}

func TestImportMarkerOfAFullDiskIsWrittenBeforeTheNextRepair(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		fs := vfstest.NewMemory()
		opened, sources := openPendingImportStore(t, fs), []store.Source{openPendingImportStore(t, vfstest.NewMemory())}
		require.NoError(t, opened.MarkImportedCopy(1, 8))
		fs.SetFaultHook(func(operation vfstest.Operation, name string) error {
			if operation == vfstest.OperationWrite && path.Base(name) == "import.tmp" {
				return syscall.ENOSPC
			}
			return nil
		})
		require.NoError(t, opened.QuarantineUnverifiedCopies(t.Context(), 4, 8))
		require.ErrorIs(t, opened.Repair(t.Context(), 2, 1, sources), syscall.ENOSPC)
		require.Equal(t, []snapshot.ExtentID{1}, opened.ListExtents())
		require.True(t, opened.HasPendingImport())

		fs.SetFaultHook(nil)
		require.NoError(t, opened.Repair(t.Context(), 2, 1, sources))
		require.False(t, opened.HasPendingImport())
		require.NoError(t, opened.MarkPendingImport())
		require.NoError(t, opened.Repair(t.Context(), 2, 1, sources))
		require.True(t, opened.HasPendingImport(), "the deferred marker must not replace that of a later import")
	})
}

func TestOnlyTheMarkerOfTheLastImportValidatesADirectory(t *testing.T) {
	for name, test := range map[string]struct {
		marker              string
		isRequired, isValid bool
	}{
		"last import":             {marker: "4", isRequired: true, isValid: true},
		"earlier import":          {marker: "3"},
		"pending import":          {marker: "pending"},
		"missing required marker": {isRequired: true},
		"missing optional marker": {isValid: true},
	} {
		t.Run(name, func(t *testing.T) {
			clocktest.RunInBubble(t, func(t *testing.T) {
				fs, expected := vfstest.NewMemory(), []snapshot.ExtentID{4}
				writeWideExtents(t, fs, 4)
				if test.marker != "" {
					require.NoError(t, vfs.WriteFile(fs, path.Join(directory, "import"), []byte(test.marker)))
				}
				if test.isValid {
					expected = []snapshot.ExtentID{1, 2, 3, 4}
				}
				opened := openImportStore(t, fs)
				defer opened.Close()
				require.NoError(t, opened.CheckImportMarker(t.Context(), 4, 8, test.isRequired))
				require.Equal(t, expected, opened.ListExtents())
			})
		})
	}
}

func TestLostImportMarkerIsRewritten(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		fs := vfstest.NewMemory()
		opened := openPendingImportStore(t, fs)
		require.NoError(t, opened.DeleteLeftovers(t.Context(), 4, func(snapshot.ExtentID) bool { return true }))
		for range 2 { // The second process has only read the marker.
			require.NoError(t, fs.Remove(path.Join(directory, "import")))
			opened.CheckInventory(t.Context())
			fs = fs.CloneDurable()
			opened = openImportStore(t, fs)
			t.Cleanup(opened.Close)
			require.NoError(t, opened.CheckImportMarker(t.Context(), 4, 8, true))
			require.Equal(t, []snapshot.ExtentID{1, 2}, opened.ListExtents())
		}
	})
}

func TestLeftoversAreDeletedAfterAStartHasQuarantinedThem(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		opened := openPendingImportStore(t, vfstest.NewMemory())
		require.NoError(t, opened.CheckImportMarker(t.Context(), 4, 8, true))
		require.NoError(t, opened.DeleteLeftovers(t.Context(), 4, func(extent snapshot.ExtentID) bool { return extent == 2 }))
		require.Equal(t, []snapshot.ExtentID{2}, opened.ListQuarantinedExtents())
	})
}

func TestFullDiskKeepsQuarantinedFilesUnlessTheSourceIsIntact(t *testing.T) {
	for _, isSourceDamaged := range []bool{false, true} {
		clocktest.RunInBubble(t, func(t *testing.T) {
			sourceFS := vfstest.NewMemory()
			writeWideExtents(t, sourceFS, 1)
			fs := sourceFS.Clone()
			fs.SetCapacity(fs.GetUsedBytes() * 3 / 2)
			opened, source := openImportStore(t, fs), openImportStore(t, sourceFS)
			defer opened.Close()
			defer source.Close()
			if name := path.Join(directory, "1-0-1.segment"); isSourceDamaged {
				require.True(t, sourceFS.DamageFileAt(rand.New(rand.NewPCG(1, 1)), name, vfstest.DamageBitFlip, sourceFS.GetFileSize(name)/2))
			}
			require.NoError(t, opened.QuarantineUnverifiedCopies(t.Context(), 4, 8))
			err := opened.Repair(t.Context(), 1, 1, []store.Source{source})
			require.Equal(t, isSourceDamaged, err != nil, "error: %v", err)
			require.Equal(t, isSourceDamaged, len(opened.ListQuarantinedExtents()) == 1)
		})
	}
}

func TestBitFlipInAMarkerNeverRaisesTheImportID(t *testing.T) {
	const importID = 1_800_000_000_000_000
	for _, name := range []string{"import", "imported.1"} {
		clocktest.RunInBubble(t, func(t *testing.T) {
			fs := vfstest.NewMemory()
			opened := openPendingImportStore(t, fs)
			require.NoError(t, opened.MarkImportedCopy(1, importID))
			if name == "import" {
				require.NoError(t, opened.DeleteLeftovers(t.Context(), importID, func(snapshot.ExtentID) bool { return true }))
			}
			readImportID := func() uint64 {
				actual, err := opened.ReadImportID()
				require.NoError(t, err)
				return actual
			}
			require.EqualValues(t, importID, readImportID())
			intact, err := fs.ReadFile(path.Join(directory, name))
			require.NoError(t, err)
			for bitIndex := range 8 * len(intact) {
				corrupt := slices.Clone(intact)
				corrupt[bitIndex/8] ^= 1 << (bitIndex % 8)
				require.NoError(t, vfs.WriteFile(fs, path.Join(directory, name), corrupt))
				require.LessOrEqual(t, readImportID(), uint64(importID), "%s has %q", name, corrupt)
			}
		})
	}
}

func TestMatchingImportMarkerWithoutAValidChecksumIsAcceptedAndRewritten(t *testing.T) {
	for _, stored := range []string{"4", "4 00000000"} {
		clocktest.RunInBubble(t, func(t *testing.T) {
			fs := vfstest.NewMemory()
			opened := openPendingImportStore(t, fs)
			require.NoError(t, vfs.WriteFile(fs, path.Join(directory, "import"), []byte(stored)))
			require.NoError(t, opened.CheckImportMarker(t.Context(), 4, 8, true))
			require.Equal(t, []snapshot.ExtentID{1, 2}, opened.ListExtents())
			require.NoError(t, opened.Repair(t.Context(), 1, 1, nil))
			importID, err := opened.ReadImportID()
			require.NoError(t, err)
			require.EqualValues(t, 4, importID)
		})
	}
}

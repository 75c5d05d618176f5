package store_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/store"
	"github.com/shardstat/shardstat/internal/storage/store/storetest"
)

// touchFile sets a modification time that differs from the kernel's, whose clock may not have ticked since the last write.
func touchFile(name string) error { return os.Chtimes(name, time.Now(), time.Now()) }

// openStoreWithSegmentFile returns a store on the real file system, and the file of its one batch. It must run in a bubble.
func openStoreWithSegmentFile(t *testing.T) (opened *store.Store, name string) {
	root := t.TempDir()
	opened, err := store.Open(store.Config{FS: vfs.OS, Directory: root, Policy: storetest.SmallPolicy})
	require.NoError(t, err)
	require.NoError(t, opened.Append(t.Context(), &store.Group{
		Extent:  testExtent,
		Batches: [][]byte{batch.Encode(storetest.NewBatch(0, time.Now()))},
	}))
	_, err = storetest.ReadLabels(opened, newRange(0, 1))
	require.NoError(t, err)
	require.NoError(t, opened.Seal(testExtent, 1))
	time.Sleep(storetest.SmallPolicy.ScrubInterval / 4) // The idle extent becomes a segment file.
	files, err := filepath.Glob(filepath.Join(root, "*.segment"))
	require.NoError(t, err)
	require.Len(t, files, 1)
	return opened, files[0]
}

func TestSegmentThatIsOpenForWritingAtRecoveryIsNotServed(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		opened, name := openStoreWithSegmentFile(t)
		opened.Close()
		writer, err := os.OpenFile(name, os.O_WRONLY, 0)
		require.NoError(t, err)
		defer writer.Close()
		if !supportsLeases(t, name) {
			t.Skip("the file system has no leases")
		}
		opened, err = store.Open(store.Config{FS: vfs.OS, Directory: filepath.Dir(name), Policy: storetest.SmallPolicy})
		require.NoError(t, err)
		defer opened.Close()
		_, err = storetest.ReadLabels(opened, newRange(0, 1))
		require.Equal(t, errcode.ShardUnavailable, errcode.Get(err))

		require.NoError(t, opened.Restore(t.Context(), testExtent, 1, nil))
		require.NoError(t, writer.Truncate(0))
		labels, err := storetest.ReadLabels(opened, newRange(0, 1))
		require.NoError(t, err)
		require.Equal(t, storetest.ListLabels(0), labels)
	})
}

// writerFS reports a writer for every file that it maps while hasWriter is set.
type writerFS struct {
	vfs.FS
	hasWriter *atomic.Bool
}

func (fs writerFS) Map(name string) (vfs.Mapping, error) {
	mapping, err := fs.FS.Map(name)
	mapping.HasWriter = fs.hasWriter.Load
	return mapping, err
}

func TestNewSegmentThatIsOpenForWritingIsNotServed(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		source, _ := openStoreWithSegmentFile(t)
		defer source.Close()
		var hasWriter atomic.Bool
		target, err := store.Open(store.Config{FS: writerFS{vfs.OS, &hasWriter}, Directory: t.TempDir(), Policy: storetest.SmallPolicy})
		require.NoError(t, err)
		defer target.Close()
		for _, isOpen := range []bool{true, false} {
			hasWriter.Store(isOpen)
			restoreErr := target.Restore(t.Context(), testExtent, 1, []store.Source{source.ReadChunk})
			_, readErr := storetest.ReadLabels(target, newRange(0, 1))
			require.Equal(t, []bool{isOpen, isOpen}, []bool{restoreErr != nil, readErr != nil})
		}
	})
}

// supportsLeases asks the kernel itself, about a file that is open for writing.
func supportsLeases(t *testing.T, name string) bool {
	const linuxSetLease = 1024
	file, err := os.Open(name)
	require.NoError(t, err)
	defer file.Close()
	_, err = unix.FcntlInt(file.Fd(), linuxSetLease, unix.F_RDLCK)
	return runtime.GOOS == "linux" && errors.Is(err, unix.EAGAIN)
}

func TestWriteToMappedSegmentIsDetected(t *testing.T) {
	flipBit := func(name string) error {
		data, err := os.ReadFile(name)
		if err != nil {
			return err
		}
		data[len(data)/2] ^= 1
		return os.WriteFile(name, data, 0)
	}
	replaceAfterFlip := func(name string) error {
		data, err := os.ReadFile(name)
		return errors.Join(err, flipBit(name), touchFile(name), os.WriteFile(name+".new", data, 0o600), os.Rename(name+".new", name))
	}
	for name, test := range map[string]struct {
		modify       func(name string) error
		isFileIntact bool
	}{
		"overwritten": {flipBit, false},
		"truncated":   {func(name string) error { return os.Truncate(name, 0) }, false},
		"restored":    {func(name string) error { return errors.Join(flipBit(name), flipBit(name)) }, true},
		// This is also how a write looks whose bytes have yet to arrive.
		"touched": {touchFile, true},
		// A repair that fails after its last file leaves this state.
		"replaced": {replaceAfterFlip, true},
	} {
		t.Run(name, func(t *testing.T) {
			clocktest.RunInBubble(t, func(t *testing.T) {
				opened, name := openStoreWithSegmentFile(t)
				defer opened.Close()
				lease, err := opened.Acquire(t.Context(), []snapshot.BatchRange{newRange(0, 1)})
				require.NoError(t, err)
				defer lease.Release()
				require.NoError(t, lease.Validate())

				require.NoError(t, test.modify(name))
				require.NoError(t, touchFile(name))
				require.Equal(t, errcode.ShardUnavailable, errcode.Get(lease.Validate()), "a query that ran during the write")
				_, err = storetest.ReadLabels(opened, newRange(0, 1))
				require.Equal(t, errcode.ShardUnavailable, errcode.Get(err))

				// A slow writer keeps its descriptor while the store restores the copy without a source.
				writer, err := os.OpenFile(name, os.O_WRONLY, 0)
				require.NoError(t, err)
				defer writer.Close()
				require.Equal(t, test.isFileIntact, opened.Restore(t.Context(), testExtent, 1, nil) == nil)
				require.NoError(t, writer.Truncate(0))
				labels, err := storetest.ReadLabels(opened, newRange(0, 1))
				if test.isFileIntact {
					require.NoError(t, err)
					require.Equal(t, storetest.ListLabels(0), labels)
				} else {
					require.Equal(t, errcode.ShardUnavailable, errcode.Get(err))
				}
			})
		})
	}
}

// stampHookFS calls onStamp after each GetStamp of a mapped file.
type stampHookFS struct {
	vfs.FS
	onStamp func(name string)
}

func (fs stampHookFS) Map(name string) (vfs.Mapping, error) {
	mapping, err := fs.FS.Map(name)
	getStamp := mapping.GetStamp
	mapping.GetStamp = func() vfs.Stamp {
		defer fs.onStamp(name)
		return getStamp()
	}
	return mapping, err
}

// replaceNumber overwrites each little-endian oldNumber in a file with newNumber, in place.
func replaceNumber(name string, oldNumber, newNumber uint32) error {
	data, err := os.ReadFile(name)
	if err != nil {
		return err
	}
	data = bytes.ReplaceAll(data, binary.LittleEndian.AppendUint32(nil, oldNumber), binary.LittleEndian.AppendUint32(nil, newNumber))
	modificationTime := time.Now().Add(time.Hour) // The kernel's clock may not have ticked.
	return errors.Join(os.WriteFile(name, data, 0), os.Chtimes(name, modificationTime, modificationTime))
}

// TestWriteDuringMergeIsDetected overwrites a merge's input after each check of its stamp in turn.
func TestWriteDuringMergeIsDetected(t *testing.T) {
	const label = 0x12345678
	for writeIndex, isWritten := int32(1), true; isWritten; writeIndex++ {
		clocktest.RunInBubble(t, func(t *testing.T) {
			var remainingStampCount atomic.Int32
			fs := stampHookFS{FS: vfs.OS, onStamp: func(name string) {
				if strings.HasSuffix(name, "-0-1.segment") && remainingStampCount.Add(-1) == 0 {
					assert.NoError(t, replaceNumber(name, label, label+1))
				}
			}}
			opened, err := store.Open(store.Config{FS: fs, Directory: t.TempDir(), Policy: storetest.SmallPolicy})
			require.NoError(t, err)
			defer opened.Close()
			persistBatch := func(sequence snapshot.Sequence) {
				encoded := batch.Encode(storetest.NewBatch(label, time.Now()))
				require.NoError(t, opened.Append(t.Context(), &store.Group{Extent: testExtent, Start: sequence, Batches: [][]byte{encoded}}))
				opened.Commit(testExtent, sequence+1)
				time.Sleep(storetest.SmallPolicy.ScrubInterval / 8)
			}
			persistBatch(0)
			remainingStampCount.Store(writeIndex)
			persistBatch(1)
			isWritten = remainingStampCount.Swap(0) <= 0
			require.True(t, isWritten || writeIndex > 1, "no merge read the first segment file")

			if labels, err := storetest.ReadLabels(opened, newRange(0, 2)); isWritten && err != nil {
				require.Equal(t, errcode.ShardUnavailable, errcode.Get(err))
			} else {
				require.NoError(t, err)
				require.Equal(t, storetest.ListLabels(label, label), labels, "write after stamp %d", writeIndex)
			}
		})
	}
}

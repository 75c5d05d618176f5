package store_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// readableHeaderFS runs its fault hook only for the reads that include the byte at getHungOffset, and for none that ends within the header.
type readableHeaderFS struct {
	vfs.FS
	// getHungOffset is nil if the hook runs for all bytes after the header.
	getHungOffset func(fileSize int64) int64
	hook          atomic.Pointer[vfstest.FaultHook]
}

func (f *readableHeaderFS) SetFaultHook(hook vfstest.FaultHook) { f.hook.Store(&hook) }

func (f *readableHeaderFS) Open(name string) (vfs.Reader, error) {
	reader, err := f.FS.Open(name)
	if err != nil {
		return nil, err
	}
	return &readableHeaderReader{Reader: reader, fs: f, name: name}, nil
}

type readableHeaderReader struct {
	vfs.Reader
	fs   *readableHeaderFS
	name string
}

func (r *readableHeaderReader) ReadAt(buffer []byte, offset int64) (int, error) {
	const headerBytes = 64
	end := offset + int64(len(buffer))
	isHung := end > headerBytes
	if r.fs.getHungOffset != nil {
		hungOffset := r.fs.getHungOffset(r.GetSize())
		isHung = isHung && offset <= hungOffset && hungOffset < end
	}
	if hook := r.fs.hook.Load(); hook != nil && isHung {
		if err := (*hook)(vfstest.OperationRead, r.name); err != nil {
			return 0, err
		}
	}
	return r.Reader.ReadAt(buffer, offset)
}

func TestHungCopiesWithReadableHeadersAreFoundTogether(t *testing.T) {
	for name, getHungOffset := range map[string]func(int64) int64{
		"all other bytes": nil,
		"middle byte":     func(fileSize int64) int64 { return fileSize / 2 },
		"last byte":       func(fileSize int64) int64 { return fileSize - 1 },
	} {
		t.Run(name, func(t *testing.T) {
			clocktest.RunInBubble(t, func(t *testing.T) {
				hungExtents := []snapshot.ExtentID{1, 2, 3, 4, 5, 6, 7, 8}
				damaged, _ := verifyHungCopy(t, &readableHeaderFS{FS: vfstest.NewMemory(), getHungOffset: getHungOffset}, hungExtents)
				require.ElementsMatch(t, hungExtents, damaged)
			})
		})
	}
}

func TestHungCopiesBetweenReadableOnesAreFoundTogether(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		hungExtents := []snapshot.ExtentID{2, 4, 6, 8}
		damaged, blockedCount := verifyHungCopy(t, vfstest.NewMemory(), hungExtents)
		require.ElementsMatch(t, hungExtents, damaged)
		require.Equal(t, len(hungExtents), blockedCount)
	})
}

package store_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

// readableHeaderFS runs its fault hook only for reads that end after the header of a file.
type readableHeaderFS struct {
	vfs.FS
	hook atomic.Pointer[vfstest.FaultHook]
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
	if hook := r.fs.hook.Load(); hook != nil && offset+int64(len(buffer)) > headerBytes {
		if err := (*hook)(vfstest.OperationRead, r.name); err != nil {
			return 0, err
		}
	}
	return r.Reader.ReadAt(buffer, offset)
}

// checkHungCopiesAreFound returns an error unless verifyHungCopy reports all of hungExtents as damaged.
func checkHungCopiesAreFound(t *testing.T, disk hookedFS, hungExtents []snapshot.ExtentID) error {
	damaged, _ := verifyHungCopy(t, disk, hungExtents)
	require.Subset(t, hungExtents, damaged)
	if len(damaged) != len(hungExtents) {
		return fmt.Errorf("%d of %d hung copies are reported as damaged", len(damaged), len(hungExtents))
	}
	return nil
}

func TestHungCopiesWithReadableHeadersAreFoundTogether(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		disk := &readableHeaderFS{FS: vfstest.NewMemory()}
		knownbug.ExpectFailure(t, "1 of 8 hung copies", checkHungCopiesAreFound(t, disk, []snapshot.ExtentID{1, 2, 3, 4, 5, 6, 7, 8}))
	})
}

func TestHungCopiesBetweenReadableOnesAreFoundTogether(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		knownbug.ExpectFailure(t, "3 of 4 hung copies", checkHungCopiesAreFound(t, vfstest.NewMemory(), []snapshot.ExtentID{2, 4, 6, 8}))
	})
}

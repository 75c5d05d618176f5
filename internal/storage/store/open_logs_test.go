package store_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/store"
	"github.com/shardstat/shardstat/internal/storage/store/storetest"
)

// logCountingFS counts the logs that were created and not closed since.
type logCountingFS struct {
	vfs.FS
	openLogCount atomic.Int64
}

type countedLog struct {
	vfs.File
	fs *logCountingFS
}

func (c *logCountingFS) Create(name string) (vfs.File, error) {
	file, err := c.FS.Create(name)
	if err != nil || !strings.Contains(name, ".log") {
		return file, err
	}
	c.openLogCount.Add(1)
	return countedLog{File: file, fs: c}, nil
}

func (l countedLog) Close() error {
	l.fs.openLogCount.Add(-1)
	return l.File.Close()
}

func TestStoreKeepsAtMostMaxOpenLogsOpen(t *testing.T) {
	const maxOpenLogs = 128
	clocktest.RunInBubble(t, func(t *testing.T) {
		fs := &logCountingFS{FS: vfstest.NewMemory()}
		opened, err := store.Open(store.Config{FS: fs, Directory: directory, Policy: storetest.SmallPolicy})
		require.NoError(t, err)
		defer opened.Close()
		encoded := batch.Encode(storetest.NewBatch(0, time.Now()))
		for extent := range snapshot.ExtentID(2 * maxOpenLogs) {
			require.NoError(t, opened.Append(t.Context(), &store.Group{Extent: extent + 1, Batches: [][]byte{encoded}}))
		}
		require.EqualValues(t, maxOpenLogs, fs.openLogCount.Load())
	})
}

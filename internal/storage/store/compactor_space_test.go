package store

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

// spaceHookFS calls onGetSpace before each GetSpace.
type spaceHookFS struct {
	vfs.FS
	onGetSpace func()
}

func (f spaceHookFS) GetSpace(directory string) (vfs.Space, error) {
	f.onGetSpace()
	return f.FS.GetSpace(directory)
}

// The heartbeat and the disk monitor need replica.mu. The test cannot wait for them
// during a hung call, because a goroutine that waits for a mutex stops the virtual clock.
func TestHungStatfsDoesNotBlockTheHeartbeat(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		var observed atomic.Pointer[replica]
		var wasLocked, wasUnlocked atomic.Bool
		s, err := Open(Config{Directory: "data", FS: spaceHookFS{vfstest.NewMemory(), func() {
			if r := observed.Load(); r == nil {
				return
			} else if r.mu.TryLock() {
				r.mu.Unlock()
				wasUnlocked.Store(true)
			} else {
				wasLocked.Store(true)
			}
		}}})
		require.NoError(t, err)
		defer s.Close()
		rows := batch.New(&schema.Table{Columns: []schema.Column{{ID: 1, Name: "ts", Type: value.Timestamp}}})
		rows.Vectors[0].AppendNumber(0)
		rows.RowCount++
		require.NoError(t, s.Append(t.Context(), &Group{Extent: 1, Batches: [][]byte{batch.Encode(rows)}}))
		s.Commit(1, 1)
		synctest.Wait()
		observed.Store(s.listReplicas()[0])
		time.Sleep(10 * time.Minute) // The idle copy is merged into a file.
		require.False(t, wasLocked.Load(), "the compactor calls GetSpace under the mutex of a replica")
		require.True(t, wasUnlocked.Load(), "the compactor has not called GetSpace")
	})
}

package kv

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/cockroachdb/pebble/v2/vfs/vfstest"
	"github.com/stretchr/testify/require"
)

// Pebble closes its manifest only in Close, which is also what waits for its compactions.
func TestOpenThatFailsAfterItsFirstWriteClosesTheDatabase(t *testing.T) {
	stored, history := writeStore(t)
	for _, injected := range []error{syscall.EMFILE, syscall.EIO} {
		fileSystem := newFileSystem(t, stored)
		tracked, dumpOpenFiles := vfstest.WithOpenFileTracking(fileSystem)
		var hasWritten atomic.Bool
		_, err := newTestDirectory(errorfs.Wrap(tracked, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate {
				hasWritten.Store(true)
			} else if operation.Kind.ReadOrWrite() == errorfs.OpIsRead && hasWritten.Load() {
				return injected
			}
			return nil
		}))).Open()
		require.ErrorIs(t, err, injected)
		var openFiles strings.Builder
		dumpOpenFiles(&openFiles)
		require.Empty(t, openFiles.String())

		actual, err := readContent(t, newTestDirectory(fileSystem))
		require.NoError(t, err)
		require.Equal(t, history[len(history)-1], actual)
	}
}

package loader

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestCanceledLoaderDoesNotWaitForTheWriterOfANamedPipe(t *testing.T) {
	for _, timeout := range []time.Duration{0, 20 * time.Millisecond} {
		path := filepath.Join(t.TempDir(), "access.pipe")
		require.NoError(t, unix.Mkfifo(path, 0o600))
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		_, err := openInput(ctx, path)
		cancel()
		require.ErrorIs(t, err, context.DeadlineExceeded)
		writer, err := os.OpenFile(path, os.O_RDWR, 0) // It ends the abandoned open.
		require.NoError(t, err)
		require.NoError(t, writer.Close())
	}
}

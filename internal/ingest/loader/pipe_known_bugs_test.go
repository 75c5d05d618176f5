package loader

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func TestCanceledLoaderDoesNotWaitForTheWriterOfANamedPipe(t *testing.T) {
	path := filepath.Join(t.TempDir(), "access.pipe")
	require.NoError(t, unix.Mkfifo(path, 0o600))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	returned := make(chan struct{})
	go func() {
		defer close(returned)
		if opened, err := openInput(ctx, path); err == nil {
			<-opened.copyDone
			opened.close()
		}
	}()
	var err error
	for hasReturned := false; !hasReturned; {
		select {
		case <-returned:
			hasReturned = true
		case <-time.After(10 * time.Millisecond):
			// This call succeeds only while the pipe has a reader, and unblocks that reader.
			if writer, openErr := os.OpenFile(path, os.O_WRONLY|unix.O_NONBLOCK, 0); openErr == nil {
				require.NoError(t, writer.Close())
				err = errors.New("openInput waits for a writer after its context has ended")
			}
		}
	}
	knownbug.ExpectFailure(t, "waits for a writer", err)
}

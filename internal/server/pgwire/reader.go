package pgwire

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"time"

	"github.com/shardstat/shardstat/internal/rpc/link"
)

// A session reads at most readAheadChunks reads of up to chunkBytes ahead of its statements.
const (
	readAheadChunks = 16
	chunkBytes      = 4 << 10
)

// disconnectCheckInterval applies while unread messages hide the end of the stream.
const disconnectCheckInterval = 500 * time.Millisecond

// clientReader reads a connection, directly at first and through readAhead once chunks is set.
type clientReader struct {
	connection io.Reader
	chunks     chan []byte
	current    []byte
	// err is valid once chunks is closed.
	err error
}

func (r *clientReader) Read(buffer []byte) (int, error) {
	if r.chunks == nil {
		return r.connection.Read(buffer)
	}
	for len(r.current) == 0 {
		var isOpen bool
		if r.current, isOpen = <-r.chunks; !isOpen {
			return 0, r.err
		}
	}
	length := copy(buffer, r.current)
	r.current = r.current[length:]
	return length, nil
}

// readAhead fills chunks until the connection fails or ctx ends, and so notices a
// disconnect while a statement runs. A read deadline, which Shutdown sets, is no disconnect.
func (r *clientReader) readAhead(ctx context.Context, onDisconnect func()) {
	defer close(r.chunks)
	buffer := make([]byte, chunkBytes)
	for r.err == nil {
		var length int
		length, r.err = r.connection.Read(buffer)
		r.err = cmp.Or(r.sendChunk(ctx, bytes.Clone(buffer[:length]), onDisconnect), r.err)
	}
	if !errors.Is(r.err, os.ErrDeadlineExceeded) {
		onDisconnect()
	}
}

func (r *clientReader) sendChunk(ctx context.Context, chunk []byte, onDisconnect func()) error {
	for {
		select {
		case r.chunks <- chunk:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(disconnectCheckInterval):
			if link.CheckClient(ctx) != nil {
				onDisconnect()
			}
		}
	}
}

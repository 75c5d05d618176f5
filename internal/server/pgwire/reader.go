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

// idleInTransactionTimeout is the SQLSTATE of errUnfetchedPortal.
const idleInTransactionTimeout = "25P03"

var errUnfetchedPortal = newStateError(idleInTransactionTimeout, "the client has fetched no row of an open portal for %s", writeTimeout)

// clientReader reads a connection, directly at first and through readAhead once chunks is set.
type clientReader struct {
	connection io.Reader
	chunks     chan []byte
	current    []byte
	// fetchDeadline, unless it is zero, is when Read fails with errUnfetchedPortal.
	fetchDeadline time.Time
	// err is valid once chunks is closed.
	err error
}

func (r *clientReader) Read(buffer []byte) (int, error) {
	if r.chunks == nil {
		return r.connection.Read(buffer)
	}
	var expiry <-chan time.Time
	if !r.fetchDeadline.IsZero() {
		if !time.Now().Before(r.fetchDeadline) {
			return 0, errUnfetchedPortal
		}
		expiry = time.After(time.Until(r.fetchDeadline))
	}
	for len(r.current) == 0 {
		select {
		case chunk, isOpen := <-r.chunks:
			if !isOpen {
				return 0, r.err
			}
			r.current = chunk
		case <-expiry:
			return 0, errUnfetchedPortal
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

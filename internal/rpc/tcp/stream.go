package tcp

import (
	"bufio"
	"crypto/tls"
	"net"
	"time"

	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/link"
)

const (
	// readBufferBytes lets one read take a typical frame. Larger payloads bypass the buffer.
	readBufferBytes = 2048
	// A TLS 1.3 record carries up to tlsRecordBytes, and adds a header, a content type and a tag.
	tlsRecordBytes         = 16 << 10
	tlsRecordOverheadBytes = 5 + 1 + 16
)

// keepAlive finds dead peers of idle connections. It is slow because a large
// cluster has 10^5 connections; a connection in use fails after unresponsiveTimeout.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 2 * time.Minute, Interval: 5 * time.Second, Count: 3}

// stream is an established connection.
type stream struct {
	socket *link.Conn
	// secured is the TLS session on socket, or nil.
	secured *tls.Conn
	// connection is the outermost of the two.
	connection net.Conn
	reader     *bufio.Reader
}

// newStream wraps connection. startTLS is tls.Client or tls.Server; it is not called if tlsConfig is nil.
func (t *Transport) newStream(
	connection net.Conn, lane rpc.Lane, startTLS func(net.Conn, *tls.Config) *tls.Conn, tlsConfig *tls.Config,
) *stream {
	setUserTimeout(connection, unresponsiveTimeout)
	s := &stream{socket: t.config.Link.Wrap(connection, getLinkClass(lane))}
	s.connection = s.socket
	if tlsConfig != nil {
		s.secured = startTLS(s.socket, tlsConfig)
		s.connection = s.secured
	}
	s.reader = bufio.NewReaderSize(s.connection, readBufferBytes)
	return s
}

func getLinkClass(lane rpc.Lane) link.Class {
	if lane == rpc.Bulk {
		return link.Bulk
	}
	return link.Interactive
}

// tryWrite writes what can be written without waiting. TLS cannot resume a partial write, so it writes nothing.
func (s *stream) tryWrite(data []byte) int {
	if s.secured != nil {
		return 0
	}
	return s.socket.TryWrite(data)
}

// countWireBytes returns the TCP payload bytes of a frame with payloadBytes.
func (s *stream) countWireBytes(payloadBytes int) uint64 {
	return countWireBytes(payloadBytes, s.secured != nil)
}

// CountWireBytes serves rpc.CountWireBytes.
func (t *Transport) CountWireBytes(payloadBytes int) uint64 {
	return countWireBytes(payloadBytes, t.config.TLS != nil)
}

func countWireBytes(payloadBytes int, hasTLS bool) uint64 {
	byteCount := uint64(headerBytes + payloadBytes)
	if hasTLS {
		byteCount += (byteCount + tlsRecordBytes - 1) / tlsRecordBytes * tlsRecordOverheadBytes
	}
	return byteCount
}

// close interrupts reads and writes. It skips TLS's closing alert, which can block.
func (s *stream) close() { s.socket.Close() }

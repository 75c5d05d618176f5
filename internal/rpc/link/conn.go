package link

import (
	"errors"
	"net"
	"sync/atomic"
)

// Conn is a connection whose bytes pass through a Link. One goroutine may read while another writes.
type Conn struct {
	net.Conn
	link  *Link
	class Class
	// socket is nil if the connection or the platform has no nonblocking system calls.
	socket        *socket
	receivedBytes atomic.Uint64
}

// Wrap routes connection through the link.
func (l *Link) Wrap(connection net.Conn, class Class) *Conn {
	return &Conn{Conn: connection, link: l, class: class, socket: newSocket(connection, &l.usesRawCalls)}
}

// SetClass changes the class. No read or write may be in progress.
func (c *Conn) SetClass(class Class) { c.class = class }

// GetReceivedBytes returns the number of bytes read so far.
func (c *Conn) GetReceivedBytes() uint64 { return c.receivedBytes.Load() }

// Read returns at most one chunk, after the time that the link needs to carry it.
func (c *Conn) Read(buffer []byte) (byteCount int, err error) {
	buffer = c.link.inbound.limitToChunk(buffer)
	if c.socket != nil && c.class == Interactive {
		byteCount, err = c.socket.read(buffer)
	} else {
		byteCount, err = c.Conn.Read(buffer)
	}
	c.link.inbound.take(byteCount, c.class)
	c.receivedBytes.Add(uint64(byteCount))
	c.link.counters[c.class].Received.Add(uint64(byteCount))
	return byteCount, err
}

// Write sends data chunk by chunk, as fast as the link allows.
func (c *Conn) Write(data []byte) (int, error) {
	written := 0
	for written < len(data) {
		chunk := c.link.outbound.limitToChunk(data[written:])
		c.link.outbound.take(len(chunk), c.class)
		byteCount, err := c.Conn.Write(chunk)
		written += byteCount
		c.link.counters[c.class].Sent.Add(uint64(byteCount))
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

// TryWrite sends the prefix of data that the link and the kernel accept without
// waiting, and returns its length. An error is left for the next Write to report.
func (c *Conn) TryWrite(data []byte) int {
	chunk := c.link.outbound.limitToChunk(data)
	if c.socket == nil || len(chunk) == 0 || !c.link.outbound.tryTake(len(chunk)) {
		return 0
	}
	byteCount := c.socket.tryWrite(chunk)
	c.link.outbound.refund(len(chunk) - byteCount)
	c.link.counters[c.class].Sent.Add(uint64(byteCount))
	return byteCount
}

// CloseWrite half-closes the connection. net/http uses it to deliver a refusal before the request's body is read.
func (c *Conn) CloseWrite() error {
	if connection, ok := c.Conn.(*net.TCPConn); ok {
		return connection.CloseWrite()
	}
	return errors.ErrUnsupported
}

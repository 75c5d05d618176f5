// Package halfopen makes a killed client look like a silent one to the simulated Kafka cluster, kfake.
//
// kfake starts a group member's session timer only if it can queue the reply to its JoinGroup request. A member that was
// killed while it waited for that reply would keep its partitions forever, whereas Kafka's protocol lets its session expire.
package halfopen

import (
	"net"
	"sync"
)

// Listen is like net.Listen, but its connections hide that the client has disconnected.
func Listen(network, address string) (net.Listener, error) {
	listener, err := net.Listen(network, address)
	return halfOpenListener{listener}, err
}

type halfOpenListener struct{ net.Listener }

func (l halfOpenListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	closed := make(chan struct{})
	return &halfOpenConnection{Conn: connection, closed: closed, markClosed: sync.OnceFunc(func() { close(closed) })}, nil
}

// halfOpenConnection reports no error until the broker itself has closed it.
type halfOpenConnection struct {
	net.Conn
	closed     <-chan struct{}
	markClosed func()
}

func (c *halfOpenConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if err != nil {
		_ = c.Conn.Close() // This only frees the descriptor.
		<-c.closed
	}
	return byteCount, err
}

func (c *halfOpenConnection) Write(buffer []byte) (int, error) {
	_, _ = c.Conn.Write(buffer)
	return len(buffer), nil
}

func (c *halfOpenConnection) Close() error {
	c.markClosed()
	return c.Conn.Close()
}

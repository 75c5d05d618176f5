//go:build !linux

package link

import (
	"net"
	"sync/atomic"
)

// socket exists only on Linux. Elsewhere every transfer uses net.Conn.
type socket struct {
	read     func(buffer []byte) (int, error)
	tryWrite func(data []byte) int
	isClosed func() bool
}

func newSocket(net.Conn, *atomic.Bool) *socket { return nil }

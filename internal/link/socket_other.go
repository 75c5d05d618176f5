//go:build !linux

package link

import "net"

// socket exists only on Linux. Elsewhere every transfer uses net.Conn.
type socket struct {
	read     func(buffer []byte) (int, error)
	tryWrite func(data []byte) int
}

func newSocket(net.Conn) *socket { return nil }

package tcp

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// setUserTimeout makes the kernel fail a connection whose data stays
// unacknowledged for timeout. Without the option it retransmits for 15 minutes.
func setUserTimeout(connection net.Conn, timeout time.Duration) {
	socket, ok := connection.(syscall.Conn)
	if !ok {
		return
	}
	if raw, err := socket.SyscallConn(); err == nil {
		// If this fails, an unanswered cancellation still detects the dead connection.
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
		})
	}
}

//go:build !linux

package tcp

import (
	"net"
	"time"
)

// setUserTimeout does nothing, because TCP_USER_TIMEOUT is specific to Linux.
func setUserTimeout(net.Conn, time.Duration) {}

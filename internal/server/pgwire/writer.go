package pgwire

import (
	"net"
	"time"
)

// writeTimeout ends a session whose client has stopped reading, and so frees its result.
const writeTimeout = 10 * time.Minute

// clientWriter gives each write to a connection writeTimeout.
type clientWriter struct{ connection net.Conn }

func (w clientWriter) Write(data []byte) (int, error) {
	if err := w.connection.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return 0, err
	}
	return w.connection.Write(data)
}

// flush sends every buffered message. backend.Flush alone sends only what exceeds the capacity of s.output.
func (s *session) flush() error {
	if err := s.backend.Flush(); err != nil {
		return err
	}
	return s.output.Flush()
}

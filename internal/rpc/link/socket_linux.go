package link

import (
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// socket reads and writes a nonblocking descriptor without allocating.
type socket struct {
	raw            syscall.RawConn
	reader, writer operation
}

// operation holds the arguments and results of a system call, so that making one allocates nothing.
type operation struct {
	isRaw     *atomic.Bool
	buffer    []byte
	byteCount int
	errno     syscall.Errno
	// attempt is the callback for syscall.RawConn.
	attempt func(descriptor uintptr) (done bool)
}

// invoke makes the system call trap, which never blocks.
func (o *operation) invoke(trap, descriptor uintptr) {
	var byteCount uintptr
	if o.isRaw.Load() {
		byteCount, _, o.errno = syscall.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(o.buffer))), uintptr(len(o.buffer)))
	} else {
		byteCount, _, o.errno = syscall.Syscall(trap, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(o.buffer))), uintptr(len(o.buffer)))
	}
	o.byteCount = max(0, int(byteCount))
}

func newSocket(connection net.Conn, isRaw *atomic.Bool) *socket {
	tcpConnection, ok := connection.(*net.TCPConn)
	if !ok {
		return nil
	}
	raw, err := tcpConnection.SyscallConn()
	if err != nil {
		return nil
	}
	s := &socket{raw: raw, reader: operation{isRaw: isRaw}, writer: operation{isRaw: isRaw}}
	s.reader.attempt = func(descriptor uintptr) bool {
		for s.reader.invoke(syscall.SYS_READ, descriptor); s.reader.errno == syscall.EINTR; {
			s.reader.invoke(syscall.SYS_READ, descriptor)
		}
		return s.reader.errno != syscall.EAGAIN
	}
	s.writer.attempt = func(descriptor uintptr) bool {
		s.writer.invoke(syscall.SYS_WRITE, descriptor)
		return true
	}
	return s
}

// read is net.Conn.Read.
func (s *socket) read(buffer []byte) (int, error) {
	s.reader.buffer = buffer
	err := s.raw.Read(s.reader.attempt)
	s.reader.buffer = nil
	switch {
	case err != nil:
		return 0, err
	case s.reader.errno != 0:
		return 0, os.NewSyscallError("read", s.reader.errno)
	case s.reader.byteCount == 0 && len(buffer) > 0:
		return 0, io.EOF
	}
	return s.reader.byteCount, nil
}

// tryWrite returns the number of bytes that the kernel accepted at once.
func (s *socket) tryWrite(data []byte) int {
	s.writer.buffer, s.writer.byteCount = data, 0
	_ = s.raw.Write(s.writer.attempt) // On a closed connection byteCount stays 0.
	s.writer.buffer = nil
	return s.writer.byteCount
}

// isClosed reports whether either side has closed the connection, even if data remains to be read.
func (s *socket) isClosed() bool {
	polled := []unix.PollFd{{Events: unix.POLLRDHUP}}
	err := s.raw.Control(func(descriptor uintptr) {
		polled[0].Fd = int32(descriptor)
		for err := error(unix.EINTR); errors.Is(err, unix.EINTR); {
			_, err = unix.Poll(polled, 0)
		}
	})
	return err != nil || polled[0].Revents != 0
}

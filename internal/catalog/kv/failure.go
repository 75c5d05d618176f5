package kv

import (
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
)

var (
	// ErrCorrupt reports a store whose files are incomplete or fail their checksums.
	ErrCorrupt = errors.New("key-value store is corrupt")
	// ErrUnreadable reports an I/O error during a read, which may be a bad block or a temporary fault of the device.
	ErrUnreadable = errors.New("disk is unreadable")
)

// classifyReadError wraps err in ErrCorrupt or ErrUnreadable, unless it says nothing about
// the stored data, as a lack of permissions, memory or file descriptors does.
func classifyReadError(err error) error {
	switch number, isSystemError := errors.AsType[syscall.Errno](err); {
	case !isSystemError || number == syscall.ENOENT:
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	case IsDeviceError(err):
		return fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	return err
}

// IsDeviceError reports whether a read has failed because of the device or the file system's own checksums.
func IsDeviceError(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, syscall.ENODATA)
}

// firstFailure keeps the first error of a store, because the later ones are its consequences.
type firstFailure struct{ err atomic.Pointer[error] }

// record ignores a nil err.
func (f *firstFailure) record(err error) {
	if err != nil {
		f.err.CompareAndSwap(nil, &err)
	}
}

func (f *firstFailure) get() error {
	if err := f.err.Load(); err != nil {
		return *err
	}
	return nil
}

// abortedRead is the panic value of a read that has failed.
type abortedRead struct{ error }

// AbortRead ends a read of a Snapshot that has failed.
func AbortRead(failure error) { panic(abortedRead{failure}) }

// CatchReadFailure calls use, which reads a Snapshot. A read that fails does not return, so
// that no caller can take it for an absent key. It aborts use, and CatchReadFailure returns its error.
func CatchReadFailure(use func()) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case abortedRead:
			err = cause.error
		default:
			panic(cause)
		}
	}()
	use()
	return nil
}

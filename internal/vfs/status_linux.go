//go:build linux && (amd64 || arm64)

package vfs

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// readFileStatus is fstat without a notice to Go's scheduler, which would wake its monitor
// thread. The inode of an open file is in memory, so on a local disk the call does not block.
func readFileStatus(descriptor int, status *unix.Stat_t) error {
	if _, _, errno := unix.RawSyscall(unix.SYS_FSTAT, uintptr(descriptor), uintptr(unsafe.Pointer(status)), 0); errno != 0 {
		return errno
	}
	return nil
}

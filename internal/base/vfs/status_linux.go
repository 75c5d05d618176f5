//go:build linux && (amd64 || arm64)

package vfs

import (
	"errors"
	"slices"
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

// hasWriter tries to take a read lease, which Linux refuses while the file is open or mapped for writing.
// It is false where leases are not permitted, and on network file systems, which refuse them for other reasons too.
func hasWriter(descriptor int) bool {
	_, err := unix.FcntlInt(uintptr(descriptor), unix.F_SETLEASE, unix.F_RDLCK)
	if err == nil {
		_, _ = unix.FcntlInt(uintptr(descriptor), unix.F_SETLEASE, unix.F_UNLCK) // The lease is this descriptor's.
	}
	var fileSystem unix.Statfs_t
	return errors.Is(err, unix.EAGAIN) && unix.Fstatfs(descriptor, &fileSystem) == nil &&
		!slices.Contains([]int64{unix.NFS_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC}, fileSystem.Type)
}

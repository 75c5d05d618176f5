package loader

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

// remoteFileSystems are those whose leases say nothing about the writers on other machines.
var remoteFileSystems = []int64{
	unix.NFS_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC, unix.CEPH_SUPER_MAGIC, unix.FUSE_SUPER_MAGIC, unix.V9FS_MAGIC,
}

// detectWriter takes a read lease, which the kernel grants to a file's owner exactly if no process has
// the file open for writing. The lease is released at once, because it delays a process that opens the file.
func detectWriter(file *os.File) writerState {
	var fileSystem unix.Statfs_t
	if unix.Fstatfs(int(file.Fd()), &fileSystem) == nil && !slices.Contains(remoteFileSystems, fileSystem.Type) {
		_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
		if err == nil {
			_, _ = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK) // It fails only if the lease is gone.
			return writerAbsent
		} else if errors.Is(err, unix.EAGAIN) {
			return writerPresent
		}
	}
	if hasVisibleWriter(file) {
		return writerPresent
	}
	return writerUnknown
}

// hasVisibleWriter searches the descriptors of the processes that this user may inspect. It
// compares their paths, because a stat of another process's file may block on a network file system.
func hasVisibleWriter(file *os.File) bool {
	path, err := os.Readlink("/proc/self/fd/" + strconv.Itoa(int(file.Fd())))
	if err != nil {
		return false
	}
	links, _ := filepath.Glob("/proc/[0-9]*/fd/*") // The pattern is valid.
	return slices.ContainsFunc(links, func(link string) bool {
		if target, _ := os.Readlink(link); target != path {
			return false
		}
		info, err := os.Lstat(link)
		return err == nil && info.Mode()&0o200 != 0
	})
}

package vfs

import (
	"os"

	"golang.org/x/sys/unix"
)

// disableReadahead keeps the kernel from multiplying a query's scattered reads. Callers coalesce their own.
func disableReadahead(file *os.File) { adviseKernel(file, 0, 0, unix.FADV_RANDOM) }

func dropCache(file *os.File) { adviseKernel(file, 0, 0, unix.FADV_DONTNEED) }

func prefetchRange(file *os.File, offset, size int64) {
	adviseKernel(file, offset, size, unix.FADV_WILLNEED)
}

// adviseKernel ignores errors, because advice affects only speed. A size of 0 extends to the end of the file.
func adviseKernel(file *os.File, offset, size int64, advice int) {
	if connection, err := file.SyscallConn(); err == nil {
		_ = connection.Control(func(descriptor uintptr) { _ = unix.Fadvise(int(descriptor), offset, size, advice) })
	}
}

// ReadCachedAt fills buffer from the operating system's cache of a file, and reports whether that had all the bytes. It does not wait for the disk.
func ReadCachedAt(descriptor uintptr, buffer []byte, offset int64) (isComplete bool) {
	readBytes, err := unix.Preadv2(int(descriptor), [][]byte{buffer}, offset, unix.RWF_NOWAIT)
	return err == nil && readBytes == len(buffer)
}

package vfs

import (
	"os"

	"golang.org/x/sys/unix"
)

// disableReadahead keeps the kernel from multiplying a query's scattered reads. Callers coalesce their own.
func disableReadahead(file *os.File) { adviseKernel(file, unix.FADV_RANDOM) }

func dropCache(file *os.File) { adviseKernel(file, unix.FADV_DONTNEED) }

// adviseKernel ignores errors, because advice affects only speed.
func adviseKernel(file *os.File, advice int) {
	if connection, err := file.SyscallConn(); err == nil {
		_ = connection.Control(func(descriptor uintptr) { _ = unix.Fadvise(int(descriptor), 0, 0, advice) })
	}
}

package memory

import "golang.org/x/sys/unix"

// adviseHugePages ignores errors, because a kernel may have no transparent huge pages.
func adviseHugePages(data []byte) {
	_ = unix.Madvise(data, unix.MADV_HUGEPAGE)
}

package memory

import "golang.org/x/sys/unix"

// advise ignores errors, because a kernel may have no transparent huge pages.
func (r addressRange) advise(prefersHugePages bool) {
	advice := uintptr(unix.MADV_NOHUGEPAGE)
	if prefersHugePages {
		advice = unix.MADV_HUGEPAGE
	}
	if r.size > 0 {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, r.start, r.size, advice)
	}
}

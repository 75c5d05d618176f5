package cpu

import "golang.org/x/sys/unix"

// yieldThread lets the other runnable threads of the core run first.
func yieldThread() { unix.RawSyscallNoError(unix.SYS_SCHED_YIELD, 0, 0, 0) }

package localcluster

import (
	"errors"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// newProcessAttributes puts a node in its own process group, so that the
// launcher decides the order of shutdown, and ends it when the launcher dies.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// setCoarseTimers sets the timer slack that the calling thread's next child inherits.
// The Go runtime's monitor wakes every 20 µs in a busy process, which is costly
// when dozens of processes share a core (see journal/test-bed-overheads.md).
func setCoarseTimers(isCoarse bool) {
	var slack time.Duration // 0 restores the default
	if isCoarse {
		slack = 500 * time.Microsecond
	}
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0) // a refusal costs only time
}

// waitUntilStopped returns once a child process has stopped or exited, and leaves it to be waited for again.
func waitUntilStopped(processID int) {
	for errors.Is(unix.Waitid(unix.P_PID, processID, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil), unix.EINTR) {
		continue
	}
}

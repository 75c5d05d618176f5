package stopwatch

import (
	"time"

	"golang.org/x/sys/unix"
)

// ReadCPUTime returns the CPU time of all threads of a process, or 0 if it has exited. A processID of 0 is the calling process.
// Unlike /proc, the process's clock has nanoseconds.
func ReadCPUTime(processID int) time.Duration {
	const schedulerClock = 2 // This encoding of a clock ID is that of clock_getcpuclockid(3).
	var reading unix.Timespec
	if unix.ClockGettime(int32(^processID<<3|schedulerClock), &reading) != nil {
		return 0
	}
	return time.Duration(reading.Nano())
}

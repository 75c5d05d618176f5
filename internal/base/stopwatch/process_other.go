//go:build !linux

package stopwatch

import "time"

// ReadCPUTime returns 0 on this platform.
func ReadCPUTime(int) time.Duration { return 0 }

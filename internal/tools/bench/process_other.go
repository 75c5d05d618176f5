//go:build !linux

package bench

import (
	"errors"
	"time"
)

func readCPUTime(int) time.Duration { return 0 }

func pinProcess(int, int) error { return errors.ErrUnsupported }

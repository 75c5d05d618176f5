//go:build !linux

package bench

import "errors"

func pinProcess(int, int) error { return errors.ErrUnsupported }

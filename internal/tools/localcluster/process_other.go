//go:build !linux

package localcluster

import "syscall"

// newProcessAttributes leaves a node in the launcher's process group, because
// only Linux has a parent-death signal.
func newProcessAttributes() *syscall.SysProcAttr { return nil }

// setCoarseTimers does nothing, because only Linux has timer slack.
func setCoarseTimers(bool) {}

func waitUntilStopped(int) {}

// Package panics turns a panic while serving a request into that request's error.
//
// The same request would panic on every node. If it ended the process, or were retried,
// one statement could end all workers or a majority of the coordinators.
package panics

import (
	"fmt"
	"log/slog"
	"runtime/debug"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

// Recover must be deferred directly. It logs a panic with its stack, and sets *err to an errcode.Panicked.
func Recover(err *error) {
	if cause := recover(); cause != nil {
		*err = ReportCause(cause)
	}
}

// ReportCause is Recover for a deferred function that has called recover itself.
func ReportCause(cause any) error {
	slog.Error("a request panicked", "cause", cause, "stack", string(debug.Stack()))
	return errcode.New(errcode.Panicked, "the request panicked, and the node's log has the stack: %.200s", fmt.Sprint(cause))
}

// WrapTask returns a function that runs task under Recover, for a goroutine of an errgroup.Group.
func WrapTask(task func() error) func() error {
	return func() (err error) {
		defer Recover(&err)
		return task()
	}
}

// RunTask runs task under Recover. It returns nil unless task panics.
func RunTask(task func()) (err error) {
	defer Recover(&err)
	task()
	return nil
}

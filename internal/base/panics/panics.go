// Package panics starts every goroutine, and turns a panic into the error of the work that caused it.
//
// The same request or the same stored data would panic on every node. If that ended the process,
// or were retried, one statement could end all workers or a majority of the coordinators.
package panics

import (
	"fmt"
	"runtime/debug"

	"github.com/shardstat/shardstat/internal/base/defects"
	"github.com/shardstat/shardstat/internal/base/errcode"
)

// reportedPanic is the value with which a goroutine raises a panic again that has been logged.
type reportedPanic struct{ error }

// Recover must be deferred directly. It logs a panic with its stack, and sets *err to an errcode.Panicked.
func Recover(err *error) {
	if cause := recover(); cause != nil {
		*err = ReportCause(cause)
	}
}

// ReportCause is Recover for a deferred function that has called recover itself.
func ReportCause(cause any) error {
	if reported, isReported := cause.(reportedPanic); isReported {
		return reported.error
	}
	defects.Report("a task panicked", "cause", cause, "stack", string(debug.Stack()))
	return errcode.New(errcode.Panicked, "the request panicked, and the node's log has the stack: %.200s", fmt.Sprint(cause))
}

// CallTask returns the error of task, or that of its panic.
func CallTask(task func() error) (err error) {
	defer Recover(&err)
	return task()
}

// RunTask runs task under Recover. It returns nil unless task panics.
func RunTask(task func()) (err error) {
	defer Recover(&err)
	task()
	return nil
}

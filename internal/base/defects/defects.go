// Package defects logs and counts the failures that only a bug can cause, and that the process survives.
//
// A recovered panic or a fallback keeps a node available, but also hides the bug. Operators alert
// on the count, and the tests of whole clusters fail if any node has logged LogMessage.
package defects

import (
	"log/slog"
	"sync/atomic"
)

// LogMessage is the message of each record that Report logs.
const LogMessage = "internal defect"

var reportCount atomic.Uint64

// Report logs description with the key-value pairs of attributes to the default logger, and counts it.
func Report(description string, attributes ...any) {
	reportCount.Add(1)
	slog.Error(LogMessage, append([]any{"description", description}, attributes...)...)
}

// GetCount returns the number of calls of Report in this process.
func GetCount() uint64 { return reportCount.Load() }

// Package clocktest runs tests on a virtual clock.
package clocktest

import (
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
)

// threadLimitMu is held by the test that has changed GOMAXPROCS.
var threadLimitMu sync.Mutex

// RunInBubble is [synctest.Test], on one thread if the race detector is enabled.
//
// Go 1.26 runs all the timers of a bubble in one context of the race detector, and a timer that is
// already due on the thread that sets or reads it. Two threads that do so at once corrupt the context
// and crash the process (https://go.dev/issue/78156). The detector compares happens-before
// relations, so it finds races on one thread too.
func RunInBubble(t *testing.T, test func(*testing.T)) {
	t.Helper()
	if isRaceEnabled {
		threadLimitMu.Lock()
		defer threadLimitMu.Unlock()
		previousLimit := runtime.GOMAXPROCS(1)
		defer runtime.GOMAXPROCS(previousLimit)
	}
	synctest.Test(t, test) //nolint:forbidigo // the only permitted call
}

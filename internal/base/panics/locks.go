package panics

import "sync"

// RunLocked runs section with mutex locked, and unlocks it even if section panics.
// The process outlives the panic of a request, so a mutex that stayed locked would block it forever.
func RunLocked(mutex sync.Locker, section func()) {
	mutex.Lock()
	defer mutex.Unlock()
	section()
}

// CallLocked is RunLocked for a section with a result.
func CallLocked[Result any](mutex sync.Locker, section func() Result) Result {
	mutex.Lock()
	defer mutex.Unlock()
	return section()
}

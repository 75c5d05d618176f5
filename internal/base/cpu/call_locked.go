package cpu

import (
	"context"
	"sync"
)

// CallLocked returns the result of call under Lock. It releases mutex even if call panics.
func CallLocked[Result any](ctx context.Context, mutex *sync.Mutex, call func() Result) Result {
	Lock(ctx, mutex)
	defer mutex.Unlock()
	return call()
}

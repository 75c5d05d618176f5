package panics

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardstat/shardstat/internal/base/clock"
)

// loopRestartDelay bounds the rate at which a loop that always panics fills the log.
const loopRestartDelay = time.Second

// Handler gets the error of a goroutine's panic, after the panic has been logged.
//
// There is no default. A goroutine that just ended would leave its reader with a zero result, or waiting forever.
type Handler func(err error)

// Ignore is the Handler of a goroutine whose result nothing depends on.
func Ignore(error) {}

// Exit is the Handler of a goroutine whose panic may leave the state of the whole process
// inconsistent. It ends the process, whose restart reads that state from the disk again.
func Exit(err error) { panic(reportedPanic{err}) }

// Go runs task on a new goroutine. The deferred calls of task precede onPanic.
func Go(onPanic Handler, task func()) {
	go runWithHandler(onPanic, task)
}

func runWithHandler(onPanic Handler, task func()) {
	if err := RunTask(task); err != nil {
		onPanic(err)
	}
}

// WaitGroup is a sync.WaitGroup whose Wait raises the first panic of its goroutines again. The zero value is ready for use.
type WaitGroup struct {
	// OnPanic, if not nil, gets each panic instead of Wait. A group that outlives a request must set it before the first Go.
	OnPanic Handler

	sync.WaitGroup
	firstPanic atomic.Pointer[reportedPanic]
}

// Go runs task on a new goroutine.
func (g *WaitGroup) Go(task func()) {
	g.WaitGroup.Go(func() { runWithHandler(g.handlePanic, task) })
}

// GoLoop runs loop on a new goroutine, and starts it again after each panic until ctx ends.
// loop must leave no shared state inconsistent.
func (g *WaitGroup) GoLoop(ctx context.Context, loop func(context.Context)) {
	g.Go(func() {
		for RunTask(func() { loop(ctx) }) != nil && clock.Sleep(ctx, loopRestartDelay) == nil {
			continue
		}
	})
}

func (g *WaitGroup) handlePanic(err error) {
	if g.OnPanic != nil {
		g.OnPanic(err)
		return
	}
	g.firstPanic.CompareAndSwap(nil, &reportedPanic{err})
}

// Wait returns when all goroutines have ended.
func (g *WaitGroup) Wait() {
	g.WaitGroup.Wait()
	if first := g.firstPanic.Swap(nil); first != nil {
		panic(*first)
	}
}

// ErrorGroup is an errgroup.Group in which a panic is the error of its task.
type ErrorGroup struct{ group *errgroup.Group }

// NewErrorGroup returns a group whose errors cancel nothing.
func NewErrorGroup() ErrorGroup { return ErrorGroup{new(errgroup.Group)} }

// NewErrorGroupWithContext returns a group, and a context that ends with the group's first error or when Wait returns.
func NewErrorGroupWithContext(ctx context.Context) (ErrorGroup, context.Context) {
	group, ctx := errgroup.WithContext(ctx)
	return ErrorGroup{group}, ctx
}

// SetLimit makes Go wait while goroutineCount tasks are running.
func (g ErrorGroup) SetLimit(goroutineCount int) { g.group.SetLimit(goroutineCount) }

// Go runs task on a new goroutine.
func (g ErrorGroup) Go(task func() error) {
	g.group.Go(func() error { return CallTask(task) })
}

// Wait returns the first error, when all tasks have ended.
func (g ErrorGroup) Wait() error { return g.group.Wait() }

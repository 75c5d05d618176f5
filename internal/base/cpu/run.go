package cpu

import (
	"context"
	"fmt"
	"runtime/debug"
	"sync"
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/base/panics"
)

type contextKey struct{}

func getJob(ctx context.Context) *Job {
	job, _ := ctx.Value(contextKey{}).(*Job)
	return job
}

// IsSpeculative reports whether the job of ctx runs only on idle cores. Such a job must hold no lock that other queries wait for.
func IsSpeculative(ctx context.Context) bool {
	job := getJob(ctx)
	return job != nil && job.isSpeculative.Load()
}

// Run calls work on a core of the job's scheduler, with a context for ForEach, Yield and Block.
// It returns the error of work, or that of ctx if it ends before a core is free.
// Inside another Run it only calls work, since the goroutine already holds a core.
func (j *Job) Run(ctx context.Context, work func(context.Context) error) error {
	if j == nil || getJob(ctx) != nil {
		return work(ctx)
	}
	if !j.acquire(ctx.Done()) {
		return fmt.Errorf("%w while waiting for a core", ctx.Err())
	}
	defer j.release()
	j.reportIfHeavy()
	return work(j.BindContext(ctx))
}

// BindContext returns the context that Run would pass to its work, for an object that is built
// before Run and keeps a context. ForEach, Yield and Block may get that context only inside Run.
func (j *Job) BindContext(ctx context.Context) context.Context {
	if j == nil || getJob(ctx) != nil {
		return ctx
	}
	return context.WithValue(ctx, contextKey{}, j)
}

// Yield lets a job with less service run first, and returns the error of ctx. It costs a context lookup unless a job waits.
func Yield(ctx context.Context) error {
	job := getJob(ctx)
	if job != nil && job.isSpeculative.Load() {
		job.maybeYieldThread()
	}
	if job != nil && job.scheduler.isContended.Load() {
		job.yield(ctx.Done())
	}
	return ctx.Err()
}

// Block lends the goroutine's core to others while wait waits, as for a disk, the network or memory.
func Block(ctx context.Context, wait func()) {
	if job := getJob(ctx); job != nil {
		job.release()
		defer job.reacquire(ctx)
	}
	wait()
}

// Lock locks a mutex whose holder may call Yield or Block. A goroutine that kept its core while it
// waited for such a mutex would stall the holder, which needs a core to continue.
func Lock(ctx context.Context, mutex *sync.Mutex) {
	if !mutex.TryLock() {
		Block(ctx, mutex.Lock)
	}
}

// ForEach calls run with each index in [0, count), on the calling goroutine and on up to parallelism-1 more,
// as far as the job gets cores for them. It yields before each call, and may be nested.
//
// It returns the first error of run or of ctx, after which it skips the indexes that have not started.
// A panic in run reaches the caller, once all goroutines have ended.
func ForEach(ctx context.Context, count, parallelism int, run func(index int) error) error {
	l := &loop{ctx: ctx, job: getJob(ctx), count: count, run: run}
	if min(count, parallelism) <= 1 {
		l.drain()
	} else {
		l.runInParallel(min(count, parallelism) - 1)
	}
	if err := l.err.Load(); err != nil {
		return *err
	}
	return nil
}

// loop is one call of ForEach.
type loop struct {
	ctx   context.Context
	job   *Job
	count int
	run   func(index int) error

	nextIndex  atomic.Int64
	err        atomic.Pointer[error]
	panicValue atomic.Pointer[string]
	// drained is closed when no index is left to start, which dismisses a goroutine that still waits for a core.
	drained    chan struct{}
	goroutines panics.WaitGroup
	// activeCount is the number of additional goroutines that have got a core and not finished.
	activeCount atomic.Int64
}

func (l *loop) drain() {
	for l.err.Load() == nil && l.nextIndex.Load() < int64(l.count) {
		// The yield comes first, so that a preempted goroutine does not keep an index from the others.
		err := Yield(l.ctx)
		if index := int(l.nextIndex.Add(1) - 1); err == nil && index < l.count {
			err = l.run(index)
		}
		if err != nil {
			l.err.CompareAndSwap(nil, &err)
		}
	}
}

func (l *loop) drainAndRecover() {
	defer func() {
		if cause := recover(); cause != nil {
			l.panicValue.Store(new(fmt.Sprintf("%v\n%s", cause, debug.Stack())))
			l.nextIndex.Store(int64(l.count))
		}
	}()
	l.drain()
}

func (l *loop) runInParallel(goroutineCount int) {
	l.drained = make(chan struct{})
	l.startGoroutines(goroutineCount)
	l.drainAndRecover()
	close(l.drained)
	if l.activeCount.Load() > 0 {
		Block(l.ctx, l.goroutines.Wait)
	} else {
		l.goroutines.Wait()
	}
	if description := l.panicValue.Load(); description != nil {
		panic(*description)
	}
}

// startGoroutines starts one goroutine, which starts the others once it has a core. A busy node thus has few waiters per loop.
func (l *loop) startGoroutines(goroutineCount int) {
	if goroutineCount == 0 || l.nextIndex.Load() >= int64(l.count) {
		return
	}
	l.goroutines.Go(func() {
		if l.job != nil {
			if !l.job.acquire(l.drained) {
				return
			}
			defer l.job.release()
		}
		l.activeCount.Add(1)
		defer l.activeCount.Add(-1)
		l.startGoroutines(goroutineCount / 2)
		l.startGoroutines((goroutineCount - 1) / 2)
		l.drainAndRecover()
	})
}

package cpu

import "context"

// Suspend is Block for a call that takes a context, and may pass it to other goroutines. The returned context has no job.
// The goroutine must call resume before it computes under ctx again.
func Suspend(ctx context.Context) (_ context.Context, resume func()) {
	job := getJob(ctx)
	if job == nil {
		return ctx, func() {}
	}
	job.release()
	return context.WithValue(ctx, contextKey{}, (*Job)(nil)), func() { job.reacquire(ctx) }
}

// reacquire does not wait beyond ctx, so that canceled work can unwind.
func (j *Job) reacquire(ctx context.Context) {
	if !j.acquire(ctx.Done()) {
		j.takeCore()
	}
}

package objectstore

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/shardstat/shardstat/internal/base/panics"
)

// idleTimeout ends a call that has transferred no byte for this long.
const idleTimeout = time.Minute

// maxReadBytes is the size of the buffer of a timeoutReader.
const maxReadBytes = 128 << 10

var errIdle = fmt.Errorf("the location transferred no byte for %v", idleTimeout)

// timeoutStore applies idleTimeout to a Store.
type timeoutStore struct{ base Store }

// idleTimer cancels ctx unless it is reset within each idleTimeout.
type idleTimer struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	timer  *time.Timer
}

func startIdleTimer(ctx context.Context) *idleTimer {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(idleTimeout, func() { cancel(errIdle) })
	return &idleTimer{ctx: context.WithValue(ctx, idleTimerKey{}, timer), cancel: cancel, timer: timer}
}

// idleTimerKey is the context key of idleTimer.timer.
type idleTimerKey struct{}

// resetIdleTimer records progress of the call with ctx, if that has an idleTimer.
func resetIdleTimer(ctx context.Context) {
	if timer, hasTimer := ctx.Value(idleTimerKey{}).(*time.Timer); hasTimer {
		timer.Reset(idleTimeout)
	}
}

func (t *idleTimer) close() {
	t.timer.Stop()
	t.cancel(nil)
}

// runUntilIdle abandons call once the timer's context ends, because a system call on a hung mount cannot be
// canceled. discard, if not nil, then receives the late result of a successful call.
func runUntilIdle[Result any](timer *idleTimer, call func() (Result, error), discard func(Result)) (Result, error) {
	var result, zero Result
	var err error
	if timer.ctx.Err() != nil {
		return zero, context.Cause(timer.ctx)
	}
	timer.timer.Reset(idleTimeout)
	defer timer.timer.Stop()
	done := make(chan struct{})
	panics.Go(panics.Ignore, func() {
		if panicErr := panics.RunTask(func() { result, err = call() }); panicErr != nil {
			err = panicErr
		}
		select {
		case done <- struct{}{}:
		case <-timer.ctx.Done():
			if err == nil && discard != nil {
				discard(result)
			}
		}
	})
	select {
	case <-done:
		return result, err
	case <-timer.ctx.Done():
		return zero, context.Cause(timer.ctx)
	}
}

// progressReader resets an idleTimer whenever an upload asks for more bytes.
type progressReader struct {
	contents io.ReaderAt
	*idleTimer
}

func (r progressReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if r.ctx.Err() != nil {
		return 0, context.Cause(r.ctx)
	}
	r.timer.Reset(idleTimeout)
	return r.contents.ReadAt(buffer, offset)
}

func (s timeoutStore) Put(ctx context.Context, name string, contents *io.SectionReader) error {
	timer := startIdleTimer(ctx)
	defer timer.close()
	_, err := runUntilIdle(timer, func() (struct{}, error) {
		return struct{}{}, s.base.Put(timer.ctx, name, io.NewSectionReader(progressReader{contents, timer}, 0, contents.Size()))
	}, nil)
	return err
}

func (s timeoutStore) OpenRange(ctx context.Context, name string, offset, size int64) (io.ReadCloser, error) {
	return openWithTimeout(ctx, min(size+1, maxReadBytes), func(ctx context.Context) (io.ReadCloser, error) { return s.base.OpenRange(ctx, name, offset, size) })
}

// openWithTimeout applies idleTimeout to open, and to each read of its result.
func openWithTimeout(ctx context.Context, bufferBytes int64, open func(context.Context) (io.ReadCloser, error)) (io.ReadCloser, error) {
	timer := startIdleTimer(ctx)
	body, err := runUntilIdle(timer, func() (io.ReadCloser, error) { return open(timer.ctx) }, closeBody)
	if err != nil {
		timer.close()
		return nil, err
	}
	return &timeoutReader{body: body, timer: timer, buffer: make([]byte, bufferBytes)}, nil
}

func closeBody(body io.ReadCloser) { _ = body.Close() } // It was only read.

func (s timeoutStore) GetSize(ctx context.Context, name string) (int64, error) {
	timer := startIdleTimer(ctx)
	defer timer.close()
	return runUntilIdle(timer, func() (int64, error) { return s.base.GetSize(timer.ctx, name) }, nil)
}

func (s timeoutStore) List(ctx context.Context, directory string) ([]string, error) {
	timer := startIdleTimer(ctx)
	defer timer.close()
	return runUntilIdle(timer, func() ([]string, error) { return s.base.List(timer.ctx, directory) }, nil)
}

type timeoutReader struct {
	body  io.ReadCloser
	timer *idleTimer
	// buffer receives each read, because an abandoned one must not write to the caller's memory.
	buffer []byte
}

func (r *timeoutReader) Read(output []byte) (int, error) {
	buffer := r.buffer[:min(len(output), len(r.buffer))]
	byteCount, err := runUntilIdle(r.timer, func() (int, error) { return r.body.Read(buffer) }, nil)
	return copy(output, buffer[:byteCount]), err
}

// Close does not wait, because closing the body may wait for an abandoned read.
func (r *timeoutReader) Close() error {
	panics.Go(panics.Ignore, func() {
		defer r.timer.close()
		closeBody(r.body)
	})
	return nil
}

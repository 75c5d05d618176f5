package archive

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// AttemptChecker is the part of catalog.Session that fences restores.
type AttemptChecker interface {
	CheckImportAttempt(ctx context.Context, attempt catalog.Revision) error
}

var errSuperseded = errcode.New(errcode.Conflict, "a later restore has replaced this one")

// restoreFence keeps a restore that was superseded, or has finished, from changing a worker's copies.
//
//  1. The requests for one extent run one at a time.
//  2. A request starts only if the catalog confirms its attempt after the previous one has ended.
//  3. A confirmed attempt cancels the requests of earlier ones, so it does not wait for their downloads.
type restoreFence struct {
	checker AttemptChecker

	mu      sync.Mutex
	extents map[snapshot.ExtentID]*fencedExtent
	running map[*RestoreRequest]context.CancelCauseFunc
}

type fencedExtent struct {
	lock *semaphore.Weighted
	// restoredAttempt is the last attempt that completed the copy. lock guards it.
	restoredAttempt catalog.Revision
}

func newRestoreFence(checker AttemptChecker) *restoreFence {
	return &restoreFence{checker: checker, extents: map[snapshot.ExtentID]*fencedExtent{}, running: map[*RestoreRequest]context.CancelCauseFunc{}}
}

// runRequest calls restore, unless request.Attempt is not current or has already completed the copy.
func (f *restoreFence) runRequest(ctx context.Context, request *RestoreRequest, restore func(context.Context) error) (err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	extent := f.addRequest(request, cancel)
	defer func() {
		if f.removeRequest(request); err != nil && ctx.Err() != nil {
			err = context.Cause(ctx)
		}
	}()
	if err := f.checker.CheckImportAttempt(ctx, request.Attempt); err != nil {
		return err
	}
	f.cancelEarlierAttempts(request.Attempt)
	if err := extent.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer extent.lock.Release(1)
	if err := f.checker.CheckImportAttempt(ctx, request.Attempt); err != nil || extent.restoredAttempt == request.Attempt {
		return err
	}
	if err := restore(ctx); err != nil {
		return err
	}
	extent.restoredAttempt = request.Attempt
	return nil
}

func (f *restoreFence) addRequest(request *RestoreRequest, cancel context.CancelCauseFunc) *fencedExtent {
	f.mu.Lock()
	defer f.mu.Unlock()
	id := request.Extent.Batches.Extent
	if f.running[request] = cancel; f.extents[id] == nil {
		f.extents[id] = &fencedExtent{lock: semaphore.NewWeighted(1)}
	}
	return f.extents[id]
}

func (f *restoreFence) removeRequest(request *RestoreRequest) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.running, request)
}

func (f *restoreFence) cancelEarlierAttempts(attempt catalog.Revision) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for request, cancel := range f.running {
		if request.Attempt < attempt {
			cancel(errSuperseded)
		}
	}
}

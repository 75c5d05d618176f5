package archive

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// AttemptChecker is the part of replication.Node that fences restores.
type AttemptChecker interface {
	CheckRestoreAttempt(ctx context.Context, attempt catalog.Revision) (*catalog.RestoreTokens, error)
	RunRestoreRequest(serve func() error) error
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
	running map[*fencedRequest]context.CancelCauseFunc
}

type fencedRequest struct {
	attempt catalog.Revision
	extent  snapshot.ExtentID
}

type fencedExtent struct {
	lock *semaphore.Weighted
	// restoredAttempt is the last attempt that completed the copy. lock guards it.
	restoredAttempt catalog.Revision
}

func newRestoreFence(checker AttemptChecker) *restoreFence {
	return &restoreFence{checker: checker, extents: map[snapshot.ExtentID]*fencedExtent{}, running: map[*fencedRequest]context.CancelCauseFunc{}}
}

// runRequest calls restore with the tokens of request.Attempt, unless that is not current or has already completed the copy.
func (f *restoreFence) runRequest(ctx context.Context, request *RestoreRequest, restore func(context.Context, *catalog.RestoreTokens) error) error {
	fenced := &fencedRequest{request.Attempt, request.Extent.Batches.Extent}
	return f.changeCopy(ctx, fenced, func(ctx context.Context, extent *fencedExtent, tokens *catalog.RestoreTokens) error {
		if err := restore(ctx, tokens); err != nil {
			return err
		}
		extent.restoredAttempt = request.Attempt
		return nil
	})
}

// runDeletion calls deleteCopy, unless attempt is not current or has completed the copy of the extent id.
func (f *restoreFence) runDeletion(ctx context.Context, attempt catalog.Revision, id snapshot.ExtentID, deleteCopy func(context.Context)) error {
	return f.changeCopy(ctx, &fencedRequest{attempt, id}, func(ctx context.Context, extent *fencedExtent, _ *catalog.RestoreTokens) error {
		extent.restoredAttempt = 0
		deleteCopy(ctx)
		return nil
	})
}

// changeCopy calls change with the extent's lock held, unless request.attempt is not current or has completed the copy.
func (f *restoreFence) changeCopy(ctx context.Context, request *fencedRequest, change func(context.Context, *fencedExtent, *catalog.RestoreTokens) error) (err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	extent := f.addRequest(request, cancel)
	defer func() {
		if f.removeRequest(request); err != nil && ctx.Err() != nil {
			err = context.Cause(ctx)
		}
	}()
	if _, err := f.checker.CheckRestoreAttempt(ctx, request.attempt); err != nil {
		return err
	}
	f.cancelEarlierAttempts(request.attempt)
	if err := extent.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer extent.lock.Release(1)
	return f.checker.RunRestoreRequest(func() error {
		tokens, err := f.checker.CheckRestoreAttempt(ctx, request.attempt)
		if err != nil || extent.restoredAttempt == request.attempt {
			return err
		}
		return change(ctx, extent, tokens)
	})
}

func (f *restoreFence) addRequest(request *fencedRequest, cancel context.CancelCauseFunc) *fencedExtent {
	f.mu.Lock()
	defer f.mu.Unlock()
	id := request.extent
	if f.running[request] = cancel; f.extents[id] == nil {
		f.extents[id] = &fencedExtent{lock: semaphore.NewWeighted(1)}
	}
	return f.extents[id]
}

func (f *restoreFence) removeRequest(request *fencedRequest) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.running, request)
}

func (f *restoreFence) cancelEarlierAttempts(attempt catalog.Revision) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for request, cancel := range f.running {
		if request.attempt < attempt {
			cancel(errSuperseded)
		}
	}
}

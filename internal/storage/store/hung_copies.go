package store

import (
	"context"

	"github.com/shardstat/shardstat/internal/base/panics"
)

// samplePercents are the relative offsets at which findHungCopies reads a file.
var samplePercents = []int64{0, 50, 100}

// copyCheck is the sample reads of one copy.
type copyCheck struct {
	// done is closed once err is the result of waitForSamples.
	done chan struct{}
	err  error
}

func newFinishedCopyCheck(err error) *copyCheck {
	check := &copyCheck{done: make(chan struct{}), err: err}
	close(check.done)
	return check
}

// findHungCopies reads samples of the undamaged copies after a hung read, which would otherwise find each only by its own timeout.
// The check of a copy starts once one of the two previous checks has passed, so the timeouts of hung copies overlap. If both time out,
// counting the hung read as the first, all remaining copies are reported as damaged without a read, as on a disk whose probe hangs.
func (s *Store) findHungCopies(ctx context.Context) {
	checks := panics.WaitGroup{OnPanic: panics.Exit}
	defer checks.Wait()
	older, newer := newFinishedCopyCheck(nil), newFinishedCopyCheck(errDiskTimeout)
	for _, r := range s.listReplicas() {
		if r.isDamaged() || len(r.listUsedFiles()) == 0 {
			continue
		}
		err := waitForEitherCheck(older, newer)
		if ctx.Err() != nil {
			return
		}
		if err != nil {
			_ = r.markDamaged(err) // No reader waits for the error.
			continue
		}
		check := &copyCheck{done: make(chan struct{})}
		checks.Go(func() { r.runCopyCheck(ctx, check) })
		older, newer = newer, check
	}
}

// waitForEitherCheck returns nil as soon as first or second has passed, and otherwise the error of one of them.
func waitForEitherCheck(first, second *copyCheck) error {
	select {
	case <-first.done:
	case <-second.done:
		first, second = second, first
	}
	if first.err == nil {
		return nil
	}
	<-second.done
	return second.err
}

func (r *replica) runCopyCheck(ctx context.Context, check *copyCheck) {
	defer close(check.done)
	check.err = r.store.waitForSamples(ctx, r.listUsedFiles())
	if check.err != nil && ctx.Err() == nil {
		_ = r.markDamaged(check.err) // No reader waits for the error.
	}
}

// waitForSamples returns errDiskTimeout or the error of ctx, unless a read at each of samplePercents of each of files returns.
func (s *Store) waitForSamples(ctx context.Context, files []FileID) error {
	reads := diskCaller{store: s}
	for _, id := range files {
		for _, offsetPercent := range samplePercents {
			err := reads.runCall(ctx, func() error {
				_, _ = readUncachedSample(s.config.FS, s.getPath(id), offsetPercent) // An error is no hang: compaction may have replaced the file.
				return nil
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

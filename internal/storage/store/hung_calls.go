package store

import (
	"context"
	"errors"
	"path"

	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/base/wakeup"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// detectHungCalls reports each copy with a hung read as damaged, until ctx ends. A copy whose writes hang can still be read, so it counts.
// It notifies newHangs for each copy that was not damaged before.
func (s *Store) detectHungCalls(ctx context.Context, newHangs wakeup.Signal) {
	s.stalls.DetectHangs(ctx, diskTimeoutSeconds, s.config.Logger, func() {
		for _, call := range s.stalls.ListHungCalls() {
			if extent, isRead := findReadExtent(call); isRead {
				s.reportHungRead(extent, call, newHangs)
			}
		}
	})
}

func (s *Store) reportHungRead(extent snapshot.ExtentID, call *vfs.PendingCall, newHangs wakeup.Signal) {
	if r := s.findReplica(extent); r != nil {
		if !r.isDamaged() {
			defer newHangs.Notify()
		}
		_ = r.markDamaged(errors.New(call.Describe())) // The reader never gets an error.
		r.hungReads.notifyAll()
	}
}

// findReadExtent returns the extent of which call reads a file.
func findReadExtent(call *vfs.PendingCall) (_ snapshot.ExtentID, isRead bool) {
	extent, _, isExtentFile := splitExtentName(path.Base(call.Name))
	return extent, isExtentFile && call.IsRead
}

// checkHungReads fails while a read of the copy is hung, since another would probably block one more thread.
func (r *replica) checkHungReads() error {
	for _, call := range r.store.stalls.ListHungCalls() {
		if extent, isRead := findReadExtent(call); isRead && extent == r.extent {
			return r.markDamaged(errors.New(call.Describe()))
		}
	}
	return nil
}

// runUnlessReadsHang returns the result of read, or the error of a damaged copy once any read of the copy is hung. read then goes on
// in the background, with a canceled context.
func (r *replica) runUnlessReadsHang(ctx context.Context, read func(context.Context) error) error {
	hangs := r.hungReads.getChannel()
	if err := r.checkHungReads(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	result, panicked := make(chan error, 1), make(chan error, 1)
	panics.Go(func(err error) { panicked <- err }, func() { result <- read(ctx) })
	for {
		select {
		case err := <-result:
			return err
		case err := <-panicked:
			panic(err) // As a result, it would count as damage.
		case <-hangs:
		}
		hangs = r.hungReads.getChannel()
		if err := r.checkHungReads(); err != nil {
			return err
		}
	}
}

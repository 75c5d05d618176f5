package store

import (
	"context"
	"errors"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// Commit tells the store that the catalog has committed the batches of extent below end.
func (s *Store) Commit(extent snapshot.ExtentID, end snapshot.Sequence) {
	if r := s.findReplica(extent); r != nil {
		r.mu.Lock()
		r.committedEnd = max(r.committedEnd, min(end, r.end))
		r.mu.Unlock()
		s.scheduleCompaction(r)
	}
}

// Seal tells the store the final length of extent. It fails unless the copy holds
// that many batches without known damage.
func (s *Store) Seal(extent snapshot.ExtentID, batchCount snapshot.Sequence) error {
	r, err := s.findUsableReplica(extent)
	if err != nil {
		return err
	}
	return r.seal(batchCount)
}

func (r *replica) seal(batchCount snapshot.Sequence) error {
	var missingCount int
	var wasSealed, isDamaged bool
	panics.RunLocked(&r.mu, func() {
		missingCount, wasSealed = r.countMissing(snapshot.Span{End: batchCount}), r.sealed
		r.committedEnd, r.sealed, r.readOnly = max(r.committedEnd, min(batchCount, r.end)), true, true
		r.damaged = r.damaged || missingCount > 0
		r.hasUnusedFiles = r.hasUnusedFiles || r.end > r.committedEnd
		r.hasDroppedBatches = r.hasDroppedBatches || r.end > r.committedEnd
		r.dropUncommittedLocked()
		isDamaged = r.damaged
	})
	if !wasSealed {
		r.store.scheduleCompaction(r)
	}
	if isDamaged {
		return errcode.New(errcode.ShardUnavailable, "copy of extent %d is corrupt or short: it has %d of %d batches",
			r.extent, int(batchCount)-missingCount, batchCount)
	}
	return nil
}

// Delete removes the store's copy of extent, if it has one. A crash can undo the
// removal of any of its files, which the next inventory then reports.
func (s *Store) Delete(ctx context.Context, extent snapshot.ExtentID) error {
	r := s.findReplica(extent)
	if r == nil {
		return nil
	}
	return r.runExclusively(ctx, func() error {
		if s.findReplica(extent) != r {
			return nil
		}
		return r.deleteCopy()
	})
}

// deleteCopy removes the files of r, and r from its store. It must run exclusively.
func (r *replica) deleteCopy() error {
	r.discardContents()
	err := errors.Join(r.removeUnusedFiles(), r.removeStagedFiles(), r.removeSummary())
	s := r.store
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.replicas, r.extent)
	delete(s.pending, r.extent)
	return err
}

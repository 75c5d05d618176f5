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

// Seal tells the store that batches, which starts at 0, is the whole of its extent. It fails unless
// the copy has their token, and holds all of them without known damage.
func (s *Store) Seal(batches snapshot.BatchRange) error {
	r, err := s.findCopy(batches.GetIdentity())
	if err != nil {
		return err
	}
	return r.seal(batches.End)
}

func (r *replica) seal(batchCount snapshot.Sequence) error {
	var missingCount int
	var wasSealed, isDamaged bool
	panics.RunLocked(&r.mu, func() {
		missingCount, wasSealed = r.countMissing(snapshot.Span{End: batchCount}), r.sealed
		r.committedEnd, r.sealed, r.readOnly = max(r.committedEnd, min(batchCount, r.end)), true, true
		r.damaged = r.damaged || missingCount > 0
		r.hasUnusedFiles = r.hasUnusedFiles || r.end > r.committedEnd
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

// Delete removes the copy with identity, if the store has one, and its quarantined files. A crash
// can undo the removal of any of its files, which the next inventory then reports.
func (s *Store) Delete(ctx context.Context, identity snapshot.ExtentIdentity) error {
	err := s.removeQuarantinedFiles(identity)
	if r, _ := s.findCopy(identity); r != nil {
		err = errors.Join(err, s.changeCopy(ctx, identity, (*replica).deleteCopy))
	}
	return err
}

// deleteCopy removes the files of r, and r from its store. It must run exclusively.
func (r *replica) deleteCopy() error {
	s := r.store
	r.discardContents()
	err := errors.Join(r.removeUnusedFiles(), r.removeStagedFiles())
	if err == nil {
		err = r.maybeRemoveAssignmentFiles()
	}
	var successor *replica
	if err != nil { // The remaining files stay listed, so that they are deleted or quarantined later.
		successor = newReplica(s, r.getIdentity())
		successor.readOnly = true
		successor.hasPendingAssignment.Store(r.hasPendingAssignment.Load())
	} else {
		s.storedFiles.setTokens(r.extent)
	}
	s.replaceReplica(r, successor)
	return err
}

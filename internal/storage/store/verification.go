package store

import (
	"cmp"
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// VerifyRecoveredCopies reads every byte of the copies that Open has found, apart from derived data, because any
// of them may have been damaged while no process was running. It starts with the newest, which most queries read.
//
// It calls onProgress with decreasing values, the last of which is 0 unless ctx ends. Each call means that the copies
// of all extents from unverifiedEnd on are intact, or have been passed to Config.OnDamage.
func (s *Store) VerifyRecoveredCopies(ctx context.Context, onProgress func(unverifiedEnd snapshot.ExtentID)) {
	for _, r := range slices.Backward(s.listReplicas()) {
		if !r.isRecovered {
			continue
		}
		onProgress(r.extent + 1)
		if r.scrubUntilConclusive(ctx, holdsRecords, s.newRepairPace(ctx)); ctx.Err() != nil {
			return
		}
	}
	onProgress(0)
}

// VerifyCopy is Seal, but first reads every byte of the copy from the disk, apart from derived data. It fails with
// errcode.ShardUnavailable if the copy is missing, short or damaged. Other errors say nothing about the copy.
func (s *Store) VerifyCopy(ctx context.Context, batches snapshot.BatchRange) error {
	r, err := s.findCopy(batches.GetIdentity())
	if err != nil {
		return err
	}
	scrubErr := r.scrubFiles(ctx, holdsRecords, s.newRepairPace(ctx))
	return cmp.Or(s.Seal(batches), scrubErr)
}

// holdsRecords reports whether a copy is incomplete without the file id.
func holdsRecords(id FileID) bool { return !id.isDayPart() }

package store

import (
	"context"
	"errors"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// ErrFillLimit reports a new copy that would fill more than maxBuildFillPercent of the disk.
var ErrFillLimit = errors.New("the disk is at its limit for repairs")

// RepairWithinFillLimit is Repair, except that it fails with ErrFillLimit instead of adding a copy that leaves too little room for appends.
// The limit does not apply to a copy of which the store has files, because that takes its space already.
func (s *Store) RepairWithinFillLimit(ctx context.Context, batches snapshot.BatchRange, sources []Source) error {
	return s.repairCopy(ctx, batches, sources, true)
}

func (w *repairJob) hasLocalFiles() bool {
	for key := range w.candidates {
		if key.isLocal() {
			return true
		}
	}
	return len(w.store.files.listQuarantinedFiles(w.extent)) > 0
}

// maybeReserveSpace makes files count toward the fill limit of concurrent repairs, until releaseSpace.
func (w *repairJob) maybeReserveSpace(files []*candidate) error {
	if !w.hasFillLimit || w.hasLocalFiles() {
		return nil
	}
	w.releaseSpace()
	var stagedBytes int64
	for _, file := range files {
		w.reservedBytes += file.Size
		stagedBytes += file.Size - w.getFetchBytes(file)
	}
	s := w.store
	// The reservations are read first, so a copy that is completed meanwhile counts at least once.
	reservedBytes := s.repairReservedBytes.Add(w.reservedBytes)
	storedBytes := s.storedBytes.Load()
	limitBytes := (storedBytes + stagedBytes + freeSpaceDivisor*s.getFreeBytes()) / 100 * maxBuildFillPercent
	excessBytes := storedBytes + reservedBytes - limitBytes
	if excessBytes <= 0 || excessBytes <= s.GetStats().DerivedBytes {
		return nil
	}
	return errcode.New(errcode.DiskUnavailable, "%w: the %d bytes of extent %d would fill more than %d%% of it",
		ErrFillLimit, w.reservedBytes, w.extent, maxBuildFillPercent)
}

func (w *repairJob) releaseSpace() {
	w.store.repairReservedBytes.Add(-w.reservedBytes)
	w.reservedBytes = 0
}

package store

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// A foreign copy may be the last correct one, even if the catalog and the other copies agree: all of those may be outdated.
// So its files are deleted only with the extent. A repair quarantines them, and ReinstateForeignCopies undoes that.

// foreignLabelPrefix and a number are the label of quarantineFiles for a foreign copy. The number tells the copies of one extent apart.
const foreignLabelPrefix = "foreign"

func formatForeignLabel(number int) string { return foreignLabelPrefix + strconv.Itoa(number) }

// listForeignFiles returns the files of each quarantined foreign copy of extent, by its number.
func (s *Store) listForeignFiles(extent snapshot.ExtentID) map[int][]fileID {
	filesByNumber := map[int][]fileID{}
	for _, name := range s.files.listQuarantinedFiles(extent) {
		if file, ok := parseForeignFileName(name); ok {
			filesByNumber[file.number] = append(filesByNumber[file.number], file.id)
		}
	}
	return filesByNumber
}

// listUnverifiedFiles returns the base names of the quarantined files of extent, without those of listForeignFiles.
func (s *Store) listUnverifiedFiles(extent snapshot.ExtentID) []string {
	return slices.DeleteFunc(s.files.listQuarantinedFiles(extent), func(name string) bool {
		return strings.HasPrefix(name, quarantinePrefix+foreignLabelPrefix)
	})
}

// quarantineForeignFiles durably leaves the extent without a log, a segment or a summary, so
// that no crash leaves a mix of this copy and the next one. It must run exclusively.
func (r *replica) quarantineForeignFiles() error {
	if err := r.finishPendingRenames(); err != nil {
		return err
	}
	s, number := r.store, 1
	for used := range s.listForeignFiles(r.extent) {
		number = max(number, used+1)
	}
	return errors.Join(s.renameForeignCopy(number, r.listFiles(), false), r.removeSummary(), s.config.FS.SyncDirectory(s.config.Directory))
}

// maybeQuarantineForeignCopy replaces a foreign copy of extent with an empty one, and fails unless one of sources lists files of extent.
func (s *Store) maybeQuarantineForeignCopy(ctx context.Context, extent snapshot.ExtentID, sources []Source) error {
	r := s.findReplica(extent)
	if r == nil {
		return nil
	}
	if err := r.checkUnindexedTimes(ctx); !r.isForeign.Load() {
		return err
	}
	var sourceErr error
	if !slices.ContainsFunc(sources, func(source Source) bool {
		files, err := source.ListFiles(ctx, &FileListRequest{Extent: extent})
		sourceErr = errors.Join(sourceErr, err)
		return len(files) > 0
	}) {
		return errcode.New(errcode.ShardUnavailable, "%w",
			errors.Join(fmt.Errorf("the copy of extent %d has other records than the catalog, and no source has a file of it", extent), sourceErr))
	}
	return r.runExclusively(ctx, func() error {
		if s.findReplica(extent) != r || !r.isForeign.Load() {
			return nil
		}
		// Each attempt of a repair could otherwise add a copy of its source's files.
		if panics.CallLocked(&r.mu, func() bool { return r.isRejectedDownload }) {
			for _, id := range r.listFiles() {
				_ = s.config.FS.Remove(s.getPath(id)) // A file that remains is quarantined.
			}
		}
		if err := r.quarantineForeignFiles(); err != nil {
			return err
		}
		err := r.deleteCopy()
		if successor := s.findOrAddReplica(extent); successor != nil {
			successor.checkTotals(r.getExpectedTotals())
		}
		return err
	})
}

// ReinstateForeignCopies must follow CheckCopies. It exchanges each copy that is foreign or missing with the quarantined
// foreign copies of its extent, until one matches the catalog. If none does, all end up quarantined. It fails only for an error of listTotals or ctx.
func (s *Store) ReinstateForeignCopies(ctx context.Context, listTotals ListTotalsFunc) error {
	for _, extent := range s.ListQuarantinedExtents() {
		var lastReinstated *replica
		for _, number := range slices.Sorted(maps.Keys(s.listForeignFiles(extent))) {
			reinstated, err := s.maybeReinstateCopy(ctx, extent, number)
			if err != nil {
				s.config.Logger.Warn("cannot rename the quarantined files of a copy", "extent", extent, "error", err)
			}
			if reinstated == nil {
				break
			}
			if err := checkReplicas(ctx, []*replica{reinstated}, listTotals); err != nil {
				return err
			}
			lastReinstated = reinstated
		}
		if lastReinstated != nil {
			if err := lastReinstated.maybeUndoReinstatement(ctx); err != nil {
				s.config.Logger.Warn("cannot quarantine the files of a copy again", "extent", extent, "error", err)
			}
		}
	}
	return ctx.Err()
}

// maybeUndoReinstatement quarantines r again if it is foreign. No repair would do so for an extent that is not assigned to the worker.
func (r *replica) maybeUndoReinstatement(ctx context.Context) error {
	if err := r.checkUnindexedTimes(ctx); !r.isForeign.Load() {
		return err
	}
	return r.runExclusively(ctx, func() error {
		if r.store.findReplica(r.extent) != r || !r.isForeign.Load() {
			return nil
		}
		if err := r.quarantineForeignFiles(); err != nil {
			return err
		}
		return r.deleteCopy()
	})
}

// maybeReinstateCopy returns the quarantined copy with number, which counts as foreign until
// it is checked. The result is nil if extent has files that do not contradict the catalog.
func (s *Store) maybeReinstateCopy(ctx context.Context, extent snapshot.ExtentID, number int) (reinstated *replica, _ error) {
	r := s.findOrAddReplica(extent)
	if r == nil {
		return nil, nil
	}
	_ = r.checkUnindexedTimes(ctx) // It sets isForeign.
	isReplaceable := func() bool { return s.findReplica(extent) == r && (r.isForeign.Load() || len(r.listFiles()) == 0) }
	if !isReplaceable() {
		return nil, nil
	}
	err := r.runExclusively(ctx, func() (err error) {
		if !isReplaceable() {
			return nil
		}
		if err := r.quarantineForeignFiles(); err != nil {
			return err
		}
		r.discardContents()
		err = s.renameForeignCopy(number, s.listForeignFiles(extent)[number], true)
		reinstated = newReplica(s, extent)
		reinstated.isForeign.Store(true)
		err = errors.Join(err, reinstated.recoverFiles(r.listFiles()))
		if !s.replaceReplica(r, reinstated) {
			reinstated.discardContents()
			reinstated = nil
		}
		return err
	})
	return reinstated, err
}

// replaceReplica reports false if the store is closed.
func (s *Store) replaceReplica(current, successor *replica) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.replicas[current.extent] != current {
		return false
	}
	s.replicas[current.extent] = successor
	delete(s.pending, current.extent)
	return true
}

// DeleteUnassignedCopy deletes the copy and the quarantined files of extent, but keeps foreign ones while the catalog has a batch of it.
func (s *Store) DeleteUnassignedCopy(ctx context.Context, extent snapshot.ExtentID, listTotals ListTotalsFunc) error {
	r := s.findReplica(extent)
	if len(s.listForeignFiles(extent)) > 0 || r != nil && (r.isForeign.Load() || panics.CallLocked(&r.mu, r.hasUncomparedTimesLocked)) {
		totals, err := listTotals(ctx, []snapshot.BatchRange{{Extent: extent, Span: snapshot.Span{End: 1}}})
		// Without a reply, the comparison with expectedTotals decides, so that an outage of the catalog retains only foreign files.
		if err != nil || totals[0].Span.End > 0 {
			if r != nil {
				if err := r.checkUnindexedTimes(ctx); err != nil {
					return err
				}
			}
			return errors.Join(s.Delete(ctx, extent), s.removeFiles(s.listUnverifiedFiles(extent)))
		}
	}
	return errors.Join(s.Delete(ctx, extent), s.DeleteQuarantinedFiles(extent))
}

package store

import (
	"context"
	"errors"
	"fmt"
	"path"
	"strconv"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

const (
	// importMarkerName is the file with the argument end of the last DeleteLeftovers, in decimal, or with pendingImportMarker.
	importMarkerName = "import"
	// pendingImportMarker is the content of that file from MarkPendingImport until DeleteLeftovers.
	pendingImportMarker = "pending"
)

func (s *Store) hasImportMarker(marker string) bool {
	stored, err := s.config.FS.ReadFile(path.Join(s.config.Directory, importMarkerName))
	return err == nil && string(stored) == marker
}

func (s *Store) writeImportMarker(marker string) error {
	return vfs.WriteFile(s.config.FS, path.Join(s.config.Directory, importMarkerName), []byte(marker))
}

// MarkPendingImport durably records that the directory may get copies from a backup. Call it within RunImport, after the check of the import.
func (s *Store) MarkPendingImport() error {
	s.importMarkerLock.Lock()
	defer s.importMarkerLock.Unlock()
	if s.hasImportMarker(pendingImportMarker) {
		return nil
	}
	return s.writeImportMarker(pendingImportMarker)
}

// HasPendingImport reports whether no DeleteLeftovers has followed the last MarkPendingImport. A missing or damaged marker gives false.
func (s *Store) HasPendingImport() bool { return s.hasImportMarker(pendingImportMarker) }

// RunImport calls restore, which may add copies from a backup after it has checked that its import is in progress.
func (s *Store) RunImport(restore func() error) error {
	s.importLock.RLock()
	defer s.importLock.RUnlock()
	return restore()
}

// DeleteLeftovers durably deletes all files of the extents below end for which isAssigned is false. It fails with errcode.Conflict
// during a RunImport. It has no effect after a success with the same end: a catalog that was rolled back may ask again, and
// the unassigned copies are then those that lost commands have moved here.
func (s *Store) DeleteLeftovers(ctx context.Context, end snapshot.ExtentID, isAssigned func(snapshot.ExtentID) bool) error {
	fs, directory := s.config.FS, s.config.Directory
	marker := strconv.FormatUint(uint64(end), 10)
	if s.hasImportMarker(marker) {
		return nil
	}
	if !s.importLock.TryLock() {
		return errcode.New(errcode.Conflict, "a request of an earlier restore is still running")
	}
	defer s.importLock.Unlock()
	isLeftover := func(extent snapshot.ExtentID) bool { return extent < end && !isAssigned(extent) }
	for _, extent := range s.ListExtents() {
		if isLeftover(extent) {
			if err := s.Delete(ctx, extent); err != nil {
				return err
			}
		}
	}
	// A Delete that fails forgets the copy, but its files remain.
	names, err := fs.List(directory)
	for _, name := range names {
		extent, isExtentFile := parseExtentPrefix(name)
		if !isExtentFile {
			extent, isExtentFile = parseSummaryName(name)
		}
		if isExtentFile && isLeftover(extent) {
			err = errors.Join(err, fs.Remove(path.Join(directory, name)))
		}
	}
	if err = errors.Join(err, fs.SyncDirectory(directory)); err != nil {
		return err
	}
	return s.writeImportMarker(marker)
}

func parseExtentPrefix(name string) (extent snapshot.ExtentID, isExtentFile bool) {
	_, err := fmt.Sscanf(name, "%d-", &extent)
	return extent, err == nil
}

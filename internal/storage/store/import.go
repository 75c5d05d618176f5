package store

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// Other clusters can have the same extent IDs as an imported backup, so an ID does not identify a copy's batches. A copy
// below the end of the catalog's last import is used only if the directory proves its provenance, in one of two ways:
//
//  1. The copy's own marker names the attempt that finished the import.
//  2. The import marker names that end. It is written only after all other copies below the end have been deleted or
//     quarantined. Later ones come from repairs, whose sources have passed the same check.
//
// A marker's file has its text, a space and the CRC-32 of the text. A text that equals an expected value needs no valid checksum.
const (
	// importMarkerName is the file with the end of an import, in decimal, or with pendingImportMarker.
	importMarkerName = "import"
	// pendingImportMarker is the text of that file from MarkPendingImport until DeleteLeftovers.
	pendingImportMarker = "pending"
	// copyMarkerPrefix and an extent's ID name the file with the argument attempt of MarkImportedCopy, in decimal.
	copyMarkerPrefix = "imported."
	// quarantinePrefix starts the names of the files that QuarantineUnverifiedCopies has renamed.
	quarantinePrefix = "unverified."
)

func formatCopyMarkerName(extent snapshot.ExtentID) string {
	return fmt.Sprintf("%s%d", copyMarkerPrefix, extent)
}

func formatImportMarker(end snapshot.ExtentID) string { return strconv.FormatUint(uint64(end), 10) }

func encodeMarker(marker string) string {
	return fmt.Sprintf("%s %08x", marker, crc32.ChecksumIEEE([]byte(marker)))
}

// getMarkerText returns the argument of encodeMarker without verifying the checksum.
func getMarkerText(stored []byte) string {
	marker, _, _ := strings.Cut(string(stored), " ")
	return marker
}

func (s *Store) hasMarker(name, marker string) bool {
	stored, err := s.config.FS.ReadFile(path.Join(s.config.Directory, name))
	return err == nil && getMarkerText(stored) == marker
}

// hasIntactMarker is hasMarker, but also requires a valid checksum.
func (s *Store) hasIntactMarker(name, marker string) bool {
	stored, err := s.config.FS.ReadFile(path.Join(s.config.Directory, name))
	return err == nil && string(stored) == encodeMarker(marker)
}

// writeMarker durably sets the text of the file name to marker.
func (s *Store) writeMarker(name, marker string) error {
	if s.hasIntactMarker(name, marker) { // The sync of an earlier call may have failed after its rename.
		return s.config.FS.SyncDirectory(s.config.Directory)
	}
	return vfs.WriteFile(s.config.FS, path.Join(s.config.Directory, name), []byte(encodeMarker(marker)))
}

// MarkPendingImport durably records that the directory may get copies from a backup. Call it within RunImport, after the check of the import.
func (s *Store) MarkPendingImport() error {
	s.importMarkerLock.Lock()
	defer s.importMarkerLock.Unlock()
	s.verifiedImportMarker = ""
	return s.writeMarker(importMarkerName, pendingImportMarker)
}

// MarkImportedCopy durably records that the import attempt has completed the copy of extent. The record lasts until DeleteLeftovers.
func (s *Store) MarkImportedCopy(extent snapshot.ExtentID, attempt uint64) error {
	if err := s.writeMarker(formatCopyMarkerName(extent), strconv.FormatUint(attempt, 10)); err != nil {
		return s.recordDiskFailure(err)
	}
	return nil
}

// HasCopyMarker reports whether extent has a record of MarkImportedCopy.
func (s *Store) HasCopyMarker(extent snapshot.ExtentID) bool {
	return s.measureFile(path.Join(s.config.Directory, formatCopyMarkerName(extent))) > 0
}

// HasPendingImport reports whether no DeleteLeftovers has followed the last MarkPendingImport. A missing or damaged marker gives false.
func (s *Store) HasPendingImport() bool { return s.hasMarker(importMarkerName, pendingImportMarker) }

// ReadImportID returns a lower bound of the import ID of the last catalog that gave the directory its import marker. It is 0 without a valid marker.
func (s *Store) ReadImportID() (uint64, error) {
	marker, err := s.config.FS.ReadFile(path.Join(s.config.Directory, importMarkerName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, fmt.Errorf("read the import marker: %w", err)
	}
	if getMarkerText(marker) != pendingImportMarker {
		return parseMarker(marker), nil
	}
	var maxAttempt uint64 = 1 // The attempt may have completed no copy.
	names, err := s.config.FS.List(s.config.Directory)
	for _, name := range names {
		if strings.HasPrefix(name, copyMarkerPrefix) {
			marker, _ := s.config.FS.ReadFile(path.Join(s.config.Directory, name)) // Another copy's marker may be readable.
			maxAttempt = max(maxAttempt, parseMarker(marker))
		}
	}
	return maxAttempt, err
}

// parseMarker returns 0 unless stored is a decimal number with a valid checksum.
func parseMarker(stored []byte) uint64 {
	marker := getMarkerText(stored)
	number, err := strconv.ParseUint(marker, 10, 63)
	if err != nil || string(stored) != encodeMarker(marker) {
		return 0
	}
	return number
}

// RunImport calls restore, which may add copies from a backup after it has checked that its import is in progress.
func (s *Store) RunImport(restore func() error) error {
	s.importLock.RLock()
	defer s.importLock.RUnlock()
	return restore()
}

// HasMatchingCopy reports whether the store has a copy of extent whose logs and segments are all readable and accepted by isExpected.
func (s *Store) HasMatchingCopy(extent snapshot.ExtentID, isExpected func(FileSummary) bool) bool {
	isMismatched := func(id fileID) bool {
		summary, err := s.summarizeFile(id)
		return err != nil || !isExpected(summary)
	}
	r, err := s.findUsableReplica(extent)
	return err == nil && !slices.ContainsFunc(r.listFiles(), isMismatched)
}

// DeleteMismatchedCopy deletes all files of extent, unless HasMatchingCopy holds. They may be its last intact copy,
// so it first calls checkReplacement, and returns that error. After a success, Repair finds no other local file.
func (s *Store) DeleteMismatchedCopy(ctx context.Context, extent snapshot.ExtentID, isExpected func(FileSummary) bool, checkReplacement func() error) error {
	if s.HasMatchingCopy(extent, isExpected) {
		return nil
	}
	if len(s.files.listExtentFiles(extent)) > 0 {
		if err := checkReplacement(); err != nil {
			return err
		}
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	// A failed Delete leaves files without a replica, and Delete ignores an extent that has none.
	s.findOrAddReplica(extent)
	return s.Delete(ctx, extent)
}

// ListImportedExtents returns the extents that have a record of MarkImportedCopy or an unfinished download, in ascending order.
func (s *Store) ListImportedExtents() (extents []snapshot.ExtentID, _ error) {
	names, err := s.config.FS.List(s.config.Directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, name := range names {
		if extent, isStaged := parseStagedName(name); isStaged {
			extents = append(extents, extent)
		} else if _, err := fmt.Sscanf(name, copyMarkerPrefix+"%d", &extent); err == nil {
			extents = append(extents, extent)
		}
	}
	slices.Sort(extents)
	return slices.Compact(extents), nil
}

// MeasureImportSpace returns the space that the disk would have without the files of ListImportedExtents.
// copyOverheadBytes estimates what a copy takes beyond its files' sizes: the rest of a last block, and the record of MarkImportedCopy.
func (s *Store) MeasureImportSpace() (space vfs.Space, copyOverheadBytes int64, err error) {
	if space, err = s.config.FS.GetSpace(s.config.Directory); err != nil {
		return space, 0, err
	}
	copyOverheadBytes = 2 * space.BlockBytes
	extents, err := s.ListImportedExtents()
	for _, extent := range extents {
		space.FreeBytes += copyOverheadBytes
		for _, name := range s.files.listExtentFiles(extent) {
			space.FreeBytes += s.measureFile(path.Join(s.config.Directory, name))
		}
	}
	space.FreeBytes = min(space.FreeBytes, space.TotalBytes)
	return space, copyOverheadBytes, err
}

// DeleteImportedFiles deletes the copy of extent if MarkImportedCopy has recorded another attempt than currentAttempt. A copy
// without a record may be in no backup, so unless isArchived is set, only its unfinished downloads are deleted.
// Call it within RunImport, after the check of the import.
func (s *Store) DeleteImportedFiles(ctx context.Context, extent snapshot.ExtentID, currentAttempt uint64, isArchived bool) error {
	r := s.findOrAddReplica(extent) // A failed Delete leaves files without a replica.
	if r == nil {
		return errcode.New(errcode.Unreachable, "store is closed")
	}
	markerPath := path.Join(s.config.Directory, formatCopyMarkerName(extent))
	marker, err := s.config.FS.ReadFile(markerPath)
	isUnmarked := errors.Is(err, fs.ErrNotExist)
	if isUnmarked && !isArchived {
		return r.runExclusively(ctx, r.removeStagedFiles)
	}
	if err != nil && !isUnmarked || getMarkerText(marker) == strconv.FormatUint(currentAttempt, 10) {
		return err
	}
	if err := s.Delete(ctx, extent); err != nil {
		return err
	}
	return s.config.FS.Remove(markerPath)
}

// DeleteLeftovers durably deletes all files of the extents below end for which isAssigned is false. It fails with errcode.Conflict
// during a RunImport. Once the import marker names end, it deletes only quarantined files: a catalog that was rolled back
// may ask again, and the unassigned copies are then those that lost commands have moved here.
func (s *Store) DeleteLeftovers(ctx context.Context, end snapshot.ExtentID, isAssigned func(snapshot.ExtentID) bool) error {
	for _, extent := range s.ListQuarantinedExtents() { // A start before this call has quarantined the leftovers.
		if extent < end && !isAssigned(extent) {
			if err := s.DeleteQuarantinedFiles(extent); err != nil {
				return err
			}
		}
	}
	marker := formatImportMarker(end)
	if s.hasMarker(importMarkerName, marker) {
		return s.finishImport(marker)
	}
	if !s.importLock.TryLock() {
		return errcode.New(errcode.Conflict, "a request of an earlier restore is still running")
	}
	defer s.importLock.Unlock()
	if err := s.deleteLeftoverFiles(ctx, end, isAssigned); err != nil {
		return err
	}
	return s.finishImport(marker)
}

func (s *Store) deleteLeftoverFiles(ctx context.Context, end snapshot.ExtentID, isAssigned func(snapshot.ExtentID) bool) error {
	isLeftover := func(extent snapshot.ExtentID) bool { return extent < end && !isAssigned(extent) }
	for _, extent := range s.ListExtents() {
		if isLeftover(extent) {
			if err := s.Delete(ctx, extent); err != nil {
				return err
			}
		}
	}
	// A Delete that fails forgets the copy, but its files remain.
	files, directory := s.config.FS, s.config.Directory
	names, err := files.List(directory)
	for _, name := range names {
		extent, isExtentFile := parseExtentPrefix(name)
		if !isExtentFile {
			extent, isExtentFile = parseSummaryName(name)
		}
		if isExtentFile && isLeftover(extent) {
			err = errors.Join(err, files.Remove(path.Join(directory, name)))
		}
	}
	return errors.Join(err, files.SyncDirectory(directory))
}

// maybeRewriteImportMarker writes verifiedImportMarker, if that is set and the file differs. It must succeed before
// a copy is repaired, because the next start would otherwise quarantine that copy.
func (s *Store) maybeRewriteImportMarker() error {
	s.importMarkerLock.Lock()
	defer s.importMarkerLock.Unlock()
	if s.verifiedImportMarker == "" || s.hasIntactMarker(importMarkerName, s.verifiedImportMarker) {
		return nil
	}
	if err := errors.Join(s.config.FS.MakeDirectory(s.config.Directory), s.writeImportMarkerLocked()); err != nil {
		return s.recordDiskFailure(err)
	}
	return nil
}

// finishImport records that all copies belong to the import with the given marker.
func (s *Store) finishImport(marker string) error {
	s.importMarkerLock.Lock()
	defer s.importMarkerLock.Unlock()
	s.verifiedImportMarker = marker
	return s.writeImportMarkerLocked()
}

// writeImportMarkerLocked writes verifiedImportMarker, and only then removes the records of MarkImportedCopy.
func (s *Store) writeImportMarkerLocked() error {
	if err := s.writeMarker(importMarkerName, s.verifiedImportMarker); err != nil {
		return err
	}
	// A record that remains after an error is harmless, because no later import has its attempt.
	names, _ := s.config.FS.List(s.config.Directory)
	for _, name := range names {
		if strings.HasPrefix(name, copyMarkerPrefix) {
			_ = s.config.FS.Remove(path.Join(s.config.Directory, name))
		}
	}
	return nil
}

// CheckImportMarker calls QuarantineUnverifiedCopies unless the import marker names end, which identifies the catalog's last import.
// A directory without a marker passes only if isRequired is false. The call must precede all reads, repairs and imports.
func (s *Store) CheckImportMarker(ctx context.Context, end snapshot.ExtentID, attempt uint64, isRequired bool) error {
	marker, err := s.config.FS.ReadFile(path.Join(s.config.Directory, importMarkerName))
	switch isMissing := errors.Is(err, fs.ErrNotExist); {
	case err != nil && !isMissing:
		return fmt.Errorf("read the import marker: %w", err)
	case isMissing && !isRequired:
		return nil
	case getMarkerText(marker) != formatImportMarker(end):
		return s.QuarantineUnverifiedCopies(ctx, end, attempt)
	}
	s.importMarkerLock.Lock()
	defer s.importMarkerLock.Unlock()
	s.verifiedImportMarker = getMarkerText(marker)
	return nil
}

// QuarantineUnverifiedCopies is DeleteLeftovers for a directory from before the end of an import. It keeps the copies below end that
// attempt has completed. Any other may be from another backup with the same extent IDs, or the last
// intact copy, so its logs and segments are renamed and not deleted. The store never reads them again, and deletes them
// in DeleteQuarantinedFiles or a successful Repair. It must precede all calls of Repair, RunImport and DeleteLeftovers.
func (s *Store) QuarantineUnverifiedCopies(ctx context.Context, end snapshot.ExtentID, attempt uint64) error {
	if err := s.QuarantineCopies(ctx, end, attempt); err != nil {
		return err
	}
	// Queries may need the verified copies of a worker whose disk is full.
	if err := s.finishImport(formatImportMarker(end)); err != nil {
		s.config.Logger.Warn("cannot write the import marker; the next inventory, repair or start tries again", "error", err)
	}
	return nil
}

// QuarantineCopies is QuarantineUnverifiedCopies without a change of the import marker.
func (s *Store) QuarantineCopies(ctx context.Context, end snapshot.ExtentID, attempt uint64) error {
	isVerified := map[snapshot.ExtentID]bool{}
	for _, r := range s.listReplicas() {
		if r.extent >= end || s.hasMarker(formatCopyMarkerName(r.extent), strconv.FormatUint(attempt, 10)) {
			isVerified[r.extent] = true
			continue
		}
		s.config.Logger.Warn("the last restore has not verified this copy; its renamed files remain until the extent is repaired or purged",
			"extent", r.extent, "file_prefix", quarantinePrefix)
		if err := r.runExclusively(ctx, func() error { return r.quarantineFiles(formatImportMarker(end)) }); err != nil {
			return err
		}
	}
	return s.deleteLeftoverFiles(ctx, end, func(extent snapshot.ExtentID) bool { return isVerified[extent] })
}

// quarantineFiles renames the logs and segments of r. The new names include label, so that those of different copies differ.
func (r *replica) quarantineFiles(label string) error {
	for _, id := range r.listFiles() {
		newPath := r.store.getQuarantinedPath(label, id)
		if err := r.store.config.FS.Rename(r.store.getPath(id), newPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (s *Store) getQuarantinedPath(label string, id fileID) string {
	return path.Join(s.config.Directory, quarantinePrefix+label+"."+id.formatName())
}

// removeQuarantinedFiles removes the results of listUnverifiedFiles. Another copy must be complete, verified and durable.
func (r *replica) removeQuarantinedFiles() {
	if err := r.store.removeFiles(r.store.listUnverifiedFiles(r.extent)); err != nil {
		r.store.config.Logger.Warn("cannot delete a renamed file of a repaired extent", "extent", r.extent, "error", err)
	}
}

// ListQuarantinedExtents returns the extents with files that QuarantineUnverifiedCopies has renamed, in no order.
func (s *Store) ListQuarantinedExtents() []snapshot.ExtentID { return s.files.listQuarantinedExtents() }

func (s *Store) measureQuarantinedFiles() (byteCount int64) {
	for _, extent := range s.ListQuarantinedExtents() {
		for _, name := range s.listUnverifiedFiles(extent) {
			byteCount += s.measureFile(path.Join(s.config.Directory, name))
		}
	}
	return byteCount
}

// DeleteQuarantinedFiles deletes the quarantined files of extent. They may be its last intact copy, so Delete does not include them.
func (s *Store) DeleteQuarantinedFiles(extent snapshot.ExtentID) error {
	return s.removeFiles(s.files.listQuarantinedFiles(extent))
}

func (s *Store) removeFiles(names []string) (err error) {
	for _, name := range names {
		err = errors.Join(err, s.config.FS.Remove(path.Join(s.config.Directory, name)))
	}
	return err
}

func parseExtentPrefix(name string) (extent snapshot.ExtentID, isExtentFile bool) {
	_, err := fmt.Sscanf(name, "%d-", &extent)
	return extent, err == nil
}

package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/wal"
)

// recoverReplicas rebuilds each replica as the longest prefix that its files cover.
func (s *Store) recoverReplicas() error {
	names, err := s.config.FS.List(s.config.Directory)
	if err != nil {
		return err
	}
	filesByExtent := map[snapshot.ExtentID][]fileID{}
	for _, name := range names {
		if id, ok := parseFileName(name); ok {
			filesByExtent[id.Extent] = append(filesByExtent[id.Extent], id)
		} else if strings.HasSuffix(name, vfs.TemporarySuffix) {
			_ = s.config.FS.Remove(path.Join(s.config.Directory, name)) // A leftover only wastes space.
		}
	}
	// A merged file that an earlier process renamed must be durable before its
	// inputs are removed. A disk that cannot sync can still serve reads.
	isSynced := len(names) > 0 && s.config.FS.SyncDirectory(s.config.Directory) == nil
	for _, extent := range slices.Sorted(maps.Keys(filesByExtent)) {
		r, files := s.findOrAddReplica(extent), filesByExtent[extent]
		if err := r.recoverFiles(files); err != nil {
			return err
		}
		rejectPartsWithWriters(r.parts)
		if isSynced && !r.damaged && len(files) > len(r.parts)+len(r.logs) {
			_ = r.removeUnusedFiles() // A leftover only wastes space.
		}
		s.scheduleCompaction(r)
	}
	return nil
}

// recoverFiles fails only for a file of an unknown version. Any other invalid file
// shortens the copy, and the catalog knows whether the rest was committed.
func (r *replica) recoverFiles(files []fileID) error {
	slices.SortFunc(files, func(a, b fileID) int { return cmp.Compare(a.Start, b.Start) })
	var candidates []*part
	var errs []error
	for _, id := range files {
		if id.isLog() {
			continue
		}
		if mapped, err := r.store.mapPart(id); err == nil {
			candidates = append(candidates, mapped)
		} else {
			errs = append(errs, err)
		}
	}
	r.parts = findLongestChain(candidates)
	r.committedEnd, r.readOnly = getPartsEnd(r.parts), true
	retainParts(r.parts)
	releaseParts(candidates)
	for _, id := range files {
		errs = append(errs, r.recoverLog(id))
	}
	if err := errors.Join(errs...); errors.Is(err, errUnsupportedVersion) {
		return err
	} else if _, isReadError := errors.AsType[*fs.PathError](err); isReadError {
		// The file may be intact, and the last copy. Nothing is removed from a damaged copy.
		r.hasUnreadFiles = true
		_ = r.markDamaged(err)
	} else if err != nil {
		r.store.config.Logger.Warn("ignoring invalid files", "error", err)
	}
	end := r.getEndLocked()
	if index := slices.IndexFunc(files, func(id fileID) bool { return id.End > end }); index >= 0 {
		_ = r.markDamaged(fmt.Errorf("valid files end at batch %d, before %s", end, files[index].formatName()))
	}
	return nil
}

// maybeRereadFiles repeats a recovery that could not read every file, and takes
// the result if it is longer. The caller holds fileLock.
func (r *replica) maybeRereadFiles() {
	config := &r.store.config
	// The files may include those of a repair that failed before its directory sync.
	if !r.hasUnreadFiles || config.FS.SyncDirectory(config.Directory) != nil {
		return
	}
	reread, err := r.rereadFiles()
	r.hasUnreadFiles = err != nil || reread.hasUnreadFiles
	r.mu.Lock()
	isLonger := reread.getEndLocked() > r.getEndLocked()
	r.mu.Unlock()
	if !isLonger {
		releaseParts(reread.parts)
		return
	}
	rejectPartsWithWriters(reread.parts)
	r.replaceContents(reread.parts)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.tail, r.logs = reread.tail, reread.logs
}

// rereadFiles returns an unregistered replica of the extent's present files, after an error too. The caller releases its parts.
func (r *replica) rereadFiles() (*replica, error) {
	names, err := r.store.config.FS.List(r.store.config.Directory)
	var files []fileID
	for _, name := range names {
		if id, ok := parseFileName(name); ok && id.Extent == r.extent {
			files = append(files, id)
		}
	}
	reread := newReplica(r.store, r.extent)
	reread.damaged = true // The damage has been reported already.
	return reread, errors.Join(err, reread.recoverFiles(files))
}

// findLongestChain returns the adjacent candidates that reach furthest from sequence 0.
// candidates are sorted by Start. Always taking the longest next file would not do:
// an interrupted repair leaves files whose boundaries are those of another worker.
func findLongestChain(candidates []*part) []*part {
	chainsByEnd := map[snapshot.Sequence][]*part{0: nil}
	maxEnd := snapshot.Sequence(0)
	for _, candidate := range candidates {
		if chain, isReachable := chainsByEnd[candidate.Start]; isReachable && chainsByEnd[candidate.End] == nil {
			chainsByEnd[candidate.End] = append(slices.Clip(chain), candidate)
			maxEnd = max(maxEnd, candidate.End)
		}
	}
	return chainsByEnd[maxEnd]
}

func (r *replica) recoverLog(id fileID) error {
	end := r.getEndLocked()
	if !id.isLog() || id.Start > end {
		return nil
	}
	records, err := r.store.scanLog(id)
	if logEnd := id.Start + snapshot.Sequence(len(records)); logEnd > end {
		r.tail = append(r.tail, records[end-id.Start:]...)
		r.logs = append(r.logs, snapshot.Span{Start: id.Start, End: logEnd})
	}
	return err
}

// scanLog returns the valid prefix of a log file.
func (s *Store) scanLog(id fileID) ([]logRecord, error) {
	mapping, err := s.config.FS.Map(s.getPath(id))
	if err != nil {
		return nil, err
	}
	defer mapping.Unmap()
	header, offset, err := wal.ReadRecord(mapping.Data, 0)
	if err != nil {
		return nil, fmt.Errorf("header of %s: %w", id.formatName(), err)
	}
	if err := checkHeader(header, id); err != nil {
		return nil, err
	}
	var records []logRecord
	for {
		encoded, nextOffset, err := wal.ReadRecord(mapping.Data, offset)
		if err != nil {
			return records, nil
		}
		rowCount, err := batch.CountRows(encoded)
		if err != nil {
			return nil, fmt.Errorf("%s at offset %d: %w", id.formatName(), offset, err)
		}
		records = append(records, logRecord{logStart: id.Start, offset: offset, size: nextOffset - offset, rowCount: rowCount})
		offset = nextOffset
	}
}

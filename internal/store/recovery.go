package store

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/snapshot"
	"github.com/shardstat/shardstat/internal/vfs"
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
	r.readOnly = true
	// The longest file at each start comes first, and a log comes last.
	slices.SortFunc(files, func(a, b fileID) int { return cmp.Or(cmp.Compare(a.Start, b.Start), cmp.Compare(b.End, a.End)) })
	for _, recoverFile := range []func(fileID) error{r.recoverSegment, r.recoverLog} {
		for _, id := range files {
			if err := recoverFile(id); errors.Is(err, errUnsupportedVersion) {
				return err
			} else if err != nil {
				r.store.config.Logger.Warn("ignoring an invalid file", "error", err)
			}
		}
	}
	r.committedEnd = getPartsEnd(r.parts)
	end := r.getEndLocked()
	if index := slices.IndexFunc(files, func(id fileID) bool { return id.End > end }); index >= 0 {
		_ = r.markDamaged(fmt.Errorf("valid files end at batch %d, before %s", end, files[index].formatName()))
	}
	return nil
}

func (r *replica) recoverSegment(id fileID) error {
	if id.isLog() || id.Start != getPartsEnd(r.parts) {
		return nil
	}
	mapped, err := r.store.mapPart(id)
	if err == nil {
		r.parts = append(r.parts, mapped)
	}
	return err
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

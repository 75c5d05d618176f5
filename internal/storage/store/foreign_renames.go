package store

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// The files of a foreign copy are renamed one at a time. One of them has pendingLabelSuffix from the first rename to the last,
// which means that all logs and segments of the extent belong to the copy with its number. The last rename removes that record.

// pendingLabelSuffix follows a result of formatForeignLabel.
const pendingLabelSuffix = ".pending"

// foreignFile is a quarantined file of the foreign copy with number.
type foreignFile struct {
	id        fileID
	number    int
	isPending bool
}

func parseForeignFileName(name string) (file foreignFile, ok bool) {
	if _, err := fmt.Sscanf(name, quarantinePrefix+foreignLabelPrefix+"%d%s", &file.number, &name); err != nil {
		return file, false
	}
	name, file.isPending = strings.CutPrefix(name, pendingLabelSuffix)
	file.id, ok = parseFileName(strings.TrimPrefix(name, "."))
	return file, ok
}

func (s *Store) getForeignPath(number int, id fileID) string {
	return s.getQuarantinedPath(formatForeignLabel(number), id)
}

func (s *Store) getPendingPath(number int, id fileID) string {
	return s.getQuarantinedPath(formatForeignLabel(number)+pendingLabelSuffix, id)
}

// renameForeignCopy durably quarantines files under number, or reinstates them if isReinstatement is set. It skips missing files.
func (s *Store) renameForeignCopy(number int, files []fileID, isReinstatement bool) error {
	var pendingPath, finalPath string
	for _, id := range files {
		oldPath, newPath := s.getPath(id), s.getForeignPath(number, id)
		if isReinstatement {
			oldPath, newPath = newPath, oldPath
		}
		var err error
		if pendingPath != "" {
			err = s.config.FS.Rename(oldPath, newPath)
		} else if err = s.renameDurably(oldPath, s.getPendingPath(number, id)); err == nil {
			pendingPath, finalPath = s.getPendingPath(number, id), newPath
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if pendingPath == "" {
		return nil
	}
	if err := s.config.FS.SyncDirectory(s.config.Directory); err != nil {
		return err
	}
	return s.renameDurably(pendingPath, finalPath)
}

func (s *Store) renameDurably(oldPath, newPath string) error {
	if err := s.config.FS.Rename(oldPath, newPath); err != nil {
		return err
	}
	return s.config.FS.SyncDirectory(s.config.Directory)
}

func (s *Store) listPendingFiles(extent snapshot.ExtentID) (files []foreignFile) {
	for _, name := range s.files.listQuarantinedFiles(extent) {
		if file, ok := parseForeignFileName(name); ok && file.isPending {
			files = append(files, file)
		}
	}
	return files
}

// clearPendingFiles removes the pendingLabelSuffix that a failed renameForeignCopy has left. It must succeed before r gets files of another copy.
func (r *replica) clearPendingFiles() error {
	s := r.store
	for _, file := range s.listPendingFiles(r.extent) {
		if err := s.renameDurably(s.getPendingPath(file.number, file.id), s.getForeignPath(file.number, file.id)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// finishPendingRenames quarantines the rest of a copy whose renameForeignCopy has failed or was interrupted, under the same number.
func (r *replica) finishPendingRenames() error {
	s := r.store
	for _, file := range s.listPendingFiles(r.extent) {
		if err := errors.Join(r.quarantineFiles(formatForeignLabel(file.number)), s.config.FS.SyncDirectory(s.config.Directory)); err != nil {
			return err
		}
	}
	return r.clearPendingFiles()
}

// recoverPendingRenames calls finishPendingRenames for each extent. It must precede recoverFiles.
func (s *Store) recoverPendingRenames() (hadPendingFiles bool) {
	for _, extent := range s.ListQuarantinedExtents() {
		hadPendingFiles = hadPendingFiles || len(s.listPendingFiles(extent)) > 0
		if err := newReplica(s, extent).finishPendingRenames(); err != nil {
			s.config.Logger.Warn("cannot finish the quarantine of a copy", "extent", extent, "error", err)
		}
	}
	return hadPendingFiles
}

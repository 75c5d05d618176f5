package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// ExportFiles calls export with files that, together with the segments and dictionaries in archived, hold the batches of an extent.
// It returns the files of archived that are still needed. The extent may be open, and appends and merges go on meanwhile.
//
// Each file has just passed its verification. Repair takes such files from a Source.
func (s *Store) ExportFiles(
	ctx context.Context, batches snapshot.BatchRange, archived []FileSummary, export func(FileSummary, vfs.Reader) error,
) (reused []FileSummary, err error) {
	r, err := s.findCopy(batches.GetIdentity())
	if err != nil {
		return nil, err
	}
	work := &fileExport{repairJob: repairJob{replica: r, batchCount: batches.End}, readers: map[*candidate]vfs.Reader{}}
	defer work.closeFiles()
	for _, file := range archived {
		key := candidateKey{FileSummary: FileSummary{Range: file.Range}, sourceIndex: 1} // Without a size it costs nothing.
		known := work.newCandidate(key, nil)
		known.isChecked, work.files = true, append(work.files, known)
	}
	if err := work.openFiles(ctx, batches.GetIdentity()); err != nil {
		return nil, err
	}
	for {
		selections, err := work.planCover(work.files)
		if err = cmp.Or(ctx.Err(), err); err != nil {
			return nil, err
		}
		selected := listSelectedFiles(selections)
		index := slices.IndexFunc(selected, func(file *candidate) bool { return !file.isChecked })
		if index < 0 {
			return work.exportSelected(selected, archived, export)
		}
		work.checkFile(ctx, selected[index])
	}
}

// fileExport is the state of one ExportFiles.
type fileExport struct {
	repairJob
	// files begins with the archived ones.
	files []*candidate
	// readers keeps the local files readable after a merge has removed them.
	readers map[*candidate]vfs.Reader
}

// openFiles skips a file that was replaced since the listing. If it was needed, the export fails, and the caller repeats it.
func (e *fileExport) openFiles(ctx context.Context, identity snapshot.ExtentIdentity) error {
	listed, err := e.store.ListFiles(ctx, &FileListRequest{Identity: identity})
	for index, summary := range listed {
		file := e.newCandidate(candidateKey{FileSummary: summary}, listed[index+1:])
		opened, err := e.store.config.FS.Open(file.path)
		if err != nil {
			e.lastErr = err
			continue
		}
		e.files, e.readers[file] = append(e.files, file), opened
	}
	// If a quarantine has replaced the copy since, the opened files may be those of its successor.
	if current, _ := e.store.findCopy(identity); current != e.replica {
		return newMissingCopyError(e.extent)
	}
	return err
}

func (e *fileExport) closeFiles() {
	for _, opened := range e.readers {
		_ = opened.Close() // It was only read.
	}
}

// checkFile reduces the spans of file to its intact batches. A damaged segment also gets a repair.
func (e *fileExport) checkFile(ctx context.Context, file *candidate) {
	file.isChecked = true
	if err := e.verifyOpened(ctx, file, e.readers[file]); err != nil {
		e.lastErr = errors.Join(fmt.Errorf("verify %s: %w", file.getID().formatName(), err), e.recheckFile(ctx, file.getID()))
	}
}

func (e *fileExport) exportSelected(
	selected []*candidate, archived []FileSummary, export func(FileSummary, vfs.Reader) error,
) (reused []FileSummary, err error) {
	for index, file := range e.files {
		if !slices.Contains(selected, file) {
			continue
		}
		if index < len(archived) {
			reused = append(reused, archived[index])
			continue
		}
		summary, err := summarizeOpened(file.getID(), e.readers[file]) // A log may have grown since the listing.
		if err != nil {
			return nil, errcode.New(errcode.ShardUnavailable, "read %s: %w", file.getID().formatName(), err)
		}
		if err := export(summary, e.readers[file]); err != nil {
			return nil, err
		}
	}
	return reused, nil
}

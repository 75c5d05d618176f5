package store

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/transfer"
)

// maxParallelFiles lets one file use the link while another is synced or verified.
const maxParallelFiles = 3

// ErrNoSpace reports a repair whose downloads do not fit the disk.
var ErrNoSpace = errors.New("too little free space")

// stagedSuffix marks a download. Unlike a temporary file, it outlives a restart, and the next repair continues it.
const stagedSuffix = ".partial"

// formatStagedName keeps the downloads from different sources apart, because equal logs can be damaged in different records.
func formatStagedName(file FileSummary, sourceIndex int) string {
	if !file.getID().isLog() {
		sourceIndex = 0
	}
	return fmt.Sprintf("%s.%016x-%d%s", file.getID().formatName(), file.Fingerprint, sourceIndex, stagedSuffix)
}

func (r *replica) removeStagedFiles() (err error) {
	config := &r.store.config
	for _, name := range r.store.files.listExtentFiles(r.extent) {
		if strings.HasSuffix(name, stagedSuffix) {
			err = errors.Join(err, config.FS.Remove(path.Join(config.Directory, name)))
		}
	}
	return err
}

// measureFile returns the size of the file name, or 0 if there is none.
func (s *Store) measureFile(name string) int64 {
	file, err := s.config.FS.Open(name)
	if err != nil {
		return 0
	}
	defer file.Close()
	return file.GetSize()
}

// checkFiles downloads and verifies files. It fails only if this worker cannot go on; a file's own failure is in its err.
func (w *repairJob) checkFiles(ctx context.Context, files []*candidate) error {
	if neededBytes := w.sumFetchBytes(files); neededBytes > 0 {
		w.store.maybeEvictDayFiles(neededBytes)
	}
	w.maybeReclaimQuarantinedSpace(ctx, files)
	if err := w.checkFreeSpace(files, 0); err != nil {
		return err
	}
	group, ctx := panics.NewErrorGroupWithContext(ctx)
	group.SetLimit(maxParallelFiles)
	for _, file := range files {
		group.Go(func() error {
			err := w.maybeDownload(ctx, file)
			if writeErr, isWriteError := errors.AsType[*transfer.WriteError](err); isWriteError {
				return w.store.classifyWriteError(writeErr)
			}
			if file.isChecked = true; err == nil {
				err = w.verifyCandidate(ctx, file)
			} else {
				file.spans = nil
			}
			file.err = err
			return ctx.Err()
		})
	}
	return group.Wait()
}

// maybeReclaimQuarantinedSpace deletes the extent's quarantined files if files fit the disk only without quarantined files.
// files must complete the copy. Their sources first verify every byte, so the extent does not depend on the deleted files.
func (w *repairJob) maybeReclaimQuarantinedSpace(ctx context.Context, files []*candidate) {
	names := w.store.files.listQuarantinedFiles(w.extent)
	if len(names) == 0 || w.checkFreeSpace(files, 0) == nil || w.checkFreeSpace(files, w.store.measureQuarantinedFiles()) != nil {
		return
	}
	for _, file := range files {
		if file.IsLog() { // ListFiles also returns a damaged log. The source soon merges the logs of a sealed extent.
			return
		}
		intact, err := w.sources[file.sourceIndex].ListFiles(ctx, &FileListRequest{Identity: w.getIdentity(), Suspects: []FileID{file.Range}})
		if err != nil || !slices.Contains(intact, file.FileSummary) {
			return
		}
	}
	for _, name := range names {
		_ = w.store.config.FS.Remove(w.store.getNamePath(name)) // The next check of the free space notices a failure.
	}
}

func (w *repairJob) sumFetchBytes(files []*candidate) (byteCount int64) {
	for _, file := range files {
		byteCount += w.getFetchBytes(file)
	}
	return byteCount
}

// checkFreeSpace keeps a repair from filling the disk, which would stop appends and still not complete the copy.
// It counts reclaimableBytes as free.
func (w *repairJob) checkFreeSpace(files []*candidate, reclaimableBytes int64) error {
	const marginDivisor, maxMarginBytes = 25, 2 << 30
	neededBytes := w.sumFetchBytes(files)
	space, err := w.store.config.FS.GetSpace(w.store.config.Directory)
	if err != nil || neededBytes == 0 || neededBytes <= space.FreeBytes+reclaimableBytes-min(space.TotalBytes/marginDivisor, maxMarginBytes) {
		return nil
	}
	return errcode.New(errcode.DiskUnavailable, "%w: extent %d needs %d bytes and a margin, and %d are free",
		ErrNoSpace, w.extent, neededBytes, space.FreeBytes)
}

func (w *repairJob) maybeDownload(ctx context.Context, file *candidate) error {
	if file.isLocal() {
		return nil
	}
	resumedBytes := w.store.measureFile(file.path)
	file.isResumed = resumedBytes > 0
	w.recordRepairWork(resumedBytes)
	w.store.cache.lend(transfer.BufferBytes)
	defer w.store.cache.lend(-transfer.BufferBytes)
	return transfer.Download(ctx, w.store.config.FS, file.path, file.Size, func(ctx context.Context, offset int64, size int) ([]byte, error) {
		data, err := w.sources[file.sourceIndex].ReadChunk(ctx, &ChunkRequest{File: file.Range, Token: w.getToken(), Offset: offset, Size: size})
		w.recordRepairWork(int64(len(data)))
		return data, err
	})
}

// verifyCandidate reads every byte of file, and reduces its spans to the intact batches. It fails unless those include the expected ones.
func (w *repairJob) verifyCandidate(ctx context.Context, file *candidate) error {
	opened, err := w.store.config.FS.Open(file.path)
	if err != nil {
		file.spans = nil
		return err
	}
	defer opened.Close()
	return w.verifyOpened(ctx, file, opened)
}

func (w *repairJob) verifyOpened(ctx context.Context, file *candidate, opened vfs.Reader) error {
	expected := file.spans[0]
	file.spans = nil
	// The operating system may still have bytes that the disk has lost, or that a failed fsync of an earlier attempt never wrote.
	if file.isLocal() || file.isResumed {
		opened.DropCache()
	}
	if file.getID().isLog() {
		return file.findIntactRecords(opened, expected)
	}
	version, err := readSegmentVersion(opened, file.getID())
	if file.isVersion1 = version == version1; file.isVersion1 {
		_, err = openVersion1File(ctx, opened, file.getID())
	} else if err == nil {
		pace := w.store.newRepairPace(ctx)
		err = verifyPages(opened, file.getID(), func(readBytes int) error {
			w.recordRepairWork(int64(readBytes))
			return pace(readBytes)
		})
	}
	if err == nil {
		file.spans = []snapshot.Span{expected}
	} else if !file.isLocal() && ctx.Err() == nil {
		_ = w.store.config.FS.Remove(file.path) // If it stays, the next attempt fails on it and tries again.
	}
	return err
}

func (c *candidate) findIntactRecords(log vfs.Reader, expected snapshot.Span) error {
	c.records, _ = scanLogFile(log, c.getID()) // Each record that it returns is valid, whatever else is not.
	for _, record := range c.records {
		if last := len(c.spans) - 1; last >= 0 && c.spans[last].End == record.getSequence() {
			c.spans[last].End++
		} else {
			c.spans = append(c.spans, snapshot.Span{Start: record.getSequence(), End: record.getSequence() + 1})
		}
	}
	if !slices.ContainsFunc(c.spans, func(span snapshot.Span) bool { return span.Start <= expected.Start && expected.End <= span.End }) {
		return fmt.Errorf("%s lacks some of the batches [%d, %d)", c.getID().formatName(), expected.Start, expected.End)
	}
	return nil
}

// removeStagedLogs makes the next attempt fetch logs again: this one may have missed records that the source can read by then.
func (w *repairJob) removeStagedLogs() {
	for _, file := range w.candidates {
		if !file.isLocal() && file.getID().isLog() && file.isChecked {
			_ = w.store.config.FS.Remove(file.path) // A leftover goes when the copy is complete or deleted.
		}
	}
}

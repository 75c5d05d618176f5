package store

import (
	"bytes"
	"context"
	"errors"
	"io"
	"syscall"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// encoder writes the sections of a segment.
type encoder func(*pagefile.Writer) error

// getSegmentOptions returns the options for a segment file.
func (r *replica) getSegmentOptions() segment.Options {
	return segment.Options{Parallelism: r.store.config.Resources.CoreCount, IsStored: true, MinRankedRows: r.store.config.Policy.MinRankedRows}
}

func (r *replica) newBuildEncoder(ctx context.Context, batches []*batch.Batch) encoder {
	return func(writer *pagefile.Writer) error { return segment.Build(ctx, writer, batches, r.getSegmentOptions()) }
}

// encodeOnHeap returns a part that is not durable.
func (r *replica) encodeOnHeap(span snapshot.Span, encode encoder) (*part, error) {
	data, err := pagefile.Encode(encodeHeader(r.getSegmentID(span), formatVersion), encode)
	if err != nil {
		return nil, err
	}
	return r.newPart(span, heapFile{Reader: bytes.NewReader(data), data: data}, nil)
}

// encodeToDisk streams a segment to its file, and puts it into the copy on behalf of t.
func (r *replica) encodeToDisk(ctx context.Context, t *task, span snapshot.Span, encode encoder) error {
	return r.persistFile(ctx, t, span, newPageFileWriter(r.getSegmentID(span), encode))
}

// newPageFileWriter returns a function that writes a whole page file with the header of id.
func newPageFileWriter(id FileID, encode encoder) func(io.Writer) error {
	return func(output io.Writer) error {
		writer := pagefile.NewWriter(output, encodeHeader(id, formatVersion))
		if err := encode(writer); err != nil {
			return err
		}
		return writer.Finish()
	}
}

// persistFile makes the segment file that write produces durable, and puts it into the copy on behalf of t.
func (r *replica) persistFile(ctx context.Context, t *task, span snapshot.Span, write func(io.Writer) error) (err error) {
	staged, err := r.store.stageFile(ctx, r.getSegmentID(span), write)
	if err != nil {
		return err
	}
	cpu.Block(ctx, func() { err = r.installStagedFile(t, staged, span) })
	return err
}

// installStagedFile puts a verified and synced file into the copy on behalf of t.
func (r *replica) installStagedFile(t *task, stagedName string, span snapshot.Span) error {
	r.nameLock.Lock()
	defer r.nameLock.Unlock()
	written, err := r.publishFile(stagedName, span)
	if err != nil {
		return err
	}
	return r.installPart(t, written)
}

// stageFile writes the segment file of id under a temporary name, which it returns. It verifies
// the result, because the file will replace others. Only waiting for the disk lends ctx's core.
func (s *Store) stageFile(ctx context.Context, id FileID, write func(io.Writer) error) (name string, err error) {
	return s.stageFileAs(ctx, s.getPath(id), id, write)
}

// stageFileAs is stageFile for a page file that will be named finalName.
func (s *Store) stageFileAs(ctx context.Context, finalName string, id FileID, write func(io.Writer) error) (name string, err error) {
	name = finalName + vfs.TemporarySuffix
	_ = s.config.FS.Remove(name) // If a leftover cannot be removed, Create fails.
	file, err := s.config.FS.Create(name)
	if err != nil {
		return "", s.classifyWriteError(err)
	}
	output := &trackingWriter{file: file, store: s}
	if err = write(output); err == nil {
		cpu.Block(ctx, func() { output.err = file.Sync() })
	}
	if diskErr := errors.Join(output.err, file.Close()); diskErr != nil {
		err = s.classifyWriteError(diskErr)
	} else if err == nil {
		err = s.verifyFile(name, id, func(int) error { return cpu.Yield(ctx) })
	}
	if err != nil {
		_ = s.config.FS.Remove(name) // Frees the space on a full disk.
	}
	return name, err
}

// publishFile durably gives a verified file the name of span, and returns it as a part.
// The caller holds nameLock, or runs exclusively.
func (r *replica) publishFile(stagedName string, span snapshot.Span) (*part, error) {
	if err := r.renameStagedFile(stagedName, r.getSegmentID(span)); err != nil {
		return nil, err
	}
	return r.openPart(r.getSegmentID(span), nil)
}

func (r *replica) renameStagedFile(stagedName string, id FileID) error {
	fs := r.store.config.FS
	if err := fs.Rename(stagedName, r.store.getPath(id)); err != nil {
		_ = fs.Remove(stagedName) // It would only waste space until the next start.
		return r.store.classifyWriteError(err)
	}
	if err := fs.SyncDirectory(r.store.config.Directory); err != nil {
		return r.store.classifyWriteError(err)
	}
	return nil
}

// verifyFile checks every byte of the file name, which should be the segment file of id.
// pace, if not nil, is called after each read, and may wait or return an error.
func (s *Store) verifyFile(name string, id FileID, pace func(readBytes int) error) error {
	file, err := s.config.FS.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	return verifyPages(file, id, pace)
}

func verifyPages(file vfs.Reader, id FileID, pace func(readBytes int) error) error {
	return verifyPageFile(newPageFileConfig(id, file), id, pace)
}

func verifyPageFile(config pagefile.Config, id FileID, pace func(readBytes int) error) error {
	reader, err := pagefile.Open(config, nil)
	if err != nil {
		return err
	}
	// Valid pages under the wrong kind of name would otherwise pass every repair, and never open.
	if id.isSegment() && !id.isSlim() {
		if _, err := segment.Open(reader, nil); err != nil {
			return err
		}
	}
	return reader.Verify(pace)
}

// trackingWriter tells the errors of the disk that is written from those of the encoder's inputs.
type trackingWriter struct {
	file  vfs.File
	store *Store
	err   error
}

func (w *trackingWriter) Write(data []byte) (writtenBytes int, err error) {
	if w.err == nil {
		writtenBytes, w.err = w.file.Write(data)
		w.store.counters.segmentBytes.Add(int64(writtenBytes))
	}
	return writtenBytes, w.err
}

func (s *Store) classifyWriteError(err error) error {
	if errors.Is(err, syscall.ENOSPC) {
		return newDiskError(err)
	}
	return s.recordDiskFailure(err)
}

const freeSpaceDivisor = 2

// measureSpace returns an unlimited disk if its size is unknown, which thus restricts nothing.
func (s *Store) measureSpace() vfs.Space {
	space, err := s.config.FS.GetSpace(s.config.Directory)
	if err != nil {
		return vfs.Space{FreeBytes: 1 << 61}
	}
	return space
}

// getFreeBytes returns the space that a new segment may take: half of what is free, so that it does not make an append fail.
func (s *Store) getFreeBytes() int64 { return s.measureSpace().FreeBytes / freeSpaceDivisor }

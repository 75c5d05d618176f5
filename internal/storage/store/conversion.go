package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"syscall"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmentv1"
)

// No copy contains a segment file of release 0.1.0. Open converts those of the directory, and a repair those of a backup.

// maxConversionBytes is the memory of one conversion on a large node. A third holds rows of the
// old file, which is read once per such window, and the rest is for one build.
const maxConversionBytes = 256 << 20

// convertReplicas fails only if the disk refuses the result of a conversion that has all the free space to itself.
func (s *Store) convertReplicas(replicas []*replica, concurrency int) error {
	convert := func(r *replica) error { return r.convertFiles(s.ctx) }
	if runOnReplicas(replicas, concurrency, convert) == nil {
		return nil
	}
	err := runOnReplicas(replicas, 1, convert)
	if !errors.Is(err, syscall.ENOSPC) {
		return err
	}
	var maxFileBytes int64
	for _, r := range replicas {
		for _, source := range r.scanVersion1Files() {
			maxFileBytes = max(maxFileBytes, source.GetSize())
		}
	}
	space, _ := s.config.FS.GetSpace(s.config.Directory) // After an error, the message says that no bytes are free.
	return fmt.Errorf("%w; the largest unconverted file has %d bytes, its conversion usually needs about as much free space, and %d bytes are free",
		err, maxFileBytes, space.FreeBytes)
}

// scanVersion1Files yields the segment files of release 0.1.0, each open until the next. It skips unreadable files, which recoverFiles reports.
func (r *replica) scanVersion1Files() iter.Seq2[FileID, vfs.Reader] {
	return func(yield func(FileID, vfs.Reader) bool) {
		for _, id := range slices.DeleteFunc(r.listFiles(), func(id FileID) bool { return !id.isSegment() }) {
			source, version, err := r.store.openSegmentFile(id)
			if err != nil {
				continue
			}
			continues := version != version1 || yield(id, source)
			if _ = source.Close(); !continues {
				return
			}
		}
	}
}

// convertFiles replaces each segment file of release 0.1.0. It fails only if the disk refuses the results.
// A damaged file stays, so the copy lacks its batches and is repaired.
func (r *replica) convertFiles(ctx context.Context) error {
	for id, source := range r.scanVersion1Files() {
		if err := r.convertFile(ctx, source, id); errcode.Get(err) == errcode.DiskUnavailable {
			return fmt.Errorf("convert %s, which release 0.1.0 wrote; no data is lost, and the next start continues: %w", id.formatName(), err)
		} else if err != nil {
			r.store.config.Logger.Warn("cannot convert a segment file of release 0.1.0", "file", id.formatName(), "error", err)
		}
	}
	return nil
}

// convertFile removes the file of id once durable and verified files have all its batches. It keeps the results of an interrupted conversion.
func (r *replica) convertFile(ctx context.Context, source vfs.Reader, id FileID) error {
	s, gaps, isReplaced := r.store, []snapshot.Span{id.Span}, false
	s.config.Logger.Info("converting a segment file of release 0.1.0", "file", id.formatName(), "bytes", source.GetSize())
	for _, other := range r.listFiles() {
		if other != id && other.isSegment() && !other.isSlim() && overlaps(other.Span, id.Span) && s.verifyFile(s.getPath(other), other, nil) == nil {
			gaps = subtractSpan(gaps, other.Span)
		}
	}
	for _, gap := range gaps {
		if err := r.buildFromVersion1(ctx, source, id, gap, func(built snapshot.Span, stagedName string) error {
			isReplaced = built == id.Span // The result then takes the name of the old file.
			return r.renameStagedFile(stagedName, r.getSegmentID(built))
		}); err != nil {
			return err
		}
	}
	if isReplaced {
		return nil
	}
	// The files of an earlier process may not be durable yet.
	if err := s.config.FS.SyncDirectory(s.config.Directory); err != nil {
		return newDiskError(err)
	}
	if err := s.config.FS.Remove(s.getPath(id)); err != nil {
		return newDiskError(err)
	}
	return nil
}

// buildFromVersion1 verifies source, which is the file of id, and stages segment files of its batches in span. It passes each to onStaged.
func (r *replica) buildFromVersion1(
	ctx context.Context, source vfs.Reader, id FileID, span snapshot.Span, onStaged func(built snapshot.Span, stagedName string) error,
) error {
	// A worker with thousands of small files converts many at once.
	const maxExpansionFactor, minBytes = 64, 4 << 20
	s := r.store
	memoryBytes := min(maxConversionBytes, s.config.Resources.Memory.GetMaxReservationBytes(memory.Merge), minBytes+maxExpansionFactor*source.GetSize())
	space, err := s.reserveWorkspace(ctx, memory.Merge, memoryBytes)
	if err != nil {
		return err
	}
	defer space.release()
	windowBytes := memoryBytes / 3
	maxBuildBytes := int(memoryBytes-windowBytes) / buildMemoryFactor
	return s.compute(ctx, s.config.Resources.Cores.NewBackgroundJob(), source.GetSize(), func(ctx context.Context) error {
		file, err := openVersion1File(ctx, source, id)
		if err != nil {
			return err
		}
		var batches []*batch.Batch
		var size batch.Size
		flush := func() error {
			built := r.getSegmentID(snapshot.Span{Start: span.Start, End: span.Start + snapshot.Sequence(len(batches))})
			space.growTo(windowBytes + int64(size.MemoryBytes) + segment.EstimateBuildMemory(batches, r.getSegmentOptions()))
			name, err := s.stageFile(ctx, built, newPageFileWriter(built, r.newBuildEncoder(ctx, batches)))
			if span.Start, batches, size = built.End, nil, (batch.Size{}); err != nil {
				return err
			}
			return onStaged(built.Span, name)
		}
		for decoded, err := range file.ScanBatches(int(span.Start-id.Start), int(windowBytes)) {
			if err != nil {
				return err
			}
			added := batch.Size{RowCount: decoded.RowCount, MemoryBytes: decoded.GetMemoryBytes()}
			if len(batches) > 0 && !s.config.Policy.fitsBuild(size, added, len(batches), maxBuildBytes) {
				if err := flush(); err != nil {
					return err
				}
			}
			if batches, size = append(batches, decoded), size.Add(added); len(batches) == countBatches(span) {
				break
			}
		}
		return flush()
	})
}

// openVersion1File verifies the whole of source, whose header is that of id.
func openVersion1File(ctx context.Context, source vfs.Reader, id FileID) (*segmentv1.File, error) {
	bodyBytes := source.GetSize() - headerBytes
	file, err := segmentv1.Open(yieldingReader{ctx, io.NewSectionReader(source, headerBytes, bodyBytes)}, bodyBytes)
	if err == nil && file.CountBatches() != countBatches(id.Span) {
		return nil, fmt.Errorf("file has %d batches, expected %d", file.CountBatches(), countBatches(id.Span))
	}
	return file, err
}

// yieldingReader lets queries have the core between two reads of a decoder that knows no context.
type yieldingReader struct {
	ctx    context.Context
	source io.ReaderAt
}

func (r yieldingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := cpu.Yield(r.ctx); err != nil {
		return 0, err
	}
	return r.source.ReadAt(buffer, offset)
}

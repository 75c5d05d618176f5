package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmentv1"
)

// maxConversionBytes is the memory of one conversion on a large node. A third holds rows of the
// legacy file, which is read once per such window, and the rest is for one build.
const maxConversionBytes = 256 << 20

// legacyFile is a segment file of release 0.1.0. Queries never read it. A conversion feeds its batches
// to the builder, one durable part at a time, and the file is removed once those cover it.
// A restart therefore continues where the last process ended.
type legacyFile struct {
	snapshot.Span
	byteCount int64
}

func (s *Store) getConversionBytes() int64 {
	return min(maxConversionBytes, s.config.Resources.Memory.GetMaxReservationBytes(memory.Merge))
}

// hasIdleConversionSlot keeps background conversions from queueing for memory ahead of those that queries wait for.
func (s *Store) hasIdleConversionSlot() bool {
	slotCount := s.config.Resources.Memory.GetMaxReservationBytes(memory.Merge) / s.getConversionBytes()
	return s.hasIdleSlot(conversionTask) && s.taskCounts[conversionTask].Load() < slotCount
}

// planConversionLocked returns a task for the newest batches in span that need a conversion, or nil.
func (r *replica) planConversionLocked(span snapshot.Span) *task {
	for _, legacy := range slices.Backward(r.legacyFiles) {
		if gaps := r.listUnclaimedGapsLocked(legacy.Span); len(gaps) > 0 && overlaps(legacy.Span, span) {
			return &task{kind: conversionTask, span: gaps[0], run: func(t *task) error { return r.convertFile(t, legacy, gaps[0]) }}
		}
	}
	return nil
}

func (r *replica) convertFile(t *task, legacy *legacyFile, span snapshot.Span) error {
	// A worker with thousands of small files converts many at once.
	const maxExpansionFactor, minBytes = 64, 4 << 20
	memoryBytes := min(r.store.getConversionBytes(), minBytes+maxExpansionFactor*legacy.byteCount)
	space, err := r.store.reserveWorkspace(t.ctx, memory.Merge, memoryBytes)
	if err != nil {
		return err
	}
	defer space.release()
	windowBytes, policy := memoryBytes/3, r.store.config.Policy
	maxBuildBytes := int(memoryBytes-windowBytes) / buildMemoryFactor
	return r.store.compute(t.ctx, t.job, legacy.byteCount, func(ctx context.Context) error {
		var batches []*batch.Batch
		var size batch.Size
		flush := func() error {
			piece := snapshot.Span{Start: span.Start, End: span.Start + snapshot.Sequence(len(batches))}
			space.growTo(windowBytes + int64(size.MemoryBytes) + segment.EstimateBuildMemory(batches, r.getSegmentOptions()))
			err := r.storeConverted(ctx, t, piece, batches)
			span.Start, batches, size = piece.End, nil, batch.Size{}
			return err
		}
		for decoded, err := range r.store.scanLegacyFile(ctx, r.getSegmentID(legacy.Span), span, int(windowBytes)) {
			if err != nil {
				return r.dropSource(t, err, func() {
					r.legacyFiles = slices.DeleteFunc(r.legacyFiles, func(other *legacyFile) bool { return other == legacy })
				})
			}
			added := batch.Size{RowCount: decoded.RowCount, MemoryBytes: decoded.GetMemoryBytes()}
			if len(batches) > 0 && !policy.fitsBuild(size, added, len(batches), maxBuildBytes) {
				if err := flush(); err != nil {
					return err
				}
			}
			batches, size = append(batches, decoded), size.Add(added)
		}
		return flush()
	})
}

// storeConverted writes one part. If the disk refuses it, a waiting query gets it on the heap, while there is room.
func (r *replica) storeConverted(ctx context.Context, t *task, span snapshot.Span, batches []*batch.Batch) error {
	encode := r.newBuildEncoder(ctx, batches)
	err := newDiskError(errors.New("too little space is free to convert a segment file of release 0.1.0"))
	if r.store.getFreeBytes() >= estimateSegmentBytes(batches) {
		err = r.encodeToDisk(ctx, t, span, encode)
	}
	r.mu.Lock()
	isAwaited := t.isAwaited
	r.mu.Unlock()
	if errcode.Get(err) != errcode.DiskUnavailable || !isAwaited || r.store.heapBytes.Load() > r.store.getMaxHeapBytes() {
		return err
	}
	built, err := r.encodeOnHeap(span, encode)
	if err != nil {
		return err
	}
	return r.installPart(t, built)
}

func estimateSegmentBytes(batches []*batch.Batch) (byteCount int64) {
	const compressionRatio = 4
	for _, source := range batches {
		byteCount += int64(source.GetMemoryBytes() / compressionRatio)
	}
	return byteCount
}

// scanLegacyFile verifies the whole file of id, and yields its batches in span. It holds about maxBytes of memory.
func (s *Store) scanLegacyFile(ctx context.Context, id fileID, span snapshot.Span, maxBytes int) iter.Seq2[*batch.Batch, error] {
	return func(yield func(*batch.Batch, error) bool) {
		err := s.useLegacyFile(ctx, id, func(file *segmentv1.File) error {
			remainingCount := countBatches(span)
			for decoded, err := range file.ScanBatches(int(span.Start-id.Start), maxBytes) {
				if remainingCount--; err != nil || !yield(decoded, nil) || remainingCount == 0 {
					return err
				}
			}
			return nil
		})
		if err != nil {
			yield(nil, fmt.Errorf("%s: %w", id.formatName(), err))
		}
	}
}

// useLegacyFile verifies the whole file of id, and then calls use.
func (s *Store) useLegacyFile(ctx context.Context, id fileID, use func(*segmentv1.File) error) error {
	source, _, err := s.openSegmentFile(id)
	if err != nil {
		return err
	}
	defer source.Close()
	file, err := openLegacyFile(ctx, source, id)
	if err != nil {
		return err
	}
	return use(file)
}

// openLegacyFile verifies the whole of source, whose header is that of id.
func openLegacyFile(ctx context.Context, source vfs.Reader, id fileID) (*segmentv1.File, error) {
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

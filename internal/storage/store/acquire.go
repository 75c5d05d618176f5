package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sort"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/wal"
)

// Acquire returns verified slices that hold exactly the batches of ranges, in
// order. If a batch is missing or corrupt, the error is errcode.ShardUnavailable.
//
// A range comes from the catalog, so it proves that its batches are committed.
func (s *Store) Acquire(ctx context.Context, ranges []snapshot.BatchRange) (segment.Lease, error) {
	var acquired []segment.Slice
	var retained []*part
	for _, batchRange := range ranges {
		if batchRange.Start >= batchRange.End {
			continue
		}
		r := s.findReplica(batchRange.Extent)
		if r == nil {
			releaseParts(retained)
			return segment.Lease{}, newMissingCopyError(batchRange.Extent)
		}
		parts, err := r.retainSpan(ctx, batchRange.Span)
		if err == nil {
			retained = append(retained, parts...)
			acquired, err = r.appendSlices(acquired, parts, batchRange.Span)
		}
		if err != nil {
			releaseParts(retained)
			return segment.Lease{}, err
		}
	}
	return segment.Lease{
		Slices: acquired, Validate: func() error { return validateParts(retained) }, Release: func() { releaseParts(retained) },
	}, nil
}

// validateParts leaves it to the next Acquire to report the damage.
func validateParts(parts []*part) error {
	for _, p := range parts {
		if err := p.checkUnchanged(); err != nil {
			return errcode.New(errcode.ShardUnavailable, "segment of batches [%d, %d), during the query: %w", p.Start, p.End, err)
		}
	}
	return nil
}

func (r *replica) appendSlices(acquired []segment.Slice, parts []*part, span snapshot.Span) ([]segment.Slice, error) {
	for _, p := range parts {
		verified, err := p.getSegment()
		if err != nil {
			return nil, r.markDamaged(err)
		}
		acquired = append(acquired, segment.Slice{
			Segment:    verified,
			StartBatch: int(max(span.Start, p.Start) - p.Start),
			EndBatch:   int(min(span.End, p.End) - p.Start),
		})
	}
	return acquired, nil
}

// retainSpan returns the parts that cover a non-empty committed span, and
// first indexes the tail if the span reaches into it.
func (r *replica) retainSpan(ctx context.Context, span snapshot.Span) ([]*part, error) {
	for {
		parts, err := r.retainIndexedParts(span)
		if parts != nil || err != nil {
			return parts, err
		}
		if err := r.indexTail(ctx, span.End); err != nil {
			return nil, err
		}
		r.store.scheduleCompaction(r)
	}
}

// retainIndexedParts returns nil if span reaches into the tail.
func (r *replica) retainIndexedParts(span snapshot.Span) ([]*part, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if end := r.getEndLocked(); end < span.End {
		return nil, errcode.New(errcode.ShardUnavailable, "copy of extent %d has %d batches, expected at least %d", r.extent, end, span.End)
	}
	r.committedEnd, r.lastRead = max(r.committedEnd, span.End), time.Now()
	if getPartsEnd(r.parts) < span.End {
		return nil, nil
	}
	first := sort.Search(len(r.parts), func(index int) bool { return r.parts[index].End > span.Start })
	last := sort.Search(len(r.parts), func(index int) bool { return r.parts[index].End >= span.End })
	parts := r.parts[first : last+1]
	retainParts(parts)
	return parts, nil
}

// indexTail builds one in-memory part from the start of the tail, unless the
// parts already reach end. The batches below end must be committed.
func (r *replica) indexTail(ctx context.Context, end snapshot.Sequence) error {
	return r.indexLock.runLocked(ctx, func() error {
		r.mu.Lock()
		start := getPartsEnd(r.parts)
		records := r.tail[:min(len(r.tail), max(0, int(end)-int(start)))]
		r.mu.Unlock()
		if len(records) == 0 {
			return nil
		}
		batches, err := r.readBatches(records)
		if err != nil {
			return err
		}
		span := snapshot.Span{Start: start, End: start + snapshot.Sequence(len(batches))}
		built := newPart(span, segment.Build(batches, segment.Options{}), nil)

		r.mu.Lock()
		defer r.mu.Unlock()
		r.parts, r.tail = append(slices.Clip(r.parts), built), r.tail[len(batches):]
		return nil
	})
}

// readBatches decodes a non-empty prefix of records: as many as are in the first
// one's file and fit one build.
func (r *replica) readBatches(records []logRecord) ([]*batch.Batch, error) {
	id := r.getLogID(records[0].logStart)
	mapping, err := r.store.config.FS.Map(r.store.getPath(id))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, r.markDamaged(err)
	} else if err != nil {
		return nil, errcode.New(errcode.ShardUnavailable, "read extent %d: %w", r.extent, err)
	}
	defer mapping.Unmap()
	var batches []*batch.Batch
	rowCount, memoryBytes, policy := 0, 0, &r.store.config.Policy
	for _, record := range records {
		if record.logStart != id.Start || rowCount >= policy.BuildRows || memoryBytes >= policy.BuildBytes {
			break
		}
		decoded, err := decodeRecord(mapping.Data, record.offset)
		if err != nil {
			return nil, r.markDamaged(fmt.Errorf("%s at offset %d: %w", id.formatName(), record.offset, err))
		}
		batches = append(batches, decoded)
		rowCount, memoryBytes = rowCount+decoded.RowCount, memoryBytes+decoded.GetMemoryBytes()
	}
	return batches, nil
}

func decodeRecord(data []byte, offset int) (*batch.Batch, error) {
	encoded, _, err := wal.ReadRecord(data, offset)
	if err != nil {
		return nil, err
	}
	return batch.Decode(encoded)
}

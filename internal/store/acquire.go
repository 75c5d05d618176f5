package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sort"
	"time"

	"github.com/shardstat/shardstat/internal/batch"
	"github.com/shardstat/shardstat/internal/errcode"
	"github.com/shardstat/shardstat/internal/segment"
	"github.com/shardstat/shardstat/internal/snapshot"
	"github.com/shardstat/shardstat/internal/vfs"
	"github.com/shardstat/shardstat/internal/wal"
)

// Acquire returns verified slices that hold exactly the batches of ranges, in
// order. If a batch is missing or corrupt, the error is errcode.ShardUnavailable.
//
// A range comes from the catalog, so it proves that its batches are committed.
func (s *Store) Acquire(ctx context.Context, ranges []snapshot.BatchRange) (segment.Lease, error) {
	var held lease
	for _, batchRange := range ranges {
		if batchRange.Start >= batchRange.End {
			continue
		}
		r, parts, err := s.retainRange(ctx, batchRange)
		if err == nil {
			err = held.addParts(r, parts, batchRange.Span)
		}
		if err != nil {
			held.release()
			return segment.Lease{}, err
		}
	}
	return segment.Lease{Slices: held.slices, Validate: held.validate, Release: held.release}, nil
}

// lease holds a reference to each of parts. slices and stamps have the same indexes.
type lease struct {
	parts  []*part
	slices []segment.Slice
	// stamps[i] is the stamp that the file of parts[i] had before it was verified.
	stamps []vfs.Stamp
}

// addParts takes over the references to parts, after an error too.
func (l *lease) addParts(r *replica, parts []*part, span snapshot.Span) error {
	l.parts = append(l.parts, parts...)
	for _, p := range parts {
		stamp := p.checkStamp()
		verified, err := p.openVerified()
		if err != nil {
			return r.markDamaged(err)
		}
		l.stamps = append(l.stamps, stamp)
		l.slices = append(l.slices, segment.Slice{
			Segment:    verified,
			StartBatch: int(max(span.Start, p.Start) - p.Start),
			EndBatch:   int(min(span.End, p.End) - p.Start),
		})
	}
	return nil
}

// validate also fails for a written file that verifies, because a second write may have undone what a reader saw.
func (l *lease) validate() error {
	for index, p := range l.parts {
		if p.checkStamp() != l.stamps[index] {
			return errcode.New(errcode.ShardUnavailable, "segment of batches [%d, %d) was written to during the query", p.Start, p.End)
		}
	}
	return nil
}

func (l *lease) release() { releaseParts(l.parts) }

// retainRange returns the parts that cover a non-empty committed range, and
// first indexes the tail if the range reaches into it.
func (s *Store) retainRange(ctx context.Context, batchRange snapshot.BatchRange) (*replica, []*part, error) {
	r := s.findReplica(batchRange.Extent)
	if r == nil {
		return nil, nil, newMissingCopyError(batchRange.Extent)
	}
	for {
		parts, err := r.retainIndexedParts(batchRange.Span)
		if parts != nil || err != nil {
			return r, parts, err
		}
		if err := r.indexTail(ctx, batchRange.End); err != nil {
			return nil, nil, err
		}
		s.scheduleCompaction(r)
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

package store

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// ChunkRequest asks for part of the segment that holds the first batch of a committed range.
type ChunkRequest struct {
	Range    snapshot.BatchRange `cbor:"1,keyasint"`
	Offset   int                 `cbor:"2,keyasint"`
	MaxBytes int                 `cbor:"3,keyasint"`
}

// Chunk is part of a segment. A merge can change Span and TotalBytes between two requests.
type Chunk struct {
	Span       snapshot.Span `cbor:"1,keyasint"`
	TotalBytes int           `cbor:"2,keyasint"`
	Data       []byte        `cbor:"3,keyasint"`
}

// ReadChunk serves another store's Restore.
func (s *Store) ReadChunk(ctx context.Context, request *ChunkRequest) (*Chunk, error) {
	if request.Range.Start >= request.Range.End || request.Offset < 0 || request.MaxBytes <= 0 {
		return nil, errcode.New(errcode.InvalidInput, "chunk request %+v is empty", *request)
	}
	r := s.findReplica(request.Range.Extent)
	if r == nil {
		return nil, newMissingCopyError(request.Range.Extent)
	}
	return r.readChunk(ctx, request)
}

func (r *replica) readChunk(ctx context.Context, request *ChunkRequest) (*Chunk, error) {
	parts, err := r.retainSpan(ctx, request.Range.Span)
	if err != nil {
		return nil, err
	}
	defer releaseParts(parts)
	source := parts[0]
	size := int(source.file.GetSize())
	data := make([]byte, min(request.MaxBytes, max(0, size-request.Offset)))
	if request.Offset == 0 {
		err = verifyPages(source.file, source.getID(), nil)
	}
	if err == nil && len(data) > 0 {
		_, err = source.file.ReadAt(data, int64(request.Offset))
	}
	if err != nil {
		return nil, r.markDamaged(err)
	}
	return &Chunk{Span: source.Span, TotalBytes: size, Data: data}, nil
}

// Source is the ReadChunk of another store.
type Source func(context.Context, *ChunkRequest) (*Chunk, error)

// chunkBytes takes 21 ms at 100 Mbit/s, so repair does not hold up a shared connection.
const chunkBytes = 256 << 10

// Restore durably completes the store's copy of a sealed extent, taking each
// segment from the first of sources that has it. It needs no source if the copy's files
// are intact. An existing copy stays readable and on disk until the new one is complete.
func (s *Store) Restore(ctx context.Context, extent snapshot.ExtentID, batchCount snapshot.Sequence, sources []Source) error {
	r := s.findOrAddReplica(extent)
	if r == nil {
		return errcode.New(errcode.Unreachable, "store is closed")
	}
	return r.runExclusively(ctx, func() error {
		if s.findReplica(extent) != r {
			return errcode.New(errcode.Conflict, "copy of extent %d was deleted", extent)
		}
		if !r.maybeReloadFiles(ctx, batchCount) {
			parts, err := r.fetchParts(ctx, batchCount, sources)
			if err != nil {
				releaseParts(parts)
				return err
			}
			r.replaceContents(newContents(parts))
		}
		// The removal must be durable, or a restart could prefer the damaged files to the new ones.
		if err := r.removeUnusedFiles(); err != nil {
			return err
		}
		return s.config.FS.SyncDirectory(s.config.Directory)
	})
}

// maybeReloadFiles seals the copy and reads its files again. If they are complete and intact, they
// become its contents: a read may have failed only once, or an earlier repair has replaced them. It must run exclusively.
func (r *replica) maybeReloadFiles(ctx context.Context, batchCount snapshot.Sequence) (isIntact bool) {
	_ = r.seal(batchCount) // The verification decides.
	files, err := r.listFiles()
	// The files may include those of a repair that failed before its directory sync.
	if err != nil || r.store.config.FS.SyncDirectory(r.store.config.Directory) != nil {
		return false
	}
	reloaded, _ := r.readContents(files) // An invalid file shows as missing batches, if it matters.
	unverified := newReplica(r.store, r.extent)
	unverified.contents, unverified.damaged = reloaded, true // The damage has been reported already.
	if reloaded.countMissing(snapshot.Span{End: batchCount}) > 0 || unverified.scrubFiles(ctx, func(fileID) bool { return true }, nil) != nil {
		releaseParts(reloaded.parts)
		return false
	}
	r.replaceContents(reloaded)
	return r.seal(batchCount) == nil
}

// fetchParts returns the parts written so far, even with an error. It must run exclusively.
func (r *replica) fetchParts(ctx context.Context, batchCount snapshot.Sequence, sources []Source) (parts []*part, err error) {
	for end := getPartsEnd(parts); end < batchCount; end = getPartsEnd(parts) {
		span, data, err := fetchFromAny(ctx, sources, snapshot.BatchRange{
			Extent: r.extent,
			Span:   snapshot.Span{Start: end, End: batchCount},
		})
		if err != nil {
			return parts, err
		}
		// If the source has merged meanwhile, the segment replaces the last few parts.
		if index := slices.IndexFunc(parts, func(p *part) bool { return p.Start == span.Start }); index >= 0 {
			releaseParts(parts[index:])
			parts = parts[:index]
		}
		if span.Start != getPartsEnd(parts) || span.End <= end {
			return parts, fmt.Errorf("fetched batches [%d, %d) of extent %d, expected a start at %d", span.Start, span.End, r.extent, end)
		}
		staged, err := r.store.stageFile(ctx, r.getSegmentID(span), func(output io.Writer) error {
			_, err := output.Write(data)
			return err
		})
		if err != nil {
			return parts, err
		}
		written, err := r.publishFile(staged, span)
		if err != nil {
			return parts, err
		}
		parts = append(parts, written)
	}
	return parts, nil
}

func fetchFromAny(ctx context.Context, sources []Source, batchRange snapshot.BatchRange) (span snapshot.Span, data []byte, err error) {
	err = errcode.New(errcode.ShardUnavailable, "extent %d has no other copy", batchRange.Extent)
	for _, source := range sources {
		if span, data, err = fetchSegment(ctx, source, batchRange); err == nil {
			break
		}
	}
	return span, data, err
}

// fetchSegment returns the verified segment that holds the first batch of batchRange.
func fetchSegment(ctx context.Context, source Source, batchRange snapshot.BatchRange) (span snapshot.Span, data []byte, err error) {
	for len(data) == 0 || len(data) < cap(data) {
		chunk, err := source(ctx, &ChunkRequest{Range: batchRange, Offset: len(data), MaxBytes: chunkBytes})
		switch {
		case err != nil:
			return span, nil, err
		case len(data) == 0:
			span, data = chunk.Span, append(make([]byte, 0, chunk.TotalBytes), chunk.Data...)
		case chunk.Span != span || chunk.TotalBytes != cap(data):
			data = nil // The source has merged the segment.
		default:
			data = append(data, chunk.Data...)
		}
	}
	return span, data, verifyPages(heapFile{Reader: bytes.NewReader(data)}, fileID{Extent: batchRange.Extent, Span: span}, nil)
}

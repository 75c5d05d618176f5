package store

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// part is a segment with its position in an extent. It is immutable, and
// reference-counted so that a merge or a delete never unmaps it under a query.
type part struct {
	snapshot.Span
	data []byte
	// mapping is nil for a part that is only in memory.
	mapping *vfs.Mapping
	// stamp is the file's when it was mapped.
	stamp          vfs.Stamp
	referenceCount atomic.Int32
	// open checks only the metadata, and verify checks all of data. Each runs once.
	open   func() (*segment.Segment, error)
	verify func() error
	// corrupted is set if data fails a later verification, or its file is written to.
	corrupted atomic.Bool
}

// newPart returns a part with one reference.
func newPart(span snapshot.Span, data []byte, mapping *vfs.Mapping) *part {
	p := &part{
		Span: span, data: data, mapping: mapping,
		open:   sync.OnceValues(func() (*segment.Segment, error) { return segment.Open(data) }),
		verify: sync.OnceValue(func() error { return segment.Verify(data) }),
	}
	p.referenceCount.Store(1)
	return p
}

func (p *part) isDurable() bool { return p.mapping != nil }

// getSegment returns the verified segment. The caller holds a reference.
func (p *part) getSegment() (*segment.Segment, error) {
	err := p.checkUnchanged()
	if err == nil {
		err = p.verify()
	}
	if err != nil {
		return nil, fmt.Errorf("segment of batches [%d, %d): %w", p.Start, p.End, err)
	}
	return p.open()
}

// checkUnchanged fails, from then on, once another program has written to the file. A new
// verification would prove nothing: a write changes the stamp first, and the bytes at any time after.
func (p *part) checkUnchanged() error {
	if p.isDurable() && p.mapping.GetStamp() != p.stamp {
		p.corrupted.Store(true)
		return fmt.Errorf("%w: the file's size or modification time has changed", segment.ErrCorrupt)
	}
	if p.corrupted.Load() {
		return segment.ErrCorrupt
	}
	return nil
}

// reverify is getSegment with a fresh check of data.
func (p *part) reverify() (*segment.Segment, error) {
	if _, err := p.getSegment(); err == nil && segment.Verify(p.data) != nil {
		p.corrupted.Store(true)
	}
	return p.getSegment()
}

// rejectPartsWithWriters must see every mapped part before it is verified to serve. A write that
// began before a file was mapped does not change its stamp again, but may yet change its bytes.
func rejectPartsWithWriters(parts []*part) {
	for _, p := range parts {
		if p.mapping.HasWriter() {
			p.corrupted.Store(true)
		}
	}
}

func retainParts(parts []*part) {
	for _, p := range parts {
		p.referenceCount.Add(1)
	}
}

func releaseParts(parts []*part) {
	for _, p := range parts {
		p.release()
	}
}

func (p *part) release() {
	if p.referenceCount.Add(-1) == 0 && p.isDurable() {
		p.mapping.Unmap()
	}
}

// mapPart maps a segment file and checks its header.
func (s *Store) mapPart(id fileID) (*part, error) {
	mapping, err := s.config.FS.Map(s.getPath(id))
	if err != nil {
		return nil, err
	}
	if err := checkHeader(mapping.Data, id); err != nil {
		mapping.Unmap()
		return nil, err
	}
	mapped := newPart(id.Span, mapping.Data[headerBytes:], &mapping)
	mapped.stamp = mapping.GetStamp()
	return mapped, nil
}

// writePart durably stores a segment, and returns it mapped and verified.
func (s *Store) writePart(id fileID, data []byte) (*part, error) {
	if err := vfs.WriteFile(s.config.FS, s.getPath(id), encodeHeader(id), data); err != nil {
		return nil, s.recordDiskFailure(err)
	}
	mapped, err := s.mapPart(id)
	if err != nil {
		return nil, err
	}
	rejectPartsWithWriters([]*part{mapped})
	if _, err := mapped.getSegment(); err != nil {
		mapped.release()
		return nil, err
	}
	return mapped, nil
}

// verifyFile checks the file that now has the name of id.
func (s *Store) verifyFile(id fileID) error {
	mapped, err := s.mapPart(id)
	if err != nil {
		return err
	}
	defer mapped.release()
	_, err = mapped.getSegment()
	return err
}

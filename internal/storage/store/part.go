package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// An opened segment is charged to the cache for the descriptors of its sections and the first rows of its batches.
const openedSectionBytes, openedBatchBytes = 160, 4

// part is a segment with its position in an extent. It is immutable, and
// reference-counted so that a merge or a delete never closes its file under a query.
type part struct {
	snapshot.Span
	replica *replica
	size    partSize
	// openedBytes is the memory of the opened segment.
	openedBytes int64
	// descriptorBytes is the part of openedBytes that a lease keeps alive even if it reads no column.
	descriptorBytes int64
	keyPeriod       segment.KeyPeriod
	// file has the same bytes whether it is a segment file or a heapFile. A loggedFile has another header.
	file  vfs.Reader
	owner *pagecache.Owner
	// dictionary is nil unless the segment is slim. The part holds a reference to it.
	dictionary *sharedFile
	// opened is cached like a page, because a worker has thousands of parts that no query is reading.
	opened pagecache.Slot[*segment.Segment]
	// pin is nil unless a large lease holds the part. The mutex of Store.pins orders its changes.
	pin            atomic.Pointer[pin]
	referenceCount atomic.Int32
	// isDamaged is set once a read has failed. Reads of other pages may still succeed.
	isDamaged atomic.Bool
}

// heapFile is a segment file that has not been written yet.
type heapFile struct {
	*bytes.Reader
	data []byte
}

func (f heapFile) GetSize() int64    { return f.Size() }
func (heapFile) DropCache()          {}
func (heapFile) Prefetch(_, _ int64) {}
func (heapFile) Close() error        { return nil }

// newPart reads and verifies the metadata of file, and returns a part with one reference. It takes over file, after an error too.
// dictionary is that of a slim segment, and otherwise nil.
func (r *replica) newPart(span snapshot.Span, file vfs.Reader, dictionary *sharedFile) (*part, error) {
	p := &part{Span: span, replica: r, file: file, dictionary: dictionary, owner: r.store.cache.NewOwner()}
	// The segment is not kept, so that a start leaves the cache empty.
	opened, _, err := p.openSegment(nil, nil)
	if err != nil {
		p.owner.Close()
		return nil, errors.Join(err, file.Close())
	}
	p.size = partSize{
		rowCount: opened.CountRows(), batchCount: countBatches(span), byteCount: file.GetSize(), isDurable: p.isDurable(), isOnHeap: p.isOnHeap(),
		mergeBytes: r.store.config.Policy.estimateMergeShare(p.newSlice(opened, span)),
	}
	p.descriptorBytes = opened.CountDescriptorBytes()
	p.keyPeriod = opened.GetKeyPeriod()
	p.openedBytes = opened.EstimateOpenedBytes(0)
	if p.isOnHeap() {
		// The log records of its batches stay in memory for as long as the part is not durable.
		p.size.byteCount += int64(countBatches(span)) * int64(unsafe.Sizeof(logRecord{}))
		r.store.addHeapBytes(p.size.byteCount)
	} else {
		r.store.storedBytes.Add(p.size.byteCount)
	}
	if p.referenceCount.Store(1); dictionary != nil {
		dictionary.referenceCount.Add(1)
	}
	return p, nil
}

func (p *part) isOnHeap() bool {
	_, isOnHeap := p.file.(heapFile)
	return isOnHeap
}

func (p *part) isLogged() bool {
	_, isLogged := p.file.(loggedFile)
	return isLogged
}

// isDurable reports whether the part has a segment file, and so needs no log.
func (p *part) isDurable() bool { return !p.isLogged() && !p.isOnHeap() }

func (p *part) getID() FileID {
	id := p.replica.getSegmentID(p.Span)
	if p.dictionary != nil {
		id.Dictionary = p.dictionary.id.Dictionary
	}
	return id
}

func newPageFileConfig(id FileID, file vfs.Reader) pagefile.Config {
	if logged, ok := file.(loggedFile); ok {
		name := fmt.Sprintf("batch %d of %s", id.Start, logged.logID.formatName())
		return pagefile.Config{Name: name, Source: file, Size: file.GetSize(), Header: logged.record.encodePrebuiltHeader()}
	}
	return pagefile.Config{Name: id.formatName(), Source: file, Size: file.GetSize(), Header: encodeHeader(id, formatVersion)}
}

func (p *part) openSegment(owner *pagecache.Owner, access *pagecache.Access) (_ *segment.Segment, costBytes int, err error) {
	config := newPageFileConfig(p.getID(), p.file)
	config.Owner, config.OnError, config.DirectBuffers = owner, p.reportDamage, p.replica.store.config.Resources.DirectBuffers
	var reader *pagefile.Reader
	if onHeap, ok := p.file.(heapFile); ok {
		reader, err = pagefile.OpenBytes(onHeap.data, config.Header, owner)
	} else {
		reader, err = pagefile.Open(config, access)
	}
	if err != nil {
		return nil, 0, err
	}
	opened, err := segment.OpenWithDictionary(reader, access, p.dictionary.getLoader())
	return opened, openedSectionBytes*len(reader.ListTags()) + openedBatchBytes*countBatches(p.Span), err
}

// getSlice returns the batches that the part has of span, to be read on behalf of access. The caller holds a reference.
func (p *part) getSlice(access *pagecache.Access, span snapshot.Span) (segment.Slice, error) {
	opened, err := p.pin.Load().loadSegment(func() (*segment.Segment, error) {
		return p.opened.Load(p.owner, access, func() (*segment.Segment, int, error) { return p.openSegment(p.owner, access) })
	})
	if err != nil {
		return segment.Slice{}, err
	}
	return p.newSlice(opened.WithAccess(access), span), nil
}

func (p *part) newSlice(opened *segment.Segment, span snapshot.Span) segment.Slice {
	return segment.Slice{Segment: opened, StartBatch: int(max(span.Start, p.Start) - p.Start), EndBatch: int(min(span.End, p.End) - p.Start)}
}

// reportDamage spares the copy if a merge or a repair has replaced the part since its reader acquired it.
func (p *part) reportDamage(cause error) {
	if !isDamage(cause) {
		return
	}
	p.isDamaged.Store(true)
	p.replica.markDamagedIf(cause, func() bool { return slices.Contains(p.replica.parts, p) })
}

func sumOpenedBytes(parts []*part) (byteCount int64) {
	for _, p := range parts {
		byteCount += p.openedBytes
	}
	return byteCount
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
	if p.referenceCount.Add(-1) > 0 {
		return
	}
	p.owner.Close()
	_ = p.file.Close() // It was only read.
	p.dictionary.release()
	if p.isOnHeap() {
		p.replica.store.addHeapBytes(-p.size.byteCount)
	} else {
		p.replica.store.storedBytes.Add(-p.size.byteCount)
	}
}

package pagefile

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"unsafe"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
)

// Config describes the file that Open reads.
type Config struct {
	// Name appears in errors.
	Name string
	// Source may be a Prefetcher and a vfs.DirectReader too.
	Source io.ReaderAt
	// DirectBuffers, if set, lets large reads bypass the operating system's cache.
	DirectBuffers *DirectBuffers
	Size          int64
	// Header is the header that the file must have been written with.
	Header []byte
	// Owner puts the pages and decoded values into a cache. If it is nil, the Reader keeps them all.
	Owner *pagecache.Owner
	// OnError, if set, receives the error of every failed read, whatever the caller does with it. It must not block.
	OnError func(error)
}

// Reader is an opened file. It is safe for concurrent use, and needs no closing.
type Reader struct {
	config Config
	// data is the whole file if it is on the heap. Its pages need no copy and no cache entry.
	data    []byte
	trailer trailer
	// sections is in ascending order of tags. A query looks up about ten for each column of each segment,
	// and a search of their copy in tags touches a tenth as many cache lines.
	sections []Section
	tags     []Tag
}

// Open reads and verifies the trailer and the directory, and nothing else.
func Open(config Config, access *pagecache.Access) (*Reader, error) {
	r := &Reader{config: config}
	if err := r.readDirectory(access); err != nil {
		return nil, err
	}
	return r, nil
}

// OpenBytes opens a file on the heap, which must start at a multiple of 8 bytes and never change.
// Only Verify checks its pages. Values that are decoded from them go to owner, which may be nil.
func OpenBytes(data, header []byte, owner *pagecache.Owner) (*Reader, error) {
	r, err := Open(Config{Name: "in-memory file", Source: bytes.NewReader(data), Size: int64(len(data)), Header: header, Owner: owner}, nil)
	if err == nil {
		r.data = data
	}
	return r, err
}

func (r *Reader) readTrailer(access *pagecache.Access) (err error) {
	encoded, offset := make([]byte, trailerBytes), max(0, r.config.Size-trailerBytes)
	if err := r.readAt(access, encoded, offset); err != nil {
		return err
	}
	if r.trailer, err = decodeTrailer(encoded, r.config.Header); err != nil {
		return r.reportError(offset, err)
	}
	if end := r.trailer.directory.getEnd(); end != offset {
		return r.reportError(offset, fmt.Errorf("%w: the trailer was written at offset %d", ErrCorrupt, end))
	}
	return nil
}

func (r *Reader) readDirectory(access *pagecache.Access) error {
	if err := r.readTrailer(access); err != nil {
		return err
	}
	directory, err := r.readBlock(access, r.trailer.directory)
	r.sections, r.tags = make([]Section, len(directory)/entryBytes), make([]Tag, len(directory)/entryBytes)
	for index := range r.sections {
		r.sections[index].reader, r.sections[index].directoryEntry = r, decodeDirectoryEntry(directory[index*entryBytes:])
		r.tags[index] = r.sections[index].tag
	}
	return err
}

// GetOwner returns the owner for a pagecache.Slot whose value is derived from this file.
func (r *Reader) GetOwner() *pagecache.Owner { return r.config.Owner }

// GetID returns the random number that tells this file from other builds of the same data.
func (r *Reader) GetID() uint64 { return r.trailer.fileID }

// GetSize returns the size of the file in bytes.
func (r *Reader) GetSize() int64 { return r.config.Size }

// FindSection returns the section with the given tag, or nil.
func (r *Reader) FindSection(tag Tag) *Section {
	index, isFound := slices.BinarySearch(r.tags, tag)
	if !isFound {
		return nil
	}
	return &r.sections[index]
}

// CountSections returns the number of sections.
func (r *Reader) CountSections() int { return len(r.sections) }

// ListTags returns the tags of all sections, in ascending order.
func (r *Reader) ListTags() []Tag { return slices.Clone(r.tags) }

func (r *Reader) reportError(offset int64, cause error) error {
	err := errcode.New(errcode.ShardUnavailable, "%w", &ReadError{Name: r.config.Name, Offset: offset, Err: cause})
	if r.config.OnError != nil {
		r.config.OnError(err)
	}
	return err
}

func (r *Reader) readAt(access *pagecache.Access, buffer []byte, offset int64) error {
	readBytes, err := access.ReadAt(r.config.Source, buffer, offset)
	if readBytes < len(buffer) {
		return r.reportError(offset, err)
	}
	return nil
}

func (r *Reader) checkBlock(block blockReference, padded []byte) error {
	if computeBlockChecksum(r.trailer.fileID, block.offset, padded) != block.checksum {
		return r.reportError(block.offset, ErrCorrupt)
	}
	return nil
}

// readBlock returns the verified bytes of block, past the cache.
func (r *Reader) readBlock(access *pagecache.Access, block blockReference) ([]byte, error) {
	if r.data != nil {
		return block.sliceFrom(r.data), nil
	}
	padded := allocateAligned(block.getPaddedSize())
	if err := r.readAt(access, padded, block.offset); err != nil {
		return nil, err
	}
	if err := r.checkBlock(block, padded); err != nil {
		return nil, err
	}
	return padded[:block.size], nil
}

// sliceFrom returns the bytes of the block in data, to which its offset refers.
func (r blockReference) sliceFrom(data []byte) []byte {
	return data[r.offset:][:r.size:r.getPaddedSize()]
}

// allocateAligned returns size bytes that start at a multiple of 8. Their capacity
// is that of the allocator's size class, which is what they really cost.
func allocateAligned(size int) []byte {
	words := slices.Grow([]uint64(nil), addPadding(size)/alignment)
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(words))), cap(words)*alignment)[:size]
}

// cloneAligned is allocateAligned and a copy. data must have the capacity for its padding, which spares clearing the new memory.
func cloneAligned(data []byte) []byte {
	words := slices.Clone(unsafe.Slice((*uint64)(unsafe.Pointer(unsafe.SliceData(data))), addPadding(len(data))/alignment))
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(words))), cap(words)*alignment)[:len(data)]
}

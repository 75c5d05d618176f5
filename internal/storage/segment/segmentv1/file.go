// Package segmentv1 decodes segment files of format version 1, which release 0.1.0
// wrote, back into batches. Its only use is to convert them; queries never read them.
//
// A file is a header, a directory and the sections that the directory lists.
// Integers are little-endian, and every part is padded to a multiple of 8 bytes.
//
//	+--------+---------+----------+---------------+-------------------+----------+
//	| "SSEG" | version | checksum | section count | (size, checksum)* | section* |
//	|   4    |    4    |    4     |       4       |      8 + 8        |          |
//	+--------+---------+----------+---------------+-------------------+----------+
//
// The header's checksum covers the section count and the directory. Section 0 holds
// the first row of each batch, section 1 the column headers, and sections 2 and 3
// each row's batch index. sectionsPerColumn sections follow for each column.
package segmentv1

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/shardstat/shardstat/internal/base/crc32c"
)

const (
	magic   = "SSEG"
	version = 1

	headerSize         = 16
	directoryEntrySize = 16
	columnHeaderSize   = 32

	leadingSectionCount = 4
	sectionsPerColumn   = 16

	// chunkSize is the unit in which sections are read and verified.
	chunkSize = 64 << 10
)

// ErrCorrupt reports a file whose bytes differ from what was written.
var ErrCorrupt = errors.New("corrupt version 1 segment")

// File is a verified segment file. It is not safe for concurrent use.
type File struct {
	sections []*section
	// batchStarts[i] is the number of rows in the batches before batch i.
	batchStarts []uint32
	// err is the first failure of a read. After it, reads return zeros.
	err error
}

// section reads one section through a buffer of one chunk. The file has only one
// checksum per section, so Open records one per chunk, against which each later read is checked.
type section struct {
	file           *File
	source         *io.SectionReader
	size           int
	chunkChecksums []uint32
	chunkIndex     int
	chunk          []byte
}

// Open reads all size bytes of source and verifies every checksum.
func Open(source io.ReaderAt, size int64) (*File, error) {
	directory, err := readDirectory(source, size)
	if err != nil {
		return nil, err
	}
	file, offset := &File{}, int64(headerSize+len(directory))
	buffer := make([]byte, chunkSize)
	for ; len(directory) > 0; directory = directory[directoryEntrySize:] {
		if offset, err = file.addSection(source, offset, size, directory, buffer); err != nil {
			return nil, err
		}
	}
	if offset != size || len(file.sections) != leadingSectionCount+sectionsPerColumn*file.countColumns() || file.sections[0].size == 0 {
		return nil, fmt.Errorf("%w: %d sections in %d of %d bytes do not match %d columns",
			ErrCorrupt, len(file.sections), offset, size, file.countColumns())
	}
	file.batchStarts = file.decodeBatchStarts()
	return file, file.err
}

// addSection verifies the section at offset, which the directory entry describes, and returns the offset of the next one.
func (f *File) addSection(source io.ReaderAt, offset, fileSize int64, entry, buffer []byte) (int64, error) {
	sectionSize := binary.LittleEndian.Uint64(entry)
	if sectionSize > uint64(fileSize-offset)&^7 {
		return 0, fmt.Errorf("%w: section %d has size %d, but %d bytes remain", ErrCorrupt, len(f.sections), sectionSize, fileSize-offset)
	}
	current := &section{file: f, source: io.NewSectionReader(source, offset, int64(sectionSize+7)&^7), size: int(sectionSize)}
	if err := current.verify(binary.LittleEndian.Uint64(entry[8:]), buffer); err != nil {
		return 0, fmt.Errorf("section %d: %w", len(f.sections), err)
	}
	f.sections = append(f.sections, current)
	return offset + current.source.Size(), nil
}

func (f *File) decodeBatchStarts() (batchStarts []uint32) {
	for offset := 0; offset < f.sections[0].size; offset += 4 {
		batchStarts = append(batchStarts, f.sections[0].readUint32(offset))
	}
	return batchStarts
}

func readDirectory(source io.ReaderAt, size int64) ([]byte, error) {
	header := make([]byte, headerSize)
	if size < headerSize {
		return nil, fmt.Errorf("%w: %d bytes are too few for a header", ErrCorrupt, size)
	}
	if err := readFull(source, header, 0); err != nil {
		return nil, err
	}
	if string(header[:len(magic)]) != magic || binary.LittleEndian.Uint32(header[4:]) != version {
		return nil, fmt.Errorf("%w: header starts with %q", ErrCorrupt, header[:8])
	}
	// The limit keeps a damaged count from causing a large allocation.
	const maxSectionCount = leadingSectionCount + sectionsPerColumn<<16
	sectionCount := int64(binary.LittleEndian.Uint32(header[12:]))
	if sectionCount < leadingSectionCount || sectionCount > min(maxSectionCount, (size-headerSize)/directoryEntrySize) {
		return nil, fmt.Errorf("%w: section count %d is invalid for %d bytes", ErrCorrupt, sectionCount, size)
	}
	covered := make([]byte, 4+sectionCount*directoryEntrySize)
	if err := readFull(source, covered, 12); err != nil {
		return nil, err
	}
	if crc32c.Compute(covered) != binary.LittleEndian.Uint32(header[8:]) {
		return nil, fmt.Errorf("%w: checksum mismatch in the directory", ErrCorrupt)
	}
	return covered[4:], nil
}

func readFull(source io.ReaderAt, buffer []byte, offset int64) error {
	if count, err := source.ReadAt(buffer, offset); count < len(buffer) {
		return fmt.Errorf("read %d bytes at offset %d: %w", len(buffer), offset, err)
	}
	return nil
}

// CountBatches returns the number of batches, including empty ones.
func (f *File) CountBatches() int { return len(f.batchStarts) - 1 }

// CountRows returns the number of rows.
func (f *File) CountRows() int { return int(f.batchStarts[f.CountBatches()]) }

func (f *File) countColumns() int { return f.sections[1].size / columnHeaderSize }

func (s *section) verify(expected uint64, buffer []byte) error {
	checksum := uint32(0)
	for offset := int64(0); offset < s.source.Size(); offset += chunkSize {
		chunk := buffer[:min(chunkSize, s.source.Size()-offset)]
		if err := readFull(s.source, chunk, offset); err != nil {
			return err
		}
		checksum, s.chunkChecksums = crc32c.Extend(checksum, chunk), append(s.chunkChecksums, crc32c.Compute(chunk))
	}
	if uint64(checksum) != expected {
		return fmt.Errorf("%w: checksum mismatch", ErrCorrupt)
	}
	return nil
}

// read fills buffer from offset on. It leaves zeros after a failure, and beyond the section.
func (s *section) read(buffer []byte, offset int) {
	for len(buffer) > 0 && offset < s.size && s.loadChunk(offset/chunkSize) {
		count := copy(buffer, s.chunk[offset%chunkSize:])
		buffer, offset = buffer[count:], offset+count
	}
	clear(buffer)
}

func (s *section) loadChunk(index int) bool {
	if s.file.err != nil || s.chunk != nil && s.chunkIndex == index {
		return s.file.err == nil
	}
	if s.chunk == nil {
		s.chunk = make([]byte, min(chunkSize, s.source.Size()))
	}
	offset := int64(index) * chunkSize
	s.chunkIndex, s.chunk = index, s.chunk[:min(chunkSize, s.source.Size()-offset)]
	if s.file.err = readFull(s.source, s.chunk, offset); s.file.err == nil && crc32c.Compute(s.chunk) != s.chunkChecksums[index] {
		s.file.err = fmt.Errorf("%w: a chunk has changed since the file was verified", ErrCorrupt)
	}
	return s.file.err == nil
}

func (s *section) readUint64(offset int) uint64 {
	if start := offset - s.chunkIndex*chunkSize; start >= 0 && start+8 <= len(s.chunk) && s.file.err == nil {
		return binary.LittleEndian.Uint64(s.chunk[start:])
	}
	var buffer [8]byte
	s.read(buffer[:], offset)
	return binary.LittleEndian.Uint64(buffer[:])
}

func (s *section) readUint32(offset int) uint32 { return uint32(s.readUint64(offset)) }

// readUvarint returns the number at offset, and the offset that follows it.
func (s *section) readUvarint(offset int) (number, nextOffset int) {
	var buffer [8]byte
	binary.LittleEndian.PutUint64(buffer[:], s.readUint64(offset))
	decoded, size := binary.Uvarint(buffer[:])
	return int(decoded), offset + size
}

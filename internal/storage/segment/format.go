package segment

import (
	"encoding/binary"
	"errors"
	"fmt"
	"unsafe"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/crc32c"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

// A segment is a header, a directory and the sections that the directory lists.
// Integers are little-endian, and every part is padded to a multiple of 8 bytes.
//
//	+-------+---------+----------+---------------+-------------------+----------+
//	| magic | version | checksum | section count | (size, checksum)* | section* |
//	|   4   |    4    |    4     |       4       |      8 + 8        |          |
//	+-------+---------+----------+---------------+-------------------+----------+
//
// The header's checksum covers the section count and the directory. Section 0
// holds the batch starts, section 1 the column headers, and listSections gives
// the order of the rest. A section is an array in its memory layout.
const (
	magic = "SSEG"
	// Version is the format version that this package reads and writes.
	Version = 1

	headerSize = 16
)

// ErrCorrupt reports a segment whose bytes differ from what was written.
var ErrCorrupt = errors.New("corrupt segment")

type directoryEntry struct {
	size, checksum uint64
}

type columnHeader struct {
	id                       schema.ColumnID
	valueType                value.Type
	_                        [5]byte
	distinctCount, nullCount uint32
	sumHigh                  int64
	sumLow                   uint64
}

// section is a slice field of a Segment, viewed as bytes. Element types contain no pointers.
type section interface {
	getBytes() []byte
	setBytes(data []byte)
}

type sliceField[T any] struct{ field *[]T }

func newSection[T any](field *[]T) section { return sliceField[T]{field} }

func (s sliceField[T]) getBytes() []byte {
	var element T
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(*s.field))), len(*s.field)*int(unsafe.Sizeof(element)))
}

func (s sliceField[T]) setBytes(data []byte) {
	var element T
	if count := len(data) / int(unsafe.Sizeof(element)); count > 0 {
		*s.field = unsafe.Slice((*T)(unsafe.Pointer(unsafe.SliceData(data))), count)
	}
}

// leadingSectionCount sections precede those of listSections. Open verifies their checksums.
const leadingSectionCount = 2

func (s *Segment) listSections() []section {
	sections := appendArraySections(make([]section, 0, 2+16*len(s.columns)), &s.BatchIndexes)
	for _, column := range s.columns {
		sections = appendArraySections(sections, &column.Codes, &column.Counts, &column.duplicatesBelow, &column.codesByOrdinal)
		sections = append(sections,
			newSection(&column.Tiers), newSection(&column.Digests), newSection(&column.sharedHashes), newSection(&column.blockSums),
			newSection(&column.numbers.Blocks), newSection(&column.numbers.Words),
			newSection(&column.texts.bucketOffsets), newSection(&column.texts.data))
	}
	return sections
}

func appendArraySections(sections []section, arrays ...*bitpack.Array) []section {
	for _, array := range arrays {
		sections = append(sections, newSection(&array.Blocks), newSection(&array.Data))
	}
	return sections
}

func addPadding(size int) int { return (size + 7) &^ 7 }

func (s *Segment) marshal() []byte {
	headers := make([]columnHeader, len(s.columns))
	for index, column := range s.columns {
		headers[index] = columnHeader{
			id: column.id, valueType: column.valueType,
			distinctCount: uint32(column.DistinctCount), nullCount: uint32(column.NullCount),
			sumHigh: column.Sum.High, sumLow: column.Sum.Low,
		}
	}
	sections := append([]section{newSection(&s.batchStarts), newSection(&headers)}, s.listSections()...)
	directoryEnd := headerSize + len(sections)*int(unsafe.Sizeof(directoryEntry{}))
	size := directoryEnd
	for _, section := range sections {
		size += addPadding(len(section.getBytes()))
	}
	data := make([]byte, size)
	var directory []directoryEntry
	newSection(&directory).setBytes(data[headerSize:directoryEnd])
	offset := directoryEnd
	for index, section := range sections {
		sectionSize := copy(data[offset:], section.getBytes())
		end := offset + addPadding(sectionSize)
		directory[index] = directoryEntry{size: uint64(sectionSize), checksum: uint64(crc32c.Compute(data[offset:end]))}
		offset = end
	}
	copy(data, magic)
	binary.LittleEndian.PutUint32(data[4:], Version)
	binary.LittleEndian.PutUint32(data[12:], uint32(len(sections)))
	binary.LittleEndian.PutUint32(data[8:], crc32c.Compute(data[12:directoryEnd]))
	return data
}

// Open returns the segment stored in data, which must start at a multiple of 8
// bytes and stay unchanged while the segment is in use. Open reads and checks only
// the metadata: call Verify before reading the columns of data that came from a disk.
func Open(data []byte) (*Segment, error) {
	contents, err := splitSections(data, false)
	if err != nil {
		return nil, err
	}
	segment := &Segment{}
	var headers []columnHeader
	newSection(&segment.batchStarts).setBytes(contents[0])
	newSection(&headers).setBytes(contents[1])
	for _, header := range headers {
		segment.columns = append(segment.columns, &Column{
			id: header.id, valueType: header.valueType,
			DistinctCount: int(header.distinctCount), NullCount: int(header.nullCount),
			Sum: value.Int128{High: header.sumHigh, Low: header.sumLow},
		})
	}
	sections := segment.listSections()
	if leadingSectionCount+len(sections) != len(contents) || len(segment.batchStarts) == 0 {
		return nil, fmt.Errorf("%w: %d sections do not match %d columns", ErrCorrupt, len(contents), len(headers))
	}
	for index, section := range sections {
		section.setBytes(contents[leadingSectionCount+index])
	}
	return segment, nil
}

// Verify checks the version and every checksum of data. The checksums cover all of its bytes.
func Verify(data []byte) error {
	_, err := splitSections(data, true)
	return err
}

func splitSections(data []byte, verifyAll bool) ([][]byte, error) {
	directory, remaining, err := readDirectory(data)
	if err != nil {
		return nil, err
	}
	contents := make([][]byte, len(directory))
	for index, entry := range directory {
		if entry.size > uint64(len(remaining))&^7 {
			return nil, fmt.Errorf("%w: section %d has size %d, but %d bytes remain", ErrCorrupt, index, entry.size, len(remaining))
		}
		padded := remaining[:addPadding(int(entry.size))]
		if (verifyAll || index < leadingSectionCount) && uint64(crc32c.Compute(padded)) != entry.checksum {
			return nil, fmt.Errorf("%w: checksum mismatch in section %d", ErrCorrupt, index)
		}
		contents[index], remaining = padded[:entry.size], remaining[len(padded):]
	}
	if len(remaining) > 0 {
		return nil, fmt.Errorf("%w: %d bytes follow the last section", ErrCorrupt, len(remaining))
	}
	return contents, nil
}

func readDirectory(data []byte) (directory []directoryEntry, remaining []byte, err error) {
	if len(data) < headerSize || string(data[:len(magic)]) != magic {
		return nil, nil, fmt.Errorf("%w: header is missing", ErrCorrupt)
	}
	if version := binary.LittleEndian.Uint32(data[4:]); version != Version {
		return nil, nil, fmt.Errorf("segment format version %d is not supported, expected version %d", version, Version)
	}
	sectionCount := uint64(binary.LittleEndian.Uint32(data[12:]))
	end := headerSize + sectionCount*uint64(unsafe.Sizeof(directoryEntry{}))
	if sectionCount < leadingSectionCount || end > uint64(len(data)) ||
		crc32c.Compute(data[12:end]) != binary.LittleEndian.Uint32(data[8:]) {
		return nil, nil, fmt.Errorf("%w: checksum mismatch in the directory", ErrCorrupt)
	}
	newSection(&directory).setBytes(data[headerSize:end])
	return directory, data[end:], nil
}

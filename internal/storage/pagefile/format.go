// Package pagefile is an immutable file of tagged sections, each a list of
// checksummed pages of any size. Every byte is verified each time that it comes
// from the disk, and verified pages are kept in a pagecache.Cache.
//
//	header | pages and page indexes, in any order | directory | trailer
//
//	block reference  offset (8) | size (4) | checksum (4)
//	page index       one block reference per page
//	directory        per section, by ascending tag: tag (8) | bytes (8) | pages (8) | block reference (16)
//	trailer          "SSPG" | version (4) | file ID (8) | directory's block reference (16) | zeros (4) | checksum (4)
//
// Integers are little-endian. Pages, page indexes and the directory are blocks,
// which are padded with zeros to a multiple of 8 bytes. A section of one page has
// no page index: its directory entry refers to the page.
//
// A block's CRC-32C covers the file's random ID, the block's offset and its padded
// bytes, so a block from another offset or another build of the same data fails.
// The header is the caller's, and names the file's contents. The trailer's
// checksum covers it, so a whole file under a wrong name fails too.
package pagefile

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/shardstat/shardstat/internal/base/crc32c"
)

const (
	magic = "SSPG"
	// Version is the version of the container that this package reads and writes.
	Version = 1

	alignment      = 8
	referenceBytes = 16
	entryBytes     = 24 + referenceBytes
	trailerBytes   = 24 + referenceBytes
)

// Tag identifies a section within a file. A reader ignores the tags that it does not know.
type Tag uint64

// ErrCorrupt reports bytes that differ from those that were written.
var ErrCorrupt = errors.New("checksum mismatch")

// ReadError reports a block that is unreadable or corrupt. Every failed read
// wraps one, with the code errcode.ShardUnavailable, so that another copy answers.
type ReadError struct {
	Name   string
	Offset int64
	Err    error
}

func (e *ReadError) Error() string {
	return fmt.Sprintf("read %s at offset %d: %v", e.Name, e.Offset, e.Err)
}

func (e *ReadError) Unwrap() error { return e.Err }

// blockReference locates and authenticates a block.
type blockReference struct {
	offset   int64
	size     uint32
	checksum uint32
}

func addPadding(size int) int { return (size + alignment - 1) &^ (alignment - 1) }

func (r blockReference) getPaddedSize() int { return addPadding(int(r.size)) }

func (r blockReference) getEnd() int64 { return r.offset + int64(r.getPaddedSize()) }

func (r blockReference) appendTo(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(r.offset))
	buffer = binary.LittleEndian.AppendUint32(buffer, r.size)
	return binary.LittleEndian.AppendUint32(buffer, r.checksum)
}

func decodeReference(data []byte) blockReference {
	return blockReference{
		offset: int64(binary.LittleEndian.Uint64(data)),
		size:   binary.LittleEndian.Uint32(data[8:]), checksum: binary.LittleEndian.Uint32(data[12:]),
	}
}

func computeBlockChecksum(fileID uint64, offset int64, padded []byte) uint32 {
	var position [16]byte
	binary.LittleEndian.PutUint64(position[:], fileID)
	binary.LittleEndian.PutUint64(position[8:], uint64(offset))
	return crc32c.Compute(position[:], padded)
}

type directoryEntry struct {
	tag                  Tag
	byteCount, pageCount int
	// root is the only page, or else the page index.
	root blockReference
}

func (e directoryEntry) appendTo(buffer []byte) []byte {
	for _, field := range []uint64{uint64(e.tag), uint64(e.byteCount), uint64(e.pageCount)} {
		buffer = binary.LittleEndian.AppendUint64(buffer, field)
	}
	return e.root.appendTo(buffer)
}

func decodeDirectoryEntry(data []byte) directoryEntry {
	return directoryEntry{
		tag: Tag(binary.LittleEndian.Uint64(data)), byteCount: int(binary.LittleEndian.Uint64(data[8:])),
		pageCount: int(binary.LittleEndian.Uint64(data[16:])), root: decodeReference(data[24:]),
	}
}

type trailer struct {
	fileID    uint64
	directory blockReference
}

func (t trailer) encode(header []byte) []byte {
	data := binary.LittleEndian.AppendUint32([]byte(magic), Version)
	data = t.directory.appendTo(binary.LittleEndian.AppendUint64(data, t.fileID))
	data = binary.LittleEndian.AppendUint32(data, 0)
	return binary.LittleEndian.AppendUint32(data, crc32c.Compute(header, data))
}

func decodeTrailer(data, header []byte) (trailer, error) {
	const checksumOffset = trailerBytes - crc32c.Size
	if binary.LittleEndian.Uint32(data[checksumOffset:]) != crc32c.Compute(header, data[:checksumOffset]) || string(data[:len(magic)]) != magic {
		return trailer{}, fmt.Errorf("%w in the trailer", ErrCorrupt)
	}
	if version := binary.LittleEndian.Uint32(data[4:]); version != Version {
		return trailer{}, fmt.Errorf("page file version %d is not supported, expected version %d", version, Version)
	}
	return trailer{fileID: binary.LittleEndian.Uint64(data[8:]), directory: decodeReference(data[16:])}, nil
}

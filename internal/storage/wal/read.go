package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"iter"

	"github.com/shardstat/shardstat/internal/base/crc32c"
	"github.com/shardstat/shardstat/internal/base/vfs"
)

// ErrInvalidRecord reports a record that is truncated or fails its checksum.
var ErrInvalidRecord = errors.New("log record is truncated or fails its checksum")

// sectorBytes is the unit in which a search for the next frame skips unreadable bytes.
const sectorBytes = 4096

// ReadPayload reads and verifies the payload of record.
func ReadPayload(file io.ReaderAt, record Record) ([]byte, error) {
	payload, err := readBytes(file, record.Offset, int(record.Size))
	if err != nil {
		return nil, err
	}
	if crc32c.Compute(payload) != record.checksum {
		return nil, ErrInvalidRecord
	}
	return payload, nil
}

func readBytes(file io.ReaderAt, offset int64, size int) ([]byte, error) {
	data := make([]byte, size)
	count, err := file.ReadAt(data, offset)
	switch {
	case count == size:
		return data, nil
	case errors.Is(err, io.EOF):
		return nil, ErrInvalidRecord
	}
	return nil, err
}

// Scan yields every intact record of a file that was created with header, and its
// payload. It skips whatever is corrupt or unreadable, so sequences can have gaps.
func Scan(file vfs.Reader, header []byte) iter.Seq2[Record, []byte] {
	scanner := frameScanner{file: file, headerChecksum: crc32c.Compute(header)}
	return func(yield func(Record, []byte) bool) {
		for offset := int64(version1FrameBytes + len(header)); ; {
			record, isFound := scanner.findFrame(offset)
			if !isFound {
				return
			}
			if payload, err := ReadPayload(file, record); err == nil && !yield(record, payload) {
				return
			}
			offset = record.getEnd()
		}
	}
}

type frameScanner struct {
	file           vfs.Reader
	headerChecksum uint32
}

// findFrame returns the first valid frame from offset on. Without damage it is at offset.
func (s frameScanner) findFrame(offset int64) (Record, bool) {
	for frameCount := int64(1); offset+frameBytes <= s.file.GetSize(); frameCount = sectorBytes - offset%sectorBytes {
		size := min(frameCount-1+frameBytes, s.file.GetSize()-offset)
		data, _ := readBytes(s.file, offset, int(size)) // Unreadable bytes hold no frame.
		for index := range len(data) - frameBytes + 1 {
			if record, isValid := s.parseFrame(data[index:][:frameBytes], offset+int64(index)); isValid {
				return record, true
			}
		}
		offset += frameCount
	}
	return Record{}, false
}

func (s frameScanner) parseFrame(frame []byte, offset int64) (record Record, isValid bool) {
	record = Record{
		Offset: offset + frameBytes, Size: binary.LittleEndian.Uint32(frame),
		Sequence: binary.LittleEndian.Uint32(frame[4:]), checksum: binary.LittleEndian.Uint32(frame[8:]),
	}
	return record, record.getEnd() <= s.file.GetSize() && bytes.Equal(frame, record.appendFrame(nil, s.headerChecksum))
}

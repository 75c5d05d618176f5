// Package wal appends numbered, checksummed records to a file and reads them back.
//
// A file is the caller's header, framed like a record of version 1, and then records:
//
//	payload length (4 bytes) | sequence (4) | CRC-32C of the payload (4) | frame checksum (4) | payload
//
// The frame checksum also covers the file's header and the record's offset, so a
// record from another file or offset is invalid, and the records after a damaged
// one can be found again. A file is written by one process and never reopened for
// writing, so a torn tail needs no truncation.
package wal

import (
	"bufio"
	"encoding/binary"
	"path"

	"github.com/shardstat/shardstat/internal/base/crc32c"
	"github.com/shardstat/shardstat/internal/base/vfs"
)

const frameBytes, maxBufferBytes = 16, 256 << 10

// Record locates and authenticates one payload.
type Record struct {
	Sequence uint32
	// Offset and Size locate the record's payload in the file.
	Offset         int64
	Size, checksum uint32
}

func (r Record) getEnd() int64 { return r.Offset + int64(r.Size) }

func (r Record) appendFrame(buffer []byte, headerChecksum uint32) []byte {
	start := len(buffer)
	for _, field := range []uint32{r.Size, r.Sequence, r.checksum} {
		buffer = binary.LittleEndian.AppendUint32(buffer, field)
	}
	// The offset is checksummed but not stored.
	checksum := crc32c.Extend(headerChecksum, binary.LittleEndian.AppendUint64(buffer, uint64(r.Offset))[start:])
	return binary.LittleEndian.AppendUint32(buffer, checksum)
}

// Writer appends to one file. After an error, only Close may be called.
type Writer struct {
	fs             vfs.FS
	file           vfs.File
	headerChecksum uint32
	// size includes unwrittenHeader.
	size            int64
	unwrittenHeader []byte
	// directory holds the file, whose name is not durable until the header is written.
	directory string
}

// Create makes the file name, which becomes durable with the first Append.
func Create(fs vfs.FS, name string, header []byte) (*Writer, error) {
	file, err := fs.Create(name)
	if err != nil {
		return nil, err
	}
	framed := frameVersion1(header)
	return &Writer{
		fs: fs, file: file, headerChecksum: crc32c.Compute(header),
		size: int64(len(framed)), unwrittenHeader: framed, directory: path.Dir(name),
	}, nil
}

// Append writes one record per payload, numbered from firstSequence, and returns
// once all are durable. After an error, any of them may be in the file.
func (w *Writer) Append(firstSequence uint32, payloads [][]byte) ([]Record, error) {
	records, bufferBytes := make([]Record, len(payloads)), len(w.unwrittenHeader)
	for index, payload := range payloads {
		records[index] = Record{
			Sequence: firstSequence + uint32(index), Offset: w.size + frameBytes, Size: uint32(len(payload)), checksum: crc32c.Compute(payload),
		}
		w.size, bufferBytes = records[index].getEnd(), bufferBytes+frameBytes+len(payload)
	}
	// The buffer joins small payloads into one write, and passes large ones on without a copy. Flush returns its first error.
	buffer := bufio.NewWriterSize(w.file, min(bufferBytes, maxBufferBytes))
	_, _ = buffer.Write(w.unwrittenHeader)
	var frame []byte
	for index, payload := range payloads {
		frame = records[index].appendFrame(frame[:0], w.headerChecksum)
		_, _ = buffer.Write(frame)
		_, _ = buffer.Write(payload)
	}
	if err := buffer.Flush(); err != nil {
		return nil, err
	}
	if err := w.file.Sync(); err != nil || w.unwrittenHeader == nil {
		return records, err
	}
	w.unwrittenHeader = nil
	return records, w.fs.SyncDirectory(w.directory)
}

// GetSize returns the size of the file.
func (w *Writer) GetSize() int64 { return w.size }

// Close closes the file.
func (w *Writer) Close() error { return w.file.Close() }

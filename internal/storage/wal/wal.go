// Package wal appends checksummed records to a file and reads them back.
//
// A file is a sequence of records:
//
//	payload length (4 bytes) | CRC-32C of the length and the payload (4) | payload
//
// The checksum covers the length, so that a run of zeros is not a valid record.
// A file is written by one process and never reopened for writing, so a torn
// tail needs no truncation: readers stop at the first invalid record.
package wal

import (
	"encoding/binary"
	"errors"
	"path"

	"github.com/shardstat/shardstat/internal/base/crc32c"
	"github.com/shardstat/shardstat/internal/base/vfs"
)

const lengthBytes = 4

// RecordOverhead is the number of bytes that precede each payload.
const RecordOverhead = lengthBytes + crc32c.Size

// Writer appends to one file. After an error, only Close may be called.
type Writer struct {
	fs   vfs.FS
	file vfs.File
	// unsyncedDirectory is the file's directory, until its name is durable there.
	unsyncedDirectory string
}

// Create makes the file name, which becomes durable with the first Append.
func Create(fs vfs.FS, name string) (*Writer, error) {
	file, err := fs.Create(name)
	if err != nil {
		return nil, err
	}
	return &Writer{fs: fs, file: file, unsyncedDirectory: path.Dir(name)}, nil
}

// Append writes one record per payload, and returns once all are durable.
// After an error, any prefix of them may be in the file.
func (w *Writer) Append(payloads [][]byte) error {
	size := 0
	for _, payload := range payloads {
		size += RecordOverhead + len(payload)
	}
	buffer := make([]byte, 0, size)
	for _, payload := range payloads {
		buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(payload)))
		buffer = binary.LittleEndian.AppendUint32(buffer, crc32c.Compute(buffer[len(buffer)-lengthBytes:], payload))
		buffer = append(buffer, payload...)
	}
	if _, err := w.file.Write(buffer); err != nil {
		return err
	}
	if err := w.file.Sync(); err != nil || w.unsyncedDirectory == "" {
		return err
	}
	directory := w.unsyncedDirectory
	w.unsyncedDirectory = ""
	return w.fs.SyncDirectory(directory)
}

// Close closes the file.
func (w *Writer) Close() error { return w.file.Close() }

// ErrInvalidRecord reports a record that is truncated or fails its checksum.
var ErrInvalidRecord = errors.New("log record is truncated or fails its checksum")

// ReadRecord returns the payload of the record at offset in data, without
// copying it, and the offset of the next record.
func ReadRecord(data []byte, offset int) (payload []byte, nextOffset int, err error) {
	if len(data)-offset < RecordOverhead {
		return nil, 0, ErrInvalidRecord
	}
	header, start := data[offset:], offset+RecordOverhead
	length := int(binary.LittleEndian.Uint32(header))
	if length > len(data)-start {
		return nil, 0, ErrInvalidRecord
	}
	payload = data[start : start+length]
	if binary.LittleEndian.Uint32(header[lengthBytes:]) != crc32c.Compute(header[:lengthBytes], payload) {
		return nil, 0, ErrInvalidRecord
	}
	return payload, start + length, nil
}

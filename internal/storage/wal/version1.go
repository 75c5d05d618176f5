package wal

import (
	"encoding/binary"
	"iter"

	"github.com/shardstat/shardstat/internal/base/crc32c"
	"github.com/shardstat/shardstat/internal/base/vfs"
)

// Release 0.1.0 wrote records that know neither their file nor their sequence:
//
//	payload length (4 bytes) | CRC-32C of the length and the payload (4) | payload
//
// A file's header still has this frame, so that every release can read the version in it.
const (
	lengthBytes        = 4
	version1FrameBytes = lengthBytes + crc32c.Size
)

func frameVersion1(payload []byte) []byte {
	framed := binary.LittleEndian.AppendUint32(nil, uint32(len(payload)))
	return append(binary.LittleEndian.AppendUint32(framed, crc32c.Compute(framed, payload)), payload...)
}

func readVersion1(file vfs.Reader, offset int64) ([]byte, error) {
	frame, err := readBytes(file, offset, version1FrameBytes)
	if err != nil {
		return nil, err
	}
	size := int64(binary.LittleEndian.Uint32(frame))
	if offset += version1FrameBytes; size > file.GetSize()-offset {
		return nil, ErrInvalidRecord
	}
	payload, err := readBytes(file, offset, int(size))
	if err == nil && binary.LittleEndian.Uint32(frame[lengthBytes:]) != crc32c.Compute(frame[:lengthBytes], payload) {
		return nil, ErrInvalidRecord
	}
	return payload, err
}

// ReadHeader returns the header of a file of either version.
func ReadHeader(file vfs.Reader) ([]byte, error) { return readVersion1(file, 0) }

// ScanVersion1 is Scan for a file of release 0.1.0. It numbers the records from
// firstSequence, and must therefore stop at the first one that is corrupt or unreadable.
func ScanVersion1(file vfs.Reader, header []byte, firstSequence uint32) iter.Seq2[Record, []byte] {
	return func(yield func(Record, []byte) bool) {
		for offset, sequence := int64(version1FrameBytes+len(header)), firstSequence; ; sequence++ {
			payload, err := readVersion1(file, offset)
			record := Record{Sequence: sequence, Offset: offset + version1FrameBytes, Size: uint32(len(payload)), checksum: crc32c.Compute(payload)}
			if err != nil || !yield(record, payload) {
				return
			}
			offset = record.getEnd()
		}
	}
}

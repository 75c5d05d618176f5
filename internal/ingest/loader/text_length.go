package loader

import (
	"bufio"
	"compress/bzip2"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"path/filepath"

	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
)

// declaresTextLength reports whether the size of view, or the length that its compression format records, is length. It decodes nothing.
func (in *input) declaresTextLength(view inputView, length uint64) bool {
	switch in.getEncoding(view) {
	case gzipEncoding:
		return in.hasBytesAt(binary.LittleEndian.AppendUint32(nil, uint32(length)), view.size-4)
	case zstdEncoding:
		var header zstd.Header
		data := make([]byte, zstd.HeaderMaxSize)
		count, _ := in.file.ReadAt(data, 0)
		return header.Decode(data[:count]) == nil && header.HasFCS && header.FrameContentSize == length
	default:
		return uint64(view.size) == length
	}
}

// measureArchive returns the uncompressed length of a file with one of unreadableExtensions. It decodes the formats that
// record no length. The modification time cannot replace it: logrotate sets the one that the log had before the rotation.
func (in *input) measureArchive(ctx context.Context, view inputView) (length uint64, ok bool) {
	var decoder io.Reader
	switch compressed := io.NewSectionReader(in.file, 0, view.size); filepath.Ext(in.name) {
	case ".bz2":
		decoder = bzip2.NewReader(compressed)
	case ".lz4":
		decoder = lz4.NewReader(compressed)
	default:
		return in.readXzLength(view)
	}
	for buffer := make([]byte, 256<<10); ctx.Err() == nil; {
		count, err := decoder.Read(buffer)
		if length += uint64(count); err != nil {
			return length, errors.Is(err, io.EOF)
		}
	}
	return 0, false
}

// readXzLength returns the uncompressed length of the last stream of an xz file, which ends with:
//
//	index:  0 | block count (varint) | (compressed length (varint) | uncompressed length (varint))... | padding | CRC32
//	footer: CRC32 | index length / 4 - 1 (4 bytes) | flags (2 bytes) | "YZ"
func (in *input) readXzLength(view inputView) (length uint64, ok bool) {
	var footer [12]byte
	footerOffset := view.size - int64(len(footer))
	if _, err := in.file.ReadAt(footer[:], footerOffset); err != nil || string(footer[10:]) != "YZ" {
		return 0, false
	}
	indexBytes := 4 * (int64(binary.LittleEndian.Uint32(footer[4:])) + 1)
	index := bufio.NewReader(io.NewSectionReader(in.file, footerOffset-indexBytes+1, indexBytes-1))
	blockCount, err := binary.ReadUvarint(index)
	for ; err == nil && blockCount > 0; blockCount-- {
		var blockLength uint64
		if _, err = binary.ReadUvarint(index); err == nil {
			blockLength, err = binary.ReadUvarint(index)
		}
		length += blockLength
	}
	return length, err == nil
}

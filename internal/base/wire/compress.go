package wire

import (
	"bytes"
	"encoding/binary"
	"io"
	"sync"

	"github.com/klauspost/compress/flate"
	"github.com/pierrec/lz4/v4"
)

// minCompressedBytes is the size below which a cold compressor costs more time than it saves on a link.
const minCompressedBytes = 4 << 10

// A compressed payload ends with a byte that names its form. Unless it is plain, the original size precedes that in sizeBytes.
const sizeBytes = 4

const (
	formPlain = iota
	formDeflated
	formLZ4
)

var deflaterPool = sync.Pool{New: func() any { return must(flate.NewWriter(nil, flate.BestSpeed)) }}

// Compress returns payload in a form that Decompress reads. It may append to payload.
// It is meant for text, which shrinks about 2.5 times; see journal/large-k.md.
func Compress(payload []byte) []byte { return deflateFrom(minCompressedBytes, payload) }

// CompressEagerly is Compress for a payload whose bytes matter more than the time, so it leaves only one of a few keys plain.
func CompressEagerly(payload []byte) []byte {
	const minBytes = 256
	return deflateFrom(minBytes, payload)
}

func deflateFrom(minBytes int, payload []byte) []byte {
	if len(payload) < minBytes {
		return append(payload, formPlain)
	}
	deflater := deflaterPool.Get().(*flate.Writer)
	defer deflaterPool.Put(deflater)
	output := bytes.NewBuffer(make([]byte, 0, len(payload)/2))
	deflater.Reset(output)
	must(deflater.Write(payload)) // A bytes.Buffer does not fail.
	must(0, deflater.Close())
	return append(binary.LittleEndian.AppendUint32(output.Bytes(), uint32(len(payload))), formDeflated)
}

// CompressQuickly is Compress with LZ4, which is several times faster and saves less. See journal/export.md.
func CompressQuickly(payload []byte) []byte {
	if len(payload) < minCompressedBytes {
		return append(payload, formPlain)
	}
	block := make([]byte, lz4.CompressBlockBound(len(payload)))
	block = block[:must(lz4.CompressBlock(payload, block, nil))] // It cannot fail with a block of that size.
	return append(binary.LittleEndian.AppendUint32(block, uint32(len(payload))), formLZ4)
}

// GetDecompressedSize returns the size of the result of Decompress, which for repetitive text is a thousand times its input.
func GetDecompressedSize(compressed []byte) int {
	if len(compressed) > sizeBytes && compressed[len(compressed)-1] != formPlain {
		return int(binary.LittleEndian.Uint32(compressed[len(compressed)-1-sizeBytes:]))
	}
	return max(0, len(compressed)-1)
}

var inflaterPool = sync.Pool{New: func() any { return flate.NewReader(nil) }}

// Decompress is the inverse of Compress and CompressQuickly. The result may share memory with compressed.
func Decompress(compressed []byte) ([]byte, error) { return DecompressInto(new([]byte), compressed) }

// DecompressInto is Decompress with a result that may also share memory with *buffer, which it overwrites or replaces.
func DecompressInto(buffer *[]byte, compressed []byte) ([]byte, error) {
	if len(compressed) == 0 {
		return nil, ErrMalformed
	}
	body, form := compressed[:len(compressed)-1], compressed[len(compressed)-1]
	if form == formPlain {
		return body, nil
	}
	// Either form expands at most maxRatio times, so a damaged size cannot exhaust the memory.
	const maxRatio = 1032
	size := GetDecompressedSize(compressed)
	if form > formLZ4 || len(body) < sizeBytes || size > maxRatio*len(body) {
		return nil, ErrMalformed
	}
	if cap(*buffer) < size+bytes.MinRead {
		*buffer = make([]byte, size+bytes.MinRead)
	}
	if form == formLZ4 {
		payload := (*buffer)[:size:size]
		if count, err := lz4.UncompressBlock(body[:len(body)-sizeBytes], payload); err != nil || count != size {
			return nil, ErrMalformed
		}
		return payload, nil
	}
	inflater := inflaterPool.Get().(io.Reader)
	defer inflaterPool.Put(inflater)
	must(0, inflater.(flate.Resetter).Reset(bytes.NewReader(body[:len(body)-sizeBytes]), nil))
	output := bytes.NewBuffer((*buffer)[:0])
	if _, err := output.ReadFrom(io.LimitReader(inflater, int64(size)+1)); err != nil || output.Len() != size {
		return nil, ErrMalformed
	}
	return output.Bytes(), nil
}

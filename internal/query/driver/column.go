package driver

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/klauspost/compress/huff0"

	"github.com/shardstat/shardstat/internal/base/wire"
)

// A column is a list of similar integers. It is encoded as a count, and blocks of valuesPerBlock values:
//
//	isChained | varint(reference) | uvarint(length of the varints) | compressed varints
//
// Each varint is a value minus the reference. In a chained block, each value is the reference of the next.
const valuesPerBlock = 1024

func putColumn(writer *wire.Writer, values []int64) {
	writer.PutCount(len(values))
	for block := range slices.Chunk(values, valuesPerBlock) {
		encoded := encodeBlock(block, slices.Min(block), false)
		if chained := encodeBlock(block, block[0], true); len(chained) < len(encoded) {
			encoded = chained
		}
		writer.Buffer = append(writer.Buffer, encoded...)
	}
}

func encodeBlock(values []int64, reference int64, isChained bool) []byte {
	var block, varints wire.Writer
	block.PutBool(isChained)
	block.PutInt(reference)
	for _, value := range values {
		varints.PutInt(value - reference)
		if isChained {
			reference = value
		}
	}
	block.PutCount(len(varints.Buffer))
	block.PutBytes(compressBytes(varints.Buffer))
	return block.Buffer
}

// readColumn reads what putColumn wrote, or fails reader.
func readColumn(reader *wire.Reader) (values []int64) {
	for count := reader.ReadUint(); uint64(len(values)) < count; {
		isChained, reference, byteCount := reader.ReadBool(), reader.ReadInt(), reader.ReadUint()
		varints := wire.NewReader(decompressBytes(reader.ReadBytes(), byteCount))
		for range min(count-uint64(len(values)), valuesPerBlock) {
			value := reference + varints.ReadInt()
			if values = append(values, value); isChained {
				reference = value
			}
		}
		if varints.Finish() != nil {
			reader.Fail()
			return nil
		}
	}
	return values
}

// compressBytes returns one byte if plain only repeats it, else a Huffman code if that is shorter than plain, else plain.
func compressBytes(plain []byte) []byte {
	const minCompressedBytes = 32
	if len(plain) < minCompressedBytes {
		return plain
	}
	switch compressed, _, err := huff0.Compress1X(plain, nil); {
	case err == nil:
		return compressed
	case errors.Is(err, huff0.ErrUseRLE):
		return plain[:1]
	}
	return plain
}

// decompressBytes is the inverse of compressBytes for an input of byteCount bytes. It returns nil if compressed is malformed.
func decompressBytes(compressed []byte, byteCount uint64) []byte {
	switch {
	case byteCount > valuesPerBlock*binary.MaxVarintLen64:
		return nil
	case len(compressed) == int(byteCount):
		return compressed
	case len(compressed) == 1:
		return bytes.Repeat(compressed, int(byteCount))
	}
	table, codes, err := huff0.ReadTable(compressed, nil)
	if err != nil {
		return nil
	}
	plain, err := table.Decoder().Decompress1X(make([]byte, 0, byteCount), codes)
	if err != nil {
		return nil
	}
	return plain
}

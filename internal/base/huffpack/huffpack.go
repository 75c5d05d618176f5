// Package huffpack compresses a page of skewed integers. It is smaller than bit packing, but must
// be decoded as a whole. Its byte layout is part of the segment format.
//
// Up to 255 frequent values get a symbol each, and the symbols are Huffman-coded. Any other
// value is an exception: it has escapeSymbol, and is bit-packed.
//
//	+--------+------------------------+-------------------+---------+
//	| header | exceptions: blocks and | the value of each | symbols |
//	|        | data of bitpack.Array  | symbol, as varint |         |
//	+--------+------------------------+-------------------+---------+
package huffpack

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"unsafe"

	"github.com/klauspost/compress/huff0"

	"github.com/shardstat/shardstat/internal/base/bitpack"
)

// MaxValues is the largest number of values in a page.
const MaxValues = 1 << 16

const escapeSymbol = 255

// Transform is what is stored in place of each value.
type Transform uint8

const (
	// Identity stores the values. It suits those that repeat.
	Identity Transform = iota
	// Delta stores the difference from the previous value, modulo bitpack.MaxValue+1. It suits those that ascend.
	Delta
)

type symbolCoding uint8

const (
	verbatimSymbols symbolCoding = iota
	huffmanSymbols
	// repeatedSymbol stores one symbol, which all values have.
	repeatedSymbol
	// sparseSymbols is described in sparse.go.
	sparseSymbols
)

type header struct {
	transform   Transform
	coding      symbolCoding
	symbolCount uint8
	_           uint8
	// firstValue precedes the first difference.
	firstValue                     uint32
	exceptionCount, exceptionBytes uint32
}

const (
	headerBytes = int(unsafe.Sizeof(header{}))
	blockBytes  = int(unsafe.Sizeof(bitpack.Block{}))
)

// decoder is the scratch space of Decode.
type decoder struct {
	huffman huff0.Scratch
	symbols []byte
	// tokens is the decoded form of sparseSymbols.
	tokens     []byte
	exceptions []uint32
}

var decoders = sync.Pool{New: func() any { return new(decoder) }}

// Decode fills values, whose length is that of the encoded page. data starts
// at a multiple of 4 bytes, and must be an intact result of Encoder.Append.
func Decode(data []byte, values []uint32) error {
	d := decoders.Get().(*decoder)
	defer decoders.Put(d)
	stored, data := *(*header)(unsafe.Pointer((*[headerBytes]byte)(data))), data[headerBytes:]
	blockCount := bitpack.CountBlocks(int(stored.exceptionCount))
	exceptions := bitpack.Array{Blocks: unsafe.Slice((*bitpack.Block)(unsafe.Pointer(&data[0])), blockCount), Data: data[blockCount*blockBytes:]}
	// expansion.finish reads the next exception whether or not it needs it.
	d.exceptions = append(exceptions.AppendAll(d.exceptions[:0], int(stored.exceptionCount)), 0)
	data = data[stored.exceptionBytes:]
	var dictionary [256]uint32
	for symbol := range stored.symbolCount {
		value, size := binary.Uvarint(data)
		dictionary[symbol], data = uint32(value), data[size:]
	}
	symbols, err := d.decodeSymbols(stored.coding, data, len(values))
	if err != nil || len(symbols) != len(values) {
		return fmt.Errorf("decode %d symbols: got %d: %w", len(values), len(symbols), errors.Join(err, errInvalidPage))
	}
	remaining := expansion{values, symbols, &dictionary, d.exceptions, stored.transform == Delta, stored.firstValue}
	remaining.advanceVectorized()
	remaining.finish()
	return nil
}

var errInvalidPage = errors.New("invalid compressed page")

func (d *decoder) decodeSymbols(coding symbolCoding, data []byte, count int) ([]byte, error) {
	d.symbols = slices.Grow(d.symbols[:0], count)
	symbols := d.symbols[:count:count]
	switch coding {
	case verbatimSymbols:
		return data, nil
	case repeatedSymbol:
		for index := range symbols {
			symbols[index] = data[0]
		}
		return symbols, nil
	case sparseSymbols:
		return symbols, d.decodeSparseSymbols(data, symbols)
	}
	return d.decodeHuffman(data, symbols)
}

// decodeHuffman fills output, whose capacity is its length.
func (d *decoder) decodeHuffman(data, output []byte) ([]byte, error) {
	table, data, err := huff0.ReadTable(data, &d.huffman)
	if err != nil {
		return nil, err
	}
	return table.Decoder().Decompress4X(output[:0], data)
}

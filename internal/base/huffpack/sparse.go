package huffpack

import (
	"bytes"
	"encoding/binary"

	"github.com/klauspost/compress/huff0"
)

// A Huffman code takes at least one bit, although the counts of rare values or the batches of punctual rows have far less
// entropy: nearly all have symbol 0, the most frequent. sparseSymbols therefore stores only the other symbols, each as a
// step: the number of zeros before it, and the symbol. A longer run than maxGap is divided by steps whose symbol is 0.
// The gaps and the symbols are Huffman-coded apart:
//
//	| step count: uvarint | size of the gaps: uvarint | gaps | symbols |
//
// Either list is stored verbatim if its size is the step count, and as its only value if its size is 1.
const (
	maxGap = 255
	// With more than one other symbol in minSparseDivisor, the steps save nothing.
	minSparseDivisor = 4
)

// maybeEncodeSparseSymbols returns nil unless most of e.symbols, but not all, are 0.
func (e *Encoder) maybeEncodeSparseSymbols() []byte {
	otherCount := len(e.symbols) - bytes.Count(e.symbols, []byte{0})
	if otherCount == 0 || otherCount > len(e.symbols)/minSparseDivisor {
		return nil
	}
	e.tokens = append(e.tokens[:0], make([]byte, 2*len(e.symbols))...)
	gaps, symbols, stepCount, gap := e.tokens[:len(e.symbols)], e.tokens[len(e.symbols):], 0, 0
	for _, symbol := range e.symbols {
		gaps[stepCount], symbols[stepCount] = byte(gap), symbol
		isStep := (int(symbol) + (gap+1)/(maxGap+1) + 255) >> 8 // This is 1 if symbol is not 0 or gap is maxGap, without a branch.
		stepCount, gap = stepCount+isStep, (gap+1)&(isStep-1)
	}
	encodedGaps := e.compressList(gaps[:stepCount])
	e.sparse = append(binary.AppendUvarint(binary.AppendUvarint(e.sparse[:0], uint64(stepCount)), uint64(len(encodedGaps))), encodedGaps...)
	e.sparse = append(e.sparse, e.compressList(symbols[:stepCount])...)
	return e.sparse
}

// compressList returns bytes that are valid until the next call.
func (e *Encoder) compressList(list []byte) []byte {
	if bytes.Count(list, list[:1]) == len(list) {
		return list[:1]
	}
	if compressed, _, err := huff0.Compress4X(list, &e.huffman); err == nil && len(compressed) < len(list) {
		return compressed
	}
	return list
}

func (d *decoder) decodeSparseSymbols(data, output []byte) error {
	stepCount, countSize := binary.Uvarint(data)
	gapBytes, sizeSize := binary.Uvarint(data[countSize:])
	data, d.tokens = data[countSize+sizeSize:], append(d.tokens[:0], make([]byte, 2*stepCount)...)
	gaps, symbols := d.tokens[:stepCount:stepCount], d.tokens[stepCount:2*stepCount:2*stepCount]
	if err := d.decodeList(data[:gapBytes], gaps); err != nil {
		return err
	}
	if err := d.decodeList(data[gapBytes:], symbols); err != nil {
		return err
	}
	clear(output)
	index := -1
	for step, gap := range gaps {
		index += int(gap) + 1
		output[index] = symbols[step]
	}
	return nil
}

// decodeList is the inverse of compressList. The capacity of list is its length.
func (d *decoder) decodeList(data, list []byte) error {
	if len(data) != 1 && len(data) != len(list) {
		decoded, err := d.decodeHuffman(data, list)
		if err == nil && copy(list, decoded) != len(list) {
			return errInvalidPage
		}
		return err
	}
	for filledCount := copy(list, data); filledCount < len(list); {
		filledCount += copy(list[filledCount:], list[:filledCount])
	}
	return nil
}

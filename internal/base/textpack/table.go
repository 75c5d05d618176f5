// Package textpack compresses an ascending sequence of distinct texts, and keeps
// each one readable without the others. Its byte layouts are part of the segment format.
//
// Texts are front-coded in buckets: each stores the length of the prefix that it
// shares with its predecessor, and the remaining suffix. Suffixes are compressed as in FSST
// (Boncz, Neumann and Leis 2020): one byte stands for a frequent string of up to 8 bytes.
// Unlike in FSST, a symbol can end with a run of hexadecimal digits, which are stored at
// two per byte. Hashes and IDs are most of the entropy of a log, and no table can learn them.
package textpack

import (
	"unsafe"
)

const (
	maxLiteralLength = 8
	maxDigitCount    = 16
	// escapeCode stands for one verbatim byte. As a header, it is followed by two varints.
	escapeCode = 255
	// paddingBytes follow the encoded texts, because digits are loaded as a whole word.
	paddingBytes = 8

	lowBits = 0x0101010101010101
)

// Table gives the meaning of the bytes in the pages of one chunk. It is stored in its memory layout.
type Table struct {
	// Code c stands for textLengths[c] bytes: the first literalLengths[c] of literals[c], and then
	// digits, which take operandLengths[c] bytes. Code 0 is unused, so that it can mean none.
	literals                                    [256]uint64
	literalLengths, textLengths, operandLengths [256]uint8
	// headers holds the most frequent pairs of lengths, so that one byte replaces both.
	headers [256]header
}

type header struct {
	prefixLength, codeCount uint8
	// firstCode, unless it is 0, precedes the codeCount stored codes of every suffix with this header.
	// That saves a byte of each ID, whose digits are a single symbol.
	firstCode uint8
	_         uint8
}

// OpenTable returns the Table of Chunk.Table, which must start at a multiple
// of 8 bytes. It returns nil for a chunk whose suffixes are not compressed.
func OpenTable(data []byte) *Table {
	if len(data) == 0 {
		return nil
	}
	return (*Table)(unsafe.Pointer((*[unsafe.Sizeof(Table{})]byte)(data)))
}

func (t *Table) getBytes() []byte { return (*[unsafe.Sizeof(Table{})]byte)(unsafe.Pointer(t))[:] }

// formatDigits returns the lowercase hexadecimal digits of the nibbles of packed, lowest first.
func formatDigits(packed uint32) uint64 {
	word := uint64(packed)
	word = (word | word<<16) & 0x0000ffff0000ffff
	word = (word | word<<8) & 0x00ff00ff00ff00ff
	word = (word | word<<4) & (0x0f * lowBits)
	return word + '0'*lowBits + (word+6*lowBits)>>4&lowBits*('a'-'0'-10)
}

// parseDigits is the inverse of formatDigits. Other bytes give arbitrary nibbles.
func parseDigits(word uint64) uint32 {
	word = (word&(0x0f*lowBits) + word>>6&lowBits*9) & (0x0f * lowBits)
	word = (word | word>>4) & 0x00ff00ff00ff00ff
	word = (word | word>>8) & 0x0000ffff0000ffff
	return uint32(word | word>>16)
}

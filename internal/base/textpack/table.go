// Package textpack compresses an ascending sequence of distinct texts, and keeps
// each one readable without the others. Its byte layouts are part of the segment format.
//
// Texts are front-coded in buckets: each stores the length of the prefix that it
// shares with its predecessor, and the remaining suffix. Suffixes are compressed as in FSST
// (Boncz, Neumann and Leis 2020): one byte stands for a frequent string of up to 8 bytes.
// Unlike in FSST, a symbol can end with a run of hexadecimal digits, which follow it at
// two per byte. Hashes and IDs are most of the entropy of a log, and no table can learn them.
package textpack

import (
	"encoding/binary"
	"slices"
	"unsafe"
)

const (
	maxLiteralLength = 8
	maxDigitCount    = 16
	// escapeCode is followed by a length and as many verbatim bytes. As a header, it is followed by two varints.
	escapeCode = 255
	// paddingBytes follow the encoded texts, because digits are loaded as a whole word.
	paddingBytes = 8

	lowBits = 0x0101010101010101
)

// Table gives the meaning of the bytes in the pages of one chunk. It is stored in its memory layout.
type Table struct {
	// Code c stands for the first literalLengths[c] bytes of literals[c], followed by digitCounts[c] digits.
	literals       [256]uint64
	literalLengths [256]uint8
	digitCounts    [256]uint8
	// headers holds the most frequent pairs of lengths, so that one byte replaces both.
	headers [256]header
}

type header struct {
	prefixLength, encodedLength uint8
	// firstCode, unless it is 0, is the first code of every suffix with these lengths, and is not stored with them.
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

// entry is one encoded text, whose suffix is page[start:end].
type entry struct {
	prefixLength, start, end int32
	firstCode                uint8
}

func (t *Table) parseEntry(page []byte, offset int32) entry {
	if t != nil {
		code := page[offset]
		if offset++; code != escapeCode {
			lengths := t.headers[code]
			return entry{int32(lengths.prefixLength), offset, offset + int32(lengths.encodedLength), lengths.firstCode}
		}
	}
	return parseVarintEntry(page, offset)
}

func parseVarintEntry(page []byte, offset int32) entry {
	if first, second := page[offset], page[offset+1]; (first|second)&0x80 == 0 {
		return entry{prefixLength: int32(first), start: offset + 2, end: offset + 2 + int32(second)}
	}
	prefixLength, prefixSize := binary.Uvarint(page[offset:])
	encodedLength, lengthSize := binary.Uvarint(page[int(offset)+prefixSize:])
	start := offset + int32(prefixSize+lengthSize)
	return entry{prefixLength: int32(prefixLength), start: start, end: start + int32(encodedLength)}
}

// appendSuffix appends the suffix of an entry of page. It may overwrite the spare capacity of text.
func (t *Table) appendSuffix(text, page []byte, encoded entry) []byte {
	start, end, code := int(encoded.start), int(encoded.end), encoded.firstCode
	if t == nil || start == end && code == 0 {
		return append(text, page[start:end]...)
	}
	if code == 0 {
		code, start = page[start], start+1
	}
	const maxSymbolBytes = maxLiteralLength + maxDigitCount
	for length := len(text); ; code, start = page[start], start+1 {
		if cap(text)-length < maxSymbolBytes {
			text = slices.Grow(text[:length], maxSymbolBytes)
		}
		output := (*[maxSymbolBytes]byte)(text[length : length+maxSymbolBytes])
		binary.LittleEndian.PutUint64(output[:], t.literals[code])
		literalLength, digitCount := int(t.literalLengths[code]), int(t.digitCounts[code])
		switch length += literalLength; {
		case digitCount == 0:
		case code != escapeCode:
			// The low nibbles hold the first half of the digits, so no bits have to be spread.
			word, byteCount := binary.LittleEndian.Uint64(page[start:]), (digitCount+1)/2
			binary.LittleEndian.PutUint64(output[literalLength:], formatDigits(word))
			binary.LittleEndian.PutUint64(output[literalLength+byteCount:], formatDigits(word>>4))
			start, length = start+byteCount, length+digitCount
		default:
			verbatim := page[start+1:][:page[start]]
			text = append(text[:length], verbatim...)
			start, length = start+1+len(verbatim), len(text)
		}
		if start >= end {
			return text[:length]
		}
	}
}

// formatDigits returns the lowercase hexadecimal digit of the low nibble of each byte.
func formatDigits(word uint64) uint64 {
	word &= 0x0f * lowBits
	return word + '0'*lowBits + (word+6*lowBits)>>4&lowBits*('a'-'0'-10)
}

// parseDigits is the inverse of formatDigits. Other bytes give arbitrary nibbles.
func parseDigits(word uint64) uint64 {
	return (word&(0x0f*lowBits) + word>>6&lowBits*9) & (0x0f * lowBits)
}

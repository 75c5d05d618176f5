// Package rowcodec encodes rows compactly, each cell relative to the last non-NULL
// cell of its column. It needs no types. A cell is a varint header and what follows:
//
//	0          NULL
//	1, 2       an 8-byte or a 16-byte integer key | its difference from the last one
//	3, 4       the same, with the same difference as last time
//	5 + n      any key: its first n bytes are those of the last one | the other bytes
//
// Consecutive time buckets therefore cost one byte each.
package rowcodec

import (
	"encoding/binary"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/value"
)

const (
	nullHeader = iota
	narrowHeader
	wideHeader
	repeatedNarrowHeader
	repeatedWideHeader
	firstPrefixHeader

	repeatOffset = repeatedNarrowHeader - narrowHeader
)

// Column either encodes or decodes the cells of one column. The zero Column is ready for use.
type Column struct {
	bytes              []byte
	number, difference int64
}

// classifyKey returns the header of key's form, and its number if it has one. Numbers
// below 2^56 start with 0x7f or 0x80, which texts hardly ever do.
func classifyKey(key value.Key) (header uint64, number int64) {
	if len(key) == 8 && (key[0] == 0x7f || key[0] == 0x80) {
		return narrowHeader, key.Int()
	}
	if len(key) == 16 {
		if wide := key.Int128(); wide == value.NewInt128(int64(wide.Low)) {
			return wideHeader, int64(wide.Low)
		}
	}
	return firstPrefixHeader, 0
}

// EncodeCell appends the column's next cell to writer.
func (c *Column) EncodeCell(writer *wire.Writer, cell value.Value) {
	switch header, number := classifyKey(cell.Key); {
	case !cell.Valid:
		writer.PutUint(nullHeader)
	case header == firstPrefixHeader:
		shared := 0
		for shared+8 <= min(len(c.bytes), len(cell.Key)) && string(c.bytes[shared:shared+8]) == string(cell.Key[shared:shared+8]) {
			shared += 8
		}
		for shared < min(len(c.bytes), len(cell.Key)) && c.bytes[shared] == cell.Key[shared] {
			shared++
		}
		writer.PutCount(firstPrefixHeader + shared)
		writer.PutString(string(cell.Key[shared:]))
		c.bytes = c.bytes[:shared] // Appending in place stores no pointer, and so needs no write barrier.
		c.bytes = append(c.bytes, cell.Key[shared:]...)
	case number-c.number == c.difference:
		writer.PutUint(header + repeatOffset)
		c.number = number
	default:
		c.number, c.difference = number, number-c.number
		writer.PutUint(header)
		writer.PutInt(c.difference)
	}
}

// DecodeCell appends the key of the column's next cell to buffer, unless the cell is NULL.
func (c *Column) DecodeCell(reader *wire.Reader, buffer []byte) (_ []byte, isValid bool) {
	header := reader.ReadUint()
	switch {
	case header == nullHeader:
		return buffer, false
	case header >= firstPrefixHeader+uint64(len(c.bytes))+1:
		reader.Fail()
		return buffer, false
	case header >= firstPrefixHeader:
		c.bytes = c.bytes[:header-firstPrefixHeader]
		c.bytes = append(c.bytes, reader.ReadBytes()...)
		return append(buffer, c.bytes...), true
	case header < repeatedNarrowHeader:
		c.difference = reader.ReadInt()
	}
	c.number += c.difference
	if header == wideHeader || header == repeatedWideHeader {
		return binary.BigEndian.AppendUint64(value.AppendIntKey(buffer, c.number>>63), uint64(c.number)), true
	}
	return value.AppendIntKey(buffer, c.number), true
}

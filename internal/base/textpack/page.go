package textpack

import (
	"encoding/binary"
	"math"
)

// BucketSize is the number of texts from one that is stored in full to the next.
const BucketSize = 16

// Page is consecutive buckets of one chunk.
//
//	+---------------------------+--------------------------+---------+
//	| offset of each bucket     | (header, suffix) of each | padding |
//	| uint16, or uint32 if long | text                     |         |
//	+---------------------------+--------------------------+---------+
type Page struct {
	Table *Table
	Data  []byte
}

func getOffsetSize(pageSize int) int {
	if pageSize > math.MaxUint16 {
		return 4
	}
	return 2
}

func (p Page) findBucket(bucket int) int {
	if getOffsetSize(len(p.Data)) == 2 {
		return int(binary.LittleEndian.Uint16(p.Data[2*bucket:]))
	}
	return int(binary.LittleEndian.Uint32(p.Data[4*bucket:]))
}

// AppendText appends the text at index to buffer, whose spare capacity it may
// overwrite. It also returns the offset at which ReadNext finds the following text.
func (p Page) AppendText(buffer []byte, index int) (_ []byte, nextOffset int) {
	// Only an entry whose prefix is shorter than that of all later ones contributes to the text.
	var contributors [BucketSize]entry
	count := 0
	nextOffset = p.findBucket(index / BucketSize)
	for range index%BucketSize + 1 {
		current := p.Table.parseEntry(p.Data, int32(nextOffset))
		for count > 0 && contributors[count-1].prefixLength >= current.prefixLength {
			count--
		}
		contributors[count], count, nextOffset = current, count+1, int(current.end)
	}
	start := len(buffer)
	for _, current := range contributors[:count] {
		buffer = p.Table.appendSuffix(buffer[:start+int(current.prefixLength)], p.Data, current)
	}
	return buffer, nextOffset
}

// ReadNext replaces text with its successor, which is at offset. It also returns
// the length of the prefix that has stayed the same, and the offset of the next text.
func (p Page) ReadNext(text []byte, offset int) (_ []byte, prefixLength, nextOffset int) {
	current := p.Table.parseEntry(p.Data, int32(offset))
	return p.Table.appendSuffix(text[:current.prefixLength], p.Data, current), int(current.prefixLength), int(current.end)
}

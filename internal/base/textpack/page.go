package textpack

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/base/prefetch"
)

// BucketSize is the number of texts from one that is stored in full to the next.
const BucketSize = 16

// Page is consecutive buckets of one chunk.
//
//	page:  offset of each bucket (uint16, or uint32 in a long page) | entry... | padding
//	entry: header | codes | their operands, in a chunk with a Table
//	entry: prefix length | suffix length | suffix, in any other
//
// Codes are apart from their operands, so that finding a code does not wait for decoding the previous one.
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

// PrefetchOffset requests the memory that PrefetchTexts reads.
func (p Page) PrefetchOffset(index int) {
	prefetch.LoadBytes(p.Data, index/BucketSize*getOffsetSize(len(p.Data)), 1)
}

// PrefetchTexts requests the memory of the bucket of index, as far as a bucket of URLs reaches.
func (p Page) PrefetchTexts(index int) {
	const typicalBucketBytes = 384
	prefetch.LoadBytes(p.Data, p.findBucket(index/BucketSize), typicalBucketBytes)
}

// AppendText appends the text at index to buffer, whose spare capacity it may overwrite.
// It also returns the offset of the next entry.
func (p Page) AppendText(buffer []byte, index int) (_ []byte, nextOffset int) {
	state := decoding{offset: p.findBucket(index / BucketSize), count: index%BucketSize + 1, textStart: len(buffer), textEnd: len(buffer)}
	return p.decode(buffer, nil, &state), state.offset
}

// Advance replaces text with the count-th one after it. offset locates the entry that follows text,
// and nextOffset locates the entry that follows the result.
func (p Page) Advance(text []byte, offset, count int) (_ []byte, nextOffset int) {
	if p.Table == nil {
		for range count {
			prefixLength, length, _, start := p.parseHeader(offset)
			text, offset = append(text[:prefixLength], p.Data[start:start+length]...), start+length
		}
		return text, offset
	}
	state := decoding{offset: offset, count: count, textEnd: len(text)}
	return p.decode(text, nil, &state), state.offset
}

// AppendTexts appends len(ends) texts from the first of a bucket on, and sets ends to the length of buffer after each.
func (p Page) AppendTexts(buffer []byte, bucket int, ends []uint32) []byte {
	state := decoding{offset: p.findBucket(bucket), count: len(ends), textStart: len(buffer), textEnd: len(buffer)}
	return p.decode(buffer, ends, &state)
}

// decoding is the state of decoding count more entries, from offset on. The last text is output[textStart:textEnd].
type decoding struct {
	offset, count      int
	textStart, textEnd int
}

// decode replaces each text with its successor if ends is nil, and otherwise appends the successor.
func (p Page) decode(output []byte, ends []uint32, state *decoding) []byte {
	// The vectorized kernel needs spare capacity, which short texts alone would never bring about.
	const minCapacity = 128
	if p.Table != nil && cap(output) < minCapacity {
		output = slices.Grow(output, minCapacity)
	}
	for state.count > 0 {
		if p.Table != nil {
			decodeVectorized(p, output[:cap(output)], ends, state)
		}
		// The vectorized kernel stops at an entry that is long, or for which the output is too short.
		if state.count > 0 {
			output = p.decodeEntry(output[:state.textEnd], ends, state)
		}
	}
	return output[:state.textEnd]
}

// decodeEntry defines the behavior of the vectorized kernel.
func (p Page) decodeEntry(output []byte, ends []uint32, state *decoding) []byte {
	prefixLength, length, firstCode, offset := p.parseHeader(state.offset)
	if ends == nil {
		output = output[:state.textStart+prefixLength]
	} else {
		output, state.textStart = append(output, output[state.textStart:][:prefixLength]...), state.textEnd
	}
	stored, operandOffset := p.Data[offset:offset+length], offset+length
	if p.Table == nil {
		output = append(output, stored...)
	} else {
		if firstCode != 0 {
			output, operandOffset = p.appendSymbol(output, firstCode, operandOffset)
		}
		for _, code := range stored {
			output, operandOffset = p.appendSymbol(output, code, operandOffset)
		}
	}
	if ends != nil {
		ends[len(ends)-state.count] = uint32(len(output))
	}
	state.offset, state.count, state.textEnd = operandOffset, state.count-1, len(output)
	return output
}

func (p Page) parseHeader(offset int) (prefixLength, length int, firstCode uint8, nextOffset int) {
	if p.Table != nil {
		code := p.Data[offset]
		if offset++; code != escapeCode {
			stored := p.Table.headers[code]
			return int(stored.prefixLength), int(stored.codeCount), stored.firstCode, offset
		}
	}
	if first, second := p.Data[offset], p.Data[offset+1]; (first|second)&0x80 == 0 {
		return int(first), int(second), 0, offset + 2
	}
	first, firstSize := binary.Uvarint(p.Data[offset:])
	second, secondSize := binary.Uvarint(p.Data[offset+firstSize:])
	return int(first), int(second), 0, offset + firstSize + secondSize
}

// maxSymbolBytes of output are written for every symbol, whatever its length.
const maxSymbolBytes = maxLiteralLength + maxDigitCount

func (p Page) appendSymbol(output []byte, code uint8, operandOffset int) (_ []byte, nextOffset int) {
	if code == escapeCode {
		return append(output, p.Data[operandOffset]), operandOffset + 1
	}
	output = slices.Grow(output, maxSymbolBytes)
	table, target := p.Table, output[len(output):][:maxSymbolBytes]
	binary.LittleEndian.PutUint64(target, table.literals[code])
	if table.operandLengths[code] > 0 {
		packed, digits := binary.LittleEndian.Uint64(p.Data[operandOffset:]), target[table.literalLengths[code]:]
		binary.LittleEndian.PutUint64(digits, formatDigits(uint32(packed)))
		binary.LittleEndian.PutUint64(digits[8:], formatDigits(uint32(packed>>32)))
	}
	return output[:len(output)+int(table.textLengths[code])], operandOffset + int(table.operandLengths[code])
}

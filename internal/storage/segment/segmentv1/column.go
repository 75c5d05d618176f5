package segmentv1

import (
	"math/bits"
	"slices"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/radix"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

// The sections of a column that decoding needs. The others are indexes.
const (
	codeBlocksSection   = 0
	codeDataSection     = 1
	digestsSection      = 9
	numberBlocksSection = 12
	numberWordsSection  = 13
	textOffsetsSection  = 14
	textDataSection     = 15
)

// textReferenceBits is the number of bits in which a text's length is stored below its offset.
const textReferenceBits = 24

// column reads one dictionary-encoded column. A row stores a code, and distinctCount for NULL.
type column struct {
	id            schema.ColumnID
	valueType     value.Type
	distinctCount uint32
	sections      []*section
}

func (f *File) openColumn(index int) column {
	headers, offset := f.sections[1], index*columnHeaderSize
	first := headers.readUint32(offset)
	return column{
		id: schema.ColumnID(first), valueType: value.Type(first >> 16), distinctCount: headers.readUint32(offset + 8),
		sections: f.sections[leadingSectionCount+index*sectionsPerColumn:][:sectionsPerColumn],
	}
}

const packedBlockSize, packedHeaderSize = 256, 12

// mayHold reports whether the block of a packed array that has index can have a value in [start, end).
func mayHold(blocks *section, index, start, end int) bool {
	header := index / packedBlockSize * packedHeaderSize
	return int(blocks.readUint32(header)) < end && int(blocks.readUint32(header+4)) >= start
}

// readPacked returns one value of an array in blocks of 256. A block has a header
// of (minimum, maximum, byte offset), and stores the differences from its minimum.
func readPacked(blocks, data *section, index int) uint32 {
	header := index / packedBlockSize * packedHeaderSize
	low := blocks.readUint32(header)
	width := bits.Len32(blocks.readUint32(header+4) - low)
	bitOffset := index % packedBlockSize * width
	return low + data.readUint32(int(blocks.readUint32(header+8))+bitOffset/8)>>(bitOffset%8)&(1<<width-1)
}

// readNumber returns the physical int64 of a code. A column with digests stores
// keyhash.Mix of each number. Any other has blocks of 64 ascending numbers, with a
// header of (first number, word offset, width) and the differences from the first.
func (c column) readNumber(code int) int64 {
	if digests := c.sections[digestsSection]; digests.size > 0 {
		return keyhash.Unmix(digests.readUint64(8 * code))
	}
	const blockSize, blockHeaderSize = 64, 16
	blocks, words, header := c.sections[numberBlocksSection], c.sections[numberWordsSection], code/blockSize*blockHeaderSize
	width := int(blocks.readUint32(header + 12))
	bitOffset := 64*int(blocks.readUint32(header+8)) + code%blockSize*width
	word, shift := bitOffset/64*8, bitOffset%64
	difference := words.readUint64(word)>>shift | words.readUint64(word+8)<<1<<(63-shift)
	return int64(blocks.readUint64(header) + difference&(1<<width-1))
}

// decodedColumn is the values of some rows.
type decodedColumn struct {
	id        schema.ColumnID
	valueType value.Type
	isNull    []bool
	// cells holds each row's number, or the offset of its text in texts above the text's length.
	cells []int64
	texts []byte
}

func (d *decodedColumn) getText(index int) []byte {
	return d.texts[d.cells[index]>>textReferenceBits:][:d.cells[index]&(1<<textReferenceBits-1)]
}

// decodeRows returns the values of the ascending rows, or false if their distinct texts exceed
// maxTextBytes. It sorts the codes, so that it reads each section once, from front to back.
func (c column) decodeRows(rows []uint32, maxTextBytes int) (*decodedColumn, bool) {
	defer func() {
		for _, each := range c.sections {
			each.chunk = nil
		}
	}()
	decoded := &decodedColumn{id: c.id, valueType: c.valueType, isNull: make([]bool, len(rows)), cells: make([]int64, len(rows))}
	items, buffer := make([]radix.Item, 0, len(rows)), make([]radix.Item, len(rows))
	for index, row := range rows {
		code := readPacked(c.sections[codeBlocksSection], c.sections[codeDataSection], int(row))
		if decoded.isNull[index] = code == c.distinctCount; !decoded.isNull[index] {
			items = append(items, radix.Item{Key: uint64(code), Index: uint32(index)})
		}
	}
	radix.Sort(items, buffer[:len(items)])
	if c.valueType != value.Text {
		for _, item := range items {
			decoded.cells[item.Index] = c.readNumber(int(item.Key))
		}
		return decoded, true
	}
	// A text's digest has its index in value order in the low bits.
	const ordinalMask = 1<<24 - 1
	for index, item := range items {
		items[index].Key = c.sections[digestsSection].readUint64(8*int(item.Key)) & ordinalMask
	}
	radix.Sort(items, buffer[:len(items)])
	return decoded, c.decodeTexts(decoded, items, maxTextBytes)
}

// decodeTexts sets the cell of each item, whose keys are ascending ordinals. Texts are stored in buckets
// of 16, each as the length of the prefix that it shares with its predecessor, the suffix length and the suffix.
func (c column) decodeTexts(decoded *decodedColumn, items []radix.Item, maxTextBytes int) bool {
	const bucketSize = 16
	data := c.sections[textDataSection]
	var text []byte
	nextOrdinal, offset, cell := 0, 0, int64(0)
	for _, item := range items {
		ordinal := int(item.Key)
		if first := ordinal &^ (bucketSize - 1); first > nextOrdinal {
			nextOrdinal, offset = first, int(c.sections[textOffsetsSection].readUint64(8*(ordinal/bucketSize)))
		}
		for ; nextOrdinal <= ordinal; nextOrdinal++ {
			var prefixLength, suffixLength int
			prefixLength, offset = data.readUvarint(offset)
			suffixLength, offset = data.readUvarint(offset)
			text = slices.Grow(text[:min(prefixLength, len(text))], suffixLength)
			data.read(text[len(text):][:suffixLength], offset)
			text, offset = text[:len(text)+suffixLength], offset+suffixLength
			if nextOrdinal == ordinal {
				cell, decoded.texts = int64(len(decoded.texts))<<textReferenceBits|int64(len(text)), append(decoded.texts, text...)
			}
		}
		if decoded.cells[item.Index] = cell; len(decoded.texts) > maxTextBytes {
			return false
		}
	}
	return true
}

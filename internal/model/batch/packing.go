package batch

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/shardstat/shardstat/internal/base/wire"
)

// frameRows is the number of integers that share one base and bit width. Short
// frames keep the widths small for timestamps and for heavy-tailed sizes.
const frameRows = 256

const wordBytes = 8

// An integer of up to maxUnalignedWidth bits lies within one word that starts at a byte.
const maxUnalignedWidth = 56

// putIntegers appends integers in frame-of-reference form. Each frame is its
// minimum as a varint, a bit width, and the differences packed into little-endian words.
func putIntegers(writer *wire.Writer, integers []int64) {
	for frame := range slices.Chunk(integers, frameRows) {
		base, maximum := frame[0], frame[0]
		for _, integer := range frame {
			base, maximum = min(base, integer), max(maximum, integer)
		}
		width := uint(bits.Len64(uint64(maximum - base)))
		writer.PutInt(base)
		writer.PutUint(uint64(width))
		writer.Buffer = appendFrame(writer.Buffer, frame, base, width)
	}
}

func appendFrame(buffer []byte, frame []int64, base int64, width uint) []byte {
	word, usedBits := uint64(0), uint(0)
	for _, integer := range frame {
		difference := uint64(integer - base)
		word |= difference << usedBits
		if usedBits += width; usedBits >= 64 {
			buffer = binary.LittleEndian.AppendUint64(buffer, word)
			usedBits -= 64
			word = difference >> (width - usedBits)
		}
	}
	if usedBits > 0 {
		buffer = binary.LittleEndian.AppendUint64(buffer, word)
	}
	return buffer
}

// readIntegers is the inverse of putIntegers.
func readIntegers(reader *wire.Reader, count int) []int64 {
	integers := make([]int64, count)
	for frame := range slices.Chunk(integers, frameRows) {
		base, width, packed, isValid := readFrame(reader, len(frame))
		if !isValid {
			break
		}
		unpackFrame(frame, packed, base, width)
	}
	return integers
}

func skipIntegers(reader *wire.Reader, count int) {
	for isValid := true; isValid && count > 0; count -= frameRows {
		_, _, _, isValid = readFrame(reader, min(count, frameRows))
	}
}

func readFrame(reader *wire.Reader, count int) (base int64, width uint, packed []byte, isValid bool) {
	base, width = reader.ReadInt(), uint(reader.ReadUint())
	size := (count*int(min(width, 64)) + 63) / 64 * wordBytes
	if packed = reader.ReadFixed(size); width > 64 || len(packed) != size {
		reader.Fail()
		return 0, 0, nil, false
	}
	return base, width, packed, true
}

func unpackFrame(frame []int64, packed []byte, base int64, width uint) {
	mask := uint64(1)<<width - 1
	if width <= maxUnalignedWidth && len(frame) == frameRows {
		// The copy is padded, so each integer is one load. The loop below mispredicts a branch for most words.
		var padded [frameRows*maxUnalignedWidth/8 + wordBytes]byte
		copy(padded[:], packed)
		for index := range frame {
			bit := uint(index) * width
			frame[index] = base + int64(binary.LittleEndian.Uint64(padded[bit/8:bit/8+wordBytes])>>(bit%8)&mask)
		}
		return
	}
	word, availableBits := uint64(0), uint(0)
	for index := range frame {
		difference := word
		if availableBits < width {
			next := binary.LittleEndian.Uint64(packed)
			packed = packed[wordBytes:]
			difference |= next << availableBits
			word = next >> (width - availableBits)
			availableBits += 64
		} else {
			word >>= width
		}
		availableBits -= width
		frame[index] = base + int64(difference&mask)
	}
}

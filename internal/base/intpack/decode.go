// Package intpack compresses short sequences of int64 with a cascade of encodings, each of which a vector
// instruction undoes, and filters the decoded sequences. Its byte layout is part of the day file's format.
//
// A sequence is an encoding byte and its operands. The reader knows the number of values.
//
//	packed   base (varint) | width (1) | differences from the base, least significant bit first, in groups of 8
//	split    bitmap | sequence of the unmarked values | sequence of the marked values
//	runs     bitmap of the last value of each run | sequence with one value per run
//	delta    first value (varint) | sequence of the differences between neighbors
//	decimal  exponent (1) | sequence of integers n, each for the double n / 10^exponent
//	bitmap   number of set bits (uvarint) | their uint16 indexes if those are shorter, or else the bits
package intpack

import (
	"encoding/binary"
	"fmt"
	"math"
)

// MaxCount is the length of the longest sequence.
const MaxCount = 2048

// laneCount is the number of values that one step of a kernel processes.
const laneCount = 8

type encoding byte

// The numbers are part of the format.
const (
	packedEncoding encoding = iota
	splitEncoding
	runsEncoding
	deltaEncoding
	decimalEncoding
)

// Decoder holds the scratch memory of Decode. The zero value is ready for use.
type Decoder struct{ buffers bufferStack }

// Decode sets output[:count] to the sequence at the start of data, and returns the rest of data.
// It panics if an Encoder has not written data, so the caller verifies a checksum first.
func (d *Decoder) Decode(data []byte, count int, output *Buffer) []byte {
	return d.DecodeRange(data, count, 0, count, output)
}

// DecodeRange is Decode that need only set output[start:end], and may overwrite the rest. Its time
// is proportional to end-start, or to end if the sequence has a level of differences.
func (d *Decoder) DecodeRange(data []byte, count, start, end int, output *Buffer) []byte {
	kind, data := encoding(data[0]), data[1:]
	start &^= laneCount - 1
	switch kind {
	case packedEncoding:
		base, width, data := readPackedHeader(data)
		size := countPackedBytes(count, width)
		Unpack(data[start/laneCount*width:size], width, base, end-start, output[start:])
		return data[size:]
	case splitEncoding:
		return d.decodeSplit(data, count, start, end, output)
	case runsEncoding:
		var ends Bitmap
		runCount, data := decodeBitmap(data, count, &ends)
		runs, firstRun := d.buffers.take(), ends.countBelow(start)
		data = d.DecodeRange(data, runCount, firstRun, min(ends.countBelow(end)+1, runCount), runs)
		expandRuns(ends.getBytes()[start/laneCount:], runs[firstRun:], end-start, output[start:])
		d.buffers.release(runs)
		return data
	case deltaEncoding:
		first, length := binary.Varint(data)
		data = d.DecodeRange(data[length:], count-1, 0, max(end-1, 0), output)
		accumulate(first, end, output)
		return data
	case decimalEncoding:
		divisor := math.Pow10(int(data[0]))
		data = d.DecodeRange(data[1:], count, start, end, output)
		convertDecimals(divisor, end-start, output[start:])
		return data
	}
	panic(fmt.Sprintf("intpack: unknown encoding %d", kind))
}

func readPackedHeader(data []byte) (base int64, width int, rest []byte) {
	base, length := binary.Varint(data)
	return base, int(data[length]), data[length+1:]
}

func (d *Decoder) decodeSplit(data []byte, count, start, end int, output *Buffer) []byte {
	var marks Bitmap
	markedCount, data := decodeBitmap(data, count, &marks)
	markedStart, markedEnd := marks.countBelow(start), marks.countBelow(end)
	unmarkedStart, unmarkedEnd, unmarkedMask := start-markedStart, end-markedEnd, -1
	// The unmarked values are often all equal, as a count of 1 is. One vector of them then serves every step.
	if encoding(data[0]) == packedEncoding {
		if _, width, _ := readPackedHeader(data[1:]); width == 0 {
			unmarkedStart, unmarkedEnd, unmarkedMask = 0, laneCount, 0
		}
	}
	unmarked, marked := d.buffers.take(), d.buffers.take()
	data = d.DecodeRange(data, count-markedCount, unmarkedStart, unmarkedEnd, unmarked)
	data = d.DecodeRange(data, markedCount, markedStart, markedEnd, marked)
	interleave(marks.getBytes()[start/laneCount:], unmarked[unmarkedStart:], marked[markedStart:], unmarkedMask, end-start, output[start:])
	d.buffers.release(marked, unmarked)
	return data
}

// convertDecimal returns the order-preserving int64 of the double scaled/divisor: its magnitude's bits, with its sign.
func convertDecimal(scaled int64, divisor float64) int64 {
	sign := scaled >> 63
	return int64(math.Float64bits(float64(scaled^sign-sign)/divisor)) ^ sign - sign
}

func countPackedBytes(count, width int) int { return (count + laneCount - 1) / laneCount * width }

func isSparse(setCount, count int) bool { return 16*setCount < count }

func decodeBitmap(data []byte, count int, bitmap *Bitmap) (setCount int, rest []byte) {
	decoded, length := binary.Uvarint(data)
	if setCount, data = int(decoded), data[length:]; !isSparse(setCount, count) {
		return setCount, data[copy(bitmap.getBytes()[:], data[:(count+7)/8]):]
	}
	for position := range setCount {
		index := binary.LittleEndian.Uint16(data[2*position:])
		bitmap[index/64] |= 1 << (index % 64)
	}
	return setCount, data[2*setCount:]
}

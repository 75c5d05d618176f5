package summary

import (
	"encoding/binary"
	"math/bits"
)

// valueCounts is ascending values with their counts, as varints: (gap | count)...
type valueCounts struct {
	encoded []byte
	// valueCount is the sum of the counts.
	valueCount uint64
}

// countMerger inserts ascending values into the encoding of a valueCounts. It copies the old pairs between them as bytes.
type countMerger struct {
	old, merged []byte
	// oldNumber is the value before old, and lastNumber the last one of merged.
	oldNumber, lastNumber int64
}

// readPair returns the first pair of encoded, and its size.
func readPair(encoded []byte) (gap, count uint64, size int) {
	// Nearly every pair has a gap of up to three bytes and a count of one. Their sizes are unpredictable, so that case has no branch on them.
	if len(encoded) >= 4 {
		word := binary.LittleEndian.Uint32(encoded)
		gapBits := uint(bits.TrailingZeros32(^word&0x808080|1<<31)) + 1
		if countByte := uint8(uint64(word) >> gapBits); gapBits < 32 && countByte < 0x80 {
			word &= 1<<gapBits - 1
			return uint64(word&0x7f | word>>1&(0x7f<<7) | word>>2&(0x7f<<14)), uint64(countByte), int(gapBits/8 + 1)
		}
	}
	gap, gapSize := binary.Uvarint(encoded)
	count, countSize := binary.Uvarint(encoded[gapSize:])
	return gap, count, gapSize + countSize
}

func (m *countMerger) appendPair(number int64, count uint64) {
	m.merged, m.lastNumber = binary.AppendUvarint(binary.AppendUvarint(m.merged, uint64(number-m.lastNumber)), count), number
}

// addValue adds count of number, which is above all that were added before.
func (m *countMerger) addValue(number int64, count uint64) {
	end, endNumber := 0, m.oldNumber
	var gap, oldCount uint64
	var size int
	for ; end < len(m.old); end, endNumber = end+size, endNumber+int64(gap) {
		if gap, oldCount, size = readPair(m.old[end:]); endNumber+int64(gap) >= number {
			break
		}
	}
	if m.copyOld(end, endNumber); len(m.old) > 0 && endNumber+int64(gap) == number {
		m.old, m.oldNumber, count = m.old[size:], number, count+oldCount
	}
	m.appendPair(number, count)
}

// copyOld moves the pairs of old[:end], whose last value is endNumber. Only the first may need another gap.
func (m *countMerger) copyOld(end int, endNumber int64) {
	if end == 0 {
		return
	}
	start := 0
	if m.lastNumber != m.oldNumber {
		gap, count, size := readPair(m.old)
		m.appendPair(m.oldNumber+int64(gap), count)
		start = size
	}
	m.merged = append(m.merged, m.old[start:end]...)
	m.old, m.oldNumber, m.lastNumber = m.old[end:], endNumber, endNumber
}

// finish returns the merged encoding.
func (m *countMerger) finish() []byte {
	m.copyOld(len(m.old), 0)
	return m.merged
}

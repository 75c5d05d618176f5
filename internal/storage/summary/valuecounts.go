package summary

import "encoding/binary"

// valueCounts is ascending values with their counts, as varints: (gap | count)...
type valueCounts struct {
	encoded []byte
	// valueCount is the sum of the counts.
	valueCount uint64
}

// countMerger inserts ascending values into the encoding of a valueCounts.
type countMerger struct {
	old, merged []byte
	// oldNumber and oldCount are the pair before old, which is not merged yet. oldCount is 0 after the last.
	oldNumber, lastNumber int64
	oldCount              uint64
	stepCount             int
}

func (m *countMerger) readOld() {
	if len(m.old) == 0 {
		m.oldCount = 0
		return
	}
	gap, gapSize := binary.Uvarint(m.old)
	count, countSize := binary.Uvarint(m.old[gapSize:])
	m.old, m.oldNumber, m.oldCount = m.old[gapSize+countSize:], m.oldNumber+int64(gap), count
}

func (m *countMerger) appendPair(number int64, count uint64) {
	m.merged, m.lastNumber = binary.AppendUvarint(binary.AppendUvarint(m.merged, uint64(number-m.lastNumber)), count), number
}

// copyBelow copies the old values below number.
func (m *countMerger) copyBelow(b *builder, number int64) {
	for {
		if m.stepCount++; m.stepCount%chunkSize == 0 {
			b.yield()
		}
		if m.oldCount == 0 || m.oldNumber >= number {
			return
		}
		m.appendPair(m.oldNumber, m.oldCount)
		m.readOld()
	}
}

func (m *countMerger) appendAdded(number int64, count uint64) {
	if m.oldCount > 0 && m.oldNumber == number {
		count += m.oldCount
		m.readOld()
	}
	m.appendPair(number, count)
}

// finish needs to encode only the next old pair, whose gap may have changed.
func (m *countMerger) finish() []byte {
	if m.oldCount > 0 {
		m.appendPair(m.oldNumber, m.oldCount)
	}
	return append(m.merged, m.old...)
}

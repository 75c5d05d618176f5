package segmentv1

import "github.com/shardstat/shardstat/internal/model/recordstats"

// HasOtherTimes reports whether a row of the batches with startIndex <= index < endIndex contradicts expected.
// It reads each section in ascending order, because a section buffers only one chunk, and rows have codes in any order.
func (f *File) HasOtherTimes(startIndex, endIndex int, expected recordstats.TimeBounds) (bool, error) {
	for columnIndex := range f.countColumns() {
		source := f.openColumn(columnIndex)
		minNumber, maxNumber, isLimited := expected.GetAllowedNumbers(source.id, source.valueType)
		if !isLimited {
			continue
		}
		outsideCodes := source.findCodesOutside(minNumber, maxNumber)
		for row := 0; outsideCodes != nil && row < f.CountRows() && f.err == nil; row++ {
			code := readPacked(source.sections[codeBlocksSection], source.sections[codeDataSection], row)
			if code >= source.distinctCount || outsideCodes[code/64]>>(code%64)&1 == 0 {
				continue
			}
			if index := int(readPacked(f.sections[2], f.sections[3], row)); startIndex <= index && index < endIndex {
				return true, f.err
			}
		}
	}
	return false, f.err
}

// findCodesOutside returns a bitmap of the codes whose values are outside [minNumber, maxNumber],
// or nil if there is none. c may be a text only if that range is empty.
func (c column) findCodesOutside(minNumber, maxNumber int64) (bitmap []uint64) {
	for code := range int(c.distinctCount) {
		if minNumber <= maxNumber {
			if number := c.readNumber(code); minNumber <= number && number <= maxNumber {
				continue
			}
		}
		if bitmap == nil {
			bitmap = make([]uint64, c.distinctCount/64+1)
		}
		bitmap[code/64] |= 1 << (code % 64)
	}
	return bitmap
}

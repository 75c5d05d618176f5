package segmentv1

import "github.com/shardstat/shardstat/internal/model/recordstats"

// HasOtherTimes reports whether a row of the batches with startIndex <= index < endIndex contradicts expected. It decodes no batch.
func (f *File) HasOtherTimes(startIndex, endIndex int, expected recordstats.TimeBounds) (bool, error) {
	for columnIndex := range f.countColumns() {
		source := f.openColumn(columnIndex)
		minNumber, maxNumber, isLimited := expected.GetAllowedNumbers(source.id, source.valueType)
		for row := 0; isLimited && row < f.CountRows() && f.err == nil; row++ {
			code := readPacked(source.sections[codeBlocksSection], source.sections[codeDataSection], row)
			if index := int(readPacked(f.sections[2], f.sections[3], row)); code == source.distinctCount || index < startIndex || index >= endIndex {
				continue
			}
			if minNumber > maxNumber {
				return true, f.err
			}
			if number := source.readNumber(int(code)); number < minNumber || number > maxNumber {
				return true, f.err
			}
		}
	}
	return false, f.err
}

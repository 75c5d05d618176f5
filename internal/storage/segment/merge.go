package segment

import (
	"bytes"
	"slices"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

// Merge returns one segment with the batches of all segments, in order. They hold
// at most MaxRows rows.
func Merge(segments []*Segment, options Options) []byte {
	var rowCounts []int
	types := map[schema.ColumnID]value.Type{}
	for _, source := range segments {
		for index := range source.CountBatches() {
			rowCounts = append(rowCounts, int(source.batchStarts[index+1]-source.batchStarts[index]))
		}
		for _, column := range source.columns {
			types[column.id] = column.valueType
		}
	}
	b, firstBatch := newBuilder(rowCounts, types), 0
	for _, source := range segments {
		start := len(b.batchIndexes)
		b.batchIndexes = source.BatchIndexes.AppendAll(b.batchIndexes, source.CountRows())
		for row := start; row < len(b.batchIndexes); row++ {
			b.batchIndexes[row] += uint32(firstBatch)
		}
		firstBatch += source.CountBatches()
	}
	for _, column := range b.columns {
		b.mergeColumns(column, segments)
	}
	return b.encode(options)
}

// mergeColumns fills merged from its columns in segments. It sorts only their
// dictionaries, and translates their rows.
func (b *builder) mergeColumns(merged *decodedColumn, segments []*Segment) {
	columns := make([]*Column, len(segments))
	for index, source := range segments {
		columns[index] = source.GetColumn(merged.id)
	}
	var ordinalsByCode [][]uint32
	if merged.valueType == value.Text {
		ordinalsByCode = mergeTexts(&merged.texts, columns)
	} else {
		merged.numbers, ordinalsByCode = b.mergeNumbers(columns)
	}
	for index, column := range columns {
		ordinalsByCode[index][column.GetNullCode()] = uint32(merged.countValues())
		start := len(merged.ordinals)
		merged.ordinals = column.Codes.AppendAll(merged.ordinals, segments[index].CountRows())
		translate(merged.ordinals[start:], ordinalsByCode[index])
	}
}

// mergeNumbers returns the union of the dictionaries, and for each column the new
// ordinal of each code, with an unset element for NULL.
func (b *builder) mergeNumbers(columns []*Column) (numbers []int64, ordinalsByCode [][]uint32) {
	items, size := b.workspace.getItems(), 0
	for _, column := range columns {
		for code := range column.GetNullCode() {
			items = appendNumber(items, column.GetNumber(code), size+int(code))
		}
		size += column.DistinctCount + 1
	}
	ordinals := make([]uint32, size)
	numbers = b.workspace.sortNumbers(items, ordinals)
	for _, column := range columns {
		ordinalsByCode, ordinals = append(ordinalsByCode, ordinals[:column.DistinctCount+1]), ordinals[column.DistinctCount+1:]
	}
	return numbers, ordinalsByCode
}

// textCursor reads one dictionary during a merge.
type textCursor struct {
	text, remaining []byte
	// newOrdinals holds the merged ordinal of each text that was read before text.
	newOrdinals []uint32
}

// mergeTexts is mergeNumbers for text. It writes the union to dictionary.
func mergeTexts(dictionary *textWriter, columns []*Column) (ordinalsByCode [][]uint32) {
	cursors := make([]textCursor, len(columns))
	// queue holds the unfinished cursors, by descending text.
	var queue []*textCursor
	advance := func(cursor *textCursor) {
		if len(cursor.remaining) > 0 {
			cursor.text, cursor.remaining = decodeText(cursor.text, 0, cursor.remaining)
			index, _ := slices.BinarySearchFunc(queue, cursor, func(a, b *textCursor) int { return bytes.Compare(b.text, a.text) })
			queue = slices.Insert(queue, index, cursor)
		}
	}
	textCount, size := 0, 0
	for index, column := range columns {
		cursors[index] = textCursor{remaining: column.texts.data, newOrdinals: make([]uint32, 0, column.DistinctCount+1)}
		advance(&cursors[index])
		textCount, size = textCount+column.DistinctCount, size+len(column.texts.data)
	}
	dictionary.grow(textCount, size)
	for len(queue) > 0 {
		cursor := queue[len(queue)-1]
		queue = queue[:len(queue)-1]
		if len(dictionary.digests) == 0 || !bytes.Equal(dictionary.previous, cursor.text) {
			dictionary.addText(cursor.text)
		}
		cursor.newOrdinals = append(cursor.newOrdinals, uint32(len(dictionary.digests)-1))
		advance(cursor)
	}
	for index, column := range columns {
		ordinals := column.listOrdinals()
		translate(ordinals, append(cursors[index].newOrdinals, 0))
		ordinalsByCode = append(ordinalsByCode, ordinals)
	}
	return ordinalsByCode
}

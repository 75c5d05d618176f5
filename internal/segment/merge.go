package segment

import (
	"maps"
	"slices"

	"github.com/shardstat/shardstat/internal/bitpack"
	"github.com/shardstat/shardstat/internal/schema"
	"github.com/shardstat/shardstat/internal/value"
)

// Merge returns one segment with the batches of all segments, in order. They hold
// at most MaxRows rows.
func Merge(segments []*Segment, options Options) []byte {
	b := newBuilder()
	types := map[schema.ColumnID]value.Type{}
	for _, source := range segments {
		for index := range source.CountBatches() {
			b.addBatch(int(source.batchStarts[index+1] - source.batchStarts[index]))
		}
		for _, column := range source.columns {
			types[column.id] = column.valueType
		}
	}
	b.batchIndexes = make([]uint32, 0, b.countRows()+bitpack.BlockSize)
	firstBatch := 0
	for _, source := range segments {
		start := len(b.batchIndexes)
		b.batchIndexes = source.BatchIndexes.AppendAll(b.batchIndexes, source.CountRows())
		for row := start; row < len(b.batchIndexes); row++ {
			b.batchIndexes[row] += uint32(firstBatch)
		}
		firstBatch += source.CountBatches()
	}
	for _, id := range slices.Sorted(maps.Keys(types)) {
		b.columns = append(b.columns, b.mergeColumns(segments, id, types[id]))
	}
	return b.encode(options)
}

// mergeColumns sorts only the sources' dictionaries, and translates their rows.
func (b *builder) mergeColumns(segments []*Segment, id schema.ColumnID, valueType value.Type) *decodedColumn {
	merged := &decodedColumn{id: id, valueType: valueType, ordinals: make([]uint32, 0, b.countRows()+bitpack.BlockSize)}
	for _, source := range segments {
		merged.appendDictionary(source.GetColumn(id))
	}
	ordinals := merged.sortValues(&b.sorter)
	for _, source := range segments {
		column := source.GetColumn(id)
		ordinalsByCode := append(slices.Clip(ordinals[:column.DistinctCount]), uint32(merged.countValues()))
		ordinals = ordinals[column.DistinctCount:]
		if column.IsText() {
			ordinalsByCode = gather(make([]uint32, len(ordinalsByCode)), ordinalsByCode, column.listOrdinals())
		}
		start := len(merged.ordinals)
		merged.ordinals = column.Codes.AppendAll(merged.ordinals, source.CountRows())
		translate(merged.ordinals[start:], ordinalsByCode)
	}
	return merged
}

// appendDictionary appends the column's numbers in code order, or its texts in ordinal order.
func (d *decodedColumn) appendDictionary(column *Column) {
	if d.valueType != value.Text {
		d.numbers = slices.Grow(d.numbers, column.DistinctCount)
		for code := range column.GetNullCode() {
			d.numbers = append(d.numbers, column.GetNumber(code))
		}
		return
	}
	d.texts = slices.Grow(d.texts, column.DistinctCount)
	var arena []byte
	for _, text := range column.ScanTexts() {
		if len(arena)+len(text) > cap(arena) {
			arena = make([]byte, 0, len(column.texts.data))
		}
		arena = append(arena, text...)
		d.texts = append(d.texts, arena[len(arena)-len(text):])
	}
}

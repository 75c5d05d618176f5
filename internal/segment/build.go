package segment

import (
	"fmt"
	"maps"
	"slices"

	"github.com/shardstat/shardstat/internal/batch"
	"github.com/shardstat/shardstat/internal/bitpack"
	"github.com/shardstat/shardstat/internal/radix"
	"github.com/shardstat/shardstat/internal/schema"
	"github.com/shardstat/shardstat/internal/value"
)

// Options choose the row order of a new segment. They never change an answer.
type Options struct {
	// TimeColumn is the table's time column, or 0 for the timestamptz column with the smallest ID.
	TimeColumn schema.ColumnID
	// DisableClustering keeps rows in pure time order. That makes a time window
	// without another filter slightly cheaper, and a filter on a column such as
	// the customer several times more expensive, so it is off. Turn it on if
	// queries filter on time alone. See journal/row-order.md.
	DisableClustering bool
}

// Build returns the segment of batches, in order. They hold at most MaxRows rows.
func Build(batches []*batch.Batch, options Options) []byte {
	b := newBuilder()
	types := map[schema.ColumnID]value.Type{}
	for index, source := range batches {
		b.addBatch(source.RowCount)
		for range source.RowCount {
			b.batchIndexes = append(b.batchIndexes, uint32(index))
		}
		for _, vector := range source.Vectors {
			types[vector.Column] = vector.Type
		}
	}
	for _, id := range slices.Sorted(maps.Keys(types)) {
		b.columns = append(b.columns, b.readVectors(batches, id, types[id]))
	}
	return b.encode(options)
}

// builder holds the rows of a new segment, in their source order.
type builder struct {
	batchStarts  []uint32
	batchIndexes []uint32
	// columns is in ascending order of ID.
	columns []*decodedColumn
	sorter  radix.Sorter
}

// decodedColumn is a column in the form that all sources are converted to.
type decodedColumn struct {
	id        schema.ColumnID
	valueType value.Type
	// One of numbers and texts holds the values. They are distinct and ascending after sortValues.
	numbers []int64
	texts   [][]byte
	// ordinals holds the index of each row's value, or countValues() for NULL.
	ordinals []uint32
	// counts holds the number of rows with each ordinal, followed by that of NULL.
	counts []uint32
}

func (d *decodedColumn) countValues() int { return len(d.numbers) + len(d.texts) }

// sortValues sorts and deduplicates the values, and returns the ordinal of each former index.
func (d *decodedColumn) sortValues(sorter *radix.Sorter) (ordinals []uint32) {
	if d.valueType == value.Text {
		d.texts, ordinals = sortTexts(sorter, d.texts)
	} else {
		d.numbers, ordinals = sortNumbers(sorter, d.numbers)
	}
	return ordinals
}

func newBuilder() *builder { return &builder{batchStarts: []uint32{0}} }

func (b *builder) countRows() int { return int(b.batchStarts[len(b.batchStarts)-1]) }

func (b *builder) addBatch(rowCount int) {
	total := b.countRows() + rowCount
	if total > MaxRows || len(b.batchStarts) > MaxRows {
		panic(fmt.Sprintf("segment: %d rows in %d batches exceed MaxRows", total, len(b.batchStarts)))
	}
	b.batchStarts = append(b.batchStarts, uint32(total))
}

func (b *builder) readVectors(batches []*batch.Batch, id schema.ColumnID, valueType value.Type) *decodedColumn {
	column := &decodedColumn{id: id, valueType: valueType}
	if valueType == value.Text {
		column.texts = make([][]byte, 0, b.countRows())
	} else {
		column.numbers = make([]int64, 0, b.countRows())
	}
	var nullRows []uint32
	for index, source := range batches {
		vector := source.FindVector(id)
		if vector == nil {
			for row := b.batchStarts[index]; row < b.batchStarts[index+1]; row++ {
				nullRows = append(nullRows, row)
			}
			continue
		}
		start := 0
		for _, row := range vector.NullRows {
			column.appendRows(vector, start, int(row))
			nullRows = append(nullRows, b.batchStarts[index]+row)
			start = int(row) + 1
		}
		column.appendRows(vector, start, source.RowCount)
	}
	ordinals := column.sortValues(&b.sorter)
	column.ordinals = insertNulls(ordinals, nullRows, uint32(column.countValues()))
	return column
}

func (d *decodedColumn) appendRows(vector *batch.Vector, start, end int) {
	if d.valueType != value.Text {
		d.numbers = append(d.numbers, vector.Numbers[start:end]...)
		return
	}
	for row := start; row < end; row++ {
		d.texts = append(d.texts, vector.GetText(row))
	}
}

// insertNulls returns ordinals with nullOrdinal inserted at each of the ascending nullRows.
func insertNulls(ordinals, nullRows []uint32, nullOrdinal uint32) []uint32 {
	if len(nullRows) == 0 {
		return ordinals
	}
	result := make([]uint32, 0, len(ordinals)+len(nullRows))
	for _, row := range nullRows {
		gap := int(row) - len(result)
		result = append(append(result, ordinals[:gap]...), nullOrdinal)
		ordinals = ordinals[gap:]
	}
	return append(result, ordinals...)
}

func (b *builder) encode(options Options) []byte {
	for _, column := range b.columns {
		column.counts = make([]uint32, column.countValues()+1)
		for _, ordinal := range column.ordinals {
			column.counts[ordinal]++
		}
	}
	segment := &Segment{batchStarts: b.batchStarts, columns: make([]*Column, len(b.columns))}
	codes := make([][]uint32, len(b.columns))
	for index, column := range b.columns {
		segment.columns[index], codes[index] = encodeDictionary(&b.sorter, column)
	}
	order := b.orderRows(options, codes)
	rows := make([]uint32, len(order))
	segment.BatchIndexes = bitpack.Pack(gather(rows, b.batchIndexes, order))
	for index, column := range b.columns {
		segment.columns[index].encodeRows(gather(rows, column.ordinals, order), column, codes[index])
	}
	return segment.marshal()
}

// gather sets target[i] to source[order[i]], and returns target.
func gather(target, source, order []uint32) []uint32 {
	for index, row := range order {
		target[index] = source[row]
	}
	return target
}

package segment

import (
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

// Options choose the row order of a new segment. They never change an answer.
type Options struct {

	// DisableClustering keeps rows in pure time order. That makes a sum over a time
	// window 5 to 10 times cheaper, and a query on one customer 2 to 7 times more
	// expensive, so it is off. Turn it on if queries filter on time alone.
	// See journal/row-order.md.
	DisableClustering bool
}

// Build returns the segment of batches, in order. They hold at most MaxRows rows.
func Build(batches []*batch.Batch, options Options) []byte {
	var rowCounts []int
	types := map[schema.ColumnID]value.Type{}
	for _, source := range batches {
		rowCounts = append(rowCounts, source.RowCount)
		for _, vector := range source.Vectors {
			types[vector.Column] = vector.Type
		}
	}
	b := newBuilder(rowCounts, types)
	for index, rowCount := range rowCounts {
		for range rowCount {
			b.batchIndexes = append(b.batchIndexes, uint32(index))
		}
	}
	for _, column := range b.columns {
		b.readVectors(column, batches)
	}
	return b.encode(options)
}

// builder holds the rows of a new segment, in their source order.
type builder struct {
	batchStarts  []uint32
	batchIndexes []uint32
	// columns is in ascending order of ID.
	columns   []*decodedColumn
	workspace workspace
}

// decodedColumn is a column in the form that all sources are converted to.
type decodedColumn struct {
	id        schema.ColumnID
	valueType value.Type
	// One of numbers and texts holds the distinct values, in ascending order.
	numbers []int64
	texts   textWriter
	// ordinals holds the index of each row's value, or countValues() for NULL.
	ordinals []uint32
	// counts holds the number of rows with each ordinal, followed by that of NULL.
	counts []uint32
}

func (d *decodedColumn) countValues() int { return len(d.numbers) + len(d.texts.digests) }

// newBuilder returns a builder for batches of rowCounts rows, whose columns are still empty.
func newBuilder(rowCounts []int, types map[schema.ColumnID]value.Type) *builder {
	b, total := &builder{batchStarts: make([]uint32, 1, len(rowCounts)+1)}, 0
	for _, rowCount := range rowCounts {
		total += rowCount
		b.batchStarts = append(b.batchStarts, uint32(total))
	}
	if max(total, len(rowCounts)) > MaxRows {
		panic(fmt.Sprintf("segment: %d rows in %d batches exceed MaxRows", total, len(rowCounts)))
	}
	// Unpacking writes whole blocks.
	capacity := total + bitpack.BlockSize
	b.batchIndexes, b.workspace = make([]uint32, 0, capacity), make(workspace, 2*total)
	for _, id := range slices.Sorted(maps.Keys(types)) {
		b.columns = append(b.columns, &decodedColumn{id: id, valueType: types[id], ordinals: make([]uint32, 0, capacity)})
	}
	return b
}

func (b *builder) countRows() int { return int(b.batchStarts[len(b.batchStarts)-1]) }

// readVectors fills column from its vectors in batches.
func (b *builder) readVectors(column *decodedColumn, batches []*batch.Batch) {
	column.ordinals = column.ordinals[:b.countRows()]
	if column.valueType == value.Text {
		b.readTexts(column, batches)
	} else {
		b.readNumbers(column, batches)
	}
	nextRow := 0
	fillNulls := func(endRow int) {
		for row := nextRow; row < endRow; row++ {
			column.ordinals[row] = uint32(column.countValues())
		}
	}
	for run := range scanValueRuns(batches, column.id) {
		fillNulls(run.firstRow)
		nextRow = run.firstRow + run.end - run.start
	}
	fillNulls(b.countRows())
}

func (b *builder) readNumbers(column *decodedColumn, batches []*batch.Batch) {
	items := b.workspace.getItems()
	for run := range scanValueRuns(batches, column.id) {
		for offset, number := range run.vector.Numbers[run.start:run.end] {
			items = appendNumber(items, number, run.firstRow+offset)
		}
	}
	column.numbers = b.workspace.sortNumbers(items, column.ordinals)
}

func (b *builder) readTexts(column *decodedColumn, batches []*batch.Batch) {
	clear(b.workspace)
	set := textSet{slots: b.workspace}
	for run := range scanValueRuns(batches, column.id) {
		set.addRows(run.vector, run.start, column.ordinals[run.firstRow:][:run.end-run.start])
	}
	if len(set.texts) > 0 {
		translate(column.ordinals, b.workspace.sortTexts(set.texts, &column.texts))
	}
}

// valueRun is the rows of vector in [start, end), none of them NULL.
type valueRun struct {
	vector     *batch.Vector
	start, end int
	// firstRow is the index of the row at start among the rows of all batches.
	firstRow int
}

// scanValueRuns yields the non-NULL rows of a column, in order.
func scanValueRuns(batches []*batch.Batch, id schema.ColumnID) iter.Seq[valueRun] {
	return func(yield func(valueRun) bool) {
		nextRow := 0
		for _, source := range batches {
			firstRow := nextRow
			nextRow += source.RowCount
			vector := source.FindVector(id)
			if vector == nil {
				continue
			}
			start := 0
			for _, end := range append(slices.Clip(vector.NullRows), uint32(source.RowCount)) {
				if !yield(valueRun{vector: vector, start: start, end: int(end), firstRow: firstRow + start}) {
					return
				}
				start = int(end) + 1
			}
		}
	}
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
		segment.columns[index], codes[index] = encodeDictionary(b.workspace, column)
	}
	b.workspace = nil
	order, rows := b.orderRows(options, codes)
	segment.BatchIndexes = bitpack.Pack(gather(rows, b.batchIndexes, order))
	for index, column := range b.columns {
		segment.columns[index].encodeRows(gather(rows, column.ordinals, order), column, codes[index])
		b.columns[index] = nil
	}
	return segment.marshal()
}

package segment

import (
	"cmp"
	"context"
	"iter"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
)

// Build writes the segment of batches, in order, to output, which the caller then finishes.
func Build(ctx context.Context, output *pagefile.Writer, batches []*batch.Batch, options Options) error {
	return writeSegment(ctx, output, batchSource(batches), options)
}

// batchSource is the source of Build.
type batchSource []*batch.Batch

func (s batchSource) listColumns() map[schema.ColumnID]value.Type {
	types := map[schema.ColumnID]value.Type{}
	for _, source := range s {
		for index := range source.Vectors {
			types[source.Vectors[index].Column] = source.Vectors[index].Type
		}
	}
	return types
}

func (s batchSource) getLayout() (layout schema.Layout) {
	for _, source := range s {
		layout = cmp.Or(source.Layout, layout)
	}
	return layout
}

func (s batchSource) listBatchSizes() []int {
	sizes := make([]int, len(s))
	for index, source := range s {
		sizes[index] = source.RowCount
	}
	return sizes
}

func (s batchSource) countRows() (rowCount int) {
	for _, source := range s {
		rowCount += source.RowCount
	}
	return rowCount
}

func (s batchSource) readBatchIndexes() []uint32 {
	indexes := make([]uint32, 0, s.countRows())
	for index, source := range s {
		for range source.RowCount {
			indexes = append(indexes, uint32(index))
		}
	}
	return indexes
}

func (s batchSource) drawSample(column *draftColumn, size int) sample {
	// Mistaking this number for NULL changes only a guess.
	const nullCell = math.MinInt64
	drawn := sample{cells: slices.Repeat([]int64{nullCell}, size), nullCell: nullCell, getNumber: func(cell int64) int64 { return cell }}
	rowCount, index, textCount := s.countRows(), 0, 0
	for run := range s.scanValueRuns(column.id) {
		for ; index < size && locateSampleRow(index, size, rowCount) < run.firstRow+run.end-run.start; index++ {
			switch row := run.start + locateSampleRow(index, size, rowCount) - run.firstRow; {
			case row < run.start:
			case column.valueType == value.Text:
				text := run.vector.GetText(row)
				drawn.cells[index], drawn.meanLength, textCount = int64(xxh3.Hash(text)), drawn.meanLength+len(text), textCount+1
			default:
				drawn.cells[index] = run.vector.Numbers[row]
			}
		}
	}
	drawn.meanLength /= max(textCount, 1)
	return drawn
}

func (s batchSource) readColumn(ctx context.Context, column *draftColumn) {
	column.codes = make([]uint32, s.countRows())
	if column.valueType == value.Text {
		s.readTexts(ctx, column)
	} else {
		s.readNumbers(column)
	}
	nextRow := 0
	fillNulls := func(endRow int) {
		for row := nextRow; row < endRow; row++ {
			column.codes[row] = column.distinctCount
		}
	}
	for run := range s.scanValueRuns(column.id) {
		fillNulls(run.firstRow)
		nextRow = run.firstRow + run.end - run.start
	}
	fillNulls(len(column.codes))
}

func (s batchSource) readNumbers(column *draftColumn) {
	var runs []numberRun
	for run := range s.scanValueRuns(column.id) {
		if run.start < run.end {
			runs = append(runs, numberRun{run.vector.Numbers[run.start:run.end], run.firstRow})
		}
	}
	column.setNumbers(column.sorter.sortNumbers(runs, column.codes))
}

func (s batchSource) readTexts(ctx context.Context, column *draftColumn) {
	var set textSet
	if column.sampleDistinctCount > column.sampleRepeatCount {
		set.reserve(len(column.codes)) // Most rows have a text of their own.
	}
	for run := range s.scanValueRuns(column.id) {
		set.addRows(ctx, run.vector, run.start, column.codes[run.firstRow:][:run.end-run.start])
	}
	var texts []hashedText
	if column.isKey && !column.options.IsTransient {
		texts = set.texts
	}
	if codes := set.writeSorted(ctx, column); len(codes) > 0 {
		translate(column.codes, codes)
		if texts != nil {
			column.scanTexts = func(hotCodes []uint32, visit func([]byte)) { scanBuiltTexts(texts, codes, hotCodes, visit) }
		}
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
func (s batchSource) scanValueRuns(id schema.ColumnID) iter.Seq[valueRun] {
	return func(yield func(valueRun) bool) {
		nextRow := 0
		for _, source := range s {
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

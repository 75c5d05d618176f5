package segment

import (
	"cmp"
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
)

// Merge writes one segment with the batches of all inputs, in order, to output, which the
// caller then finishes. It reads pages in sequence, so the inputs' access may bypass the cache.
func Merge(ctx context.Context, output *pagefile.Writer, inputs []Slice, options Options) (err error) {
	defer RecoverReadError(&err)
	rows := make(sliceSource, len(inputs))
	for index, input := range inputs {
		rows[index] = newMergeInput(input)
	}
	return writeSegment(ctx, output, rows, options)
}

// sliceSource is the source of Merge. Its order is that of the slices, each in its stored order.
type sliceSource []mergeInput

type mergeInput struct {
	Slice
	// masks selects the rows of each block that are in the slice. It is nil if all are.
	masks []bitpack.Mask
}

func newMergeInput(slice Slice) mergeInput {
	input := mergeInput{Slice: slice}
	if slice.IsComplete() {
		return input
	}
	input.masks = make([]bitpack.Mask, bitpack.CountBlocks(slice.Segment.CountRows()))
	for block := range input.masks {
		input.masks[block] = bitpack.NewMask(slice.Segment.CountRows() - block*bitpack.BlockSize)
	}
	for pageIndex := range slice.Segment.CountPages() {
		slice.MatchRows(pageIndex, input.masks[pageIndex*PageBlocks:min((pageIndex+1)*PageBlocks, len(input.masks))])
	}
	return input
}

// appendRows appends what appendPage appends for each page of rows, without the rows that are not in the slice.
func (m mergeInput) appendRows(buffer []uint32, appendPage func(buffer []uint32, pageIndex int) []uint32) []uint32 {
	var page []uint32
	for pageIndex := range m.Segment.CountPages() {
		if m.masks == nil {
			buffer = appendPage(buffer, pageIndex)
			continue
		}
		page = appendPage(page[:0], pageIndex)
		for offset, cell := range page {
			if mask := &m.masks[pageIndex*PageBlocks+offset/bitpack.BlockSize]; bitpack.Set(mask[:]).GetBit(uint32(offset%bitpack.BlockSize)) != 0 {
				buffer = append(buffer, cell)
			}
		}
	}
	return buffer
}

func (s sliceSource) listColumns() map[schema.ColumnID]value.Type {
	types := map[schema.ColumnID]value.Type{}
	for _, input := range s {
		for _, stored := range input.Segment.columnHeaders {
			types[stored.id] = stored.valueType
		}
	}
	return types
}

func (s sliceSource) getLayout() (layout schema.Layout) {
	for _, input := range s {
		layout = cmp.Or(input.Segment.ReadDeclaredLayout(), layout)
	}
	return layout
}

func (s sliceSource) listBatchSizes() (sizes []int) {
	for _, input := range s {
		for index := input.StartBatch; index < input.EndBatch; index++ {
			sizes = append(sizes, int(input.Segment.batchStarts[index+1]-input.Segment.batchStarts[index]))
		}
	}
	return sizes
}

// newRowBuffer returns an empty slice with capacity for all rows. Unpacking writes whole blocks.
func (s sliceSource) newRowBuffer() []uint32 {
	capacity := bitpack.BlockSize
	for _, input := range s {
		capacity += int(input.CountRecords())
	}
	return make([]uint32, 0, capacity)
}

func (s sliceSource) readBatchIndexes() []uint32 {
	indexes, firstBatch := s.newRowBuffer(), 0
	for _, input := range s {
		start := len(indexes)
		indexes = input.appendRows(indexes, input.Segment.AppendBatchIndexes)
		for row := start; row < len(indexes); row++ {
			indexes[row] += uint32(firstBatch - input.StartBatch)
		}
		firstBatch += input.EndBatch - input.StartBatch
	}
	return indexes
}

// drawSample samples the largest input, because the codes of different inputs cannot be compared.
func (s sliceSource) drawSample(column *draftColumn, size int) sample {
	largest := slices.MaxFunc(s, func(a, b mergeInput) int { return cmp.Compare(a.CountRecords(), b.CountRecords()) }).Segment
	stored, size := largest.GetColumn(column.id), min(size, largest.CountRows())
	drawn := sample{
		cells: make([]int64, size), nullCell: int64(stored.GetNullCode()),
		getNumber:  func(cell int64) int64 { return stored.GetNumber(uint32(cell)) },
		meanLength: int(stored.header.textBytes) / max(stored.DistinctCount, 1),
	}
	var page bitpack.Array
	pageIndex := -1
	for index := range drawn.cells {
		row := locateSampleRow(index, size, largest.CountRows())
		if row/PageValues != pageIndex {
			page, pageIndex = stored.Codes.ReadPage(row/PageValues), row/PageValues
		}
		drawn.cells[index] = int64(page.Get(row % PageValues))
	}
	return drawn
}

// readColumn merges only the inputs' dictionaries, and translates their rows.
func (s sliceSource) readColumn(ctx context.Context, column *draftColumn) {
	column.codes = s.newRowBuffer() // It never grows, so the elements of rows stay within it.
	cursors, rows := make([]*dictionaryCursor, len(s)), make([][]uint32, len(s))
	for index, input := range s {
		stored, start := input.Segment.GetColumn(column.id), len(column.codes)
		offerCore(ctx)
		column.codes = input.appendRows(column.codes, stored.Codes.AppendPage)
		cursors[index], rows[index] = newDictionaryCursor(stored), column.codes[start:]
		if input.masks != nil {
			cursors[index].keepOnly(rows[index])
		}
	}
	mergeDictionaries(ctx, column, cursors)
	if column.isKey && column.valueType == value.Text {
		column.scanTexts = func(codes []uint32, visit func([]byte)) { scanMergedTexts(cursors, codes, visit) }
	}
	for index, cursor := range cursors {
		cursor.newCodes[cursor.column.GetNullCode()] = column.distinctCount
		offerCore(ctx)
		translate(rows[index], cursor.newCodes)
	}
}

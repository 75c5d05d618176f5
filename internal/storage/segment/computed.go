package segment

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"math/bits"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
)

// ComputedColumn is a column that a query has computed for the rows of a segment. It is written as a
// segment of its own, by the usual builder, so that no reader can tell it from a stored column.
type ComputedColumn struct {
	// ID is at least schema.FirstComputedID.
	ID       schema.ColumnID
	Type     value.Type
	RowCount int
	// OmitsSums leaves out the stored sums, which a column needs if it is aggregated.
	OmitsSums bool
	// Chunks hold the results that are not NULL, in any order, and may repeat them.
	Chunks []ComputedChunk
	// AssignCodes sets the code of each row that has a result, given the code of each result. It may omit rows that are NULL.
	// If it is nil, the rows are in ascending order of their values.
	AssignCodes func(rowCodes, resultCodes []uint32, nullCode uint32)
	// RowBuffer has room for RowCount codes.
	RowBuffer []uint32
	// ReserveScratch is called before WriteFile allocates byteCount bytes.
	ReserveScratch func(byteCount int) error
}

// ComputedChunk is some results of a ComputedColumn, with the positive number of rows that have each.
type ComputedChunk struct {
	Values    batch.Vector
	RowCounts []uint32
}

func (c *ComputedColumn) countResults() (resultCount, textBytes int) {
	for index := range c.Chunks {
		resultCount, textBytes = resultCount+len(c.Chunks[index].RowCounts), textBytes+len(c.Chunks[index].Values.TextBytes)
	}
	return resultCount, textBytes
}

// EstimateFileSize guesses the size of the output of WriteFile. Front coding usually saves at least half of the texts.
func (c *ComputedColumn) EstimateFileSize() int {
	const resultBytes, fixedBytes = 8, 1 << 10
	resultCount, textBytes := c.countResults()
	return fixedBytes + textBytes/2 + resultBytes*resultCount + c.RowCount*(2+bits.Len(uint(resultCount)))/8
}

// WriteFile writes the file that OpenComputedColumn reads. It frees the Values of the chunks.
func (c *ComputedColumn) WriteFile(ctx context.Context, output *pagefile.Writer) error {
	// A result has a code, a count, and a hash or number.
	resultCount, _ := c.countResults()
	if err := c.ReserveScratch(16 * resultCount); err != nil {
		return err
	}
	b := &builder{output: output, rowCount: c.RowCount, options: Options{IsTransient: true}}
	b.batchStarts, b.columnHeaders = []uint32{0, uint32(b.rowCount)}, []columnHeader{{id: c.ID, valueType: c.Type}}
	column := &draftColumn{columnHeader: &b.columnHeaders[0], output: output, profile: profile{isIdentifier: true}}
	resultCodes, addValues := make([]uint32, resultCount), c.addNumbers
	if c.Type == value.Text {
		addValues = c.addTexts
	}
	if err := addValues(ctx, column, resultCodes); err != nil {
		return err
	}
	b.finishDictionary(column)
	column.nullCount = uint32(b.rowCount)
	remainingCodes := resultCodes
	for index := range c.Chunks {
		chunk := &c.Chunks[index]
		for offset, rowCount := range chunk.RowCounts {
			column.counts[remainingCodes[offset]] += rowCount
			column.nullCount -= rowCount
		}
		chunk.Values, remainingCodes = batch.Vector{}, remainingCodes[len(chunk.RowCounts):]
	}
	column.counts[column.distinctCount] = column.nullCount
	b.writeFrequentValues(column)
	rowCodes := c.listRowCodes(column, resultCodes)
	b.writeCounts(column)

	writeArray(output, newTag(column.id, codesSection), rowCodes)
	if !c.OmitsSums {
		b.writeBlockSums(column, rowCodes)
	}
	output.WriteSection(newTag(0, metadataSection), b.encode())
	return ctx.Err()
}

func (c *ComputedColumn) listRowCodes(column *draftColumn, resultCodes []uint32) []uint32 {
	rowCodes := c.RowBuffer[:c.RowCount]
	if c.AssignCodes != nil {
		fillCodes(rowCodes, column.distinctCount)
		c.AssignCodes(rowCodes, resultCodes, column.distinctCount)
		return rowCodes
	}
	remaining := rowCodes
	for code, count := range column.counts {
		fillCodes(remaining[:count], uint32(code))
		remaining = remaining[count:]
	}
	return rowCodes
}

func fillCodes(codes []uint32, code uint32) {
	const maxStoredCount = 16 // Beyond that, copying is faster than a loop of stores.
	for index := range codes[:min(len(codes), maxStoredCount)] {
		codes[index] = code
	}
	for filledCount := maxStoredCount; filledCount < len(codes); filledCount *= 2 {
		copy(codes[filledCount:], codes[:filledCount])
	}
}

// addNumbers fills the dictionary of column, and sets the code of each result.
func (c *ComputedColumn) addNumbers(_ context.Context, column *draftColumn, codes []uint32) error {
	const sortBytes = 2 * 16
	if err := c.ReserveScratch(sortBytes * len(codes)); err != nil {
		return err
	}
	runs, count := make([]numberRun, len(c.Chunks)), 0
	for index := range c.Chunks {
		runs[index] = numberRun{c.Chunks[index].Values.Numbers, count}
		count += len(runs[index].numbers)
	}
	column.setNumbers(new(numberSorter).sortNumbers(runs, codes))
	return nil
}

// scanTexts yields each result with its index.
func (c *ComputedColumn) scanTexts(yield func(int, []byte) bool) {
	index := 0
	for chunkIndex := range c.Chunks {
		values, start := &c.Chunks[chunkIndex].Values, uint32(0)
		for _, end := range values.TextEnds {
			if !yield(index, values.TextBytes[start:end]) {
				return
			}
			index, start = index+1, end
		}
	}
}

// inOrder marks a result that is greater than all before it.
const inOrder = math.MaxUint32

// addTexts is addNumbers for texts. The results of a sorted dictionary are often nearly sorted, as its prefixes
// are. So it sorts only the results that are out of order, and merges them with the others.
func (c *ComputedColumn) addTexts(ctx context.Context, column *draftColumn, codes []uint32) error {
	outliers, err := c.collectOutliers(ctx, codes)
	if err != nil {
		return err
	}
	order, outlierCodes := sortTexts(ctx, outliers), make([]uint32, len(outliers))
	column.beginTexts(ctx, len(codes))
	column.texts.SkipCompression(math.MaxInt)
	// addOutliersUpTo adds the outliers below limit, and gives one that equals it the next code.
	addOutliersUpTo := func(limit []byte) {
		for ; len(order) > 0; order = order[1:] {
			outlier := outliers[order[0].Index]
			comparison := bytes.Compare(outlier.text, limit)
			if comparison > 0 {
				return
			}
			if outlierCodes[order[0].Index] = column.distinctCount; comparison < 0 {
				column.addText(outlier.text, outlier.hash)
			}
		}
	}
	// The greatest text is in order, so no outlier remains.
	isOutlier := make([]bool, len(codes))
	for index, text := range c.scanTexts {
		if index%valuesPerYield == 0 && cpu.Yield(ctx) != nil {
			return ctx.Err()
		}
		if isOutlier[index] = codes[index] != inOrder; !isOutlier[index] {
			addOutliersUpTo(text)
			codes[index] = column.distinctCount
			column.addText(text, keyhash.Hasher{}.HashText(text))
		}
	}
	for index, code := range codes {
		if isOutlier[index] {
			codes[index] = outlierCodes[code]
		}
	}
	return nil
}

// collectOutliers returns the distinct results that are out of order. It sets each of codes to an index in those, or to inOrder.
func (c *ComputedColumn) collectOutliers(ctx context.Context, codes []uint32) ([]hashedText, error) {
	// An outlier has an entry and slots in a growing set, two sort items, and a code.
	const outlierBytes = 2*32 + 32 + 2*16 + 4
	var outliers textSet
	var greatest []byte
	reservedCount := 0
	for index, text := range c.scanTexts {
		if index == 0 || bytes.Compare(text, greatest) > 0 {
			greatest, codes[index] = text, inOrder
			continue
		}
		if len(outliers.texts) == reservedCount {
			addedCount := min(valuesPerYield, len(codes)-index)
			if err := cmp.Or(c.ReserveScratch(outlierBytes*addedCount), cpu.Yield(ctx)); err != nil {
				return nil, err
			}
			outliers.reserve(addedCount + 1)
			reservedCount += addedCount
		}
		codes[index] = outliers.addText(text, keyhash.Hasher{}.HashText(text))
	}
	return outliers.texts, nil
}

// OpenComputedColumn returns a segment with only the column in file, which a ComputedColumn has written. It reads pages as s does.
func (s *Segment) OpenComputedColumn(file *pagefile.Reader) (*Segment, error) {
	holder, err := Open(file, s.access)
	if err != nil {
		return nil, err
	}
	column := holder.ListColumns()[0]
	return holder.WithColumn(column.GetID(), column), nil
}

// WithColumn returns a view of s in which id, at least schema.FirstComputedID, names column, which has the same rows.
func (s *Segment) WithColumn(id schema.ColumnID, column *Column) *Segment {
	view := *s
	view.computedColumns = map[schema.ColumnID]*Column{id: column}
	maps.Copy(view.computedColumns, s.computedColumns)
	return &view
}

// getComputedColumn does not treat a missing column as NULL, because that would be a wrong answer.
func (s *Segment) getComputedColumn(id schema.ColumnID) *Column {
	column := s.computedColumns[id]
	if column == nil {
		RaiseReadError(fmt.Errorf("the scan reads the computed column %d, which its operation does not define", id))
	}
	return column
}

package segment

import (
	"context"
	"fmt"
	"maps"

	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
)

// ComputedColumn is a column that a query has computed for the rows of a segment.
type ComputedColumn struct {
	// Values holds the results in any order, and may repeat them. Its Column is at least schema.FirstComputedID.
	Values *batch.Vector
	// RowCounts has the positive number of rows with each of Values.
	RowCounts []uint32
	// AssignCodes sets the code of each row that has one of Values, given the code of each of those. The other rows are NULL.
	AssignCodes func(rowCodes, valueCodes []uint32)
}

// WithComputedColumn returns a view of s that also has computed, and the memory that this takes. The column
// is a segment of its own in memory, written by the usual builder, so that no reader can tell it from a stored one.
func (s *Segment) WithComputedColumn(ctx context.Context, computed ComputedColumn) (_ *Segment, byteCount int, _ error) {
	data, err := pagefile.Encode(nil, func(output *pagefile.Writer) error { return s.writeComputedColumn(ctx, output, computed) })
	if err != nil {
		return nil, 0, err
	}
	file, err := pagefile.OpenBytes(data, nil, nil)
	if err != nil {
		return nil, 0, err
	}
	holder, err := Open(file, nil)
	if err != nil {
		return nil, 0, err
	}
	column := holder.ListColumns()[0]
	if byteCount = cap(data); !column.IsText() {
		byteCount += 8 * min(column.DistinctCount, MaxLoadedNumbers) // No cache evicts what LoadNumbers decodes.
	}
	return s.WithColumn(computed.Values.Column, column), byteCount, nil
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

func (s *Segment) writeComputedColumn(ctx context.Context, output *pagefile.Writer, computed ComputedColumn) error {
	b := &builder{output: output, rowCount: s.CountRows(), isTemporary: true}
	b.batchStarts, b.columnHeaders = []uint32{0, uint32(b.rowCount)}, []columnHeader{{id: computed.Values.Column, valueType: computed.Values.Type}}
	column := &draftColumn{columnHeader: &b.columnHeaders[0], output: output, profile: profile{isIdentifier: true}}
	batchSource{{RowCount: computed.Values.Len(), Vectors: []batch.Vector{*computed.Values}}}.readColumn(ctx, column)
	if err := ctx.Err(); err != nil {
		return err
	}
	valueCodes := column.codes
	b.finishDictionary(column)
	clear(column.counts)
	for index, code := range valueCodes {
		column.counts[code] += computed.RowCounts[index]
	}
	column.nullCount = uint32(b.rowCount)
	for _, count := range column.counts[:column.distinctCount] {
		column.nullCount -= count
	}
	column.counts[column.distinctCount] = column.nullCount
	b.writeFrequentValues(column)
	b.writeCounts(column)

	rowCodes := make([]uint32, b.rowCount)
	for row := range rowCodes {
		rowCodes[row] = column.distinctCount
	}
	computed.AssignCodes(rowCodes, valueCodes)
	writeArray(output, newTag(column.id, codesSection), rowCodes)
	b.writeBlockSums(column, rowCodes)
	output.WriteSection(newTag(0, metadataSection), b.encode())
	return ctx.Err()
}

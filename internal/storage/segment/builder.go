package segment

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
)

// Options control how a segment is built. They never change an answer.
type Options struct {
	// Layout, unless it is zero, overrides the one that the newest batch or segment declares.
	Layout schema.Layout
	// Parallelism is the number of columns that are encoded at once; 0 means 1.
	Parallelism int
	// IsStored says that the segment goes to a disk or over the network, where compressing texts pays off even if it has few rows.
	IsStored bool
	// MinRankedRows, unless it is 0, replaces the size from which a segment has subsets, levels and stride counts. Tests lower it.
	MinRankedRows int
	// IsTransient says that a merge or a delete will replace the segment within seconds. It then has
	// no Huffman coding, and none of the optional indexes that only repay their cost over many queries.
	IsTransient bool
}

// source is the rows of a new segment, in any fixed order: the source order.
type source interface {
	// listColumns returns the type of every column that any row has a vector for.
	listColumns() map[schema.ColumnID]value.Type
	// getLayout returns the layout that was declared last.
	getLayout() schema.Layout
	// listBatchSizes returns the number of rows of each batch.
	listBatchSizes() []int
	// readBatchIndexes returns the index of each row's batch.
	readBatchIndexes() []uint32
	// drawSample returns the values of about size rows. They are the same rows for every column.
	drawSample(column *draftColumn, size int) sample
	// readColumn passes the column's distinct values to its addText or setNumbers in ascending
	// order, and then sets its codes. It may leave both incomplete if ctx ends.
	readColumn(ctx context.Context, column *draftColumn)
}

// builder writes one segment. It works on a few columns at a time and streams their
// dictionaries, so its memory does not grow with the number of columns or the length of texts.
type builder struct {
	metadata
	output   *pagefile.Writer
	source   source
	options  Options
	rowCount int
	declared schema.Layout
	// columns is in the order of columnHeaders.
	columns []*draftColumn
	// measures are the columns that are likely to be summed.
	measures []*draftColumn
	// filteredColumns are those for whose values the key column has directories.
	filteredColumns []*draftColumn
	// order is never schema.AutomaticOrder, if there is a key column.
	order schema.RowOrder
	// sourceRows holds the source row of each stored row. It is nil if they are equal.
	sourceRows []uint32
	// lateCodeCount becomes LateRows.EndCode.
	lateCodeCount uint32
	// lateRows holds the stored rows that LateRows lists.
	lateRows []uint32
}

func writeSegment(ctx context.Context, output *pagefile.Writer, rows source, options Options) error {
	b := &builder{output: output, source: rows, options: options}
	b.declared, b.batchStarts = cmp.Or(options.Layout, rows.getLayout()), []uint32{0}
	for _, size := range rows.listBatchSizes() {
		b.rowCount += size
		b.batchStarts = append(b.batchStarts, uint32(b.rowCount))
	}
	if batchCount := len(b.batchStarts) - 1; max(b.rowCount, batchCount) > MaxRows {
		return fmt.Errorf("a segment of %d rows in %d batches exceeds the limit of %d", b.rowCount, batchCount, MaxRows)
	}
	for id, valueType := range rows.listColumns() {
		b.columnHeaders = append(b.columnHeaders, columnHeader{id: id, valueType: valueType})
	}
	slices.SortFunc(b.columnHeaders, func(a, b columnHeader) int { return cmp.Compare(a.id, b.id) })
	sorter := new(numberSorter)
	for index := range b.columnHeaders {
		b.columns = append(b.columns, &draftColumn{columnHeader: &b.columnHeaders[index], output: output, options: options, sorter: sorter})
	}
	if err := b.writeColumns(ctx); err != nil {
		return err
	}
	b.writeDeclaredLayout()
	output.WriteSection(newTag(0, metadataSection), b.encode())
	return output.Err()
}

// writeColumns needs the measures before any other column is indexed, the filtered columns before any key is, and the columns that
// define the row order before any row is written. Those wait in packed form.
func (b *builder) writeColumns(ctx context.Context) (err error) {
	defer RecoverReadError(&err)
	b.chooseLayout()
	b.filteredColumns = b.chooseFilteredColumns()
	orderColumns := slices.DeleteFunc(slices.Clone(b.columns), func(column *draftColumn) bool {
		return !slices.Contains([]schema.ColumnID{b.header.timeColumn, b.header.keyColumn, b.header.clusterColumn}, column.id) ||
			slices.Contains(b.filteredColumns, column)
	})
	for _, columns := range [][]*draftColumn{b.measures, b.filteredColumns, orderColumns} {
		if err := b.runTasks(ctx, len(columns), func(index int) {
			if b.writeDictionary(ctx, columns[index]) {
				columns[index].packCodes()
			}
		}); err != nil {
			return err
		}
	}
	if err := b.orderRows(ctx); err != nil {
		return err
	}
	b.writeLateRows()
	// Texts take longest, so they start first.
	columns := slices.Clone(b.columns)
	slices.SortStableFunc(columns, func(a, b *draftColumn) int { return cmp.Compare(b.estimateCost(), a.estimateCost()) })
	return b.runTasks(ctx, len(columns)+1, func(index int) {
		if index == len(columns) {
			b.writeBatchIndexes()
		} else if column := columns[index]; column.isPacked() || b.writeDictionary(ctx, column) {
			b.writeRows(ctx, column)
		}
	})
}

func (b *builder) runTasks(ctx context.Context, count int, run func(index int)) error {
	return cpu.ForEach(ctx, count, max(b.options.Parallelism, 1), func(index int) (err error) {
		defer RecoverReadError(&err)
		run(index)
		return cmp.Or(ctx.Err(), b.output.Err())
	})
}

// findColumn returns the column with the given ID, or nil.
func (b *builder) findColumn(id schema.ColumnID) *draftColumn {
	if index := slices.IndexFunc(b.columns, func(column *draftColumn) bool { return column.id == id }); index >= 0 {
		return b.columns[index]
	}
	return nil
}

// writeDictionary reads a column, and writes the sections that do not depend on the row order.
// It returns false if ctx has ended.
func (b *builder) writeDictionary(ctx context.Context, column *draftColumn) bool {
	column.isKey = column.id == b.header.keyColumn
	if b.source.readColumn(ctx, column); cpu.Yield(ctx) != nil {
		return false
	}
	b.finishDictionary(column)
	for _, write := range dictionaryIndexWriters {
		if write(b, column); cpu.Yield(ctx) != nil {
			return false
		}
	}
	b.writeCounts(column)
	column.hashes = nil
	if column.valueType != value.Bigint {
		column.numbers = nil
	}
	return true
}

// writeRows writes the sections that depend on the row order, and frees the column.
func (b *builder) writeRows(ctx context.Context, column *draftColumn) {
	codes := column.unpackCodes(b.rowCount)
	if column.distinctCount+min(column.nullCount, 1) > 1 { // Equal codes are in any order.
		codes = b.reorderRows(codes)
	}
	column.codes = nil
	offerCore(ctx)
	b.writeCompressibleArray(newTag(column.id, codesSection), codes)
	for _, write := range rowIndexWriters {
		offerCore(ctx)
		write(b, column, codes)
	}
	// Other tasks may still read the measures and the time column.
	if !slices.Contains(b.measures, column) && column.id != b.header.timeColumn {
		column.numbers, column.packedCodes = nil, bitpack.Array{}
	}
}

// reorderRows returns the stored order of values, which are in source order.
func (b *builder) reorderRows(values []uint32) []uint32 {
	if b.sourceRows == nil {
		return values
	}
	return gather(make([]uint32, len(values)), values, b.sourceRows)
}

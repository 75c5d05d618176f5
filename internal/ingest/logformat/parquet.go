package logformat

import (
	"bytes"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
	"sync"

	"github.com/parquet-go/parquet-go"

	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// parquetBlockRows is the granularity of chunks.
const parquetBlockRows = 4096

// ParquetReader reads a Parquet file in row order, decoding only the fields that it needs.
type ParquetReader struct {
	rowMapping
	// fields has the leaves of the schema that fill a column and, with Options.HashRecords, all others that can be read.
	fields []*parquetField
	// names[i] is the name of fields[i]. That of a nested field has dots.
	names        []string
	rowCount     int64
	readRowCount int64
}

// OpenParquet reads the footer of the Parquet file of the given size.
func OpenParquet(file io.ReaderAt, size int64, table *schema.Table, options Options) (_ *ParquetReader, err error) {
	defer recoverParquetPanic(&err)
	reader, binder := &ParquetReader{}, &binder{table: table, options: &options}
	if err := reader.initMapping(binder, Parquet); err != nil {
		return nil, err
	}
	opened, err := openParquetFile(file, size)
	if err != nil {
		return nil, newInputError("invalid Parquet file: %w", err)
	}
	paths := opened.Schema().Columns()
	names := make([]string, len(paths))
	for index, path := range paths {
		// Ignoring a list, map or struct ignores its leaves.
		if name := strings.Join(path, "."); findName(options.IgnoredFields, path[0]) < 0 || findName(binder.listFields(), name) >= 0 {
			names[index] = name
		}
	}
	if reader.bindings, err = binder.bindHeader(names); err != nil {
		return nil, err
	}
	for _, rowGroup := range opened.RowGroups() {
		reader.rowCount += rowGroup.NumRows()
	}
	getWidenedFile := sync.OnceValues(func() (*parquet.File, error) { return openWidenedFile(opened) })
	bindings := slices.Clone(reader.bindings)
	for leafIndex, path := range paths {
		isBound := slices.ContainsFunc(bindings, func(binding binding) bool { return binding.cellIndexes[0] == leafIndex })
		if !isBound && !options.HashRecords {
			continue
		}
		field, err := newParquetField(opened, getWidenedFile, path)
		if err != nil && isBound {
			return nil, newInputError("field %q %w", names[leafIndex], err)
		} else if err != nil {
			continue // A list or a map is no part of the hash.
		}
		for index := range bindings {
			if bindings[index].cellIndexes[0] == leafIndex {
				reader.bindings[index].cellIndexes = []int{len(reader.fields)}
				leaf, _ := opened.Schema().Lookup(path...)
				if restoreDigits := newDigitRestorer(leaf.Node.Type(), bindings[index].column.Type); restoreDigits != nil {
					reader.bindings[index].extractPart = restoreDigits
				}
			}
		}
		reader.fields, reader.names = append(reader.fields, field), append(reader.names, strings.Join(path, "."))
	}
	return reader, reader.bindPartition(binder)
}

func openParquetFile(file io.ReaderAt, size int64) (*parquet.File, error) {
	return parquet.OpenFile(file, size, parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true), parquet.ReadBufferSize(256<<10))
}

// recoverParquetPanic reports the panic that parquet-go raises on some corrupt files.
func recoverParquetPanic(err *error) {
	if cause := recover(); cause != nil {
		*err = newInputError("invalid Parquet file: %v", cause)
	}
}

// CountRows returns the number of rows in the file.
func (r *ParquetReader) CountRows() int64 { return r.rowCount }

// ParquetChunk holds the values of the rows with StartRow <= row < EndRow as text.
type ParquetChunk struct {
	StartRow, EndRow int64
	reader           *ParquetReader
	// vectors[i] holds the values of reader.fields[i].
	vectors []batch.Vector
}

// ReadChunk decodes rows from startRow on until it has about maxBytes of values.
// startRow must not precede the end of the previous chunk.
func (r *ParquetReader) ReadChunk(startRow int64, maxBytes int) (*ParquetChunk, error) {
	for r.readRowCount < startRow {
		if _, err := r.readRows(startRow, maxBytes); err != nil {
			return nil, err
		}
	}
	return r.readRows(min(r.rowCount, startRow+int64(r.getMaxChunkRecords())), maxBytes)
}

// readRows decodes the fields in parallel, a block of rows at a time, up to endRow or maxBytes.
func (r *ParquetReader) readRows(endRow int64, maxBytes int) (*ParquetChunk, error) {
	chunk := &ParquetChunk{StartRow: r.readRowCount, reader: r, vectors: make([]batch.Vector, len(r.fields))}
	for byteCount := 0; r.readRowCount < endRow && byteCount < maxBytes; {
		rowCount := min(parquetBlockRows, endRow-r.readRowCount)
		group := panics.NewErrorGroup()
		for index, field := range r.fields {
			group.Go(func() error { return field.readValues(&chunk.vectors[index], int(rowCount)) })
		}
		if err := group.Wait(); err != nil {
			return nil, err
		}
		r.readRowCount, byteCount = r.readRowCount+rowCount, 0
		for _, vector := range chunk.vectors {
			byteCount += len(vector.TextBytes)
		}
	}
	chunk.EndRow = r.readRowCount
	return chunk, nil
}

// ListFirstRecords returns up to count rows as text.
func (c *ParquetChunk) ListFirstRecords(count int) (records [][]byte) {
	for row, cells := range c.listRows() {
		if row == count {
			break
		}
		records = append(records, c.reader.formatRow(cells))
	}
	return records
}

// listRows yields the cells of each row, which are valid until the next.
func (c *ParquetChunk) listRows() iter.Seq2[int, []cell] {
	return func(yield func(int, []cell) bool) {
		vectors, cells := slices.Clone(c.vectors), make([]cell, len(c.vectors))
		for row := range int(c.EndRow - c.StartRow) {
			for index := range vectors {
				if vector := &vectors[index]; len(vector.NullRows) > 0 && int(vector.NullRows[0]) == row {
					cells[index], vector.NullRows = cell{}, vector.NullRows[1:]
				} else {
					cells[index] = cell{kind: decodedCell, text: vector.GetText(row)}
				}
			}
			if !yield(row, cells) {
				return
			}
		}
	}
}

// Parse converts the chunk. It may run concurrently with the reader and with other chunks.
func (c *ParquetChunk) Parse() (Result, error) {
	builder := c.reader.newBuilder(int(c.EndRow - c.StartRow))
	if c.reader.options.HashRecords {
		builder.hashRecord = c.reader.addPartitionToHash(newCellHasher(c.reader.names))
	}
	for row, cells := range c.listRows() {
		if err := builder.appendHashedRow(nil, cells); err != nil {
			reject := Reject{Line: int(c.StartRow) + row + 1, Offset: row}
			if err := builder.rejectRecord(err, "row", reject, c.reader.formatRow(cells)); err != nil {
				return Result{}, err
			}
		}
	}
	return builder.finish(), nil
}

// formatRow returns the substitute for a rejected row's text.
func (r *ParquetReader) formatRow(cells []cell) []byte {
	var text []byte
	for _, binding := range r.bindings {
		if source := binding.selectCell(cells); source.kind != nullCell {
			text = fmt.Appendf(text, "%s=%q ", binding.column.Name, source.text)
		}
	}
	return bytes.TrimSpace(text)
}

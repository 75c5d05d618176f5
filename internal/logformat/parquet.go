package logformat

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/parquet-go/parquet-go"

	"github.com/shardstat/shardstat/internal/schema"
)

// ParquetReader reads a Parquet file in row order, decoding only the fields that fill a column.
type ParquetReader struct {
	layout
	// fields holds the leaves of the schema; an unused one is nil. A nested field's name has dots.
	fields       []*parquetField
	rowCount     int64
	readRowCount int64
}

// OpenParquet reads the footer of the Parquet file of the given size.
func OpenParquet(file io.ReaderAt, size int64, table *schema.Table, options Options) (_ *ParquetReader, err error) {
	defer recoverParquetPanic(&err)
	reader, binder := &ParquetReader{}, &binder{table: table, options: &options}
	if err := reader.initLayout(binder, Parquet); err != nil {
		return nil, err
	}
	opened, err := parquet.OpenFile(file, size, parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true), parquet.ReadBufferSize(256<<10))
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
	reader.fields = make([]*parquetField, len(paths))
	for _, binding := range reader.bindings {
		index := binding.cellIndexes[0]
		if reader.fields[index], err = newParquetField(opened, paths[index]); err != nil {
			return nil, newInputError("field %q %w", names[index], err)
		}
	}
	return reader, nil
}

// recoverParquetPanic reports the panic with which parquet-go meets some corrupt files.
func recoverParquetPanic(err *error) {
	if cause := recover(); cause != nil {
		*err = newInputError("invalid Parquet file: %v", cause)
	}
}

// CountRows returns the number of rows in the file.
func (r *ParquetReader) CountRows() int64 { return r.rowCount }

// ReadChunk parses rows from startRow on until it has about maxBytes of values,
// and returns the row after the last. startRow must not precede the end of the previous chunk.
func (r *ParquetReader) ReadChunk(startRow int64, maxBytes int) (_ Result, endRow int64, err error) {
	defer recoverParquetPanic(&err)
	builder, cells := r.newBuilder(0), make([]cell, len(r.fields))
	endRow = min(r.rowCount, startRow+int64(r.getMaxChunkRecords()))
	for byteCount := 0; r.readRowCount < endRow && byteCount < maxBytes; r.readRowCount++ {
		rowBytes, err := r.readRow(cells)
		if err != nil {
			return Result{}, 0, newInputError("row %d: invalid Parquet file: %w", r.readRowCount+1, err)
		}
		if r.readRowCount < startRow {
			continue
		}
		byteCount += rowBytes
		if err := builder.appendRow(cells); err != nil {
			reject := Reject{Line: int(r.readRowCount + 1), Offset: int(r.readRowCount - startRow)}
			if err := builder.rejectRecord(err, "row", reject, r.formatRow(cells)); err != nil {
				return Result{}, 0, err
			}
		}
	}
	return builder.finish(), r.readRowCount, nil
}

func (r *ParquetReader) readRow(cells []cell) (byteCount int, err error) {
	for index, field := range r.fields {
		if field != nil {
			if cells[index], err = field.readCell(); err != nil {
				return 0, err
			}
			byteCount += len(cells[index].text)
		}
	}
	return byteCount, nil
}

// formatRow returns the stand-in for a rejected row's text.
func (r *ParquetReader) formatRow(cells []cell) []byte {
	var text []byte
	for _, binding := range r.bindings {
		if source := binding.selectCell(cells); source.kind != nullCell {
			text = fmt.Appendf(text, "%s=%q ", binding.column.Name, source.text)
		}
	}
	return bytes.TrimSpace(text)
}

// parquetField reads one leaf of the schema, through all row groups.
type parquetField struct {
	// chunks holds the row groups that have not been opened.
	chunks []parquet.ColumnChunk
	reader parquet.ColumnChunkValueReader
	// pending is the unread part of buffer. Its values are valid until reader is used again.
	buffer, pending []parquet.Value
	format          parquetFormatter
	text            []byte
}

func newParquetField(file *parquet.File, path []string) (*parquetField, error) {
	leaf, _ := file.Schema().Lookup(path...)
	if leaf.MaxRepetitionLevel > 0 {
		return nil, errors.New("is a list or a map, which no column can store")
	}
	format, err := newParquetFormatter(leaf.Node.Type())
	if err != nil {
		return nil, err
	}
	field := &parquetField{buffer: make([]parquet.Value, 1024), format: format}
	for _, rowGroup := range file.RowGroups() {
		if rowGroup.NumRows() > 0 {
			field.chunks = append(field.chunks, rowGroup.ColumnChunks()[leaf.ColumnIndex])
		}
	}
	return field, nil
}

// readCell returns the next value, which is valid until the next call.
func (f *parquetField) readCell() (cell, error) {
	for len(f.pending) == 0 {
		if f.reader == nil {
			if len(f.chunks) == 0 {
				return cell{}, errors.New("a field has fewer values than the file has rows")
			}
			f.reader, f.chunks = parquet.NewColumnChunkValueReader(f.chunks[0]), f.chunks[1:]
		}
		count, err := f.reader.ReadValues(f.buffer)
		if f.pending = f.buffer[:count]; errors.Is(err, io.EOF) && count == 0 {
			err, f.reader = f.reader.Close(), nil
		}
		if err != nil {
			return cell{}, err
		}
	}
	next := f.pending[0]
	if f.pending = f.pending[1:]; next.IsNull() {
		return cell{}, nil
	}
	f.text = f.format(f.text[:0], next)
	return cell{kind: decodedCell, text: f.text}, nil
}

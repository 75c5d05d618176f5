package logformat

import (
	"errors"
	"io"

	"github.com/parquet-go/parquet-go"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/value"
)

// parquetField reads one leaf of the schema, through all row groups.
type parquetField struct {
	// chunks holds the row groups that have not been opened.
	chunks []parquet.ColumnChunk
	reader parquet.ColumnChunkValueReader
	buffer []parquet.Value
	format parquetFormatter
	text   []byte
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
	field := &parquetField{buffer: make([]parquet.Value, parquetBlockRows), format: format}
	for _, rowGroup := range file.RowGroups() {
		if rowGroup.NumRows() > 0 {
			field.chunks = append(field.chunks, rowGroup.ColumnChunks()[leaf.ColumnIndex])
		}
	}
	return field, nil
}

// readValues appends the next count values to vector, as text.
func (f *parquetField) readValues(vector *batch.Vector, count int) (err error) {
	defer recoverParquetPanic(&err)
	vector.Type = value.Text
	for count > 0 {
		if f.reader == nil {
			if len(f.chunks) == 0 {
				return newInputError("invalid Parquet file: a field has fewer values than the file has rows")
			}
			f.reader, f.chunks = parquet.NewColumnChunkValueReader(f.chunks[0]), f.chunks[1:]
		}
		readCount, err := f.reader.ReadValues(f.buffer[:count])
		for _, next := range f.buffer[:readCount] {
			if next.IsNull() {
				vector.AppendNull()
				continue
			}
			f.text = f.format(f.text[:0], next)
			if appendText(vector, f.text); len(vector.TextBytes) > batch.MaxMemoryBytes {
				return errcode.New(errcode.TooLarge, "%d consecutive values of a field exceed the limit of %d bytes",
					vector.Len(), batch.MaxMemoryBytes)
			}
		}
		if count -= readCount; errors.Is(err, io.EOF) {
			err, f.reader = f.reader.Close(), nil
		}
		if err != nil {
			return newInputError("invalid Parquet file: %w", err)
		}
	}
	return nil
}

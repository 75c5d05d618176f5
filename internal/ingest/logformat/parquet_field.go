package logformat

import (
	"errors"
	"fmt"
	"io"

	"github.com/parquet-go/parquet-go"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/value"
)

// parquetField reads one leaf of the schema, through all row groups.
type parquetField struct {
	// chunks holds the row groups that have not been finished. reader, if set, reads the first.
	chunks []parquetColumnChunk
	reader parquet.ColumnChunkValueReader
	// pendingNullCount is the number of NULLs that precede the next value of reader.
	pendingNullCount int
	buffer           []parquet.Value
	format           parquetFormatter
	text             []byte
}

type parquetColumnChunk struct {
	parquet.ColumnChunk
	pages     pageCursor
	readCount int64
	// isWidened is set if the chunk belongs to the result of openWidenedFile.
	isWidened bool
}

func newParquetField(file *parquet.File, getWidenedFile func() (*parquet.File, error), path []string) (*parquetField, error) {
	leaf, _ := file.Schema().Lookup(path...)
	if leaf.MaxRepetitionLevel > 0 {
		return nil, errors.New("is a list or a map, which no column can store")
	}
	format, err := newParquetFormatter(leaf.Node.Type())
	if err != nil {
		return nil, err
	}
	field := &parquetField{buffer: make([]parquet.Value, parquetBlockRows), format: format}
	for index, rowGroup := range file.RowGroups() {
		if rowGroup.NumRows() == 0 {
			continue
		}
		metadata := &file.Metadata().RowGroups[index].Columns[leaf.ColumnIndex].MetaData
		chunk := parquetColumnChunk{pages: newPageCursor(file, metadata), isWidened: hasOnlyInt32Deltas(metadata)}
		if chunk.isWidened {
			widened, err := getWidenedFile()
			if err != nil {
				return nil, fmt.Errorf("cannot be read with 64 bits: %w", err)
			}
			rowGroup = widened.RowGroups()[index]
		}
		chunk.ColumnChunk = rowGroup.ColumnChunks()[leaf.ColumnIndex]
		field.chunks = append(field.chunks, chunk)
	}
	return field, nil
}

// readValues appends the next count values to vector, as text.
func (f *parquetField) readValues(vector *batch.Vector, count int) (err error) {
	defer recoverParquetPanic(&err)
	vector.Type = value.Text
	for count > 0 {
		readCount, err := f.fillBuffer(count)
		if err != nil {
			return newInputError("invalid Parquet file: %w", err)
		}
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
		count -= readCount
	}
	return nil
}

// fillBuffer reads up to maxCount values into f.buffer, and possibly none.
func (f *parquetField) fillBuffer(maxCount int) (int, error) {
	if count := min(maxCount, f.pendingNullCount); count > 0 {
		clear(f.buffer[:count]) // The zero value is NULL.
		f.pendingNullCount -= count
		return count, nil
	}
	if len(f.chunks) == 0 {
		return 0, errors.New("a field has fewer values than the file has rows")
	}
	current := &f.chunks[0]
	if f.reader == nil {
		f.reader = parquet.NewColumnChunkValueReader(current.ColumnChunk)
	}
	count, err := f.reader.ReadValues(f.buffer[:maxCount])
	current.readCount += int64(count)
	for index, next := range f.buffer[:count] {
		if current.isWidened && !next.IsNull() {
			f.buffer[index] = parquet.Int32Value(int32(next.Int64()))
		}
	}
	if errors.Is(err, io.EOF) {
		err, f.reader, f.chunks = f.reader.Close(), nil, f.chunks[1:]
	} else if err != nil {
		if f.pendingNullCount = current.pages.countEmptyPageNulls(current.readCount); f.pendingNullCount > 0 {
			current.readCount, err = current.readCount+int64(f.pendingNullCount), nil
		}
	}
	return count, err
}

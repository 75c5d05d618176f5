package tablefile

import (
	"fmt"
	"io"
	"unsafe"

	"github.com/parquet-go/parquet-go"

	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/value"
)

// parquetWriter encodes the columns of one call in parallel.
type parquetWriter struct {
	*parquet.Writer
	columns    []Column
	converters []func(value.Key) parquet.Value
	// bufferedBytes is the raw size of the row group that is still in memory.
	bufferedBytes                     int
	firstRowGroupBytes, rowGroupCount int
}

// orderedGroup is a parquet.Group, which is a map, with its fields in the order of the columns.
type orderedGroup struct {
	parquet.Group
	fields []parquet.Field
}

func (g orderedGroup) Fields() []parquet.Field { return g.fields }

// NewParquetWriter returns a writer whose first row group has about firstRowGroupBytes before compression. A repeated column name gets a suffix.
func NewParquetWriter(output io.Writer, columns []Column, firstRowGroupBytes int) Writer {
	w, root := &parquetWriter{columns: columns, firstRowGroupBytes: firstRowGroupBytes}, orderedGroup{Group: parquet.Group{}}
	options := []parquet.WriterOption{parquet.Compression(&parquet.Zstd)}
	for _, column := range columns {
		name := column.Name
		for suffix := 2; root.Group[name] != nil; suffix++ {
			name = fmt.Sprintf("%s_%d", column.Name, suffix)
		}
		node, convert := chooseParquetType(column.Type)
		root.Group[name], w.converters = parquet.Optional(node), append(w.converters, convert)
		root.fields = append(root.fields, parquet.Group{name: root.Group[name]}.Fields()...)
		// Parquet's bounds omit NaN, which SQL orders above every number. A reader that prunes by them, such as DuckDB, would skip its rows.
		if column.Type == value.Double || column.Type == value.Real {
			options = append(options, parquet.SkipPageBounds(name), parquet.SkipPageStatistics(name))
		}
	}
	w.Writer = parquet.NewWriter(output, append(options, parquet.NewSchema("export", root))...)
	return w
}

// chooseParquetType stores a type that Parquet lacks, or a numeric whose scale varies, as its text.
func chooseParquetType(cellType value.Type) (parquet.Node, func(value.Key) parquet.Value) {
	toInt64 := func(key value.Key) parquet.Value { return parquet.Int64Value(key.Int()) }
	switch cellType {
	case value.Bigint, value.OID:
		return parquet.Int(64), toInt64
	case value.Integer, value.Smallint:
		return parquet.Int(32), func(key value.Key) parquet.Value { return parquet.Int32Value(int32(key.Int())) }
	case value.Double:
		return parquet.Leaf(parquet.DoubleType), func(key value.Key) parquet.Value { return parquet.DoubleValue(value.DecodeDouble(key.Int())) }
	case value.Real:
		return parquet.Leaf(parquet.FloatType), func(key value.Key) parquet.Value { return parquet.FloatValue(float32(value.DecodeDouble(key.Int()))) }
	case value.Boolean:
		return parquet.Leaf(parquet.BooleanType), func(key value.Key) parquet.Value { return parquet.BooleanValue(key.Int() != 0) }
	case value.Timestamp, value.LocalTimestamp:
		return parquet.TimestampAdjusted(parquet.Microsecond, cellType == value.Timestamp), toInt64
	case value.TimeOfDay:
		return parquet.TimeAdjusted(parquet.Microsecond, false), toInt64
	case value.Date:
		return parquet.Date(), func(key value.Key) parquet.Value { return parquet.Int32Value(int32(key.Int() / calendar.Day)) }
	case value.WideInteger: // Its key is big-endian two's complement with the sign bit inverted.
		return parquet.Decimal(0, 38, parquet.FixedLenByteArrayType(16)), func(key value.Key) parquet.Value {
			return parquet.FixedLenByteArrayValue(append([]byte{key[0] ^ 0x80}, key[1:]...))
		}
	}
	return parquet.String(), func(key value.Key) parquet.Value {
		text := cellType.Format(key)
		return parquet.ByteArrayValue(unsafe.Slice(unsafe.StringData(text), len(text))) // The writer only copies it.
	}
}

// getRowGroupBytes grows with the file, which has at most parquet.MaxRowGroups row groups, and whose footer stays in memory.
func (w *parquetWriter) getRowGroupBytes() int {
	const growthDivisor = 128
	return w.firstRowGroupBytes + w.firstRowGroupBytes*w.rowGroupCount/growthDivisor
}

func (w *parquetWriter) EstimateMemory() int {
	const footerBytesPerChunk = 1 << 10
	return 2*w.getRowGroupBytes() + w.rowGroupCount*len(w.converters)*footerBytesPerChunk
}

func (w *parquetWriter) WriteRows(rows [][]value.Value) error {
	startIndex := 0
	for index, row := range rows {
		for column, cell := range row {
			w.bufferedBytes += len(cell.Key) + 1 + w.columns[column].Type.CountExpansionBytes(cell.Key)
		}
		if w.bufferedBytes < w.getRowGroupBytes() {
			continue
		}
		if err := w.writeColumns(rows[startIndex : index+1]); err != nil {
			return err
		}
		if err := w.Flush(); err != nil {
			return err
		}
		startIndex, w.bufferedBytes, w.rowGroupCount = index+1, 0, w.rowGroupCount+1
	}
	return w.writeColumns(rows[startIndex:])
}

func (w *parquetWriter) writeColumns(rows [][]value.Value) error {
	const parallelism = 4
	group := panics.NewErrorGroup()
	group.SetLimit(parallelism)
	for index, column := range w.ColumnWriters() {
		group.Go(func() error {
			cell := make([]parquet.Value, 1) // The library ends a page only between calls, so each call has one value.
			for _, row := range rows {
				if cell[0] = parquet.NullValue().Level(0, 0, index); row[index].Valid {
					cell[0] = w.converters[index](row[index].Key).Level(0, 1, index)
				}
				if _, err := column.WriteRowValues(cell); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

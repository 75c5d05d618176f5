package tablefile

import (
	"fmt"
	"io"
	"slices"
	"unsafe"

	"github.com/parquet-go/parquet-go"
	"golang.org/x/sync/errgroup"

	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/value"
)

// parquetWriter encodes the columns of one call in parallel.
type parquetWriter struct {
	*parquet.Writer
	converters []func(value.Key) parquet.Value
	// bufferedBytes is the raw size of the row group that is still in memory.
	bufferedBytes, rowGroupBytes int
}

// orderedGroup is a parquet.Group, which is a map, with its fields in the order of the columns.
type orderedGroup struct {
	parquet.Group
	fields []parquet.Field
}

func (g orderedGroup) Fields() []parquet.Field { return g.fields }

// NewParquetWriter returns a writer of row groups of about rowGroupBytes before compression. A repeated column name gets a suffix.
func NewParquetWriter(output io.Writer, columns []Column, rowGroupBytes int) Writer {
	w, root := &parquetWriter{rowGroupBytes: rowGroupBytes}, orderedGroup{Group: parquet.Group{}}
	for _, column := range columns {
		name := column.Name
		for suffix := 2; root.Group[name] != nil; suffix++ {
			name = fmt.Sprintf("%s_%d", column.Name, suffix)
		}
		node, convert := chooseParquetType(column.Type)
		root.Group[name], w.converters = parquet.Optional(node), append(w.converters, convert)
		root.fields = append(root.fields, parquet.Group{name: root.Group[name]}.Fields()...)
	}
	w.Writer = parquet.NewWriter(output, parquet.NewSchema("export", root), parquet.Compression(&parquet.Zstd))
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

func (w *parquetWriter) WriteRows(rows [][]value.Value) error {
	const parallelism, rowsPerCall = 4, 1024
	var group errgroup.Group
	group.SetLimit(parallelism)
	byteCounts := make([]int, len(w.converters))
	for index, column := range w.ColumnWriters() {
		group.Go(panics.WrapTask(func() error {
			cells, byteCount := make([]parquet.Value, 0, rowsPerCall), 0
			for chunk := range slices.Chunk(rows, rowsPerCall) {
				cells = cells[:0]
				for _, row := range chunk {
					cell := parquet.NullValue().Level(0, 0, index)
					if byteCount += len(row[index].Key) + 1; row[index].Valid {
						cell = w.converters[index](row[index].Key).Level(0, 1, index)
					}
					cells = append(cells, cell)
				}
				if _, err := column.WriteRowValues(cells); err != nil {
					return err
				}
			}
			byteCounts[index] = byteCount
			return nil
		}))
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, byteCount := range byteCounts {
		w.bufferedBytes += byteCount
	}
	if w.bufferedBytes < w.rowGroupBytes {
		return nil
	}
	w.bufferedBytes = 0
	return w.Flush()
}

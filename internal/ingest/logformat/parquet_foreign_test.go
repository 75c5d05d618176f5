package logformat

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
	"github.com/pierrec/lz4/v4"
	"github.com/stretchr/testify/require"
)

// foreignPage is a page of one value as other writers than parquet-go encode it. A NULL has no bytes.
type foreignPage struct{ plain, compressed []byte }

// writeForeignParquet returns a file with one optional field, "size".
func writeForeignParquet(t *testing.T, field format.SchemaElement, codec format.CompressionCodec, pages ...foreignPage) []byte {
	marshal := func(message any) []byte {
		encoded, err := thrift.Marshal(new(thrift.CompactProtocol), message)
		require.NoError(t, err)
		return encoded
	}
	var body []byte
	for _, page := range pages {
		levels := []byte{2, byte(min(1, len(page.plain)))} // One run of one definition level.
		body = slices.Concat(body, marshal(&format.PageHeader{
			Type: format.DataPageV2, UncompressedPageSize: int32(2 + len(page.plain)), CompressedPageSize: int32(2 + len(page.compressed)),
			DataPageHeaderV2: thrift.New(format.DataPageHeaderV2{NumValues: 1, NumRows: 1, NumNulls: int32(1 - levels[1]), DefinitionLevelsByteLength: 2}),
		}), levels, page.compressed)
	}
	field.Name, field.RepetitionType = "size", thrift.New(format.Optional)
	rowCount := int64(len(pages))
	footer := marshal(&format.FileMetaData{
		Version: 2, NumRows: rowCount, Schema: []format.SchemaElement{{Name: "root", NumChildren: thrift.New(int32(1))}, field},
		RowGroups: []format.RowGroup{{NumRows: rowCount, Columns: []format.ColumnChunk{{MetaData: format.ColumnMetaData{
			Type: field.Type.V, Encoding: []format.Encoding{format.Plain}, PathInSchema: []string{"size"}, Codec: codec,
			NumValues: rowCount, DataPageOffset: int64(len(parquetMagic)), TotalCompressedSize: int64(len(body)),
		}}}}},
	})
	return slices.Concat([]byte(parquetMagic), body, footer, binary.LittleEndian.AppendUint32(nil, uint32(len(footer))), []byte(parquetMagic))
}

func TestParquetOfOtherWriters(t *testing.T) {
	field, plain := format.SchemaElement{Type: thrift.New(format.Int64)}, binary.LittleEndian.AppendUint64(nil, 7)
	read := func(file []byte) ([]string, error) {
		rows, _, err := readParquet(t, file, pairTable, Options{}, 0)
		return rows, err
	}
	seven, null := foreignPage{plain, snappy.Encode(nil, plain)}, foreignPage{}
	rows, err := read(writeForeignParquet(t, field, format.Snappy, null, seven, null, null, seven))
	require.NoError(t, err)
	require.Equal(t, []string{"<NULL>|<NULL>", "<NULL>|7", "<NULL>|<NULL>", "<NULL>|<NULL>", "<NULL>|7"}, rows)

	_, err = read(writeForeignParquet(t, field, format.Snappy, foreignPage{plain: plain}, null))
	require.ErrorContains(t, err, "invalid Parquet file")

	block := make([]byte, lz4.CompressBlockBound(len(plain)))
	length, err := lz4.CompressBlock(plain, block, nil)
	require.NoError(t, err)
	hadoopFrame := append([]byte{0, 0, 0, byte(len(plain)), 0, 0, 0, byte(length)}, block[:length]...)
	rows, err = read(writeForeignParquet(t, field, format.Lz4, foreignPage{plain, hadoopFrame}))
	require.NoError(t, err)
	require.Equal(t, []string{"<NULL>|7"}, rows)

	wideTime := format.SchemaElement{Type: thrift.New(format.FixedLenByteArray), TypeLength: thrift.New(int32(12))}
	wideTime.LogicalType.Value = &format.TimestampType{Unit: format.TimeUnit{Value: &format.MilliSeconds{}}}
	_, err = read(writeForeignParquet(t, wideTime, format.Uncompressed, foreignPage{make([]byte, 12), make([]byte, 12)}))
	require.ErrorContains(t, err, "unsupported Parquet type")
}

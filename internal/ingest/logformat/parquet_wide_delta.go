package logformat

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// DuckDB computes the deltas of 32-bit integers without wrapping, and packs them in up to 33 bits.
// parquet-go unpacks those as other values. The encoding is the same for both widths, so such a chunk
// is read as 64-bit integers, whose low halves are right for every writer.

// hasOnlyInt32Deltas reports whether all values of a chunk are delta-encoded 32-bit integers.
func hasOnlyInt32Deltas(chunk *format.ColumnMetaData) bool {
	isOtherValueEncoding := func(encoding format.Encoding) bool {
		return encoding != format.DeltaBinaryPacked && encoding != format.RLE && encoding != format.BitPacked
	}
	return chunk.Type == format.Int32 && slices.Contains(chunk.Encoding, format.DeltaBinaryPacked) && !slices.ContainsFunc(chunk.Encoding, isOtherValueEncoding)
}

// openWidenedFile opens file again, with a footer that declares each 32-bit integer as a 64-bit one.
func openWidenedFile(file *parquet.File) (*parquet.File, error) {
	metadata := *file.Metadata()
	metadata.Schema, metadata.RowGroups = slices.Clone(metadata.Schema), slices.Clone(metadata.RowGroups)
	for index, element := range metadata.Schema {
		if element.Type.Valid && element.Type.V == format.Int32 {
			metadata.Schema[index] = format.SchemaElement{Name: element.Name, Type: thrift.New(format.Int64), RepetitionType: element.RepetitionType}
		}
	}
	for groupIndex := range metadata.RowGroups {
		chunks := slices.Clone(metadata.RowGroups[groupIndex].Columns)
		for index := range chunks {
			if chunk := &chunks[index].MetaData; chunk.Type == format.Int32 {
				chunk.Type, chunk.Statistics = format.Int64, format.Statistics{}
			}
		}
		metadata.RowGroups[groupIndex].Columns = chunks
	}
	footer, err := thrift.Marshal(new(thrift.CompactProtocol), &metadata)
	if err != nil {
		return nil, err
	}
	footer = append(binary.LittleEndian.AppendUint32(footer, uint32(len(footer))), parquetMagic...)
	return openParquetFile(extendedFile{file, bytes.NewReader(footer)}, file.Size()+int64(len(footer)))
}

// extendedFile is a Parquet file followed by a second footer.
type extendedFile struct {
	file   *parquet.File
	footer io.ReaderAt
}

func (f extendedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset >= f.file.Size() {
		return f.footer.ReadAt(buffer, offset-f.file.Size())
	}
	return f.file.ReadAt(buffer, offset) // No page and no footer spans both parts.
}

package rowcodec

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/value"
)

// Rows is rows of equal, non-zero length. As a field of a message it is encoded as
// the number of rows, the number of columns, and then the cells row by row, all compressed.
type Rows [][]value.Value

// MarshalBinary implements encoding.BinaryMarshaler.
// Tag a field of this type omitzero: for omitempty, the CBOR encoder calls MarshalBinary twice.
func (r Rows) MarshalBinary() ([]byte, error) {
	if len(r) == 0 {
		return nil, nil
	}
	// Only many wide rows, such as a page of an export, are this large. Deflating them would take longer than sending them.
	const minQuickBytes, minQuickRowBytes = 256 << 10, 96
	encoded := r.encodeCells()
	if len(encoded) >= max(minQuickBytes, minQuickRowBytes*len(r)) {
		return wire.CompressQuickly(encoded), nil
	}
	return wire.Compress(encoded), nil
}

func (r Rows) encodeCells() []byte {
	const sampleRowCount, maxPredictedBytes = 256, 16 << 20
	var writer wire.Writer
	writer.PutCount(len(r))
	writer.PutCount(len(r[0]))
	columns := make([]Column, len(r[0]))
	for rowIndex, row := range r {
		// The first rows predict the size, which spares most of the copies of a growing buffer.
		if rowIndex == sampleRowCount {
			writer.Buffer = slices.Grow(writer.Buffer, min(len(writer.Buffer)*len(r)/sampleRowCount*9/8, maxPredictedBytes))
		}
		for index, cell := range row {
			columns[index].EncodeCell(&writer, cell)
		}
	}
	return writer.Buffer
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler. The keys of a row share one allocation.
func (r *Rows) UnmarshalBinary(encoded []byte) error {
	if *r = nil; len(encoded) == 0 {
		return nil
	}
	encoded, err := wire.Decompress(encoded)
	if err != nil {
		return err
	}
	reader := wire.NewReader(encoded)
	rowCount, columnCount := reader.ReadCount(), reader.ReadCount()
	if rowCount*columnCount > len(encoded) {
		return wire.ErrMalformed
	}
	*r = make(Rows, rowCount)
	cells, columns, keyEnds := make([]value.Value, rowCount*columnCount), make([]Column, columnCount), make([]int, columnCount)
	var buffer []byte
	for rowIndex := range *r {
		row := cells[rowIndex*columnCount:][:columnCount:columnCount]
		buffer = buffer[:0]
		for index := range row {
			buffer, row[index].Valid = columns[index].DecodeCell(reader, buffer)
			keyEnds[index] = len(buffer)
		}
		keys, start := value.Key(buffer), 0
		for index, end := range keyEnds {
			row[index].Key, start = keys[start:end], end
		}
		(*r)[rowIndex] = row
	}
	return reader.Finish()
}

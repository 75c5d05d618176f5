package batch

import (
	"github.com/klauspost/compress/s2"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/value"
)

// Size is the extent of one or more decoded batches.
type Size struct {
	// MemoryBytes is as GetMemoryBytes counts it.
	RowCount, MemoryBytes int
}

// Add returns the size of both.
func (s Size) Add(other Size) Size {
	return Size{RowCount: s.RowCount + other.RowCount, MemoryBytes: s.MemoryBytes + other.MemoryBytes}
}

// Measure checks the version and the checksum of encoded, and returns the size that
// Decode's result would have. It allocates nothing, so memory can be reserved first.
func Measure(encoded []byte) (Size, error) {
	if err := verifyHeader(encoded); err != nil {
		return Size{}, err
	}
	reader := wire.NewReader(encoded[headerBytes:])
	rowCount, vectorCount := readRowCount(reader), reader.ReadCount()
	if err := checkDimensions(rowCount, vectorCount); err != nil {
		return Size{}, err
	}
	size := Size{RowCount: rowCount, MemoryBytes: vectorCount * rowCount * numberBytes}
	for range vectorCount {
		_, columnType, nullCount := reader.ReadUint(), reader.ReadUint(), reader.ReadUint()
		skipIntegers(reader, int(min(nullCount, uint64(rowCount))))
		if skipIntegers(reader, rowCount); columnType == uint64(value.Text) {
			textBytes, err := s2.DecodedLen(reader.ReadBytes())
			if size.MemoryBytes += textBytes; err != nil {
				reader.Fail()
			}
		}
	}
	readLayout(reader, encoded[len(magic)])
	if err := reader.Finish(); err != nil {
		return Size{}, errcode.New(errcode.InvalidInput, "encoded batch: %w", err)
	}
	return size, nil
}

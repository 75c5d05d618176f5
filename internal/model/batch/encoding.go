package batch

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/klauspost/compress/s2"

	"github.com/shardstat/shardstat/internal/base/crc32c"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

// The encoded form, in which counts are varints and integer lists are frames (see putIntegers):
//
//	batch:  "SSB" | version (1 byte) | CRC-32C of the rest (4) | row count | vector count | vector... | layout
//	layout: row order | key column | cluster column, in version 2, which only a batch with a Layout has
//	        and then its 16 projection columns, in version 3, which only a batch with any of those has
//	vector: column ID | type | NULL count | NULL rows | numbers or text
//	text:   length of each row | size of the S2 block | S2 block of the concatenated rows
const (
	magic              = "SSB"
	formatVersion      = 1
	layoutVersion      = 2
	projectionsVersion = 3
	checksumOffset     = len(magic) + 1
	headerBytes        = checksumOffset + crc32c.Size
)

// Encode returns the stored and wire form of b.
func Encode(b *Batch) []byte {
	writer := wire.Writer{Buffer: make([]byte, headerBytes, headerBytes+b.GetMemoryBytes()/2)}
	writer.PutCount(b.RowCount)
	writer.PutCount(len(b.Vectors))
	for index := range b.Vectors {
		putVector(&writer, &b.Vectors[index])
	}
	version := byte(formatVersion)
	if b.Layout != (schema.Layout{}) {
		version = layoutVersion
		writer.PutUint(uint64(b.Layout.Order))
		writer.PutUint(uint64(b.Layout.KeyColumn))
		writer.PutUint(uint64(b.Layout.ClusterColumn))
	}
	if b.Layout.Projections != (schema.ProjectionColumns{}) {
		version = projectionsVersion
		for _, id := range b.Layout.Projections.ListReferences() {
			writer.PutUint(uint64(*id))
		}
	}
	encoded := writer.Buffer
	copy(encoded, magic)
	encoded[len(magic)] = version
	binary.LittleEndian.PutUint32(encoded[checksumOffset:], crc32c.Compute(encoded[headerBytes:]))
	return encoded
}

func putVector(writer *wire.Writer, vector *Vector) {
	writer.PutUint(uint64(vector.Column))
	writer.PutUint(uint64(vector.Type))
	writer.PutCount(len(vector.NullRows))
	nullRows := make([]int64, len(vector.NullRows))
	for index, row := range vector.NullRows {
		nullRows[index] = int64(row)
	}
	putIntegers(writer, nullRows)
	if vector.Type != value.Text {
		putIntegers(writer, vector.Numbers)
		return
	}
	lengths := make([]int64, len(vector.TextEnds))
	for row := range lengths {
		lengths[row] = int64(len(vector.GetText(row)))
	}
	putIntegers(writer, lengths)
	writer.PutBytes(s2.Encode(nil, vector.TextBytes)) //nolint:staticcheck // S2 is part of the stored format.
}

func readRowCount(reader *wire.Reader) int { return int(min(reader.ReadUint(), math.MaxInt32)) }

func readLayout(reader *wire.Reader, version byte) (layout schema.Layout) {
	if version >= layoutVersion {
		layout.Order, layout.KeyColumn, layout.ClusterColumn = schema.RowOrder(reader.ReadUint()), schema.ColumnID(reader.ReadUint()), schema.ColumnID(reader.ReadUint())
	}
	if version >= projectionsVersion {
		for _, id := range layout.Projections.ListReferences() {
			*id = schema.ColumnID(reader.ReadUint())
		}
	}
	return layout
}

func verifyHeader(encoded []byte) error {
	switch {
	case len(encoded) < headerBytes || !bytes.HasPrefix(encoded, []byte(magic)):
		return errcode.New(errcode.InvalidInput, "encoded batch does not start with %q and a checksum", magic)
	case encoded[len(magic)] < formatVersion || encoded[len(magic)] > projectionsVersion:
		return errcode.New(errcode.InvalidInput, "batch format version %d is not supported, expected %d to %d",
			encoded[len(magic)], formatVersion, projectionsVersion)
	case binary.LittleEndian.Uint32(encoded[checksumOffset:]) != crc32c.Compute(encoded[headerBytes:]):
		return errcode.New(errcode.InvalidInput, "encoded batch of %d bytes fails its checksum", len(encoded))
	}
	return nil
}

// Decode is the inverse of Encode. It accepts untrusted input: the result
// satisfies the invariants of Batch and the size limits, which are checked before
// memory is allocated. The result does not refer to encoded.
func Decode(encoded []byte) (*Batch, error) {
	return DecodeWithBudget(encoded, func(int64) error { return nil })
}

// DecodeWithBudget is Decode that calls reserve before each allocation, and stops at its error.
func DecodeWithBudget(encoded []byte, reserve func(byteCount int64) error) (*Batch, error) {
	if err := verifyHeader(encoded); err != nil {
		return nil, err
	}
	reader := wire.NewReader(encoded[headerBytes:])
	rowCount, vectorCount := readRowCount(reader), reader.ReadCount()
	if err := checkDimensions(rowCount, vectorCount); err != nil {
		return nil, err
	}
	decoded := &Batch{RowCount: rowCount, Vectors: make([]Vector, vectorCount)}
	decoder := decoder{Reader: reader, rowCount: rowCount, reserve: reserve}
	for index := range decoded.Vectors {
		if err := decoder.readVector(&decoded.Vectors[index]); err != nil {
			return nil, err
		}
	}
	decoded.Layout = readLayout(reader, encoded[len(magic)])
	if err := reader.Finish(); err != nil {
		return nil, errcode.New(errcode.InvalidInput, "encoded batch: %w", err)
	}
	if err := decoded.checkInvariants(); err != nil {
		return nil, err
	}
	return decoded, nil
}

type decoder struct {
	*wire.Reader
	rowCount int
	// memoryBytes is the size of the vectors read so far, as GetMemoryBytes counts it.
	memoryBytes int
	reserve     func(byteCount int64) error
}

func (d *decoder) reserveMemory(size int) error {
	d.memoryBytes += size
	if err := checkMemory(d.memoryBytes); err != nil {
		return err
	}
	return d.reserve(int64(size))
}

func (d *decoder) readVector(vector *Vector) error {
	column, columnType, nullCount := d.ReadUint(), d.ReadUint(), d.ReadUint()
	if column > math.MaxUint16 || columnType > math.MaxUint8 || nullCount > uint64(d.rowCount) {
		return errcode.New(errcode.InvalidInput, "vector has column ID %d, type %d and %d NULLs in %d rows",
			column, columnType, nullCount, d.rowCount)
	}
	vector.Column, vector.Type = schema.ColumnID(column), value.Type(columnType)
	if err := d.reserveMemory(d.rowCount * numberBytes); err != nil {
		return err
	}
	for _, row := range readIntegers(d.Reader, int(nullCount)) {
		vector.NullRows = append(vector.NullRows, uint32(min(uint64(row), math.MaxUint32)))
	}
	integers := readIntegers(d.Reader, d.rowCount)
	if vector.Type != value.Text {
		vector.Numbers = integers
		return nil
	}
	return d.readText(vector, integers)
}

func (d *decoder) readText(vector *Vector, lengths []int64) error {
	vector.TextEnds = make([]uint32, len(lengths))
	totalBytes := 0
	for row, length := range lengths {
		if uint64(length) > MaxTextBytes {
			return newLongTextError(vector.Column, row, uint64(length))
		}
		totalBytes += int(length)
		vector.TextEnds[row] = uint32(totalBytes)
	}
	if err := d.reserveMemory(totalBytes); err != nil {
		return err
	}
	compressed := d.ReadBytes()
	if size, err := s2.DecodedLen(compressed); err != nil || size != totalBytes {
		return errcode.New(errcode.InvalidInput, "text of column ID %d does not have the %d bytes that its rows need",
			vector.Column, totalBytes)
	}
	var err error
	if vector.TextBytes, err = s2.Decode(nil, compressed); err != nil {
		return errcode.New(errcode.InvalidInput, "text of column ID %d: %w", vector.Column, err)
	}
	return nil
}

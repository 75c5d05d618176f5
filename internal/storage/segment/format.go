package segment

import (
	"fmt"
	"slices"
	"unsafe"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
)

// Version is the format version that this package reads and writes.
const Version = 2

// sectionKind tells the sections of one column apart. A reader ignores the kinds
// that it does not know, so a new optional index needs no new Version.
type sectionKind uint16

// The numbers are part of the format.
const (
	// These belong to column 0, that is, to the whole segment.
	metadataSection          sectionKind = 1
	batchIndexesSection      sectionKind = 2
	batchDifferencesSection  sectionKind = 3
	usualBatchesSection      sectionKind = 4
	runsBelowSection         sectionKind = 7
	runStartsSection         sectionKind = 8
	runLengthsSection        sectionKind = 10
	projectionColumnsSection sectionKind = 12
	clusterStartsSection     sectionKind = 9

	codesSection          sectionKind = 16
	duplicatesSection     sectionKind = 17
	numbersSection        sectionKind = 18
	textChunksSection     sectionKind = 19
	textTablesSection     sectionKind = 20
	textPagesSection      sectionKind = 21
	frequentValuesSection sectionKind = 22
	hashIndexSection      sectionKind = 23
	blockSumLowsSection   sectionKind = 24
	blockSumHighsSection  sectionKind = 25
	frequentRunsSection   sectionKind = 26
)

// A tag is
//
//	| column: 16 bits | kind: 16 bits | variant: 30 bits | compressed: 1 bit | page bounds: 1 bit |
//
// The variant tells sections of one kind apart, for example by a second column.
const (
	pageBoundsFlag pagefile.Tag = 1
	compressedFlag pagefile.Tag = 2
)

func newTag(column schema.ColumnID, kind sectionKind) pagefile.Tag {
	return newVariantTag(column, kind, 0)
}

func newVariantTag(column schema.ColumnID, kind sectionKind, variant uint32) pagefile.Tag {
	return pagefile.Tag(column)<<48 | pagefile.Tag(kind)<<32 | pagefile.Tag(variant)<<2
}

// The metadata section is a header, a columnHeader per column and the batch starts. Like
// all pages, it is stored in its memory layout, so the format needs a little-endian processor.
type header struct {
	version, columnCount uint32
	// Rows below runRowCount are in key order. They are the rows of the keys with at least minRunKeyCount rows.
	runRowCount, runCount, minRunKeyCount uint32
	timeColumn, keyColumn, clusterColumn  schema.ColumnID
	// These and the projectionColumnsSection are the table's declared layout, which a later merge inherits.
	declaredOrder                schema.RowOrder
	declaredKey, declaredCluster schema.ColumnID
}

type columnHeader struct {
	id        schema.ColumnID
	valueType value.Type
	// decimalPlaces and step describe how numbers are stored. See numberScale.
	decimalPlaces int8
	// hashGroupBits is the number of low bits of a code that the hash index leaves out.
	hashGroupBits uint8
	// extraFingerprintBits lengthens the entries of the hash index.
	extraFingerprintBits uint8
	_                    [2]byte

	distinctCount, nullCount uint32
	// maxCount is the largest number of rows with one value, and maxInfrequentCount that outside the frequent values.
	maxCount, maxInfrequentCount uint32
	minNumber, maxNumber, step   int64
	// textBytes is the total length of the distinct texts.
	textBytes int64
	sumHigh   int64
	sumLow    uint64
}

func (m *metadata) encode() []byte {
	m.header.version, m.header.columnCount = Version, uint32(len(m.columnHeaders))
	return slices.Concat(viewBytes([]header{m.header}), viewBytes(m.columnHeaders), viewBytes(m.batchStarts))
}

func (m *metadata) decode(data []byte) error {
	const headerSize, columnHeaderSize = int(unsafe.Sizeof(header{})), int(unsafe.Sizeof(columnHeader{}))
	if len(data) < headerSize {
		return fmt.Errorf("%w: the metadata has %d bytes", pagefile.ErrCorrupt, len(data))
	}
	if m.header = viewAs[header](data)[0]; m.header.version != Version {
		return fmt.Errorf("segment format version %d is not supported, expected version %d", m.header.version, Version)
	}
	end := headerSize + columnHeaderSize*int(m.header.columnCount)
	if len(data) < end+4 {
		return fmt.Errorf("%w: the metadata of %d columns has %d bytes", pagefile.ErrCorrupt, m.header.columnCount, len(data))
	}
	m.columnHeaders, m.batchStarts = viewAs[columnHeader](data[headerSize:end]), viewAs[uint32](data[end:])
	return nil
}

// viewBytes returns the memory of elements, which contain no pointers.
func viewBytes[T any](elements []T) []byte {
	var element T
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(elements))), len(elements)*int(unsafe.Sizeof(element)))
}

// viewAs is the inverse of viewBytes. data must be aligned for T.
func viewAs[T any](data []byte) []T {
	var element T
	if count := len(data) / int(unsafe.Sizeof(element)); count > 0 {
		return unsafe.Slice((*T)(unsafe.Pointer(unsafe.SliceData(data))), count)
	}
	return nil
}

package segment

import (
	"encoding/binary"
	"sort"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
)

// Column is a dictionary-encoded column. The code of a value is its index among the
// column's distinct non-NULL values in ascending order, so codes compare as their values do.
type Column struct {
	// DistinctCount is the number of distinct non-NULL values. Each of them is in at least one row.
	DistinctCount int
	// NullCount is the number of NULL rows.
	NullCount int
	// Codes holds each row's code, or GetNullCode().
	Codes Array
	// Sum is the sum of a bigint column.
	Sum value.Int128

	segment *Segment
	header  *columnHeader
	// duplicatesBelow holds, for each code and for DistinctCount, the number of rows
	// with a smaller code, minus the code. It is absent if all values differ.
	duplicatesBelow Array
	// The high words are absent if every sum fits in the low word.
	blockSumLows, blockSumHighs Vector[int64]

	numbers section
	scale   numberScale
	caches  *columnCaches
	texts   textDictionary
	// external is nil unless it replaces texts.
	external *externalTexts
	hashes   section
	// isHotCopy marks the result of openHotTexts.
	isHotCopy bool
}

// columnCaches is what all views of a column share.
type columnCaches struct {
	// numbers caches Column.LoadNumbers.
	numbers  pagecache.Slot[[]int64]
	minutes  pagecache.Slot[MinuteIndex]
	hashCopy hashCopyCache
	// lookupResults belongs to ColumnLookup.
	lookupResults pagecache.Slot[*resultBlockSlots]
}

func (s *Segment) openColumn(stored *columnHeader, caches *columnCaches) *Column {
	c := &Column{
		DistinctCount: int(stored.distinctCount), NullCount: int(stored.nullCount), Sum: value.Int128{High: stored.sumHigh, Low: stored.sumLow},
		segment: s, header: stored, caches: caches,
	}
	c.Codes = s.openArray(newTag(stored.id, codesSection), s.CountRows())
	c.duplicatesBelow = s.openArray(newTag(stored.id, duplicatesSection), c.DistinctCount+1)
	if c.IsText() {
		c.texts = textDictionary{c.openSection(textChunksSection), c.openSection(textTablesSection), c.openSection(textPagesSection)}
		c.hashes, c.external = c.openSection(hashesSection), c.openExternalTexts()
		return c
	}
	c.numbers, c.scale = s.openCompressible(newTag(stored.id, numbersSection)), stored.getScale()
	c.blockSumLows.section, c.blockSumHighs.section = c.openSection(blockSumLowsSection), c.openSection(blockSumHighsSection)
	return c
}

func (c *Column) openSection(kind sectionKind) section {
	return c.segment.openSection(newTag(c.header.id, kind))
}

// GetID returns the column's ID.
func (c *Column) GetID() schema.ColumnID { return c.header.id }

// GetType returns the column's storage type, or 0 if the segment does not store the column.
func (c *Column) GetType() value.Type { return c.header.valueType }

// IsText reports whether the column stores text.
func (c *Column) IsText() bool { return c.header.valueType == value.Text }

// GetMeanKeyBytes returns the mean length of the value.Key of the distinct values, rounded up.
func (c *Column) GetMeanKeyBytes() int {
	const intKeyBytes = 8
	if !c.IsText() {
		return intKeyBytes
	}
	return (int(c.header.textBytes) + c.DistinctCount - 1) / max(c.DistinctCount, 1)
}

// GetNullCode returns the code of NULL, which is above all other codes.
func (c *Column) GetNullCode() uint32 { return uint32(c.DistinctCount) }

// GetNullRange returns the range that holds only the code of NULL.
func (c *Column) GetNullRange() bitpack.Range {
	return bitpack.Range{Min: c.GetNullCode(), Max: c.GetNullCode()}
}

// AppendKey appends the value.Key of a non-NULL code to buffer, whose spare capacity it may overwrite.
func (c *Column) AppendKey(buffer []byte, code uint32) []byte {
	if c.IsText() {
		return c.appendText(buffer, int(code))
	}
	return value.AppendIntKey(buffer, c.GetNumber(code))
}

// GetKey returns the value of a non-NULL code.
func (c *Column) GetKey(code uint32) value.Key {
	var buffer [256]byte
	return value.Key(c.AppendKey(buffer[:0], code))
}

// FindCode returns the number of distinct values below key, which is the code of key if it is found.
func (c *Column) FindCode(key value.Key) (code int, found bool) {
	switch {
	case c.DistinctCount == 0:
		return 0, false
	case c.IsText():
		return c.findText(string(key))
	}
	return c.findNumber(key.Int())
}

// CountRowsBelow returns the number of rows with a smaller code. code is in [0, DistinctCount].
func (c *Column) CountRowsBelow(code int) int {
	switch code {
	case 0:
		return 0
	case c.DistinctCount:
		return c.Codes.valueCount - c.NullCount
	}
	return code + int(c.duplicatesBelow.Get(code))
}

// CountRows returns the number of rows with a non-NULL code.
func (c *Column) CountRows(code uint32) int {
	below, through := c.duplicatesBelow.getPair(int(code))
	return 1 + int(through-below)
}

// AppendRowCounts appends CountRows of each of the ascending non-NULL codes. Their reads and their cache misses overlap. counts may be codes[:0].
func (c *Column) AppendRowCounts(counts, codes []uint32) []uint32 {
	c.PrefetchCounts(codes)
	duplicates := make([]uint32, 0, 2*len(codes))
	for _, code := range codes {
		duplicates = append(duplicates, code, code+1)
	}
	c.duplicatesBelow.Gather(duplicates)
	for index := range codes {
		counts = append(counts, 1+duplicates[2*index+1]-duplicates[2*index])
	}
	return counts
}

// PrefetchCounts reads in parallel what CountRows needs for the ascending codes.
func (c *Column) PrefetchCounts(codes []uint32) { c.duplicatesBelow.prefetchValues(codes) }

// GetMaxCount returns the largest result of CountRows, and reads no page.
func (c *Column) GetMaxCount() int { return int(c.header.maxCount) }

// BoundCounts returns an upper bound on CountRows of the codes of one block of codes.
func (c *Column) BoundCounts(block int) int {
	return 1 + int(c.getDuplicatesAfter(block)-c.duplicatesBelow.GetBlock(block).Min)
}

// getDuplicatesAfter returns the element of duplicatesBelow that follows the last non-NULL code of a block.
func (c *Column) getDuplicatesAfter(block int) uint32 {
	if (block+1)*bitpack.BlockSize > c.DistinctCount {
		return c.duplicatesBelow.GetBlock(block).Max
	}
	return c.duplicatesBelow.GetBlock(block + 1).Min
}

// ReadCounts returns, in buffer, CountRows of each non-NULL code from block*bitpack.BlockSize on.
func (c *Column) ReadCounts(block int, buffer *[bitpack.BlockSize]uint32) []uint32 {
	c.duplicatesBelow.Unpack(block, buffer[:])
	counts := buffer[:min(c.DistinctCount-block*bitpack.BlockSize, bitpack.BlockSize)]
	last, data := len(counts)-1, (*[4 * bitpack.BlockSize]byte)(viewBytes(buffer[:]))
	// The array ascends, so two differences fit one subtraction without a borrow.
	const ones, pairBytes = 1<<32 | 1, 8
	lastCount, beforeLastCount := 1+c.getDuplicatesAfter(block)-counts[last], 1+counts[last]-counts[max(last-1, 0)]
	for offset := 0; offset < len(data)-pairBytes; offset += pairBytes {
		binary.LittleEndian.PutUint64(data[offset:], ones+binary.LittleEndian.Uint64(data[offset+4:])-binary.LittleEndian.Uint64(data[offset:]))
	}
	counts[max(last-1, 0)] = beforeLastCount
	counts[last] = lastCount
	return counts
}

// FindCodeAtRank returns the code of the value at a 0-based rank among the non-NULL rows.
func (c *Column) FindCodeAtRank(rank int) int {
	// The array ascends, so the minimum of a page or a block is its first value.
	array := &c.duplicatesBelow
	if array.pages.isAbsent() {
		return rank
	}
	pageIndex := sort.Search(array.CountPages()-1, func(index int) bool {
		return (index+1)*PageValues+int(array.GetPageBounds(index+1).Min) > rank
	})
	page, first := array.ReadPage(pageIndex), pageIndex*PageValues
	block := sort.Search(len(page.Blocks), func(block int) bool { return first+block*bitpack.BlockSize+int(page.Blocks[block].Min) > rank }) - 1
	start := block * bitpack.BlockSize
	return first + start + sort.Search(min(bitpack.BlockSize, c.DistinctCount-first-start), func(offset int) bool {
		return first+start+offset+int(page.Get(start+offset)) > rank
	}) - 1
}

// GetBlockSum returns the sum of one block of rows of a bigint column.
func (c *Column) GetBlockSum(block int) value.Int128 {
	switch {
	case c.DistinctCount == 0:
		return value.Int128{}
	case c.blockSumHighs.isAbsent():
		return value.NewInt128(c.blockSumLows.Get(block))
	}
	return value.Int128{High: c.blockSumHighs.Get(block), Low: uint64(c.blockSumLows.Get(block))}
}

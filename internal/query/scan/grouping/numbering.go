// Package grouping assigns a small integer to each group of the selected rows of one segment, so that an operator can keep its state
// per group in arrays.
//
// Two rows have the same group number exactly if their keys are equal, where NULL equals NULL and a time is replaced by its bucket. A
// number is below Numbering.GroupLimit unless Numbering.HasOverflowed is set, and has a meaning only within its Numbering. A KeyReader
// translates it back into the values of the keys.
package grouping

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// Arrays indexed by group number have between these many elements, by the number
// of selected rows, before a hash table is the cheaper way to number groups.
const (
	minDenseGroups   = 1 << 12
	maxDenseGroups   = 1 << 17
	maxDenseElements = 8 * maxDenseGroups
	// Clearing and listing denseGroupsPerRow elements costs about as much as hashing one row, and decoding its key out of order.
	denseGroupsPerRow = 12
)

// Numbering numbers the groups of one selection. Each key maps a row to a digit: its
// dictionary code, or the index of its time bucket. A group number is the mixed-radix
// number of these digits, except that a key which would make it too large
// renumbers the combinations that occur, through a hash table.
type Numbering struct {
	Keys []Key
	// GroupLimit is greater than every group number, unless HasOverflowed is set. That means that the hash table of a key has more than
	// maxGroupCount entries, and the caller must then discard the numbers.
	GroupLimit    int
	maxGroupCount int
	HasOverflowed bool
}

// Key maps the rows of a segment to the digits of one GROUP BY key. The digits are below Radix, and the last one is NULL.
type Key struct {
	Column  *segment.Column
	Buckets *BucketIndex // Nil for a plain column.
	Radix   uint32
	// If IsSparse is set, the mixed-radix number would be too large. PairTable then numbers the pairs that occur, each of which consists
	// of the number that the earlier keys form and of this key's digit. Otherwise the table is empty.
	IsSparse bool
	PairTable
}

// EstimateExtraPairBytes returns the memory per group of the pair tables of keyCount keys, beyond that of the usual first ones.
func EstimateExtraPairBytes(keyCount int) int {
	const usualKeyCount, pairBytes = 3, 32
	return max(0, keyCount-usualKeyCount) * pairBytes
}

// NewNumbering returns the numbering of the groups of rows by groupBy. maxGroupCount limits the size of its hash tables.
func NewNumbering(rows *rowfilter.Selection, groupBy []plan.GroupKey, maxGroupCount int) (*Numbering, error) {
	return NewNumberingForArrays(rows, groupBy, maxGroupCount, 1)
}

// NewNumberingForArrays is NewNumbering for a caller with arrayCount arrays that are indexed by group number.
// Those are only longer than the selection if they have at most maxDenseElements together.
func NewNumberingForArrays(rows *rowfilter.Selection, groupBy []plan.GroupKey, maxGroupCount, arrayCount int) (*Numbering, error) {
	g := &Numbering{GroupLimit: 1, maxGroupCount: maxGroupCount}
	denseLimit := max(min(max(denseGroupsPerRow*rows.RowCount, minDenseGroups), maxDenseGroups, maxDenseElements/max(arrayCount, 1)), min(rows.RowCount, maxGroupCount))
	for _, definition := range groupBy {
		column := rows.Segment.GetColumn(definition.Column.ID)
		key := Key{Column: column, Radix: column.GetNullCode() + 1}
		if definition.Bucket != nil {
			bucketer, err := calendar.NewBucketer(*definition.Bucket)
			if err != nil {
				return nil, err
			}
			key.Buckets = newBucketIndex(rows, column, bucketer)
			key.Radix = uint32(len(key.Buckets.EndCodes))
		}
		if g.GroupLimit *= int(key.Radix); g.GroupLimit > denseLimit {
			key.IsSparse, g.GroupLimit = true, min(rows.RowCount, maxGroupCount)
		}
		g.Keys = append(g.Keys, key)
	}
	return g, nil
}

// NumberRows returns the group of each row. If the block's bounds show that they
// are all in one group, it returns only that, and true.
func (g *Numbering) NumberRows(rows *BlockRows, buffer *rowfilter.CodeBuffer) (groups []uint32, isUniform bool) {
	buffer[0] = 0
	groups, isUniform = buffer[:1], true
	for index := range g.Keys {
		key := &g.Keys[index]
		bounds := key.Column.Codes.GetBlock(rows.Block)
		if digit := key.findDigit(bounds.Min); isUniform && digit == key.findDigit(bounds.Max) {
			digits := []uint32{digit}
			key.Buckets.unifyDigits(digits)
			key.appendDigits(groups, digits)
		} else {
			digits := rows.ReadCodes(key.Column)
			if key.Buckets != nil {
				key.Buckets.ConvertToDigits(digits)
				key.Buckets.unifyDigits(digits)
			}
			if isUniform {
				groups, isUniform = buffer[:len(digits)], false
				key.appendFirstDigits(groups, digits)
			} else {
				key.appendDigits(groups, digits)
			}
		}
		g.HasOverflowed = g.HasOverflowed || len(key.Pairs) > g.maxGroupCount
	}
	return groups, isUniform
}

// NumberEachRow returns the group of each row, in rows.groups.
func (g *Numbering) NumberEachRow(rows *BlockRows) []uint32 {
	groups, isUniform := g.NumberRows(rows, &rows.Groups)
	if isUniform {
		groups = rows.Groups[:rows.Mask.Count()]
		FillGroups(groups, groups[0])
	}
	return groups
}

// FillGroups sets every element of groups to group.
func FillGroups(groups []uint32, group uint32) {
	for filled := copy(groups, []uint32{group}); filled < len(groups); {
		filled += copy(groups[filled:], groups[:filled])
	}
}

func (k *Key) findDigit(code uint32) uint32 {
	if k.Buckets != nil {
		return k.Buckets.findDigit(code)
	}
	return code
}

// appendFirstDigits is appendDigits for rows that have all been in groups[0] so far.
func (k *Key) appendFirstDigits(groups, digits []uint32) {
	switch first := groups[0] * k.Radix; {
	case k.IsSparse:
		FillGroups(groups, groups[0])
		k.appendDigits(groups, digits)
	case first == 0:
		copy(groups, digits)
	default:
		for index, digit := range digits[:len(groups)] {
			groups[index] = first + digit
		}
	}
}

// appendDigits extends each of groups by the corresponding digit.
func (k *Key) appendDigits(groups, digits []uint32) {
	digits = digits[:len(groups)]
	if !k.IsSparse {
		base := k.Radix
		for index, digit := range digits {
			groups[index] = groups[index]*base + digit
		}
		return
	}
	k.NumberPairs(groups, digits)
}

// ReadRowCounts sets counts[digit] from the indexes of a segment of rowCount rows.
func (k *Key) ReadRowCounts(rowCount int, counts []uint32) {
	nullDigit, rowsBelow := k.Radix-1, 0
	var blockCounts [bitpack.BlockSize]uint32
	for digit := range nullDigit {
		if k.Buckets != nil {
			counts[digit] = uint32(k.Column.CountRowsBelow(int(k.Buckets.EndCodes[digit])) - rowsBelow)
		} else if digit%bitpack.BlockSize == 0 {
			copy(counts[digit:], k.Column.ReadCounts(int(digit/bitpack.BlockSize), &blockCounts))
		}
		rowsBelow += int(counts[digit])
	}
	counts[nullDigit] = uint32(rowCount - rowsBelow)
	k.Buckets.unifyCounts(counts)
}

// SplitGroup returns the number that the earlier keys form, and this key's digit.
func (k *Key) SplitGroup(group uint32) (earlier, digit uint32) {
	if k.IsSparse {
		return uint32(k.Pairs[group] >> 32), uint32(k.Pairs[group])
	}
	return group / k.Radix, group % k.Radix
}

// ListGroups returns a pooled buffer with each group that has rows.
func (g *Numbering) ListGroups(rowCounts []uint32) []uint32 {
	// This loop has no branch, because which groups have rows is unpredictable.
	groups, count := bufferpool.Get[uint32](len(rowCounts))[:len(rowCounts)], 0
	for group, rowCount := range rowCounts {
		groups[count] = uint32(group)
		count += int((uint64(rowCount) + 1<<32 - 1) >> 32)
	}
	return groups[:count]
}

// BlockRows is the selected rows of one block, with scratch space to decode them.
type BlockRows struct {
	SegmentRowCount int
	Block           int
	Mask            *bitpack.Mask

	Codes, Groups rowfilter.CodeBuffer
}

// ReadCodes returns the code in column of each selected row. The result is valid until the next call.
func (b *BlockRows) ReadCodes(column *segment.Column) []uint32 {
	return b.Codes.ReadCodes(column, b.Block, b.Mask)
}

// ListRowCounts returns the number of rows with each digit in a whole segment, which has rowCount rows.
func (k *Key) ListRowCounts(rowCount int) []uint32 {
	counts := make([]uint32, k.Radix)
	k.ReadRowCounts(rowCount, counts)
	return counts
}

// FindLargestCount returns the most rows that have one digit. That is not the digit of NULL, unless there is no other.
func (k *Key) FindLargestCount(rowCount int) int {
	switch {
	case k.Radix == 1:
		return rowCount
	case k.Buckets == nil:
		return k.Column.GetMaxCount()
	}
	return int(slices.Max(k.ListRowCounts(rowCount)[:k.Radix-1]))
}

// FindCodes returns the codes of a digit that is not NULL.
func (k *Key) FindCodes(digit int) rowfilter.CodeInterval {
	switch {
	case k.Buckets == nil:
		return rowfilter.CodeInterval{Start: digit, End: digit + 1}
	case digit == 0:
		return rowfilter.CodeInterval{Start: 0, End: int(k.Buckets.EndCodes[0])}
	}
	return rowfilter.CodeInterval{Start: int(k.Buckets.EndCodes[digit-1]), End: int(k.Buckets.EndCodes[digit])}
}

// GetDigitCodes returns a range that has the digit's codes, and no other code of a selected row.
func (k *Key) GetDigitCodes(digit uint32) (codes bitpack.Range) {
	if k.Buckets == nil {
		return bitpack.Range{Min: digit, Max: digit}
	}
	if codes.Max = k.Buckets.EndCodes[digit] - 1; digit > 0 {
		codes.Min = k.Buckets.EndCodes[digit-1]
	}
	return codes
}

// WarmCache reads the pairs and the rowCounts of groups in a tight loop, in which their cache misses overlap.
func (g *Numbering) WarmCache(groups, rowCounts []uint32) {
	if last := &g.Keys[len(g.Keys)-1]; last.IsSparse {
		touchedBits := uint32(0)
		for _, group := range groups {
			touchedBits |= uint32(last.Pairs[group]) | rowCounts[group]
		}
		last.touchedBits = touchedBits
	}
}

// CountBytes returns the memory of the key's hash table and bucket index.
func (k *Key) CountBytes() int {
	byteCount := k.countBytes()
	if k.Buckets != nil {
		const hintBytes, bucketBytes = 8, 16
		byteCount += hintBytes*len(k.Buckets.hints) + bucketBytes*len(k.Buckets.EndCodes)
	}
	return byteCount
}

// CountSparseKeys returns the number of keys that have a pair table.
func (g *Numbering) CountSparseKeys() (keyCount int) {
	for index := range g.Keys {
		if g.Keys[index].IsSparse {
			keyCount++
		}
	}
	return keyCount
}

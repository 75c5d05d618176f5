package scan

import (
	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// Arrays indexed by group number have between these many elements, by the number
// of selected rows, before a hash table is the cheaper way to number groups.
const (
	minDenseGroups = 1 << 12
	maxDenseGroups = 1 << 17
	// Clearing and listing denseGroupsPerRow elements costs about as much as hashing one row, and decoding its key out of order.
	denseGroupsPerRow = 12
)

// grouping numbers the groups of one selection. Each key maps a row to a digit: its
// dictionary code, or the index of its time bucket. A group number is the mixed-radix
// number of these digits, except that a key which would make it too large
// renumbers the combinations that occur, through a hash table.
type grouping struct {
	keys []groupingKey
	// groupLimit is above every group number, unless hasOverflowed: a hash table then exceeds maxGroupCount.
	groupLimit    int
	maxGroupCount int
	hasOverflowed bool
}

type groupingKey struct {
	column  *segment.Column
	buckets *bucketIndex // Nil for a plain column.
	radix   uint32
	// A pair is the number formed by the earlier keys, above this key's digit.
	// The table numbers the pairs if isSparse, and is empty otherwise.
	isSparse bool
	pairTable
}

func newGrouping(rows *selection, groupBy []plan.GroupKey, maxGroupCount int) (*grouping, error) {
	g := &grouping{groupLimit: 1, maxGroupCount: maxGroupCount}
	denseLimit := max(min(max(denseGroupsPerRow*rows.rowCount, minDenseGroups), maxDenseGroups), min(rows.rowCount, maxGroupCount))
	for _, definition := range groupBy {
		column := rows.segment.GetColumn(definition.Column.ID)
		key := groupingKey{column: column, radix: column.GetNullCode() + 1}
		if definition.Bucket != nil {
			bucketer, err := calendar.NewBucketer(*definition.Bucket)
			if err != nil {
				return nil, err
			}
			key.buckets = newBucketIndex(rows, column, bucketer)
			key.radix = uint32(len(key.buckets.endCodes))
		}
		if g.groupLimit *= int(key.radix); g.groupLimit > denseLimit {
			key.isSparse, g.groupLimit = true, min(rows.rowCount, maxGroupCount)
		}
		g.keys = append(g.keys, key)
	}
	return g, nil
}

// numberRows returns the group of each row. If the block's bounds show that they
// are all in one group, it returns only that, and true.
func (g *grouping) numberRows(rows *blockRows, buffer *codeBuffer) (groups []uint32, isUniform bool) {
	buffer[0] = 0
	groups, isUniform = buffer[:1], true
	for index := range g.keys {
		key := &g.keys[index]
		bounds := key.column.Codes.GetBlock(rows.block)
		if digit := key.findDigit(bounds.Min); isUniform && digit == key.findDigit(bounds.Max) {
			digits := []uint32{digit}
			key.buckets.unifyDigits(digits)
			key.appendDigits(groups, digits)
		} else {
			digits := rows.readCodes(key.column)
			if key.buckets != nil {
				key.buckets.convertToDigits(digits)
				key.buckets.unifyDigits(digits)
			}
			if isUniform {
				groups, isUniform = buffer[:len(digits)], false
				key.appendFirstDigits(groups, digits)
			} else {
				key.appendDigits(groups, digits)
			}
		}
		g.hasOverflowed = g.hasOverflowed || len(key.pairs) > g.maxGroupCount
	}
	return groups, isUniform
}

// numberEachRow returns the group of each row, in rows.groups.
func (g *grouping) numberEachRow(rows *blockRows) []uint32 {
	groups, isUniform := g.numberRows(rows, &rows.groups)
	if isUniform {
		groups = rows.groups[:rows.mask.Count()]
		fillGroups(groups, groups[0])
	}
	return groups
}

func fillGroups(groups []uint32, group uint32) {
	for filled := copy(groups, []uint32{group}); filled < len(groups); {
		filled += copy(groups[filled:], groups[:filled])
	}
}

func (k *groupingKey) findDigit(code uint32) uint32 {
	if k.buckets != nil {
		return k.buckets.findDigit(code)
	}
	return code
}

// appendFirstDigits is appendDigits for rows that have all been in groups[0] so far.
func (k *groupingKey) appendFirstDigits(groups, digits []uint32) {
	switch first := groups[0] * k.radix; {
	case k.isSparse:
		fillGroups(groups, groups[0])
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
func (k *groupingKey) appendDigits(groups, digits []uint32) {
	digits = digits[:len(groups)]
	if !k.isSparse {
		base := k.radix
		for index, digit := range digits {
			groups[index] = groups[index]*base + digit
		}
		return
	}
	k.numberPairs(groups, digits)
}

// readRowCounts sets counts[digit] from the indexes of a segment of rowCount rows.
func (k *groupingKey) readRowCounts(rowCount int, counts []uint32) {
	nullDigit, rowsBelow := k.radix-1, 0
	var blockCounts [bitpack.BlockSize]uint32
	for digit := range nullDigit {
		if k.buckets != nil {
			counts[digit] = uint32(k.column.CountRowsBelow(int(k.buckets.endCodes[digit])) - rowsBelow)
		} else if digit%bitpack.BlockSize == 0 {
			copy(counts[digit:], k.column.ReadCounts(int(digit/bitpack.BlockSize), &blockCounts))
		}
		rowsBelow += int(counts[digit])
	}
	counts[nullDigit] = uint32(rowCount - rowsBelow)
	k.buckets.unifyCounts(counts)
}

// splitGroup returns the number that the earlier keys form, and this key's digit.
func (k *groupingKey) splitGroup(group uint32) (earlier, digit uint32) {
	if k.isSparse {
		return uint32(k.pairs[group] >> 32), uint32(k.pairs[group])
	}
	return group / k.radix, group % k.radix
}

// listGroups returns a pooled buffer with each group that has rows.
func (g *grouping) listGroups(rowCounts []uint32) []uint32 {
	// This loop has no branch, because which groups have rows is unpredictable.
	groups, count := getBuffer[uint32](len(rowCounts))[:len(rowCounts)], 0
	for group, rowCount := range rowCounts {
		groups[count] = uint32(group)
		count += int((uint64(rowCount) + 1<<32 - 1) >> 32)
	}
	return groups[:count]
}

package segment

import (
	"math/bits"

	"github.com/shardstat/shardstat/internal/model/schema"
)

// levelsSection is an Array with the level of each code of the key column. Its variant is the ID of the summed column, or 0 for counts.
const levelsSection sectionKind = 73

// A level takes two bits for counts, which soon reach 1, and four bits for sums.
const maxCountLevel, maxSumLevel = 3, 15

// Levels continues a directory whose residual is r. A key has the level n in [1, MaxLevel] if r>>n < weight <= r>>(n-1), and
// otherwise the level 0. So levels lead to the heaviest keys of a pattern, even if all of those are too light for the directory.
type Levels struct {
	Array
	MaxLevel uint32
}

// PrefetchAllPages spares a pass over the levels one read after another. Their pages are many and small.
func (l *Levels) PrefetchAllPages() { l.pages.prefetchAllPages() }

// OpenLevels returns the level of each code by the positive sums of measure, or by counts if that is 0. It returns nil if the segment has none.
func (c *Column) OpenLevels(measure schema.ColumnID) *Levels {
	levels := c.segment.openArray(newVariantTag(c.header.id, levelsSection, uint32(measure)), c.DistinctCount)
	if levels.pages.isAbsent() {
		return nil
	}
	return &Levels{levels, getMaxLevel(measure)}
}

func getMaxLevel(measure schema.ColumnID) uint32 {
	if measure == 0 {
		return maxCountLevel
	}
	return maxSumLevel
}

func computeLevel(weight, residual uint64, maxLevel uint32) uint32 {
	level := uint32(bits.Len64(residual) - bits.Len64(weight))
	if weight <= residual>>(level&63) {
		level++
	}
	if weight > residual || weight == 0 || level > maxLevel {
		return 0
	}
	return level
}

// hasLevels requires that all keys have runs. The totals of light keys would otherwise take a scan of all rows.
func (b *builder) hasLevels(column *draftColumn) bool {
	return column.isKey && b.order == schema.KeyOrder && b.hasRankedSize() && b.hasSharedKeys(column)
}

// writeLevels takes the weight of each code of column, and the residual of its directory.
func writeLevels[T uint32 | uint64](b *builder, column *draftColumn, measure schema.ColumnID, weights []T, residual uint64) {
	if !b.hasLevels(column) || residual == 0 {
		return
	}
	levels, maxLevel := make([]uint32, len(weights)), getMaxLevel(measure)
	for code, weight := range weights {
		levels[code] = computeLevel(uint64(weight), residual, maxLevel)
	}
	writeArray(b.output, newVariantTag(column.id, levelsSection, uint32(measure)), levels)
}

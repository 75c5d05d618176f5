package segment

import "github.com/shardstat/shardstat/internal/base/bitpack"

// NumberCursor reads the dictionary of a number column at nearby codes, and looks each page up once. It must not outlive a round.
type NumberCursor struct {
	column    *Column
	page      bitpack.SortedArray
	pageIndex int
}

// NewNumberCursor returns a cursor of a number column.
func (c *Column) NewNumberCursor() NumberCursor { return NumberCursor{column: c, pageIndex: -1} }

// GetNumber is Column.GetNumber.
func (c *NumberCursor) GetNumber(code uint32) int64 {
	if pageIndex := int(code / numberPageSize); pageIndex != c.pageIndex {
		c.page, c.pageIndex = c.column.readNumberPage(pageIndex), pageIndex
	}
	return c.column.scale.decode(c.page.Get(int(code % numberPageSize)))
}

// FindFirstAbove returns the first code whose number exceeds limit, or that of NULL. The number of startCode must be at most limit.
// The cost is logarithmic in the distance from startCode.
func (c *NumberCursor) FindFirstAbove(startCode uint32, limit int64) uint32 {
	low, high := startCode, c.column.GetNullCode()
	if limit >= c.column.header.maxNumber {
		return high
	}
	for step := uint32(bitpack.SortedBlockSize); low+step < high; step *= 2 {
		if c.GetNumber(low+step) > limit {
			high = low + step
		} else {
			low += step
		}
	}
	for high-low > 1 {
		if middle := (low + high) / 2; c.GetNumber(middle) > limit {
			high = middle
		} else {
			low = middle
		}
	}
	return high
}

package projection

import (
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/intpack"
)

// prefixCondition has the tuples by column.
type prefixCondition struct{ columns [][]int64 }

// HasPrefix selects the cells whose first width columns, by which the projection is sorted, equal one of the tuples.
// tuples holds them back to back in ascending order.
func HasPrefix(width int, tuples []int64) Condition {
	columns := make([][]int64, width)
	for column := range columns {
		columns[column] = make([]int64, len(tuples)/width)
		for index := range columns[column] {
			columns[column][index] = tuples[index*width+column]
		}
	}
	return &prefixCondition{columns}
}

// findIndexRange returns the indexes of the elements within bounds among numbers[start:end], which ascend.
func findIndexRange(numbers []int64, start, end int, bounds Range) (rangeStart, rangeEnd int) {
	offset, _ := slices.BinarySearch(numbers[start:end], bounds.Min)
	if start += offset; bounds.Max == math.MaxInt64 {
		return start, end
	}
	if start == end || numbers[start] > bounds.Max {
		return start, start
	}
	length, _ := slices.BinarySearch(numbers[start:end], bounds.Max+1)
	return start, start + length
}

// scanCandidates yields the index of each distinct tuple that lies within bounds.
func (c *prefixCondition) scanCandidates(bounds []Range, yield func(index int) bool) {
	c.descend(bounds, 0, 0, len(c.columns[0]), yield)
}

// descend is scanCandidates for the tuples in [start, end), which agree in the columns before column. It returns false if yield has.
func (c *prefixCondition) descend(bounds []Range, column, start, end int, yield func(index int) bool) bool {
	if column == len(c.columns) {
		return yield(start)
	}
	numbers := c.columns[column]
	for start, end = findIndexRange(numbers, start, end, bounds[column]); start < end; {
		runEnd := end
		if numbers[start] != numbers[end-1] {
			_, runEnd = findIndexRange(numbers, start, end, Range{numbers[start], numbers[start]})
		}
		if !c.descend(bounds, column+1, start, runEnd, yield) {
			return false
		}
		start = runEnd
	}
	return true
}

func (c *prefixCondition) Classify(bounds []Range) (verdict Verdict) {
	c.scanCandidates(bounds, func(int) bool {
		verdict = SomeCells
		return false
	})
	return verdict
}

func (c *prefixCondition) Filter(page *Page, selection *intpack.Bitmap) {
	var matches intpack.Bitmap
	c.scanCandidates(page.bounds, func(index int) bool {
		start, end := 0, page.cellCount
		for column := 0; column < len(c.columns) && start < end; column++ {
			if bounds, number := page.bounds[column], c.columns[column][index]; bounds.Min != bounds.Max {
				start, end = findIndexRange(page.decodeRange(column, start, end)[:], start, end, Range{number, number})
			}
		}
		if start < end {
			bitpack.Set(matches[:]).AddRange(bitpack.Range{Min: uint32(start), Max: uint32(end - 1)})
		}
		return true
	})
	for index, word := range matches {
		selection[index] &= word
	}
}

package projection

import (
	"sort"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/intpack"
)

type prefixCondition struct {
	width  int
	tuples []int64
}

// HasPrefix selects the cells whose first width columns, by which the projection is sorted, equal one of the tuples.
// tuples holds them back to back in ascending order, and the condition refers to it.
func HasPrefix(width int, tuples []int64) Condition { return &prefixCondition{width, tuples} }

// scanCandidates yields the tuples that lie within bounds.
func (c *prefixCondition) scanCandidates(bounds []Range, yield func(tuple []int64) bool) {
	c.descend(bounds, 0, c.tuples, yield)
}

// descend is scanCandidates for tuples that agree in the columns before column. It returns false if yield has.
func (c *prefixCondition) descend(bounds []Range, column int, tuples []int64, yield func(tuple []int64) bool) bool {
	if column == c.width {
		return yield(tuples[:c.width])
	}
	skipWhile := func(tuples []int64, isSkipped func(number int64) bool) int {
		return c.width * sort.Search(len(tuples)/c.width, func(index int) bool { return !isSkipped(tuples[index*c.width+column]) })
	}
	tuples = tuples[skipWhile(tuples, func(number int64) bool { return number < bounds[column].Min }):]
	for len(tuples) > 0 && tuples[column] <= bounds[column].Max {
		end := skipWhile(tuples, func(number int64) bool { return number == tuples[column] })
		if !c.descend(bounds, column+1, tuples[:end], yield) {
			return false
		}
		tuples = tuples[end:]
	}
	return true
}

func (c *prefixCondition) Classify(bounds []Range) (verdict Verdict) {
	c.scanCandidates(bounds, func([]int64) bool {
		verdict = SomeCells
		return false
	})
	return verdict
}

func (c *prefixCondition) Filter(page *Page, selection *intpack.Bitmap) {
	var matches intpack.Bitmap
	c.scanCandidates(page.bounds, func(tuple []int64) bool {
		start, end := 0, page.cellCount
		for column := 0; column < c.width && start < end; column++ {
			if bounds := page.bounds[column]; bounds.Min != bounds.Max {
				values := page.decodeRange(column, start, end)[start:end]
				end = start + sort.Search(len(values), func(index int) bool { return values[index] > tuple[column] })
				start += sort.Search(len(values), func(index int) bool { return values[index] >= tuple[column] })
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

package projection

import (
	"math/bits"
	"sort"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/intpack"
)

// Verdict is what bounds tell about the cells that satisfy a condition.
type Verdict uint8

// SomeCells is always correct. The order lets And take the minimum, and Or the maximum.
const (
	NoCell Verdict = iota
	SomeCells
	AllCells
)

// Condition selects cells. It is immutable, and so safe for concurrent use. Wherever one is taken, nil selects all cells.
type Condition interface {
	// Classify judges a page or a chunk by the bounds of each of its columns.
	Classify(bounds []Range) Verdict
	// Filter clears the bits of the cells that fail. It is called only for a page whose verdict is SomeCells.
	Filter(page *Page, selection *intpack.Bitmap)
}

func classify(condition Condition, bounds []Range) Verdict {
	if condition == nil {
		return AllCells
	}
	return condition.Classify(bounds)
}

// applyCondition is Filter for a page with any verdict.
func applyCondition(condition Condition, page *Page, selection *intpack.Bitmap) {
	switch classify(condition, page.bounds) {
	case NoCell:
		*selection = intpack.Bitmap{}
	case SomeCells:
		condition.Filter(page, selection)
	case AllCells:
	}
}

type rangesCondition struct {
	column int
	ranges []Range
}

// InRanges selects the cells whose value in column is in one of ranges, which are ascending, disjoint and not empty. It refers to ranges.
func InRanges(column int, ranges ...Range) Condition { return &rangesCondition{column, ranges} }

// findOverlapping returns the ranges that overlap bounds.
func findOverlapping(ranges []Range, bounds Range) []Range {
	ranges = ranges[sort.Search(len(ranges), func(index int) bool { return ranges[index].Max >= bounds.Min }):]
	return ranges[:sort.Search(len(ranges), func(index int) bool { return ranges[index].Min > bounds.Max })]
}

func (c *rangesCondition) Classify(bounds []Range) Verdict {
	switch ranges := findOverlapping(c.ranges, bounds[c.column]); {
	case len(ranges) == 0:
		return NoCell
	case ranges[0].Min <= bounds[c.column].Min && ranges[0].Max >= bounds[c.column].Max:
		return AllCells
	}
	return SomeCells
}

func (c *rangesCondition) Filter(page *Page, selection *intpack.Bitmap) {
	// A vector pass per range costs as much as a search per cell at about this many ranges.
	const maxPassCount = 24
	values, ranges := page.decodeSelection(c.column, selection), findOverlapping(c.ranges, page.bounds[c.column])
	if len(ranges) > maxPassCount {
		searchRanges(values, ranges, selection)
		return
	}
	var union intpack.Bitmap
	for _, each := range ranges {
		matches := *selection
		intpack.MatchRange(values, page.cellCount, each.Min, each.Max, &matches)
		for index, word := range matches {
			union[index] |= word
		}
	}
	*selection = union
}

func searchRanges(values *intpack.Buffer, ranges []Range, selection *intpack.Bitmap) {
	// next is the first range that ends at or after the last value, or else the last range. Sorted values seldom move it.
	next := 0
	for wordIndex, word := range selection {
		for ; word != 0; word &= word - 1 {
			bit := bits.TrailingZeros64(word)
			number := values[64*wordIndex+bit]
			if number > ranges[next].Max || next > 0 && number <= ranges[next-1].Max {
				next = seekRange(ranges, next, number)
			}
			if number < ranges[next].Min || number > ranges[next].Max {
				selection[wordIndex] &^= 1 << bit
			}
		}
	}
}

// seekRange returns the first range that ends at or after number, or else the last. That is usually one of the few after previous.
func seekRange(ranges []Range, previous int, number int64) int {
	const maxStepCount = 8
	if number > ranges[previous].Max {
		for index := previous + 1; index < min(previous+maxStepCount, len(ranges)); index++ {
			if ranges[index].Max >= number {
				return index
			}
		}
	}
	return sort.Search(len(ranges)-1, func(index int) bool { return ranges[index].Max >= number })
}

type setCondition struct {
	column int
	set    bitpack.Set
}

// InSet selects the cells whose value in column is in set. Negative values, and those beyond its length, are not. It refers to set.
func InSet(column int, set bitpack.Set) Condition { return &setCondition{column, set} }

func (c *setCondition) Classify(bounds []Range) Verdict {
	// Examining more words of the set would cost more than filtering a page.
	const maxWordCount = 2048
	low, high := max(bounds[c.column].Min, 0), min(bounds[c.column].Max, int64(64*len(c.set)-1))
	if low > high {
		return NoCell
	}
	if high/64-low/64 > maxWordCount {
		return SomeCells
	}
	hasMember, hasOther := false, bounds[c.column] != Range{low, high}
	for start := low; start <= high && (!hasMember || !hasOther); start = start | 63 + 1 {
		mask := (uint64(1)<<min(high-start+1, 64) - 1) << (start % 64)
		members := c.set[start/64] & mask
		hasMember, hasOther = hasMember || members != 0, hasOther || members != mask
	}
	switch {
	case !hasMember:
		return NoCell
	case !hasOther:
		return AllCells
	}
	return SomeCells
}

func (c *setCondition) Filter(page *Page, selection *intpack.Bitmap) {
	intpack.MatchSet(page.decodeSelection(c.column, selection), page.cellCount, c.set, selection)
}

type conjunction []Condition

// And selects the cells that satisfy all operands. It evaluates them in order, until no cell remains.
func And(operands ...Condition) Condition { return conjunction(operands) }

func (c conjunction) Classify(bounds []Range) Verdict {
	verdict := AllCells
	for index := 0; index < len(c) && verdict != NoCell; index++ {
		verdict = min(verdict, classify(c[index], bounds))
	}
	return verdict
}

func (c conjunction) Filter(page *Page, selection *intpack.Bitmap) {
	for index := 0; index < len(c) && *selection != (intpack.Bitmap{}); index++ {
		applyCondition(c[index], page, selection)
	}
}

type disjunction []Condition

// Or selects the cells that satisfy any of operands.
func Or(operands ...Condition) Condition { return disjunction(operands) }

func (d disjunction) Classify(bounds []Range) Verdict {
	verdict := NoCell
	for index := 0; index < len(d) && verdict != AllCells; index++ {
		verdict = max(verdict, classify(d[index], bounds))
	}
	return verdict
}

func (d disjunction) Filter(page *Page, selection *intpack.Bitmap) {
	failing := page.copyBitmap(selection)
	defer page.releaseBitmap(failing)
	for index := 0; index < len(d) && *failing != (intpack.Bitmap{}); index++ {
		removeMatches(d[index], page, failing)
	}
	for index, word := range failing {
		selection[index] &^= word
	}
}

// removeMatches clears the bits of the cells that satisfy condition.
func removeMatches(condition Condition, page *Page, selection *intpack.Bitmap) {
	matches := page.copyBitmap(selection)
	defer page.releaseBitmap(matches)
	applyCondition(condition, page, matches)
	for index, word := range matches {
		selection[index] &^= word
	}
}

type negation struct{ operand Condition }

// Not selects the cells that operand does not select. NULL is an ordinary value here, so this is not the NOT of SQL.
func Not(operand Condition) Condition { return negation{operand} }

func (n negation) Classify(bounds []Range) Verdict { return AllCells - classify(n.operand, bounds) }

func (n negation) Filter(page *Page, selection *intpack.Bitmap) {
	removeMatches(n.operand, page, selection)
}

package projection

import (
	"math"

	"github.com/shardstat/shardstat/internal/base/intpack"
)

// entryFilter is a Condition that can exclude the entries of a directory with vector instructions. A condition on a
// later sort column leaves every chunk, and classifying each page of a day one at a time would take milliseconds.
type entryFilter interface {
	// filterEntries clears the bits of some of the entries whose verdict is NoCell.
	filterEntries(directory *Page, selection *intpack.Bitmap)
}

// entryCondition selects the entries of a directory that its operand may not exclude. Any entry may remain.
type entryCondition struct{ operand Condition }

func (c entryCondition) Classify([]Range) Verdict { return SomeCells }

func (c entryCondition) Filter(directory *Page, selection *intpack.Bitmap) {
	if filter, canFilter := c.operand.(entryFilter); canFilter {
		filter.filterEntries(directory, selection)
	}
}

// filterEntries compares only the ends of all ranges.
func (c *rangesCondition) filterEntries(directory *Page, selection *intpack.Bitmap) {
	if len(c.ranges) == 0 {
		*selection = intpack.Bitmap{}
		return
	}
	intpack.MatchRange(directory.decodeSelection(2*c.column, selection), directory.cellCount, math.MinInt64, c.ranges[len(c.ranges)-1].Max, selection)
	intpack.MatchRange(directory.decodeSelection(2*c.column+1, selection), directory.cellCount, c.ranges[0].Min, math.MaxInt64, selection)
}

func (c conjunction) filterEntries(directory *Page, selection *intpack.Bitmap) {
	for _, operand := range c {
		entryCondition{operand}.Filter(directory, selection)
	}
}

func (d disjunction) filterEntries(directory *Page, selection *intpack.Bitmap) {
	operands := make(disjunction, len(d))
	for index, operand := range d {
		operands[index] = entryCondition{operand}
	}
	operands.Filter(directory, selection)
}

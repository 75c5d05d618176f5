package rowfilter

import (
	"cmp"
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// Coverage states how many rows or codes of a set match, as far as bounds can tell.
type Coverage uint8

// The values are ordered, so a conjunction takes the minimum. matchesSome claims nothing, and is therefore always correct.
const (
	MatchesNone Coverage = iota
	matchesSome
	MatchesAll
)

// Matcher is a predicate compiled for one segment.
type Matcher interface {
	// ClassifyPage returns what bounds prove about the rows of a page. It reads no row.
	ClassifyPage(pageIndex int) Coverage
	// MatchBlocks clears the bits of the rows that do not match. masks[i] belongs to block firstBlock+i, and all are in one page.
	MatchBlocks(firstBlock int, masks []bitpack.Mask)
	// PrefetchPages reads what MatchBlocks is likely to need for the ascending pageIndexes, in parallel.
	PrefetchPages(pageIndexes []int)
}

// CostClass orders matchers by their time per row. Adjacent classes differ several times.
type CostClass uint8

const (
	indexCost CostClass = iota
	rangeCost
	lookupCost
	// PatternCost is the class of LIKE, which is worth evaluating on several cores.
	PatternCost
)

// Condition is a matcher with the bounds that the stored counts give on its number of matching rows.
type Condition struct {
	Matcher
	Cost             CostClass
	MinRows, MaxRows int
}

func compilePredicate(ctx context.Context, source *segment.Segment, predicate *plan.Predicate) Condition {
	if predicate.Operator != plan.And && predicate.Operator != plan.Or {
		return CompileLeaf(ctx, source, predicate)
	}
	children := make([]Condition, 0, len(predicate.Children))
	for index := range predicate.Children {
		child := compilePredicate(ctx, source, &predicate.Children[index])
		if predicate.Operator == plan.And && child.MaxRows == 0 {
			return child
		}
		children = append(children, child)
	}
	if predicate.Operator == plan.And {
		return NewConjunction(children, source.CountRows())
	}
	return newDisjunction(children, source.CountRows())
}

// Conjunction matches the rows that all of its elements match. The cheapest
// come first, and the most selective among equals, so that the others see few rows.
type Conjunction []Condition

// NewConjunction returns the condition that all children hold, for a segment of rowCount rows.
func NewConjunction(children []Condition, rowCount int) Condition {
	result := Condition{MinRows: rowCount, MaxRows: rowCount}
	var operands Conjunction
	for _, child := range children {
		result.MinRows, result.MaxRows = max(result.MinRows+child.MinRows-rowCount, 0), min(result.MaxRows, child.MaxRows)
		if nested, ok := child.Matcher.(Conjunction); ok {
			operands = append(operands, nested...)
		} else if child.MinRows < rowCount {
			operands = append(operands, child)
		}
	}
	if result.MaxRows == 0 {
		return Condition{Matcher: disjunction{}}
	}
	slices.SortStableFunc(operands, func(a, b Condition) int {
		return cmp.Or(cmp.Compare(a.Cost, b.Cost), cmp.Compare(a.MaxRows, b.MaxRows))
	})
	if result.Matcher = operands; len(operands) > 0 {
		result.Cost = operands[len(operands)-1].Cost
	}
	if len(operands) == 1 {
		return operands[0]
	}
	return result
}

// ClassifyPage implements Matcher.
func (c Conjunction) ClassifyPage(pageIndex int) Coverage {
	result := MatchesAll
	for index := 0; index < len(c) && result != MatchesNone; index++ {
		result = min(result, c[index].ClassifyPage(pageIndex))
	}
	return result
}

// MatchBlocks implements Matcher.
func (c Conjunction) MatchBlocks(firstBlock int, masks []bitpack.Mask) {
	_ = c.matchInterruptibly(context.Background(), firstBlock, masks) // The context never ends.
}

// PrefetchPages implements Matcher.
func (c Conjunction) PrefetchPages(pageIndexes []int) {
	for _, operand := range c {
		operand.PrefetchPages(pageIndexes)
	}
}

// disjunction matches the rows that any of its elements matches. The cheapest come first, and the least selective among equals.
type disjunction []Condition

func newDisjunction(children []Condition, rowCount int) Condition {
	var result Condition
	var operands disjunction
	for _, child := range children {
		result.MinRows, result.MaxRows = max(result.MinRows, child.MinRows), min(result.MaxRows+child.MaxRows, rowCount)
		if child.MaxRows > 0 {
			operands, result.Cost = append(operands, child), max(result.Cost, child.Cost)
		}
	}
	switch {
	case len(operands) == 1:
		return operands[0]
	case result.MinRows == rowCount:
		return NewConjunction(nil, rowCount)
	}
	slices.SortStableFunc(operands, func(a, b Condition) int {
		return cmp.Or(cmp.Compare(a.Cost, b.Cost), cmp.Compare(b.MinRows, a.MinRows))
	})
	result.Matcher = operands
	return result
}

func (d disjunction) ClassifyPage(pageIndex int) Coverage {
	result := MatchesNone
	for index := 0; index < len(d) && result != MatchesAll; index++ {
		result = max(result, d[index].ClassifyPage(pageIndex))
	}
	return result
}

func (d disjunction) MatchBlocks(firstBlock int, masks []bitpack.Mask) {
	_ = d.matchInterruptibly(context.Background(), firstBlock, masks) // The context never ends.
}

func (d disjunction) PrefetchPages(pageIndexes []int) { Conjunction(d).PrefetchPages(pageIndexes) }

// negation matches the rows that its operand does not match.
type negation struct{ Matcher }

func negate(operand Matcher) Matcher {
	switch operand := operand.(type) {
	case negation:
		return operand.Matcher
	case *LateRowMatcher:
		return &LateRowMatcher{operand.Rows, operand.Exceptions, !operand.MatchesPunctual}
	}
	return negation{operand}
}

func (n negation) ClassifyPage(pageIndex int) Coverage {
	return MatchesAll - n.Matcher.ClassifyPage(pageIndex)
}

func (n negation) MatchBlocks(firstBlock int, masks []bitpack.Mask) {
	_ = n.matchInterruptibly(context.Background(), firstBlock, masks) // The context never ends.
}

func removeMasks(masks, removed []bitpack.Mask) {
	for index := range masks {
		masks[index].Remove(&removed[index])
	}
}

// batchMatcher matches the rows of a slice.
type batchMatcher struct{ segment.Slice }

func (batchMatcher) ClassifyPage(int) Coverage { return matchesSome }

func (m batchMatcher) MatchBlocks(firstBlock int, masks []bitpack.Mask) {
	var buffer [segment.PageBlocks]bitpack.Mask
	offset := firstBlock % segment.PageBlocks
	copy(buffer[offset:], masks)
	m.MatchRows(firstBlock/segment.PageBlocks, buffer[:offset+len(masks)])
	copy(masks, buffer[offset:])
}

func (m batchMatcher) PrefetchPages(pageIndexes []int) { m.Segment.PrefetchBatchIndexes(pageIndexes) }

package scan

import (
	"cmp"
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// coverage is what bounds tell about a set of rows or codes. matchesSome is always a correct answer.
type coverage uint8

const (
	matchesNone coverage = iota
	matchesSome
	matchesAll
)

// matcher is a predicate compiled for one segment.
type matcher interface {
	// classifyPage reads no row.
	classifyPage(pageIndex int) coverage
	// matchBlocks clears the bits of the rows that do not match. masks[i] belongs to block firstBlock+i, and all are in one page.
	matchBlocks(firstBlock int, masks []bitpack.Mask)
	// prefetchPages reads what matchBlocks is likely to need for the ascending pageIndexes, in parallel.
	prefetchPages(pageIndexes []int)
}

// costClass orders matchers by their time per row. Adjacent classes differ several times.
type costClass uint8

const (
	indexCost costClass = iota
	rangeCost
	lookupCost
	patternCost
)

// condition is a matcher with the bounds that the stored counts give on its number of matching rows.
type condition struct {
	matcher
	cost             costClass
	minRows, maxRows int
}

func compilePredicate(ctx context.Context, source *segment.Segment, predicate *plan.Predicate) condition {
	if predicate.Operator != plan.And && predicate.Operator != plan.Or {
		return compileLeaf(ctx, source, predicate)
	}
	children := make([]condition, 0, len(predicate.Children))
	for index := range predicate.Children {
		child := compilePredicate(ctx, source, &predicate.Children[index])
		if predicate.Operator == plan.And && child.maxRows == 0 {
			return child
		}
		children = append(children, child)
	}
	if predicate.Operator == plan.And {
		return newConjunction(children, source.CountRows())
	}
	return newDisjunction(children, source.CountRows())
}

// conjunction matches the rows that all of its elements match. The cheapest
// come first, and the most selective among equals, so that the others see few rows.
type conjunction []condition

func newConjunction(children []condition, rowCount int) condition {
	result := condition{minRows: rowCount, maxRows: rowCount}
	var operands conjunction
	for _, child := range children {
		result.minRows, result.maxRows = max(result.minRows+child.minRows-rowCount, 0), min(result.maxRows, child.maxRows)
		if nested, ok := child.matcher.(conjunction); ok {
			operands = append(operands, nested...)
		} else if child.minRows < rowCount {
			operands = append(operands, child)
		}
	}
	if result.maxRows == 0 {
		return condition{matcher: disjunction{}}
	}
	slices.SortStableFunc(operands, func(a, b condition) int {
		return cmp.Or(cmp.Compare(a.cost, b.cost), cmp.Compare(a.maxRows, b.maxRows))
	})
	if result.matcher = operands; len(operands) > 0 {
		result.cost = operands[len(operands)-1].cost
	}
	if len(operands) == 1 {
		return operands[0]
	}
	return result
}

func (c conjunction) classifyPage(pageIndex int) coverage {
	result := matchesAll
	for index := 0; index < len(c) && result != matchesNone; index++ {
		result = min(result, c[index].classifyPage(pageIndex))
	}
	return result
}

func (c conjunction) matchBlocks(firstBlock int, masks []bitpack.Mask) {
	for index := 0; index < len(c) && !areEmpty(masks); index++ {
		c[index].matchBlocks(firstBlock, masks)
	}
}

func (c conjunction) prefetchPages(pageIndexes []int) {
	for _, operand := range c {
		operand.prefetchPages(pageIndexes)
	}
}

// disjunction matches the rows that any of its elements matches. The cheapest come first, and the least selective among equals.
type disjunction []condition

func newDisjunction(children []condition, rowCount int) condition {
	var result condition
	var operands disjunction
	for _, child := range children {
		result.minRows, result.maxRows = max(result.minRows, child.minRows), min(result.maxRows+child.maxRows, rowCount)
		if child.maxRows > 0 {
			operands, result.cost = append(operands, child), max(result.cost, child.cost)
		}
	}
	switch {
	case len(operands) == 1:
		return operands[0]
	case result.minRows == rowCount:
		return newConjunction(nil, rowCount)
	}
	slices.SortStableFunc(operands, func(a, b condition) int {
		return cmp.Or(cmp.Compare(a.cost, b.cost), cmp.Compare(b.minRows, a.minRows))
	})
	result.matcher = operands
	return result
}

func (d disjunction) classifyPage(pageIndex int) coverage {
	result := matchesNone
	for index := 0; index < len(d) && result != matchesAll; index++ {
		result = max(result, d[index].classifyPage(pageIndex))
	}
	return result
}

func (d disjunction) matchBlocks(firstBlock int, masks []bitpack.Mask) {
	rejected := append(getBuffer[bitpack.Mask](len(masks)), masks...)
	defer putBuffer(rejected)
	for index := 0; index < len(d) && !areEmpty(rejected); index++ {
		negate(d[index].matcher).matchBlocks(firstBlock, rejected)
	}
	removeMasks(masks, rejected)
}

func (d disjunction) prefetchPages(pageIndexes []int) { conjunction(d).prefetchPages(pageIndexes) }

// negation matches the rows that its operand does not match.
type negation struct{ matcher }

func negate(operand matcher) matcher {
	switch operand := operand.(type) {
	case negation:
		return operand.matcher
	case *lateRowMatcher:
		return &lateRowMatcher{operand.rows, operand.exceptions, !operand.matchesPunctual}
	}
	return negation{operand}
}

func (n negation) classifyPage(pageIndex int) coverage {
	return matchesAll - n.matcher.classifyPage(pageIndex)
}

func (n negation) matchBlocks(firstBlock int, masks []bitpack.Mask) {
	matches := append(getBuffer[bitpack.Mask](len(masks)), masks...)
	defer putBuffer(matches)
	n.matcher.matchBlocks(firstBlock, matches)
	removeMasks(masks, matches)
}

func removeMasks(masks, removed []bitpack.Mask) {
	for index := range masks {
		masks[index].Remove(&removed[index])
	}
}

// batchMatcher matches the rows of a slice.
type batchMatcher struct{ segment.Slice }

func (batchMatcher) classifyPage(int) coverage { return matchesSome }

func (m batchMatcher) matchBlocks(firstBlock int, masks []bitpack.Mask) {
	var buffer [segment.PageBlocks]bitpack.Mask
	offset := firstBlock % segment.PageBlocks
	copy(buffer[offset:], masks)
	m.MatchRows(firstBlock/segment.PageBlocks, buffer[:offset+len(masks)])
	copy(masks, buffer[offset:])
}

func (batchMatcher) prefetchPages([]int) {}

package scan

import (
	"cmp"
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// matcher is a predicate compiled for one segment.
type matcher interface {
	// refine returns the matching subset of rows, as a new selection. It is incomplete if ctx has ended.
	refine(ctx context.Context, rows *selection) *selection
}

// condition is a matcher with the bounds that the indexes give on its number of matching rows.
type condition struct {
	matcher
	minRows, maxRows int
}

func (c condition) getCostClass() int {
	if _, isRange := c.matcher.(*rangeMatcher); isRange {
		return 0
	}
	return 1
}

// filterSlice returns the rows of slice that satisfy predicate, which may be nil.
func filterSlice(ctx context.Context, slice segment.Slice, predicate *plan.Predicate) *selection {
	recordCount := int(slice.CountRecords())
	conditions := []condition{{matcher: batchMatcher{slice}, minRows: recordCount, maxRows: recordCount}}
	if predicate != nil {
		conditions = append(conditions, compilePredicate(ctx, slice.Segment, predicate))
	}
	rows := selectAllRows(slice.Segment)
	defer rows.release()
	return newConjunction(conditions, rows.rowCount).refine(ctx, rows)
}

func compilePredicate(ctx context.Context, source *segment.Segment, predicate *plan.Predicate) condition {
	if ctx.Err() != nil {
		return condition{matcher: disjunction{}}
	}
	if predicate.Operator != plan.And && predicate.Operator != plan.Or {
		return compileLeaf(ctx, source.GetColumn(predicate.Column.ID), predicate)
	}
	children := make([]condition, len(predicate.Children))
	for index := range children {
		children[index] = compilePredicate(ctx, source, &predicate.Children[index])
	}
	if predicate.Operator == plan.And {
		return newConjunction(children, source.CountRows())
	}
	return newDisjunction(children, source.CountRows())
}

// conjunction matches the rows that all of its elements match. Tests of ranges come
// first, because they cost a tenth of the others, and the most selective first within each kind.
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
		return cmp.Or(cmp.Compare(a.getCostClass(), b.getCostClass()), cmp.Compare(a.maxRows, b.maxRows))
	})
	result.matcher = operands
	return result
}

func (c conjunction) refine(ctx context.Context, rows *selection) *selection {
	result := &selection{
		segment:  rows.segment,
		rowCount: rows.rowCount,
		spans:    append(growBuffer[span](nil, len(rows.spans)), rows.spans...),
	}
	for _, operand := range c {
		previous := result
		result = operand.refine(ctx, previous)
		previous.release()
	}
	return result
}

// disjunction matches the rows that any of its elements matches.
type disjunction []condition

func newDisjunction(children []condition, rowCount int) condition {
	var result condition
	var operands disjunction
	for _, child := range children {
		result.minRows, result.maxRows = max(result.minRows, child.minRows), min(result.maxRows+child.maxRows, rowCount)
		if child.maxRows > 0 {
			operands = append(operands, child)
		}
	}
	result.matcher = operands
	return result
}

func (d disjunction) refine(ctx context.Context, rows *selection) *selection {
	result := &selection{segment: rows.segment}
	if len(d) == 0 || rows.rowCount == 0 {
		return result
	}
	masks := getZeroedBuffer[bitpack.Mask](bitpack.CountBlocks(rows.segment.CountRows()))
	defer putBuffer(masks)
	for _, operand := range d {
		matches := operand.refine(ctx, rows)
		for block, mask := range matches.scanBlocks() {
			masks[block].Add(mask)
		}
		matches.release()
	}
	for block := range masks {
		result.addBlocks(block, block+1, &masks[block])
	}
	return result
}

// rangeMatcher matches the rows whose value in array lies in any of a few ascending, disjoint ranges.
type rangeMatcher struct {
	array  *segment.Array
	ranges []bitpack.Range
}

func (m *rangeMatcher) refine(ctx context.Context, rows *selection) *selection {
	result := &selection{segment: rows.segment}
	hull := bitpack.Range{Min: m.ranges[0].Min, Max: m.ranges[len(m.ranges)-1].Max}
	for pageIndex, spans := range rows.scanPages(ctx) {
		first, bounds := pageIndex*segment.PageBlocks, m.array.GetPageBounds(pageIndex)
		// The bounds of a page often decide all of its rows, and it is then not read.
		whole := bitpack.Block{Min: bounds.Min, Max: bounds.Max}
		if !whole.Overlaps(hull) {
			continue
		}
		var page bitpack.Array
		if !whole.IsWithin(m.ranges[0]) {
			page = m.array.ReadPage(pageIndex)
		}
		for index := range spans {
			start, end := spans[index].clipToPage(pageIndex)
			if page.Blocks == nil {
				result.addBlocks(start, end, &spans[index].mask)
				continue
			}
			for block := start; block < end; block++ {
				if page.Blocks[block-first].Overlaps(hull) {
					matches := m.matchBlock(&page, block-first, &spans[index].mask)
					result.addBlocks(block, block+1, &matches)
				}
			}
		}
	}
	return result
}

func (m *rangeMatcher) matchBlock(page *bitpack.Array, block int, mask *bitpack.Mask) (union bitpack.Mask) {
	for _, bounds := range m.ranges {
		matches := *mask
		page.Match(block, bounds, &matches)
		union.Add(&matches)
	}
	return union
}

// batchMatcher matches the rows of a slice.
type batchMatcher struct{ segment.Slice }

func (m batchMatcher) refine(ctx context.Context, rows *selection) *selection {
	result := &selection{segment: rows.segment}
	for pageIndex, spans := range rows.scanPages(ctx) {
		var buffer [segment.PageBlocks]bitpack.Mask
		first := pageIndex * segment.PageBlocks
		masks := buffer[:min(bitpack.CountBlocks(rows.segment.CountRows())-first, len(buffer))]
		for index := range spans {
			for block, end := spans[index].clipToPage(pageIndex); block < end; block++ {
				masks[block-first] = spans[index].mask
			}
		}
		m.MatchRows(pageIndex, masks)
		for offset := range masks {
			result.addBlocks(first+offset, first+offset+1, &masks[offset])
		}
	}
	return result
}

// setMatcher matches the rows whose code is in a set. The set is built only if rows remain to be tested.
type setMatcher struct {
	column *segment.Column
	ranges []bitpack.Range
}

func (m *setMatcher) refine(ctx context.Context, rows *selection) *selection {
	result := &selection{segment: rows.segment}
	if rows.rowCount == 0 || ctx.Err() != nil {
		return result
	}
	codes := bitpack.Set(getZeroedBuffer[uint64](bitpack.CountSetWords(m.column.DistinctCount + 1)))
	defer putBuffer(codes)
	for _, bounds := range m.ranges {
		codes.AddRange(bounds)
	}
	for block, matches := range rows.scanMatches(ctx, m.column, codes) {
		result.addBlocks(block, block+1, matches)
	}
	return result
}

package scan

import (
	"cmp"
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// maxMatchRanges is the number of code ranges above which a set of codes is faster to test.
const maxMatchRanges = 8

// compileLeaf evaluates a predicate on one column against the column's dictionary.
func compileLeaf(ctx context.Context, column *segment.Column, predicate *plan.Predicate) condition {
	if predicate.Operator == plan.IsNull {
		nulls := []bitpack.Range{column.GetNullRange()}
		return condition{matcher: &rangeMatcher{array: &column.Codes, ranges: nulls}, minRows: column.NullCount, maxRows: column.NullCount}
	}
	ordinals := listMatchingOrdinals(ctx, column, predicate)
	rowCount, ordinalCount := countOrdinalRows(column, ordinals), 0
	for _, bounds := range ordinals {
		ordinalCount += int(bounds.Max-bounds.Min) + 1
	}
	result := condition{minRows: rowCount, maxRows: rowCount}
	switch {
	case ordinalCount == column.DistinctCount, !column.IsHashed() && len(ordinals) <= maxMatchRanges:
		result.matcher = &rangeMatcher{array: &column.Codes, ranges: ordinals}
	case ordinalCount <= maxMatchRanges:
		result.matcher = &rangeMatcher{array: &column.Codes, ranges: listCodes(column, ordinals)}
	default:
		result.matcher = &setMatcher{column: column, ordinals: ordinals}
	}
	return result
}

func countOrdinalRows(column *segment.Column, ordinals []bitpack.Range) (rowCount int) {
	for _, bounds := range ordinals {
		rowCount += column.CountRowsBelow(int(bounds.Max)+1) - column.CountRowsBelow(int(bounds.Min))
	}
	return rowCount
}

// listMatchingOrdinals returns ascending, disjoint, non-adjacent ranges of ordinals.
func listMatchingOrdinals(ctx context.Context, column *segment.Column, predicate *plan.Predicate) []bitpack.Range {
	var ordinals []bitpack.Range
	if predicate.Operator != plan.InIntervals {
		pattern := compileLikePattern(predicate.Pattern)
		for ordinal, text := range column.ScanTexts() {
			if ordinal%bitpack.BlockSize == 0 && ctx.Err() != nil {
				break
			}
			if pattern.matchText(text) == (predicate.Operator == plan.Like) {
				ordinals = appendRange(ordinals, ordinal, ordinal+1)
			}
		}
		return ordinals
	}
	for _, interval := range predicate.Intervals {
		if ctx.Err() != nil {
			break
		}
		start, end := 0, column.DistinctCount
		if interval.Start != "" {
			start, _ = column.FindOrdinal(interval.Start)
		}
		if interval.End != "" {
			end, _ = column.FindOrdinal(interval.End)
		}
		ordinals = appendRange(ordinals, start, end)
	}
	return ordinals
}

// appendRange adds the values in [start, end), which follow those of ranges.
func appendRange(ranges []bitpack.Range, start, end int) []bitpack.Range {
	switch last := len(ranges) - 1; {
	case start >= end:
	case last >= 0 && int(ranges[last].Max)+1 == start:
		ranges[last].Max = uint32(end - 1)
	default:
		ranges = append(ranges, bitpack.Range{Min: uint32(start), Max: uint32(end - 1)})
	}
	return ranges
}

// listCodes returns one range for the code of each ordinal, in ascending order.
func listCodes(column *segment.Column, ordinals []bitpack.Range) []bitpack.Range {
	var codes []bitpack.Range
	for _, bounds := range ordinals {
		for ordinal := bounds.Min; ordinal <= bounds.Max; ordinal++ {
			code := column.FindCode(int(ordinal))
			codes = append(codes, bitpack.Range{Min: code, Max: code})
		}
	}
	slices.SortFunc(codes, func(a, b bitpack.Range) int { return cmp.Compare(a.Min, b.Min) })
	return codes
}

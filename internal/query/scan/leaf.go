package scan

import (
	"context"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/cpu"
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
	ranges, rowCount := listMatchingCodes(ctx, column, predicate), 0
	for _, bounds := range ranges {
		rowCount += column.CountRowsBelow(int(bounds.Max)+1) - column.CountRowsBelow(int(bounds.Min))
	}
	if len(ranges) > maxMatchRanges {
		return condition{matcher: &setMatcher{column: column, ranges: ranges}, minRows: rowCount, maxRows: rowCount}
	}
	return condition{matcher: &rangeMatcher{array: &column.Codes, ranges: ranges}, minRows: rowCount, maxRows: rowCount}
}

// listMatchingCodes returns ascending, disjoint, non-adjacent ranges of codes.
func listMatchingCodes(ctx context.Context, column *segment.Column, predicate *plan.Predicate) []bitpack.Range {
	var ranges []bitpack.Range
	if predicate.Operator != plan.InIntervals {
		pattern := compileLikePattern(predicate.Pattern)
		for code, text := range column.ScanTexts(0, column.DistinctCount) {
			if code%bitpack.BlockSize == 0 && cpu.Yield(ctx) != nil {
				break
			}
			if pattern.matchText(text) == (predicate.Operator == plan.Like) {
				ranges = appendRange(ranges, code, code+1)
			}
		}
		return ranges
	}
	for _, interval := range predicate.Intervals {
		if ctx.Err() != nil {
			break
		}
		start, end := 0, column.DistinctCount
		if interval.Start != "" {
			start, _ = column.FindCode(interval.Start)
		}
		if interval.End != "" {
			end, _ = column.FindCode(interval.End)
		}
		ranges = appendRange(ranges, start, end)
	}
	return ranges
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

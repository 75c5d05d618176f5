package dayscan

import "github.com/shardstat/shardstat/internal/model/snapshot"

// convertSpans returns the sequence numbers of the batches of spans.
func convertSpans(spans ...snapshot.Span) RangeSet {
	ranges := make([]Range, len(spans))
	for index, span := range spans {
		ranges[index] = Range{Min: int64(span.Start), Max: int64(span.End) - 1}
	}
	return NewRangeSet(ranges)
}

// appendBatchRanges appends the batches of extent whose sequence numbers are in batches.
func appendBatchRanges(ranges []snapshot.BatchRange, extent snapshot.ExtentIdentity, batches RangeSet) []snapshot.BatchRange {
	for _, each := range batches {
		span := snapshot.Span{Start: snapshot.Sequence(each.Min), End: snapshot.Sequence(each.Max + 1)}
		ranges = append(ranges, snapshot.BatchRange{Extent: extent.Extent, Token: extent.Token, Span: span})
	}
	return ranges
}

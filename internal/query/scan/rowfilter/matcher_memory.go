package rowfilter

import (
	"context"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// EstimateMatcherBytes returns what the matchers of predicate, which may be nil, keep for one segment.
// It omits the codes of the largest pattern, which Filter.EstimateScratchBytes includes.
func EstimateMatcherBytes(source *segment.Segment, predicate *plan.Predicate) int {
	if predicate == nil {
		return 0
	}
	totalBytes, largestBytes := sumMatcherBytes(source, predicate)
	return totalBytes - largestBytes
}

func sumMatcherBytes(source *segment.Segment, predicate *plan.Predicate) (totalBytes, largestBytes int) {
	const conditionBytes, matcherBytes, patternBytes = 128, 384, 640
	if predicate.Operator == plan.Like || predicate.Operator == plan.NotLike {
		// A pattern has a bit for each text, and a third of that covers its groups and the rounding of the allocation.
		codeBytes := source.GetColumn(predicate.Column.ID).DistinctCount / 6
		return matcherBytes + patternBytes*max(1, len(predicate.Children)) + len(predicate.Pattern) + codeBytes, codeBytes
	}
	totalBytes = conditionBytes
	for index := range predicate.Children {
		childTotal, childLargest := sumMatcherBytes(source, &predicate.Children[index])
		totalBytes, largestBytes = totalBytes+childTotal, max(largestBytes, childLargest)
	}
	return totalBytes, largestBytes
}

// FitPredicate returns predicate, or the result of MergePatterns if its matchers for source exceed the share of the reservation of ctx.
func FitPredicate(ctx context.Context, source *segment.Segment, predicate *plan.Predicate) *plan.Predicate {
	byteCount := EstimateMatcherBytes(source, predicate)
	if byteCount < scan.MinReservedBytes || int64(byteCount) <= memory.GetReservation(ctx).GetShareBytes() {
		return predicate
	}
	return MergePatterns(predicate)
}

// CompileReserved is Compile for the result of FitPredicate. It first reserves EstimateMatcherBytes, as scan.ReserveScratch does.
func CompileReserved(ctx context.Context, slice segment.Slice, predicate *plan.Predicate) (_ *Filter, release func()) {
	predicate = FitPredicate(ctx, slice.Segment, predicate)
	release = scan.ReserveScratch(ctx, EstimateMatcherBytes(slice.Segment, predicate))
	return Compile(ctx, slice, predicate), release
}

package rowfilter

import (
	"context"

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
	const conditionBytes, patternBytes = 128, 1024
	if predicate.Operator == plan.Like || predicate.Operator == plan.NotLike {
		// A pattern has a bit for each text, and a third of that covers its groups and the rounding of the allocation.
		codeBytes := source.GetColumn(predicate.Column.ID).DistinctCount / 6
		return patternBytes + len(predicate.Pattern) + codeBytes, codeBytes
	}
	totalBytes = conditionBytes
	for index := range predicate.Children {
		childTotal, childLargest := sumMatcherBytes(source, &predicate.Children[index])
		totalBytes, largestBytes = totalBytes+childTotal, max(largestBytes, childLargest)
	}
	return totalBytes, largestBytes
}

// CompileReserved is Compile that first reserves EstimateMatcherBytes, as scan.ReserveScratch does.
func CompileReserved(ctx context.Context, slice segment.Slice, predicate *plan.Predicate) (_ *Filter, release func()) {
	release = scan.ReserveScratch(ctx, EstimateMatcherBytes(slice.Segment, predicate))
	return Compile(ctx, slice, predicate), release
}

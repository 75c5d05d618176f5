package rowfilter

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// RowEstimate describes the work of a filter on some segments. It may only choose a plan.
type RowEstimate struct {
	// ScannedCount is the number of rows of the segments that may have a matching row.
	ScannedCount, MatchedCount float64
}

// HasStoredCounts reports whether the counts in a segment's dictionaries describe every leaf of predicate.
func HasStoredCounts(predicate *plan.Predicate) bool {
	if predicate.Operator == plan.And || predicate.Operator == plan.Or {
		return !slices.ContainsFunc(predicate.Children, func(child plan.Predicate) bool { return !HasStoredCounts(&child) })
	}
	return predicate.Column.ID.IsTableColumn() && (predicate.Operator == plan.InIntervals || predicate.Operator == plan.IsNull)
}

// EstimateRows assumes that conjuncts, for which HasStoredCounts is true, are independent. It reads no row.
func EstimateRows(ctx context.Context, slice segment.Slice, conjuncts []plan.Predicate) RowEstimate {
	rowCount, matchedCount := float64(slice.Segment.CountRows()), float64(slice.CountRecords())
	for index := 0; index < len(conjuncts) && matchedCount > 0; index++ {
		matchedCount *= float64(compilePredicate(ctx, slice.Segment, &conjuncts[index]).MaxRows) / rowCount
	}
	if matchedCount == 0 {
		return RowEstimate{}
	}
	return RowEstimate{ScannedCount: rowCount, MatchedCount: matchedCount}
}

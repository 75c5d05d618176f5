package postprocess

import (
	"slices"

	"github.com/shardstat/shardstat/internal/query/plan"
)

// matchRow evaluates a predicate without Like and NotLike leaves.
func matchRow(predicate *plan.Predicate, cells row) bool {
	switch predicate.Operator {
	case plan.And:
		return !slices.ContainsFunc(predicate.Children, func(child plan.Predicate) bool { return !matchRow(&child, cells) })
	case plan.Or:
		return slices.ContainsFunc(predicate.Children, func(child plan.Predicate) bool { return matchRow(&child, cells) })
	case plan.IsNull:
		return !cells[predicate.Column.ID-1].Valid
	case plan.InIntervals:
		cell := cells[predicate.Column.ID-1]
		return cell.Valid && slices.ContainsFunc(predicate.Intervals, func(interval plan.Interval) bool {
			return interval.Start <= cell.Key && (interval.End == "" || cell.Key < interval.End)
		})
	default:
		panic("finish: the binder admits no LIKE on computed rows")
	}
}

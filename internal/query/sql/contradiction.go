package sql

import (
	"slices"
	"sort"

	"github.com/shardstat/shardstat/internal/query/plan"
)

// isContradictory reports whether each alternative of predicate requires disjoint sets of keys of some column, so that it
// matches no row. It may miss other contradictions. requiredLeaves are the InIntervals leaves of the enclosing conjunctions.
func isContradictory(predicate plan.Predicate, requiredLeaves []plan.Predicate) bool {
	switch predicate.Operator {
	case plan.InIntervals:
		return slices.ContainsFunc(requiredLeaves, func(leaf plan.Predicate) bool {
			return leaf.Column == predicate.Column && !keySet(leaf.Intervals).overlaps(predicate.Intervals)
		})
	case plan.Or:
		return !slices.ContainsFunc(predicate.Children, func(child plan.Predicate) bool { return !isContradictory(child, requiredLeaves) })
	case plan.And:
		for _, child := range predicate.Children {
			if child.Operator != plan.InIntervals {
				continue
			}
			if isContradictory(child, requiredLeaves) {
				return true
			}
			requiredLeaves = append(requiredLeaves, child)
		}
		return slices.ContainsFunc(predicate.Children, func(child plan.Predicate) bool { return !isLeaf(child) && isContradictory(child, requiredLeaves) })
	}
	return false
}

// overlaps reports whether some key is in both sets. Its time is logarithmic in the size of the larger one.
func (s keySet) overlaps(other keySet) bool {
	if len(s) > len(other) {
		return other.overlaps(s)
	}
	return slices.ContainsFunc(s, func(interval plan.Interval) bool {
		index := sort.Search(len(other), func(index int) bool { return other[index].End == "" || other[index].End > interval.Start })
		return index < len(other) && (interval.End == "" || other[index].Start < interval.End)
	})
}

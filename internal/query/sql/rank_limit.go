package sql

import (
	"slices"

	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// findGroupRankLimit returns the plan.Query.RankLimit of query.
func findGroupRankLimit(query *plan.Query) int {
	if len(query.GroupBy) == 0 {
		return 0
	}
	steps, width := query.Steps[countLeadingFilters(query.Steps):], len(query.GroupBy)+len(query.Aggregates)
	return max(findRankLimit(steps, "row_number", width), findRankLimit(steps, "rank", width), findRankLimit(steps, "dense_rank", width))
}

// partitionByBuckets returns steps, which follow a grouping, with each of its labels that partitions a window replaced by
// the bucket itself. Only a plain key lets the cluster search or rank each partition separately.
func partitionByBuckets(steps []plan.Step, labels []*expression.Node) []plan.Step {
	steps = slices.Clone(steps)
	for index, step := range steps[:slices.IndexFunc(steps, replacesCells)] {
		if step.Window == nil {
			continue
		}
		replace := plan.Mapper(func(node *expression.Node) *expression.Node {
			if slices.ContainsFunc(labels, node.Equal) && slices.ContainsFunc(step.Window.Partition, node.Equal) {
				return node.ListInputs()[0]
			}
			return node
		})
		window := *step.Window
		window.Partition, window.Order = replace.MapList(window.Partition), replace.MapOrder(window.Order)
		steps[index].Window = &window
	}
	return steps
}

// setOuterRankLimits replaces each grouping among steps by one with its plan.Grouping.RankLimit.
func setOuterRankLimits(steps []plan.Step) {
	for index, step := range steps {
		if step.Group != nil {
			steps[index].Group = new(*step.Group)
			steps[index].Group.RankLimit = findGroupRankLimit(&plan.Query{
				GroupBy: make([]plan.GroupKey, len(step.Group.Keys)), Aggregates: make([]plan.Aggregate, len(step.Group.Calls)), Steps: steps[index+1:],
			})
		}
	}
}

package sql

import "github.com/shardstat/shardstat/internal/query/plan"

// findGroupRankLimit returns the plan.Query.RankLimit of query.
func findGroupRankLimit(query *plan.Query) int {
	if len(query.GroupBy) == 0 {
		return 0
	}
	steps, width := query.Steps[countLeadingFilters(query.Steps):], len(query.GroupBy)+len(query.Aggregates)
	return max(findRankLimit(steps, "row_number", width), findRankLimit(steps, "rank", width), findRankLimit(steps, "dense_rank", width))
}

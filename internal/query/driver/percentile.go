package driver

import (
	"context"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/operation"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/rank"
)

// findPercentiles fills in the cells of the query's percentiles of column.
func (e *execution) findPercentiles(ctx context.Context, filter *plan.Predicate, column plan.Column, cells []value.Value) error {
	query := rank.Query{
		IsText: column.Type == value.Text, TaskCount: e.whole.taskCount, RunCount: len(e.whole.parts), KeyBytes: e.estimateKeyBytes(column),
		RecordCount: e.roundUpCount(e.whole.recordCount), Seed: e.request.View.Result, Bisection: e.request.Method == MethodBisection,
	}
	if e.cache != nil {
		query.Seed = uint64(e.request.Cache.Seed)
	}
	var cellIndexes []int
	for index, aggregate := range e.request.Query.Aggregates {
		if aggregate.Function == plan.Percentile && aggregate.Column == column {
			cellIndexes = append(cellIndexes, index)
			query.Percentiles = append(query.Percentiles, aggregate)
		}
	}
	answers, err := rank.Search(ctx, &rankCluster{e, operation.Scope{Filter: filter, Column: column}.WithDerived(e.request.Query.Derived)}, query)
	for index, answer := range answers {
		cells[cellIndexes[index]] = answer
	}
	return err
}

// rankCluster runs the rounds of a rank search through the tree.
type rankCluster struct {
	*execution
	scope operation.Scope
}

func (c *rankCluster) RunRound(ctx context.Context, round rank.Round) ([][]byte, error) {
	replyBytes := float64(round.Request.MergeLimit*max(len(round.Request.Brackets), 1)) * c.estimateKeyBytes(c.scope.Column)
	for index := range round.Request.Brackets {
		const bucketBytes = 2
		replyBytes += float64(bucketBytes * round.Request.Brackets[index].CountBuckets())
	}
	stats := RoundStats{Method: round.Method, Candidates: round.CandidateCount}
	return c.reduce(ctx, c.whole, stats, operation.EncodeRank(&c.scope, &round.Request), replyBytes)
}

package driver

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/grouped"
	"github.com/shardstat/shardstat/internal/query/keyed"
	"github.com/shardstat/shardstat/internal/query/operation"
	"github.com/shardstat/shardstat/internal/query/plan"
)

func newRanking(topK *plan.TopK) keyed.Ranking {
	return keyed.Ranking{K: topK.K, NullSumsFirst: topK.NullSumsFirst, KeepsTies: topK.KeepsTies, MinTotal: topK.MinTotal}
}

// isRankedByOneKey reports whether package topk can search the leaders of query.
func isRankedByOneKey(query *plan.Query) bool {
	return query.TopK != nil && query.TopK.K > 0 && len(query.GroupBy) == 1 && query.GroupBy[0].Bucket == nil
}

// newTotalCell returns the value of the aggregate by which the query ranks.
func (e *execution) newTotalCell(sum value.Int128, isValid bool) value.Value {
	switch query := e.request.Query; {
	case query.Aggregates[query.TopK.Aggregate].Function == plan.Count:
		return value.NewInt(int64(sum.Low))
	case isValid:
		return value.New(sum.Key())
	}
	return value.Value{}
}

// computeLeaderRows returns the keys and the ranking total of at least the groups that the query's TopK asks for.
func (e *execution) computeLeaderRows(ctx context.Context) ([][]value.Value, error) {
	query := e.request.Query
	// The search for one key is the faster one. It cannot keep ties, but one more leader shows whether there are any.
	if topK := query.TopK; isRankedByOneKey(query) {
		if !topK.KeepsTies {
			return e.computeTopRows(ctx, topK.K)
		}
		if rows, err := e.computeTopRows(ctx, topK.K+1); err != nil || len(rows) <= topK.K || rows[topK.K][1] != rows[topK.K-1][1] {
			return rows, err
		}
	}
	return e.computePartitionLeaderRows(ctx)
}

// computePartitionLeaderRows is computeLeaderRows for any TopK. Each of its partitions is a group of the search.
func (e *execution) computePartitionLeaderRows(ctx context.Context) (rows [][]value.Value, _ error) {
	query := e.request.Query
	scope := operation.Scope{Filter: query.Filter, Weight: query.Aggregates[query.TopK.Aggregate].Column}
	for index, key := range query.GroupBy {
		if slices.Contains(query.TopK.PartitionKeys, index) {
			scope.GroupBy = append(scope.GroupBy, key)
		} else {
			scope.RankedKeys = append(scope.RankedKeys, key)
		}
	}
	totals := []plan.Aggregate{{Function: plan.Count}}
	// Day files have no sums of a computed column.
	hasSums := scope.Weight.ID != 0 && scope.Weight.ID.IsTableColumn() && allowsSingleGroupSearch(&scope, newRanking(query.TopK))
	if hasSums {
		totals = append(totals, plan.Aggregate{Function: plan.Sum, Column: scope.Weight})
	}
	search := grouped.LeaderQuery{Ranking: newRanking(query.TopK)}
	ranksNullSums := search.Ranking.NullSumsFirst && search.Ranking.MinTotal == nil
	if ranksNullSums {
		totals = append(totals, plan.Aggregate{Function: plan.Count, Column: scope.Weight})
	}
	partitions, err := e.computeMergeable(ctx, query.Filter, scope.GroupBy, totals)
	if err != nil {
		return nil, err
	}
	slices.SortFunc(partitions, compareRows)
	search.Groups = listGroups(partitions, indexRows(partitions, len(scope.GroupBy)), len(scope.GroupBy))
	var tiedGroups []int
	if hasSums {
		tiedGroups = listTiedGroups(partitions, len(scope.GroupBy)+1)
	}
	reservation := memory.GetReservation(ctx)
	previousBytes, leaderBytes := reservation.GetBytes(), int64(0)
	var leaders [][]keyed.KeyTotal
	if ranksNullSums {
		nullableGroups := listNullableGroups(partitions, search.Groups, len(scope.GroupBy)+len(totals)-1)
		leaders, err = e.findLeadersWithNullSums(ctx, scope, search, tiedGroups, nullableGroups)
	} else {
		leaders, err = e.findLeaders(ctx, scope, search, tiedGroups)
	}
	if err != nil {
		return nil, err
	}
	allowance, rowBytes := memory.NewAllowance(ctx), memory.CountElementBytes[value.Value](len(query.GroupBy)+1)+memory.CountElementBytes[[]value.Value](2)
	for partition, totals := range leaders {
		for _, total := range totals {
			if err := allowance.Add(rowBytes + int64(len(total.Key))); err != nil {
				return nil, err
			}
			leaderBytes += int64(len(total.Key)) + memory.CountElementBytes[keyed.KeyTotal](1)
			row := total.Key.AppendCells(make([]value.Value, 0, len(query.GroupBy)+1))
			for position, index := range query.TopK.PartitionKeys {
				row = slices.Insert(row, index, partitions[partition][position])
			}
			rows = append(rows, append(row, e.newTotalCell(total.Sum, total.Valid)))
		}
	}
	// The leaders are garbage now. Like those of a merged table, the rows are bounded, and the following steps reserve what they add.
	allowance.Release()
	reservation.Shrink(max(0, min(leaderBytes, reservation.GetBytes()-previousBytes)))
	return rows, nil
}

package driver

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/grouped"
	"github.com/shardstat/shardstat/internal/query/keyed"
	"github.com/shardstat/shardstat/internal/query/nullsums"
	"github.com/shardstat/shardstat/internal/query/operation"
	"github.com/shardstat/shardstat/internal/query/plan/choice"
)

// listNullableGroups returns the indexes of the rows whose count of values, at valueCountIndex, is below their group's count of records.
func listNullableGroups(rows [][]value.Value, groups []grouped.Group, valueCountIndex int) (nullableGroups []int) {
	for index, row := range rows {
		if uint64(row[valueCountIndex].Key.Int()) < groups[index].Count {
			nullableGroups = append(nullableGroups, index)
		}
	}
	return nullableGroups
}

// findLeadersWithNullSums is findLeaders for a ranking in which NULL sums are first, and only nullableGroups have NULL weights.
// No bound excludes a key that lacks a value in some segment, so it first finds the NULL sums, and then ranks the other keys.
func (e *execution) findLeadersWithNullSums(
	ctx context.Context, scope operation.Scope, search grouped.LeaderQuery, tiedGroups, nullableGroups []int,
) ([][]keyed.KeyTotal, error) {
	results, err := e.findNullSums(ctx, scope, search, nullableGroups)
	if needsFallback(err, choice.RankNullSums) || slices.ContainsFunc(results, func(result nullsums.Result) bool { return !result.IsComplete }) {
		return e.findLeaders(ctx, scope, search, tiedGroups)
	}
	if err != nil {
		return nil, err
	}
	others := search
	others.Ranking.NullSumsFirst, others.Groups = false, slices.Clone(search.Groups)
	for index, group := range nullableGroups {
		if len(results[index].Keys) >= search.Ranking.K {
			others.Groups[group].Count = 0 // A search skips such a group.
		}
	}
	tiedGroups = slices.DeleteFunc(tiedGroups, func(group int) bool { return others.Groups[group].Count == 0 })
	leaders, err := e.findLeaders(ctx, scope, others, tiedGroups)
	if err != nil {
		return nil, err
	}
	for index, group := range nullableGroups {
		var merged keyed.Leaders
		for _, key := range results[index].Keys {
			merged.Add(&search.Ranking, keyed.KeyTotal{Key: aggregate.GroupKey(key)})
		}
		for _, total := range leaders[group] {
			if total.Valid {
				merged.Add(&search.Ranking, total)
			}
		}
		leaders[group] = merged.ListTotals(&search.Ranking)
	}
	return leaders, nil
}

// findNullSums returns a result for each of nullableGroups, which are indexes in search.Groups.
func (e *execution) findNullSums(ctx context.Context, scope operation.Scope, search grouped.LeaderQuery, nullableGroups []int) ([]nullsums.Result, error) {
	if len(nullableGroups) == 0 {
		return nil, nil
	}
	// Each round scans the records of all groups, which therefore choose its route.
	cluster, columns := e.newGroupedCluster(ctx, scope, search.Groups), scope.GetGroupedColumns()
	query := grouped.LeaderQuery{Ranking: search.Ranking, Sizes: cluster.sizes, HashBytes: columns.CountHashBytes()}
	for _, group := range nullableGroups {
		query.Groups = append(query.Groups, search.Groups[group])
	}
	return grouped.FindNullSums(ctx, cluster, query, func(key aggregate.GroupKey) uint64 { return columns.HashKey(e.service.config.Hasher, key) })
}

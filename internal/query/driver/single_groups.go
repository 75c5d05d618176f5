package driver

import (
	"cmp"
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/grouped"
	"github.com/shardstat/shardstat/internal/query/keyed"
	"github.com/shardstat/shardstat/internal/query/operation"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/plan/choice"
	"github.com/shardstat/shardstat/internal/query/topk"
)

// No bound prunes a group whose keys tie, so a search for all groups would send every key of it. Package topk resolves ties in the order
// of the keys, and sweeps flat keys by their hashes. Its search is exact for any group, so estimates may choose the groups that get one.

// allowsSingleGroupSearch reports whether restrictToGroups selects exactly one group of scope, and package topk can express ranking.
func allowsSingleGroupSearch(scope *operation.Scope, ranking keyed.Ranking) bool {
	return len(scope.GroupBy) > 0 && hasOnePlainKey(scope) && ranking.K > 0 && !ranking.KeepsTies && ranking.MinTotal == nil
}

// hasOnePlainKey reports whether scope ranks one key, and has no time bucket.
func hasOnePlainKey(scope *operation.Scope) bool {
	return len(scope.RankedKeys) == 1 &&
		!slices.ContainsFunc(slices.Concat(scope.GroupBy, scope.RankedKeys), func(key plan.GroupKey) bool { return key.Bucket != nil })
}

// searchSingleGroups sets the leaders of the largest of candidates, which are indexes in search.Groups, and returns the indexes of those.
func (e *execution) searchSingleGroups(
	ctx context.Context, scope operation.Scope, search *grouped.LeaderQuery, candidates []int, leaders [][]keyed.KeyTotal,
) (searched []int, _ error) {
	// Each search has rounds of its own, which cost a task about as much as sending minTaskRecords keys.
	const maxSearchCount, minTaskRecords = 16, 4096
	if !allowsSingleGroupSearch(&scope, search.Ranking) && !allowsMinTotalSearch(&scope, search.Ranking) {
		return nil, nil
	}
	minCount := uint64(e.whole.taskCount*minTaskRecords) >> e.service.config.SizeShift
	candidates = slices.Clone(candidates)
	slices.SortStableFunc(candidates, func(a, b int) int { return cmp.Compare(search.Groups[b].Count, search.Groups[a].Count) })
	for _, group := range candidates[:min(len(candidates), maxSearchCount)] {
		if search.Groups[group].Count < minCount && !choice.Force(choice.SingleGroups) {
			break
		}
		totals, isComplete, err := e.searchSingleGroup(ctx, scope, search, search.Groups[group].Key)
		if errcode.Get(err) == errcode.TooLarge || err == nil && !isComplete {
			break
		}
		if err != nil {
			return nil, err
		}
		leaders[group], searched = totals, append(searched, group)
	}
	return searched, nil
}

// searchSingleGroup returns the leaders of group, unless isComplete is false.
func (e *execution) searchSingleGroup(
	ctx context.Context, scope operation.Scope, search *grouped.LeaderQuery, group aggregate.GroupKey,
) (_ []keyed.KeyTotal, isComplete bool, _ error) {
	filter := restrictToGroups(scope.Filter, scope.GroupBy, [][]value.Value{group.AppendCells(nil)})
	groupScope := operation.Scope{Filter: filter, Column: scope.RankedKeys[0].Column, Weight: scope.Weight}
	query := topk.Query{
		K:               search.Ranking.K,
		Order:           topk.Order{LargestKeyFirst: search.Ranking.PrefersLargestKey, NullSumsFirst: search.Ranking.NullSumsFirst},
		IncludesNullKey: !search.SkipsNullKey,
	}
	if allowsMinTotalSearch(&scope, search.Ranking) {
		return e.findMinTotalLeaders(ctx, groupScope, query, search.Ranking)
	}
	found, err := e.findTopGroups(ctx, groupScope, query)
	return listKeyTotals(found), true, err
}

func listKeyTotals(groups []topk.Group) []keyed.KeyTotal {
	totals := make([]keyed.KeyTotal, len(groups))
	for index, each := range groups {
		totals[index] = keyed.KeyTotal{Key: aggregate.NewGroupKey([]value.Value{each.Key}), Total: each.Total}
	}
	return totals
}

// listTiedGroups returns the indexes of the rows whose sum at sumIndex is NULL or not positive. It is likely that no key of such a group
// has a positive sum, as for the bytes of the status 304, and the first round of a search for all groups would read all its keys.
func listTiedGroups(rows [][]value.Value, sumIndex int) (groups []int) {
	for index, row := range rows {
		if sum := row[sumIndex]; !sum.Valid || sum.Key.Int128().Clamp() == 0 {
			groups = append(groups, index)
		}
	}
	return groups
}

package driver

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/query/keyed"
	"github.com/shardstat/shardstat/internal/query/operation"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/topk"
)

// The leaders under HAVING, and those of a ranking that keeps ties, are the keys that reach some total.
// Package topk lists those with a sweep, whose slices fit any memory, and which sends no key of a much lower total.

// allowsMinTotalSearch reports whether findMinTotalLeaders applies to each group of scope. A MinTotal excludes NULL sums.
func allowsMinTotalSearch(scope *operation.Scope, ranking keyed.Ranking) bool {
	if ranking.MinTotal != nil {
		return hasOnePlainKey(scope) && ranking.MinTotal.Clamp() > 0
	}
	return hasOnePlainKey(scope) && ranking.KeepsTies && ranking.K > 0 && !ranking.NullSumsFirst
}

// findMinTotalLeaders returns the leaders of scope, which is one group, unless isComplete is false. The reservation of ctx keeps their memory.
func (e *execution) findMinTotalLeaders(
	ctx context.Context, scope operation.Scope, query topk.Query, ranking keyed.Ranking,
) (_ []keyed.KeyTotal, isComplete bool, _ error) {
	cutoff := topk.Cutoff{Rank: ranking.K}
	if ranking.MinTotal != nil {
		cutoff.MinWeight = ranking.MinTotal.Clamp()
	}
	cluster := &topKCluster{e, scope.WithDerived(e.request.Query.Derived), e.whole}
	query.K = plan.MaxResultRows + 1
	groups, isComplete, err := topk.ListHeavyGroups(ctx, cluster, cluster.completeQuery(ctx, query), cutoff)
	if err != nil {
		return nil, false, err
	}
	var leaders keyed.Leaders
	for _, total := range listKeyTotals(groups) {
		leaders.Add(&ranking, total)
	}
	totals := slices.Clone(leaders.ListTotals(&ranking))
	byteCount := memory.CountElementBytes[keyed.KeyTotal](len(totals))
	for _, total := range totals {
		byteCount += int64(len(total.Key))
	}
	return totals, isComplete, memory.GetReservation(ctx).Grow(ctx, byteCount)
}

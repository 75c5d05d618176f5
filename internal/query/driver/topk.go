package driver

import (
	"context"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/grouped"
	"github.com/shardstat/shardstat/internal/query/operation"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/plan/choice"
	"github.com/shardstat/shardstat/internal/query/topk"
)

func (e *execution) findMode(ctx context.Context, filter *plan.Predicate, mode plan.Aggregate) (value.Value, error) {
	query := topk.Query{K: 1, Order: topk.Order{LargestKeyFirst: mode.Descending}}
	groups, err := e.findTopGroups(ctx, operation.Scope{Filter: filter, Column: mode.Column}, query)
	if needsFallback(err, choice.ExchangeLeaders) {
		return e.exchangeMode(ctx, filter, mode)
	}
	if len(groups) == 0 {
		return value.Value{}, err
	}
	return groups[0].Key, err
}

// exchangeMode finds a mode without pruning, in as many slices as the memory requires.
func (e *execution) exchangeMode(ctx context.Context, filter *plan.Predicate, mode plan.Aggregate) (value.Value, error) {
	search := newModeSearch(mode, []grouped.Group{{}})
	leaders, err := e.exchangeLeaders(ctx, operation.Scope{Filter: filter, RankedKeys: []plan.GroupKey{{Column: mode.Column}}}, search)
	if totals := leaders[0].ListTotals(&search.Ranking); err == nil && len(totals) > 0 {
		return totals[0].Key.AppendCells(nil)[0], nil
	}
	return value.Value{}, err
}

// computeTopRows returns the key and the total of the k best groups of a query with one key, best first.
func (e *execution) computeTopRows(ctx context.Context, k int) ([][]value.Value, error) {
	query := e.request.Query
	scope := operation.Scope{Filter: query.Filter, Column: query.GroupBy[0].Column, Weight: query.Aggregates[query.TopK.Aggregate].Column}
	groups, err := e.findTopGroups(ctx, scope, topk.Query{
		K:               k,
		Order:           topk.Order{NullSumsFirst: query.TopK.NullSumsFirst},
		IncludesNullKey: true,
	})
	rows := make([][]value.Value, len(groups))
	for index, group := range groups {
		rows[index] = []value.Value{group.Key, e.newTotalCell(group.Total.Sum, group.Total.Valid)}
	}
	return rows, err
}

// priorSweep is what an expensive search leaves for the same search of a later snapshot.
type priorSweep struct {
	extents []*extentView
	bounds  *topk.Bounds
}

// findTopGroups searches, from the bounds of an earlier search if the snapshot has only grown since.
func (e *execution) findTopGroups(ctx context.Context, scope operation.Scope, query topk.Query) ([]topk.Group, error) {
	scope = scope.WithDerived(e.request.Query.Derived)
	whole := &topKCluster{e, scope, e.whole}
	key := string(wire.Marshal([]any{e.request.Query.Table, scope}))
	result, isUpdated, err := e.maybeUpdate(ctx, whole, query, e.service.sweeps.Find(key))
	if !isUpdated {
		result, err = topk.Search(ctx, whole, whole.completeQuery(ctx, query))
	}
	if result.Bounds != nil {
		e.service.sweeps.Put(key, &priorSweep{e.extents, result.Bounds})
	}
	return result.Groups, err
}

// maxAddedShare is the share of new records beyond which prior bounds are too loose to try.
const maxAddedShare = 0.1

func (e *execution) maybeUpdate(
	ctx context.Context, whole *topKCluster, query topk.Query, prior *priorSweep,
) (_ topk.Result, isUpdated bool, _ error) {
	if prior == nil || e.request.NoCache || e.request.Method != "" {
		return topk.Result{}, false, nil
	}
	addedParts, hasOnlyGrown := listAddedParts(prior.extents, e.extents)
	added := &topKCluster{e, whole.scope, newDataset(addedParts)}
	if !hasOnlyGrown || float64(added.data.recordCount) > maxAddedShare*float64(e.whole.recordCount) {
		return topk.Result{}, false, nil
	}
	e.markCached()
	increase := uint64(0)
	if len(addedParts) > 0 {
		heaviest, err := topk.Search(ctx, added, added.completeQuery(ctx, topk.Query{K: 1}))
		if err != nil {
			return topk.Result{}, true, err
		}
		for _, group := range heaviest.Groups {
			increase = group.Total.Sum.Clamp()
		}
	}
	result, err := topk.Update(ctx, whole, whole.completeQuery(ctx, query), prior.bounds, increase)
	return result, true, err
}

// estimateKeyBytes assumes that a text key is most of its record.
func (e *execution) estimateKeyBytes(column plan.Column) float64 {
	const intKeyBytes, otherColumnBytes = 8, 24
	if column.Type != value.Text {
		return intKeyBytes
	}
	return max(float64(e.request.RecordBytes)-otherColumnBytes, intKeyBytes)
}

// topKCluster routes the rounds of a top-k search.
type topKCluster struct {
	*execution
	scope operation.Scope
	data  dataset
}

// completeQuery adds to query what the planner needs to know of the data.
func (c *topKCluster) completeQuery(ctx context.Context, query topk.Query) topk.Query {
	query.Format = topk.KeyFormat{Hasher: c.service.config.Hasher, IsText: c.scope.Column.Type == value.Text}
	query.IsWeighted = c.scope.Weight.ID != 0
	query.TaskCount, query.RecordCount = c.data.taskCount, c.roundUpCount(c.data.recordCount)
	query.Parallelism = max(1, float64(query.RecordCount)/float64(c.roundUpCount(c.data.largestTask)))
	query.KeyBytes = c.estimateKeyBytes(c.scope.Column)
	query.MemoryBytes = float64(memory.GetReservation(ctx).GetMaxBytes())
	query.SizeShift = c.service.config.SizeShift
	switch c.request.Method {
	case MethodShuffle:
		query.Method = topk.Shuffle
	case MethodTPUT:
		query.Method = topk.TPUT
	}
	return query
}

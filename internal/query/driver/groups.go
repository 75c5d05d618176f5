package driver

import (
	"context"
	"slices"
	"sync"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/keyindex"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/grouped"
	"github.com/shardstat/shardstat/internal/query/operation"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/plan/choice"
	"github.com/shardstat/shardstat/internal/query/postprocess"
)

// computeRows returns rows, and the steps that turn them into the query's result.
func (e *execution) computeRows(ctx context.Context) (rows [][]value.Value, _ []plan.Step, err error) {
	query := e.request.Query
	if separated := maybeSeparateSearches(query); separated != nil && e.request.Method != MethodShuffle && choice.Allow(choice.SeparateSearches) {
		if rows, err = e.computeSeparately(ctx, separated); errcode.Get(err) != errcode.TooLarge {
			return rows, query.Steps[1:], err
		}
		e.releaseFailedAttempt(ctx)
	}
	switch {
	case query.Records != nil:
		rows, err = e.selectRecords(ctx)
	case len(query.GroupBy) == 0:
		rows, err = e.computeOnlyRow(ctx)
	case e.request.Method == MethodShuffle && !isRankedByOneKey(query), e.expectsLongSeries():
		rows, steps, err := e.exchangeAllGroups(ctx)
		if errcode.Get(err) != errcode.TooLarge || !slices.ContainsFunc(query.Aggregates, isHolistic) {
			return rows, steps, err
		}
		// The exchange sends all values of a group to one verifier, which the searches do not.
		e.releaseFailedAttempt(ctx)
		rows, err = e.computeGroupRows(ctx)
		return rows, query.Steps, err
	default:
		// Nothing predicts the number of groups, and the attempt ends as soon as any node has too many for the limit or for its memory.
		rows, steps, err := e.computeRankedRows(ctx)
		if errcode.Get(err) == errcode.TooLarge && !query.ExpectsFewGroups {
			e.releaseFailedAttempt(ctx)
			return e.exchangeAllGroups(ctx)
		}
		return rows, steps, err
	}
	return rows, query.Steps, err
}

// computeRankedRows is computeRows through the tree. It applies a plan.Query.RankLimit,
// so that the keyed exchange can still take over if ranking all groups exceeds the driver's memory.
func (e *execution) computeRankedRows(ctx context.Context) ([][]value.Value, []plan.Step, error) {
	if choice.Force(choice.TooManyGroups) {
		return nil, nil, aggregate.NewTooManyGroupsError()
	}
	query := e.request.Query
	rows, err := e.computeGroupRows(ctx)
	if err == nil && needsChunkedExpansion(ctx, query, rows) {
		return expandInChunks(ctx, query.SplitFilters(), rows)
	}
	if err != nil || query.RankLimit == 0 || query.TopK != nil {
		return rows, query.Steps, err
	}
	split := query.SplitFilters()
	split.Limit = split.Partial
	rows, err = limitRows(ctx, split, rows)
	return rows, split.Final, err
}

// needsFallback reports whether err is that of an attempt which was too large, or whether a test forces the strategy that follows such an attempt.
func needsFallback(err error, fallback choice.Point) bool {
	return errcode.Get(err) == errcode.TooLarge || err == nil && choice.Force(fallback)
}

// releaseFailedAttempt empties the driver's reservation before the query starts over with another strategy.
func (e *execution) releaseFailedAttempt(ctx context.Context) {
	e.root.ReleaseResults(ctx)
	memory.GetReservation(ctx).Release()
}

// maxConcurrentSearches bounds the searches of one query that run side by side.
const maxConcurrentSearches = 4

func isMergeable(call plan.Aggregate) bool { return call.Function.IsMergeable() }

func isHolistic(call plan.Aggregate) bool { return !isMergeable(call) }

// listSearches returns the indexes of the aggregates that each search computes. The percentiles of one column share a search.
func listSearches(aggregates []plan.Aggregate) (searches [][]int) {
	for index, call := range aggregates {
		search := slices.IndexFunc(searches, func(search []int) bool {
			first := aggregates[search[0]]
			return call.Function == plan.Percentile && first.Function == plan.Percentile && first.Column == call.Column
		})
		if search >= 0 {
			searches[search] = append(searches[search], index)
		} else if isHolistic(call) {
			searches = append(searches, []int{index})
		}
	}
	return searches
}

// computeOnlyRow returns the row of a query without GROUP BY. None of its searches depends on another's result.
func (e *execution) computeOnlyRow(ctx context.Context) ([][]value.Value, error) {
	query := e.request.Query
	row := make([]value.Value, len(query.Aggregates))
	searches, ctx := panics.NewErrorGroupWithContext(ctx)
	searches.SetLimit(maxConcurrentSearches)
	if mergeable := slices.DeleteFunc(slices.Clone(query.Aggregates), isHolistic); len(mergeable) > 0 {
		searches.Go(func() error {
			rows, err := e.computeMergeable(ctx, query.Filter, nil, mergeable)
			if err == nil {
				spreadMergeable(row, rows[0], query.Aggregates)
			}
			return err
		})
	}
	for _, search := range listSearches(query.Aggregates) {
		searches.Go(func() (err error) {
			switch call := query.Aggregates[search[0]]; call.Function {
			case plan.Mode:
				row[search[0]], err = e.findMode(ctx, query.Filter, call)
			case plan.Percentile:
				err = e.findPercentiles(ctx, query.Filter, call.Column, row)
			default:
				err = e.countDistinct(ctx, &groupList{query.Filter, [][]value.Value{row}, indexRowsLazily([][]value.Value{row}, 0)}, search[0])
			}
			return err
		})
	}
	return [][]value.Value{row}, searches.Wait()
}

// spreadMergeable copies the results of the mergeable aggregates to their cells among those of all aggregates.
func spreadMergeable(cells, results []value.Value, aggregates []plan.Aggregate) {
	for index, call := range aggregates {
		if isMergeable(call) {
			cells[index], results = results[0], results[1:]
		}
	}
}

// computeMergeable returns the keys and the aggregates of each group, in one round through the tree.
func (e *execution) computeMergeable(
	ctx context.Context, filter *plan.Predicate, groupBy []plan.GroupKey, aggregates []plan.Aggregate,
) ([][]value.Value, error) {
	scope := operation.Scope{Filter: filter, GroupBy: groupBy, Aggregates: aggregates}.WithDerived(e.request.Query.Derived)
	hasSearches := slices.ContainsFunc(e.request.Query.Aggregates, isHolistic)
	if len(groupBy) > 0 && len(scope.Derived) == 1 && hasSearches {
		scope.Derived[0].IsOnlyColumn = false // The searches that follow read other columns, and reuse this one.
	}
	// The keyed exchange would replace a search that prunes by one that does not.
	scope.MayRefuseEarly = len(groupBy) > 0 && !hasSearches && e.request.Query.TopK == nil
	if slices.ContainsFunc(aggregates, isHolistic) {
		scope.MaxCollectedCount = e.countCollectedLimit()
	}
	// The number of groups is unknown, and is often in the thousands.
	replyBytes := float64(len(groupBy)) * unknownReplyBytes
	partials, err := e.reduce(ctx, e.whole, RoundStats{Method: "aggregate"}, operation.EncodeAggregate(&scope), replyBytes)
	if err != nil {
		return nil, err
	}
	tableMemory := aggregate.NewMergeMemory(ctx)
	defer tableMemory.Release()
	table, err := operation.MergeAggregates(&scope, partials, tableMemory)
	if err != nil {
		return nil, err
	}
	return table.ListRows()
}

// groupList is the groups whose modes, percentiles and distinct counts are still to be found.
type groupList struct {
	// filter matches the records of the groups, and possibly those of others.
	filter *plan.Predicate
	rows   [][]value.Value
	// getKeys numbers the groups as rows does.
	getKeys func() *keyindex.Index
}

// newGroupList fills in the keys and the mergeable aggregates, with which each row of counted starts. counted is not empty.
func newGroupList(ctx context.Context, query *plan.Query, filter *plan.Predicate, counted [][]value.Value) (*groupList, error) {
	keyCount, width := len(query.GroupBy), len(query.GroupBy)+len(query.Aggregates)
	list := &groupList{filter: filter, rows: make([][]value.Value, len(counted)), getKeys: indexRowsLazily(counted, keyCount)}
	// The limit of a merged table bounds rows as wide as those of counted. One count there can stand for a thousand percentiles.
	addedCount := len(counted) * max(0, width-len(counted[0]))
	if err := memory.NewAllowance(ctx).Add(memory.CountElementBytes[value.Value](addedCount)); err != nil {
		return nil, err
	}
	cells := make([]value.Value, len(counted)*width)
	for index, row := range counted {
		list.rows[index] = cells[index*width:][:width:width]
		copy(list.rows[index], row[:keyCount])
		spreadMergeable(list.rows[index][keyCount:], row[keyCount:], query.Aggregates)
	}
	return list, nil
}

func indexRowsLazily(rows [][]value.Value, keyCount int) func() *keyindex.Index {
	return sync.OnceValue(func() *keyindex.Index { return indexRows(rows, keyCount) })
}

// indexRows numbers rows by their first keyCount cells, in which they differ.
func indexRows(rows [][]value.Value, keyCount int) *keyindex.Index {
	keys := new(keyindex.Index)
	keys.Reset(len(rows))
	var key aggregate.GroupKey
	for _, row := range rows {
		key = key[:0]
		for _, cell := range row[:keyCount] {
			key = key.AppendValue(cell)
		}
		keys.Add(key)
	}
	return keys
}

// listGroups returns the groups for a search, given their counts in the cell at countIndex of rows.
func listGroups(rows [][]value.Value, keys *keyindex.Index, countIndex int) []grouped.Group {
	groups := make([]grouped.Group, len(rows))
	for index, row := range rows {
		groups[index] = grouped.Group{Key: keys.GetKey(index), Count: uint64(row[countIndex].Key.Int())}
	}
	return groups
}

func compareRows(a, b []value.Value) int { return slices.CompareFunc(a, b, value.Compare) }

// computeGroupRows returns the keys and the aggregates of the groups on which the result depends.
func (e *execution) computeGroupRows(ctx context.Context) ([][]value.Value, error) {
	query := e.request.Query
	if query.TopK == nil {
		return e.computeAggregates(ctx, query.Filter, nil)
	}
	leaders, err := e.computeLeaderRows(ctx)
	if err != nil || len(leaders) == 0 || len(query.Aggregates) == 1 {
		return leaders, err
	}
	return e.computeAggregates(ctx, restrictToGroups(query.Filter, query.GroupBy, leaders), indexRows(leaders, len(query.GroupBy)))
}

// computeAggregates returns the group rows of the records that filter matches, or only of the selected groups if there are any.
// The round that computes the mergeable aggregates also lists the groups, with the counts that the searches for the others need.
func (e *execution) computeAggregates(ctx context.Context, filter *plan.Predicate, selected *keyindex.Index) ([][]value.Value, error) {
	query, keyCount := e.request.Query, len(e.request.Query.GroupBy)
	mergeable, searches := slices.DeleteFunc(slices.Clone(query.Aggregates), isHolistic), listSearches(query.Aggregates)
	firstCountIndex := keyCount + len(mergeable)
	for _, search := range searches {
		if mergeable = append(mergeable, plan.Aggregate{Function: plan.Count}); query.Aggregates[search[0]].Function == plan.Percentile {
			mergeable[len(mergeable)-1].Column = query.Aggregates[search[0]].Column
		}
	}
	collectedIndexes := make([]int, len(searches))
	for index, search := range searches {
		if call := query.Aggregates[search[0]]; e.isCollectable(call) {
			collectedIndexes[index], mergeable = keyCount+len(mergeable), append(mergeable, plan.Aggregate{Function: plan.Collect, Column: call.Column})
		}
	}
	counted, err := e.computeMergeable(ctx, filter, query.GroupBy, mergeable)
	if selected != nil {
		counted = slices.DeleteFunc(counted, func(row []value.Value) bool {
			_, found := selected.Find(aggregate.NewGroupKey(row[:keyCount]))
			return !found
		})
	}
	if err != nil || len(searches) == 0 || len(counted) == 0 {
		return counted, err
	}
	counted = postprocess.SortSourceRows(counted)
	list, err := newGroupList(ctx, query, filter, counted)
	if err != nil {
		return nil, err
	}
	running, ctx := panics.NewErrorGroupWithContext(ctx)
	running.SetLimit(maxConcurrentSearches)
	for index, search := range searches {
		running.Go(func() error {
			countIndex := firstCountIndex + index
			if collectedIndexes[index] > 0 {
				if isComplete, err := e.selectCollected(ctx, list, counted, countIndex, collectedIndexes[index], search); isComplete || err != nil {
					return err
				}
			}
			return e.searchGroups(ctx, list, listGroups(counted, list.getKeys(), countIndex), search)
		})
	}
	return list.rows, running.Wait()
}

// searchGroups fills in the cells of the aggregates with the given indexes, in every row of list.
func (e *execution) searchGroups(ctx context.Context, list *groupList, groups []grouped.Group, indexes []int) error {
	switch e.request.Query.Aggregates[indexes[0]].Function {
	case plan.Mode:
		return e.findGroupModes(ctx, list, groups, indexes[0])
	case plan.Percentile:
		return e.findPercentilesInChunks(ctx, list, groups, indexes)
	}
	return e.countDistinct(ctx, list, indexes[0])
}

package driver

import (
	"context"
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/rowcodec"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/grouped"
	"github.com/shardstat/shardstat/internal/query/keyed"
	"github.com/shardstat/shardstat/internal/query/operation"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/topk"
)

// keyedCluster routes the rounds of a keyed exchange.
type keyedCluster struct {
	*execution
	scope operation.Scope
}

// RunRound implements keyed.Cluster.
func (c *keyedCluster) RunRound(ctx context.Context, request keyed.Request, nodeBytes float64) ([][]byte, error) {
	stats, taskCount := RoundStats{Method: "keyed exchange"}, c.whole.taskCount
	if request.IsEstimate {
		stats.Method = "keyed estimate"
	}
	if request.Reduction.Outer != nil {
		defer c.root.ReleaseResults(ctx) // The exchange reserves the outputs while they exist, and no other search is running.
	}
	request.SkipsMerges = request.SkipsMerges || taskCount == 1
	allBytes := nodeBytes * float64(c.whole.recordCount) / float64(c.whole.largestTask)
	volume := roundVolume{Volume: topk.Volume{TaskBytes: allBytes, MergedBytes: allBytes}, maxColumnCount: c.directory.GetWidth()}
	chosen := c.service.config.RouteCosts.chooseRoute(volume, taskCount, c.directory.GetWidth())
	// Small columns also keep a merge within the processor's cache, and let the cores of one node share a slice.
	const maxColumnBytes, maxColumnCount = 512 << 10, 128
	columnBytes := min(maxColumnBytes, max(c.getNodeBytes(ctx), maxColumnBytes)/maxColumnCount*2)
	encoded := operation.EncodeKeyed(&c.scope, &request)
	// Each column repeats the spans of a task, which interleaved retractions make many. One takes as long as spanCostBytes of entries.
	const spanBytes, spanCostBytes = 6, 32
	columnBytes = max(columnBytes, float64(spanCostBytes*c.whole.maxSpanCount))
	requestBytes := len(encoded) + spanBytes*c.whole.maxSpanCount
	if minCount := int(min(nodeBytes/columnBytes, maxColumnCount, getRequestBudgetBytes(ctx)/float64(requestBytes))); minCount > 1 {
		chosen.columnCount, chosen.verifierCount = max(chosen.columnCount, minCount), max(chosen.verifierCount, 1)
	}
	if chosen.columnCount == 0 || !fitsExchange(ctx, len(encoded)) {
		return c.reduce(ctx, c.whole, stats, encoded, chosen.messageBytes)
	}
	request.Slice.ColumnCount = chosen.columnCount
	operations := make([][]byte, chosen.columnCount)
	for request.Column = range operations {
		operations[request.Column] = operation.EncodeKeyed(&c.scope, &request)
	}
	return c.exchange(ctx, c.whole, stats, operations, chosen.verifierCount)
}

// exchangeGroups runs a keyed exchange of the records that filter matches.
func (e *execution) exchangeGroups(ctx context.Context, filter *plan.Predicate, exchange keyed.Exchange, consume func([]byte) error) error {
	const stateBytes = 4
	table := &exchange.Table
	entryBytes := e.estimateTupleBytes(table.GroupBy) + float64(stateBytes*len(table.Aggregates))
	if exchange.HasSeries() { // Many groups share a key. If that is wrong, a node refuses the slice, and it is divided.
		const bucketBytes = 2
		entryBytes = float64(bucketBytes + stateBytes*len(table.Aggregates))
	}
	exchange.MaxNodeBytes, exchange.WorstNodeBytes = e.getNodeBytes(ctx), float64(e.whole.largestTask)*entryBytes
	scope := operation.Scope{Filter: filter, GroupBy: table.GroupBy, Aggregates: table.Aggregates, HashKeys: table.HashKeys}
	return exchange.Run(ctx, &keyedCluster{e, scope.WithDerived(e.request.Query.Derived)}, consume)
}

// exchangeRows is exchangeGroups for a reduction that gives rows.
func (e *execution) exchangeRows(ctx context.Context, filter *plan.Predicate, exchange keyed.Exchange, consume func([][]value.Value) error) error {
	return e.exchangeGroups(ctx, filter, exchange, newRowConsumer(consume))
}

// newRowConsumer returns a function that decodes the output of a verifier for consume.
func newRowConsumer(consume func([][]value.Value) error) func([]byte) error {
	return func(output []byte) error {
		var rows rowcodec.Rows
		if err := rows.UnmarshalBinary(output); err != nil {
			return err
		}
		return consume(rows)
	}
}

func listIndexes(count int) []int {
	indexes := make([]int, count)
	for index := range indexes {
		indexes[index] = index
	}
	return indexes
}

// newGroupExchange returns the exchange in which each verifier applies split.Partial to complete group rows of query.
func newGroupExchange(query *plan.Query, split plan.Split) keyed.Exchange {
	exchange := keyed.Exchange{
		Table:     keyed.Table{GroupBy: query.GroupBy, Aggregates: query.Aggregates},
		Reduction: keyed.Reduction{Steps: split.Partial, RankLimit: split.RankLimit},
	}
	if topK := query.TopK; slices.ContainsFunc(query.Aggregates, isHolistic) {
		exchange.Reduction.Fold = &keyed.Fold{KeyCount: len(query.GroupBy), Aggregates: query.Aggregates}
		exchange.Table = exchange.Reduction.Fold.NewTable(query.GroupBy)
	} else if topK != nil {
		exchange.Reduction.Selection = &keyed.Selection{Ranking: newRanking(topK), PartitionKeys: topK.PartitionKeys, Aggregate: topK.Aggregate}
	}
	exchange.Table.HashKeys = split.KeyIndexes
	return exchange
}

// expectsLongSeries reports whether the query reduces series that are too long for the tree, or for a search for leaders.
func (e *execution) expectsLongSeries() bool {
	const minSeriesCount = 32
	query, maxGroupCount := e.request.Query, uint64(plan.MaxResultRows)>>e.service.config.SizeShift
	exchange := newGroupExchange(query, query.SplitSteps())
	if !exchange.HasSeries() || e.whole.recordCount <= maxGroupCount ||
		query.Filter != nil && slices.ContainsFunc(query.GroupBy, func(key plan.GroupKey) bool { return key.Bucket == nil && query.Filter.ReadsColumn(key.Column.ID) }) {
		return false
	}
	stride := query.GroupBy[len(query.GroupBy)-1].Bucket.Stride
	if stride == 0 {
		return false
	}
	bucketCount := e.measureTimeSpan() / float64(stride)
	if query.TopK != nil { // Bounds exclude few buckets of a series if this many lead, as the busiest 5% of a bill do.
		const minSeriesLength, bucketsPerLeader = 256, 64
		return bucketCount >= float64(uint(minSeriesLength)>>e.service.config.SizeShift) && bucketCount <= bucketsPerLeader*float64(query.TopK.K)
	}
	return bucketCount*minSeriesCount > float64(maxGroupCount)
}

// measureTimeSpan returns the microseconds of the query's window in which its extents may have records.
func (e *execution) measureTimeSpan() float64 {
	first, last := math.Inf(1), math.Inf(-1)
	for _, extent := range e.extents {
		first, last = min(first, float64(extent.minTick)*tickLength), max(last, float64(extent.maxTick)*tickLength)
	}
	if window := e.request.Query.Window; window != nil {
		first, last = max(first, float64(window.Min)), min(last, float64(window.Max))
	}
	return last - first
}

// countDistinct fills in the distinct count that is the aggregate with the given index. Each value
// of a group goes to one verifier, so the verifiers' counts add up, however large the group is.
func (e *execution) countDistinct(ctx context.Context, list *groupList, index int) error {
	query, keyCount := e.request.Query, len(e.request.Query.GroupBy)
	fold := &keyed.Fold{KeyCount: keyCount, Aggregates: query.Aggregates[index : index+1]}
	exchange := keyed.Exchange{Table: fold.NewTable(query.GroupBy), Reduction: keyed.Reduction{Fold: fold}}
	exchange.Table.HashKeys = listIndexes(keyCount + 1)
	counts := make([]int64, len(list.rows))
	err := e.exchangeRows(ctx, list.filter, exchange, func(rows [][]value.Value) error {
		for _, row := range rows {
			if group, found := list.getKeys().Find(aggregate.NewGroupKey(row[:keyCount])); found {
				counts[group] += row[keyCount].Key.Int()
			}
		}
		return nil
	})
	for group, count := range counts {
		list.rows[group][keyCount+index] = value.NewInt(count)
	}
	return err
}

// exchangeLeaders finds the leaders of each of search.Groups without pruning: every key goes to the verifier of its hash.
func (e *execution) exchangeLeaders(ctx context.Context, scope operation.Scope, search grouped.LeaderQuery) ([]keyed.Leaders, error) {
	keyCount, groupRows := len(scope.GroupBy), make([][]value.Value, len(search.Groups))
	for index, group := range search.Groups {
		groupRows[index] = group.Key.AppendCells(nil)
	}
	filter, total := restrictToGroups(scope.Filter, scope.GroupBy, groupRows), plan.Aggregate{Function: plan.Count}
	if float64(len(wire.Marshal(filter))) > getRequestBudgetBytes(ctx) {
		filter = scope.Filter // The restriction only saves work, since the rows of other groups are ignored below.
	}
	if search.SkipsNullKey {
		filter = intersect(filter, matchNotNull(scope.RankedKeys[0].Column))
	}
	if search.IsWeighted {
		total = plan.Aggregate{Function: plan.Sum, Column: scope.Weight}
	}
	groupBy := slices.Concat(scope.GroupBy, scope.RankedKeys)
	exchange := keyed.Exchange{
		Table:     keyed.Table{GroupBy: groupBy, Aggregates: []plan.Aggregate{total}, HashKeys: listIndexes(len(groupBy))},
		Reduction: keyed.Reduction{Selection: &keyed.Selection{Ranking: search.Ranking, PartitionKeys: listIndexes(keyCount)}},
	}
	groups, leaders := indexRows(groupRows, keyCount), make([]keyed.Leaders, len(groupRows))
	allowance, byteCount, addedCounts := memory.NewAllowance(ctx), int64(0), make([]int, len(groupRows))
	return leaders, e.exchangeRows(ctx, filter, exchange, func(rows [][]value.Value) error {
		for _, row := range rows {
			if group, found := groups.Find(aggregate.NewGroupKey(row[:keyCount])); found {
				total := newTotal(row[keyCount:], search.IsWeighted)
				leaders[group].Add(&search.Ranking, total)
				// Without ties, a keyed.Leaders has at most 2*K totals.
				if addedCounts[group]++; search.Ranking.K == 0 || search.Ranking.KeepsTies || addedCounts[group] <= 2*search.Ranking.K {
					byteCount += int64(len(total.Key)) + memory.CountElementBytes[keyed.KeyTotal](2)
				}
			}
		}
		return allowance.Cover(byteCount)
	})
}

// newTotal converts keys that are followed by their count or sum.
func newTotal(cells []value.Value, isSum bool) keyed.KeyTotal {
	last := cells[len(cells)-1]
	total := keyed.KeyTotal{Key: aggregate.NewGroupKey(cells[:len(cells)-1]), Total: aggregate.Total{Valid: last.Valid}}
	if !isSum {
		total.Sum = value.NewInt128(last.Key.Int())
	} else if last.Valid {
		total.Sum = last.Key.Int128()
	}
	return total
}

package driver

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/grouped"
	"github.com/shardstat/shardstat/internal/query/keyed"
	"github.com/shardstat/shardstat/internal/query/operation"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/plan/choice"
	"github.com/shardstat/shardstat/internal/query/postprocess"
)

// exchangeAllGroups is computeRows for any number of groups. The driver receives only what the verifiers cannot reduce.
func (e *execution) exchangeAllGroups(ctx context.Context) ([][]value.Value, []plan.Step, error) {
	query := e.request.Query
	rows, steps, err := e.trySplits(ctx, func(split plan.Split) ([][]value.Value, []plan.Step, error) {
		return e.exchangeSplit(ctx, split, query.Filter, nil)
	})
	if !slices.ContainsFunc(query.Aggregates, isHolistic) || isResultSizeError(err) || !needsFallback(err, choice.LargeGroups) {
		return rows, steps, err
	}
	// The values of one group may be too many for one verifier. Such groups are few, so the searches can compute them.
	e.releaseFailedAttempt(ctx)
	large, searchErr := e.listLargeGroups(ctx)
	if len(large) == 0 || searchErr != nil {
		return rows, steps, cmp.Or(searchErr, err)
	}
	return e.trySplits(ctx, func(split plan.Split) ([][]value.Value, []plan.Step, error) {
		return e.exchangeAroundLargeGroups(ctx, split, large)
	})
}

// exchangeAroundLargeGroups is exchangeSplit for a query in which searches must compute the groups with the keys large. split.Partial needs
// all groups that are equal in split.KeyIndexes together, so the driver also takes every group that shares those keys with a large one.
func (e *execution) exchangeAroundLargeGroups(ctx context.Context, split plan.Split, large [][]value.Value) ([][]value.Value, []plan.Step, error) {
	query := e.request.Query
	driverRows, err := e.computeAggregates(ctx, restrictToGroups(query.Filter, query.GroupBy, large), nil)
	if err != nil {
		return nil, nil, err
	}
	splitKeys, partitions := postprocess.SelectElements(query.GroupBy, split.KeyIndexes), make([][]value.Value, len(large))
	for index, keys := range large {
		partitions[index] = postprocess.SelectElements(keys, split.KeyIndexes)
	}
	if len(splitKeys) < len(query.GroupBy) {
		filter := excludeGroups(restrictToGroups(query.Filter, splitKeys, partitions), query.GroupBy, large)
		smallRows, err := e.exchangeGroupRows(ctx, filter)
		if err != nil {
			return nil, nil, err
		}
		driverRows = append(driverRows, smallRows...)
	}
	return e.exchangeSplit(ctx, split, excludeGroups(query.Filter, splitKeys, partitions), driverRows)
}

// exchangeGroupRows returns the group rows of the records that filter matches, before any step.
func (e *execution) exchangeGroupRows(ctx context.Context, filter *plan.Predicate) ([][]value.Value, error) {
	split := plan.Split{KeyIndexes: listIndexes(len(e.request.Query.GroupBy))}
	runPass := func(consume func([]byte) error) error {
		return e.exchangeGroups(ctx, filter, newGroupExchange(e.request.Query, split), consume)
	}
	return collectRows(ctx, split, runPass, estimateDecodedBytes, false)
}

// trySplits calls exchange with the split that leaves the most steps to the verifiers, and with a hash of all keys if that does not fit the memory.
func (e *execution) trySplits(ctx context.Context, exchange func(plan.Split) ([][]value.Value, []plan.Step, error)) ([][]value.Value, []plan.Step, error) {
	query := e.request.Query
	first, second := query.SplitSteps(), query.SplitFilters()
	if second.RankLimit > 0 && len(first.Partial) < len(second.Partial) { // The first split would leave the driver to rank all groups.
		return exchange(second)
	}
	rows, steps, err := exchange(first)
	// The groups that share the first split's keys may be too many for one verifier. A hash of all keys divides them, and
	// leaves their next step to the driver. That helps if the verifiers can still reduce them, to partial aggregates or to leaders.
	dividesGroups := len(first.KeyIndexes) < len(query.GroupBy) && (findOuterGrouping(second) != nil || query.TopK != nil)
	if !dividesGroups && second.RankLimit == 0 || isResultSizeError(err) || !needsFallback(err, choice.HashAllKeys) {
		return rows, steps, err
	}
	e.releaseFailedAttempt(ctx)
	return exchange(second)
}

// listLargeGroups returns the keys of the groups with so many records that their values may exceed the memory of a verifier.
func (e *execution) listLargeGroups(ctx context.Context) (keys [][]value.Value, _ error) {
	const bytesPerValue = 2 << 10
	minRecordCount := choice.Limit(choice.LargeGroupRecords, int(memory.GetReservation(ctx).GetMaxBytes()/bytesPerValue))
	query, minCount := e.request.Query, value.NewInt128(int64(minRecordCount))
	search := grouped.LeaderQuery{Ranking: keyed.Ranking{MinTotal: &minCount}, Groups: []grouped.Group{{}}}
	leaders, err := e.exchangeLeaders(ctx, operation.Scope{Filter: query.Filter, RankedKeys: query.GroupBy}, search)
	for _, total := range leaders[0].ListTotals(&search.Ranking) {
		keys = append(keys, total.Key.AppendCells(nil))
	}
	return keys, err
}

// exchangeSplit applies split.Partial to the groups of the records that filter matches, on the verifiers, and
// to otherRows, which are the query's other groups. None of those may share its split.KeyIndexes with a group that filter matches.
// It returns the results, and the steps that remain.
func (e *execution) exchangeSplit(
	ctx context.Context, split plan.Split, filter *plan.Predicate, otherRows [][]value.Value,
) (rows [][]value.Value, _ []plan.Step, err error) {
	if e.request.IsExportPage {
		split.MaxRowCount = plan.GetMaxPageRows()
	}
	exchange := newGroupExchange(e.request.Query, split)
	exchange.Reduction.Outer = findOuterGrouping(split)
	var otherOutput []byte
	if len(otherRows) > 0 {
		if otherOutput, err = exchange.Reduction.ReduceGroupRows(ctx, otherRows); err != nil {
			return nil, nil, err
		}
	}
	runPass := func(consume func([]byte) error) error {
		if err := e.exchangeGroups(ctx, filter, exchange, consume); err != nil || len(otherRows) == 0 {
			return err
		}
		return consume(otherOutput)
	}
	return mergeOutputs(ctx, split, runPass, EstimateResultBytes)
}

// passRunner runs an exchange, and passes each of its outputs to consume.
type passRunner func(consume func(output []byte) error) error

// rowSizeEstimator returns the memory to reserve for rows.
type rowSizeEstimator func(rows [][]value.Value) int64

// collectRows returns the rows that split.Final receives. endsQuery states that those steps give the query's result.
func collectRows(ctx context.Context, split plan.Split, runPass passRunner, estimateBytes rowSizeEstimator, endsQuery bool) (rows [][]value.Value, err error) {
	isLimited := split.MaxRowCount > 0 && !slices.ContainsFunc(split.Final, func(step plan.Step) bool { return step.Sort == nil && step.Window == nil && step.Project == nil })
	allowance, byteCount, limitedCount := memory.NewAllowance(ctx), int64(0), 0
	// After a refusal the pass continues without its rows, to learn whether another strategy could succeed.
	var meter *resultMeter
	err = runPass(newRowConsumer(func(more [][]value.Value) (err error) {
		if meter != nil {
			return meter.addRows(ctx, more)
		}
		if rows, byteCount = append(rows, more...), byteCount+estimateBytes(more); isLimited && len(rows) > split.MaxRowCount {
			return aggregate.NewTooManyGroupsError()
		}
		// Each verifier sends its own first rows of each slice, and so all of them send far more than the limit.
		maxRowCount := 2 * limitedCount
		if byteCount > memory.GetReservation(ctx).GetMaxBytes()/2 { // Doubling would exceed the reservation's limit.
			maxRowCount = limitedCount + limitedCount/4
		}
		if err = allowance.Cover(byteCount); err == nil && split.Limit != nil && len(rows) > maxRowCount {
			rows, err = limitRows(ctx, split, rows)
			byteCount, limitedCount = estimateBytes(rows), len(rows)
		}
		if err != nil && endsQuery {
			meter = maybeNewResultMeter(split, err)
		}
		if meter != nil {
			allowance.Release()
			err, rows = meter.addRows(ctx, rows), nil
		}
		return err
	}))
	if err == nil && meter != nil {
		return nil, meter.refusal
	}
	return rows, err
}

// limitRows returns copies of the rows that split.Limit keeps. Each original would keep the whole output of its verifier in memory.
func limitRows(ctx context.Context, split plan.Split, rows [][]value.Value) ([][]value.Value, error) {
	scratch := memory.GetReservation(ctx).NewSibling("the query's sort")
	defer scratch.Release()
	kept, err := postprocess.ApplyToSourceRows(memory.WithReservation(ctx, scratch), split.Limit, rows)
	if err != nil {
		return nil, err
	}
	kept = keyed.ApplyRankLimit(kept, split.RankLimit)
	copies := make([][]value.Value, len(kept))
	for index, row := range kept {
		copies[index] = slices.Clone(row)
		for column, cell := range row {
			copies[index][column].Key = value.Key(strings.Clone(string(cell.Key)))
		}
	}
	return copies, nil
}

package driver

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/quickselect"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/collective"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// A search for percentiles needs its argument as a sorted column, which for an expression costs more than the search if the groups
// are small. It would also fetch such groups whole. So the round that counts the groups collects their values, if those are few.

// countCollectedLimit returns how many values each task may collect. In a large cluster that is none, because they would all cross one link.
func (e *execution) countCollectedLimit() int {
	// The limit also keeps the values well below 1% of the raw bytes.
	const numberBytes, rawBytesDivisor = 8, 400
	if e.whole.taskCount > collective.MaxDirectLeaves {
		return 0
	}
	byteCount := min(uint64(e.service.config.RouteCosts.MaxTreeBytes), e.whole.recordCount*e.request.RecordBytes/rawBytesDivisor)
	return int(byteCount / numberBytes * e.whole.largestTask / max(e.whole.recordCount, 1))
}

// isCollectable reports whether the round that counts the groups should try to collect the argument of call.
func (e *execution) isCollectable(call plan.Aggregate) bool {
	return call.Function == plan.Percentile && e.countCollectedLimit() > 0 && slices.ContainsFunc(e.request.Query.Derived, func(derived plan.DerivedColumn) bool {
		return derived.Column == call.Column && derived.IsRowArithmetic()
	})
}

// selectCollected fills in the percentiles with the given indexes, for each group whose values are all in the cell of counted at
// collectedIndex. It sets the cell at countIndex of those groups to 0, so that a search skips them, and reports whether none is left.
func (e *execution) selectCollected(
	ctx context.Context, list *groupList, counted [][]value.Value, countIndex, collectedIndex int, indexes []int,
) (isComplete bool, _ error) {
	const groupsPerShare = 512
	query := e.request.Query
	err := cpu.ForEach(ctx, (len(counted)+groupsPerShare-1)/groupsPerShare, e.service.config.Parallelism, func(share int) error {
		var numbers []int64
		for group := share * groupsPerShare; group < min((share+1)*groupsPerShare, len(counted)); group++ {
			count := &counted[group][countIndex]
			if numbers = aggregate.AppendCollected(numbers[:0], counted[group][collectedIndex]); len(numbers) == 0 || int64(len(numbers)) != count.Key.Int() {
				continue
			}
			for _, index := range indexes {
				rank := query.Aggregates[index].GetRank(uint64(len(numbers)))
				list.rows[group][len(query.GroupBy)+index] = value.NewInt(quickselect.Select(numbers, int(rank)-1))
			}
			*count = value.NewInt(0)
		}
		return nil
	})
	return !slices.ContainsFunc(counted, func(row []value.Value) bool { return row[countIndex].Key.Int() > 0 }), err
}

// Package dayaggregate computes counts, sums of integers and extremes per group from day files, for the tree and for the keyed exchange.
//
// Each day file is aggregated on its own codes, into arrays, and its excluded rows are subtracted there. Only then are the keys decoded.
package dayaggregate

import (
	"context"
	"slices"
	"sync"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/query/dayscan/daygroup"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// Aggregate is aggregatescan.Aggregate for a task with day files. It also returns the number of the task's records.
func Aggregate(ctx context.Context, task *dayscan.Task, groupBy []plan.GroupKey, aggregates []plan.Aggregate) (_ *aggregate.Table, _ uint64, err error) {
	tableMemory := memory.NewAllowance(ctx)
	defer func() {
		if err != nil { // The segments need the memory for their own attempt.
			tableMemory.Release()
		}
	}()
	defer segment.RecoverReadError(&err)
	divided, err := divideTask(ctx, task, groupBy, aggregates)
	if err != nil {
		return nil, 0, err
	}
	var mu sync.Mutex
	table := aggregate.NewTable(groupBy, aggregates)
	updateTable := func(update func() error) {
		cpu.Lock(ctx, &mu)
		defer mu.Unlock()
		segment.RaiseReadError(update())
		segment.RaiseReadError(tableMemory.Cover(int64(table.GetMemoryBytes())))
	}
	forEachPart(ctx, task, divided.Parts, func(index int) {
		source := divided.Parts[index]
		keys := source.NewKeyDecoder()
		source.computeTotals(ctx, source.Cover, plan.MaxResultRows, func(computed *totals) {
			computed.scanRuns(source.GroupLimit, nil, func(groups, indexes []int64) {
				if len(groups) > plan.MaxResultRows {
					segment.RaiseReadError(aggregate.NewTooManyGroupsError())
				}
				keys.LoadKeys(groups)
				updateTable(func() error { return computed.addToTable(table, keys, groups, indexes) })
			})
		})
	})
	task.ForEach(ctx, len(divided.Added), func(index int) {
		added, err := daygroup.AggregateRows(ctx, task, divided.Added[index], groupBy, aggregates)
		segment.RaiseReadError(err)
		updateTable(func() error { return table.Merge(added) })
	})
	return table, divided.RecordCount, nil
}

// forEachPart overlaps the reads of many parts, unless their arrays are so large that those of all would exhaust the memory.
func forEachPart(ctx context.Context, task *dayscan.Task, parts []*part, run func(index int)) {
	const maxSmallGroupLimit = 1 << 16
	if slices.ContainsFunc(parts, func(each *part) bool { return each.GroupLimit > maxSmallGroupLimit }) {
		task.ForEachLarge(ctx, len(parts), run)
	} else {
		task.ForEach(ctx, len(parts), run)
	}
}

func (t *totals) addToTable(table *aggregate.Table, keys *daygroup.KeyDecoder, groups, indexes []int64) error {
	var key aggregate.GroupKey
	for position, group := range groups {
		key = keys.AppendKey(key[:0], group, len(t.Keys))
		states, err := table.FindStates(key)
		if err != nil {
			return err
		}
		t.addToStates(indexes[position], states)
	}
	return nil
}

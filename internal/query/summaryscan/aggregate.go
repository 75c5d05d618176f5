package summaryscan

import (
	"context"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/summary"
)

// SegmentAggregator aggregates the records of ranges that match filter. It also returns their number before the filter.
type SegmentAggregator func(ranges []snapshot.BatchRange, filter *plan.Predicate) (*aggregate.Table, uint64, error)

// Aggregate is aggregatescan.Aggregate for counts and sums per cluster and bucket of time. It also returns the number of the task's records.
func Aggregate(
	ctx context.Context, task Task, groupBy []plan.GroupKey, aggregates []plan.Aggregate, aggregateSegments SegmentAggregator,
) (_ *aggregate.Table, recordCount uint64, err error) {
	a := &aggregation{groupBy: groupBy, aggregates: aggregates, bucketers: make([]calendar.Bucketer, len(groupBy))}
	for index, key := range groupBy {
		if key.Bucket != nil {
			if a.bucketers[index], err = calendar.NewBucketer(*key.Bucket); err != nil {
				return nil, 0, err
			}
		}
	}
	divided, err := divideTask(ctx, task, a.newPart)
	if err != nil {
		return nil, 0, err
	}
	a.table = aggregate.NewTable(groupBy, aggregates)
	if len(divided.rest) > 0 {
		if a.table, recordCount, err = aggregateSegments(divided.rest, task.Filter); err != nil {
			return nil, 0, err
		}
	}
	tableMemory := memory.NewAllowance(ctx)
	for _, part := range divided.parts {
		if err := a.addCells(ctx, part); err != nil {
			return nil, 0, err
		}
		if err := a.addRemainder(part, aggregateSegments); err != nil {
			return nil, 0, err
		}
		if err := tableMemory.Cover(int64(a.table.GetMemoryBytes())); err != nil {
			return nil, 0, err
		}
	}
	return a.table, recordCount + divided.recordCount, nil
}

type aggregation struct {
	groupBy    []plan.GroupKey
	aggregates []plan.Aggregate
	// bucketers has an element for each key with a Bucket.
	bucketers []calendar.Bucketer
	table     *aggregate.Table
}

// totalsPart is the cells of one summary that a query adds up.
type totalsPart struct {
	*selection
	// metrics has an element per aggregate.
	metrics []summary.Metric
	// clusters is set if they are a key.
	clusters []value.Value
	covers   []periodCover
	// remainder is the times of the cells that the window or a bucket cuts. Their records are scanned.
	remainder []summary.TimeRange
}

// newPart returns nil unless the summary has the keys and the aggregates, and cells that spare scanning most records.
func (a *aggregation) newPart(selected *selection) (part *totalsPart, err error) {
	part = &totalsPart{selection: selected}
	for _, call := range a.aggregates {
		metric, isFound := selected.FindMetric(call.Column.ID)
		if !isFound || call.Function != plan.Count && call.Function != plan.Sum {
			return nil, nil
		}
		part.metrics = append(part.metrics, metric)
	}
	for _, key := range a.groupBy {
		if key.Bucket != nil && key.Column.ID == selected.TimeColumn {
			continue
		} else if key.Bucket != nil || key.Column.ID != selected.ClusterColumn {
			return nil, nil
		}
		if part.clusters, err = selected.ReadClusters(); err != nil {
			return nil, err
		}
		if selected.groups[0] == summary.AllRecords {
			selected.groups = appendMatchingGroups(nil, &plan.Predicate{Operator: plan.And}, part.clusters, 0, len(part.clusters))
		}
	}
	if !a.coverPeriods(part) {
		return nil, nil
	}
	for _, cover := range part.covers {
		if err := part.PrefetchTotals(cover.periodIndex, cover.level, part.groups); err != nil {
			return nil, err
		}
	}
	return part, nil
}

func (a *aggregation) addCells(ctx context.Context, part *totalsPart) (err error) {
	var key aggregate.GroupKey
	var states []aggregate.State
	for _, cover := range part.covers {
		readErr := part.ScanTotals(cover.periodIndex, cover.level, part.groups, func(group summary.Group, cellIndex int, totals summary.Totals) {
			if cover.cells[cellIndex].match != matchesAll || err != nil {
				return
			}
			key = key[:0]
			for index := range a.groupBy {
				if a.groupBy[index].Bucket != nil {
					key = key.AppendValue(cover.cells[cellIndex].buckets[index])
				} else {
					key = key.AppendValue(part.clusters[group-1])
				}
			}
			if states, err = a.table.FindStates(key); err == nil {
				a.addTotals(states, part.metrics, totals)
			}
		})
		if readErr != nil {
			return wrapReadError(readErr)
		} else if err != nil {
			return err
		} else if err := cpu.Yield(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (a *aggregation) addTotals(states []aggregate.State, metrics []summary.Metric, totals summary.Totals) {
	for index, metric := range metrics {
		if valueCount := totals.CountValues(metric); a.aggregates[index].Function == plan.Count {
			states[index].AddCount(uint64(valueCount))
		} else if valueCount > 0 {
			states[index].AddSum(value.NewInt128(totals.GetSum(metric)))
		}
	}
}

func (a *aggregation) addRemainder(part *totalsPart, aggregateSegments SegmentAggregator) error {
	if len(part.remainder) == 0 {
		return nil
	}
	table, _, err := aggregateSegments([]snapshot.BatchRange{part.batches}, part.newRemainderFilter(part.remainder))
	if err != nil {
		return err
	}
	return a.table.MergeEncoded(table.Encode())
}

package export

import (
	"context"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/postprocess"
)

// dividesPartition reports whether the next key of p divides one partition of the query's window functions.
func (e *exporter) dividesPartition(p part) bool {
	return e.hasPartitions() && p.keyIndex >= len(e.keys)-e.GroupPaging.WindowKeyCount
}

// setCarries gives each of parts, which are the records of parent in the order of the result, what the others add to its window functions.
func (e *exporter) setCarries(ctx context.Context, parent part, parts []part) error {
	windows := e.GroupPaging.Windows
	carries, err := e.computeFirstCarries(ctx, parent)
	if err != nil {
		return err
	}
	hasRunningAggregate := slices.ContainsFunc(windows, func(window plan.WindowPaging) bool { return !window.IsTotal })
	for index := range parts {
		if parts[index].carries = slices.Clone(carries); !hasRunningAggregate || index == len(parts)-1 {
			continue
		}
		results, err := e.aggregateWindows(ctx, parts[index])
		for windowIndex := 0; windowIndex < len(windows) && err == nil; windowIndex++ {
			if window := windows[windowIndex]; window.IsTotal {
				results[windowIndex] = carries[windowIndex]
			} else {
				results[windowIndex], err = postprocess.MergeResults(window.Aggregate, carries[windowIndex], results[windowIndex])
			}
		}
		if err != nil {
			return err
		}
		carries = results
	}
	return nil
}

// divideIdenticalRecords returns consecutive parts of p, whose records are equal in all keys. It requires plan.GroupPaging.DividesIdenticalRecords.
func (e *exporter) divideIdenticalRecords(ctx context.Context, p part) (parts []part, err error) {
	recordCount := p.recordLimit
	if recordCount == 0 {
		counts, err := e.aggregate(ctx, p, plan.Aggregate{Function: plan.Count})
		if err != nil {
			return nil, err
		}
		recordCount = int(counts[0].Key.Int())
	}
	carries, err := e.computeFirstCarries(ctx, p)
	maxPartRecords := max(1, recordCount/quantileCount, min(e.pageRecords, recordCount/2))
	for offset := 0; offset < recordCount && err == nil; offset += maxPartRecords {
		p.recordLimit, p.carries = min(maxPartRecords, recordCount-offset), slices.Clone(carries)
		for index := 0; index < len(carries) && err == nil; index++ {
			if e.pageQuery.Steps[index].Window.Function == "row_number" {
				p.carries[index], err = postprocess.MergeResults(plan.Aggregate{Function: plan.Count}, carries[index], value.NewInt(int64(offset)))
			}
		}
		p.recordCount = p.recordLimit
		parts = append(parts, p)
	}
	return parts, err
}

// computeFirstCarries returns the carries of a page that starts with the first record of p.
func (e *exporter) computeFirstCarries(ctx context.Context, p part) ([]value.Value, error) {
	if p.carries != nil {
		return p.carries, nil
	}
	carries, err := e.aggregateWindows(ctx, p) // p is the whole partition.
	for index := range carries {
		if !e.GroupPaging.Windows[index].IsTotal {
			carries[index] = value.Value{}
		}
	}
	return carries, err
}

// aggregateWindows returns the aggregate of each window function on the records of p.
func (e *exporter) aggregateWindows(ctx context.Context, p part) ([]value.Value, error) {
	var aggregates []plan.Aggregate
	for _, window := range e.GroupPaging.Windows {
		aggregates = append(aggregates, window.Aggregate)
	}
	row, err := e.aggregate(ctx, p, aggregates...)
	results := slices.Clone(row)
	for index := range results {
		results[index].Key = value.Key(strings.Clone(string(results[index].Key)))
	}
	return results, err
}

// listCarriedSteps returns the steps of the page of a part with carries. The window functions are the first ones.
func (e *exporter) listCarriedSteps(carries []value.Value) []plan.Step {
	steps := slices.Clone(e.pageQuery.Steps)
	for index, carry := range carries {
		steps[index].Window = new(*steps[index].Window)
		steps[index].Window.Carry = &plan.WindowCarry{Value: carry, IsTotal: e.GroupPaging.Windows[index].IsTotal}
	}
	return steps
}

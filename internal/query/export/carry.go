package export

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/postprocess"
)

// countEqualWindowKeys returns the number of the last plan.GroupPaging.WindowKeyCount keys in which the
// records of p are equal. It is negative if p has several partitions of every window.
func (e *exporter) countEqualWindowKeys(p part) int {
	return p.keyIndex - (len(e.keys) - e.GroupPaging.WindowKeyCount)
}

// splitPartition is splitPart for a p that is within one partition of some window. It gives each part what the others add to those windows.
func (e *exporter) splitPartition(ctx context.Context, p part, wasRefused bool) (parts []part, err error) {
	if p.carries, err = e.computeFirstCarries(ctx, p); err != nil {
		return nil, err
	}
	parts, err = e.splitPart(ctx, p, wasRefused)
	for index := 1; index < len(parts) && err == nil; index++ {
		parts[index].carries, err = e.computeNextCarries(ctx, parts[index-1])
	}
	if err != nil {
		return nil, err
	}
	return parts, e.carryNeighbors(ctx, p, parts)
}

// computeNextCarries returns the carries of a page that starts after the last record of p, in the same partitions.
func (e *exporter) computeNextCarries(ctx context.Context, p part) ([]*plan.WindowCarry, error) {
	isRunning := func(carry *plan.WindowCarry) bool { return carry != nil && !carry.IsTotal }
	if !slices.ContainsFunc(p.carries, isRunning) {
		return p.carries, nil
	}
	results, err := e.aggregateWindows(ctx, p)
	carries := slices.Clone(p.carries)
	for index := 0; index < len(carries) && err == nil; index++ {
		if isRunning(carries[index]) {
			carries[index] = &plan.WindowCarry{}
			carries[index].Value, err = postprocess.MergeResults(e.GroupPaging.Windows[index].Aggregate, p.carries[index].Value, results[index])
		}
	}
	return carries, err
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
			if e.getWindowFunction(index) == "row_number" {
				p.carries[index] = &plan.WindowCarry{}
				p.carries[index].Value, err = postprocess.MergeResults(plan.Aggregate{Function: plan.Count}, carries[index].Value, value.NewInt(int64(offset)))
			}
		}
		p.recordCount = p.recordLimit
		parts = append(parts, p)
	}
	if p.carries = carries; err != nil {
		return nil, err
	}
	return parts, e.carryNeighbors(ctx, p, parts)
}

// computeFirstCarries returns the carries of a page that starts with the first record of p.
// Every division of a part within a partition calls it, so the first part that has only one partition, or only peers, has all of their records.
func (e *exporter) computeFirstCarries(ctx context.Context, p part) ([]*plan.WindowCarry, error) {
	getResults := sync.OnceValues(func() ([]value.Value, error) { return e.aggregateWindows(ctx, p) })
	carries, equalKeyCount := make([]*plan.WindowCarry, len(e.GroupPaging.Windows)), e.countEqualWindowKeys(p)
	copy(carries, p.carries)
	for index, window := range e.GroupPaging.Windows {
		if equalKeyCount < window.NestedKeyCount {
			continue
		}
		carries[index] = cmp.Or(carries[index], &plan.WindowCarry{})
		hasOneResult := window.IsTotal || window.PeerKeyCount != nil && equalKeyCount >= *window.PeerKeyCount
		if !hasOneResult || carries[index].IsTotal {
			continue
		}
		results, err := getResults()
		if err != nil {
			return nil, err
		}
		result := results[index]
		if e.getWindowFunction(index) == "rank" {
			result = value.NewInt(1)
		}
		if !window.IsTotal {
			if result, err = postprocess.MergeResults(window.Aggregate, carries[index].Value, result); err != nil {
				return nil, err
			}
		}
		carries[index] = &plan.WindowCarry{Value: result, IsTotal: true}
	}
	return carries, nil
}

// substituteTotals returns a copy of columns whose expressions have the totals among carries as constants.
func substituteTotals(columns []plan.DerivedColumn, carries []*plan.WindowCarry) []plan.DerivedColumn {
	columns = slices.Clone(columns)
	for index, column := range columns {
		columns[index].Expression = column.Expression.ReplaceInputs(func(input *expression.Node) *expression.Node {
			if windowIndex := input.Input - len(column.Inputs) - 1; windowIndex >= 0 && carries[windowIndex] != nil {
				return expression.NewConstant(input.Type, carries[windowIndex].Value)
			}
			return input
		})
	}
	return columns
}

// aggregateWindows returns the aggregate of each window function on the records of p.
func (e *exporter) aggregateWindows(ctx context.Context, p part) ([]value.Value, error) {
	var aggregates []plan.Aggregate
	for _, window := range e.GroupPaging.Windows {
		aggregates = append(aggregates, window.Aggregate)
	}
	row, err := e.aggregate(ctx, p, aggregates...)
	return cloneRow(row), err
}

// listWindowStepIndexes returns the index in the steps of a page of each of plan.GroupPaging.Windows.
func (e *exporter) listWindowStepIndexes() (stepIndexes []int) {
	for index, step := range e.pageQuery.Steps {
		if step.Window != nil {
			stepIndexes = append(stepIndexes, index)
		}
	}
	return stepIndexes
}

func (e *exporter) getWindowFunction(windowIndex int) string {
	return e.pageQuery.Steps[e.listWindowStepIndexes()[windowIndex]].Window.Function
}

// listCarriedSteps returns the steps of the page of a part with carries.
func (e *exporter) listCarriedSteps(carries []*plan.WindowCarry) []plan.Step {
	steps := slices.Clone(e.pageQuery.Steps)
	for windowIndex, stepIndex := range e.listWindowStepIndexes() {
		steps[stepIndex].Window = new(*steps[stepIndex].Window)
		steps[stepIndex].Window.Carry = carries[windowIndex]
	}
	return steps
}

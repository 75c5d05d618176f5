package dayscan

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/plan/choice"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// ErrSelectiveFilter is the ErrUnused of a task whose filter leaves so few rows that its segments cost less than its day files.
var ErrSelectiveFilter = fmt.Errorf("%w: the filter selects few rows", ErrUnused)

// All costs are in bytes of cells that take as long to read. journal/cost-check.md has their measurements.
const (
	// openedRowCost applies to every record, scannedRowCost to those of a segment that may match, and matchedRowCost to the matching ones.
	openedRowCost, scannedRowCost, matchedRowCost = 1.0 / 32, 2, 64
	// evaluationCost is that of an expression on one value.
	evaluationCost = 256
)

// costLimit ends the use of a task's day files before their cost exceeds that of its segments. Most projections are not sorted by
// an identifier or a measure, so a condition on one skips no page of them, whereas the dictionary of each segment counts its rows.
type costLimit struct {
	task      *Task
	days      []*Day
	conjuncts []plan.Predicate
	// openingCost is the least cost of the segments, and about that of estimating theirs.
	openingCost float64
	chargedCost atomic.Int64

	// mu guards segmentCost, which is 0 until it has been estimated.
	mu          sync.Mutex
	segmentCost float64
}

// maybeNewCostLimit returns nil if the filter tests only the columns by which the projections are sorted.
func maybeNewCostLimit(task *Task, days []*Day) *costLimit {
	limit, hasUnsortedColumn := &costLimit{task: task, days: days}, false
	limit.conjuncts = slices.DeleteFunc(plan.ListConjuncts(task.Filter), func(conjunct plan.Predicate) bool { return !rowfilter.HasStoredCounts(&conjunct) })
	counted := plan.Predicate{Operator: plan.And, Children: limit.conjuncts}
	for _, day := range days {
		limit.openingCost += openedRowCost * float64(day.RecordCount)
		hasUnsortedColumn = hasUnsortedColumn || slices.ContainsFunc(day.Sources, func(source dayfile.Source) bool {
			isSorted := slices.Contains([]dayfile.Role{dayfile.TimeRole, dayfile.KeyRole, dayfile.ClusterRole, dayfile.DimensionRole}, source.Role)
			return !isSorted && counted.ReadsColumn(source.ID)
		})
	}
	if !hasUnsortedColumn || !choice.Allow(choice.CheaperSegments) {
		return nil
	}
	return limit
}

// estimateSegmentCost returns infinity if the segments cannot be read, as when their descriptors exceed the memory.
func (l *costLimit) estimateSegmentCost(ctx context.Context) float64 {
	var ranges []snapshot.BatchRange
	for _, day := range l.days {
		ranges = appendBatchRanges(ranges, day.extent, day.includedBatches)
	}
	rows, err := l.task.Segments.EstimateRows(ctx, ranges, l.conjuncts)
	segment.RaiseReadError(ctx.Err())
	if err != nil {
		return math.Inf(1)
	}
	return l.openingCost + scannedRowCost*rows.ScannedCount + float64(matchedRowCost+evaluationCost*len(l.task.Derived))*rows.MatchedCount
}

// chargeCost precedes work of the given cost. It raises ErrSelectiveFilter with segment.RaiseReadError. l may be nil.
func (l *costLimit) chargeCost(ctx context.Context, cost float64) {
	if l == nil {
		return
	}
	totalCost := float64(l.chargedCost.Add(int64(cost)))
	if totalCost <= l.openingCost {
		return
	}
	cpu.Lock(ctx, &l.mu)
	defer l.mu.Unlock()
	if l.segmentCost == 0 {
		l.segmentCost = l.estimateSegmentCost(ctx)
	}
	if totalCost > l.segmentCost {
		segment.RaiseReadError(ErrSelectiveFilter)
	}
}

// ChargeScans precedes the reading of scans. It raises ErrSelectiveFilter with segment.RaiseReadError if the segments cost less.
func (d *Day) ChargeScans(ctx context.Context, scans ...Scan) {
	d.task.costLimit.chargeCost(ctx, EstimateScanBytes(scans...))
}

// ChargeEvaluations is ChargeScans for evaluating an expression on valueCount values.
func (d *Day) ChargeEvaluations(ctx context.Context, valueCount int) {
	d.task.costLimit.chargeCost(ctx, evaluationCost*float64(valueCount))
}

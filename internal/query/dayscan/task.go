// Package dayscan plans the queries on day files. For each sealed extent of a task, it finds the projections that cover a filter, and
// names the rows that the segments have to add or subtract:
//
//	matching records = cells of the scans + Added rows - Excluded rows
//
// The subpackages implement the operators on top of that. They follow the guarantees of package scan, and additionally this one: after
// any error, including ErrUnused, the caller can repeat the round on the segments alone.
package dayscan

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// ErrUnused means that the segments answer the operation better: no projection covers it, or it would exceed the memory.
var ErrUnused = errors.New("day files do not answer the operation")

// Task is the records of one operation on one worker.
type Task struct {
	Ranges []snapshot.BatchRange
	// Files has the day file of the extent of each range, or nil. A file may cover other batches than the ranges do.
	Files []*dayfile.File
	// Filter selects the matching records; nil matches all.
	Filter *plan.Predicate
	// Derived defines the computed columns that the operation reads.
	Derived  []plan.DerivedColumn
	Segments Segments
	Hasher   keyhash.Hasher
	// Parallelism and CacheMemory are as in scan.Input.
	Parallelism int
	CacheMemory *memory.Reservation
	// SizeShift divides the sizes at which a strategy changes by 2^SizeShift. It cannot change an answer.
	SizeShift uint
	// Observer may be nil.
	Observer Observer

	// memos maps a *plan.Predicate to its *expressionMemo. Divide creates it.
	memos *sync.Map
	// costLimit may be nil. Divide sets it.
	costLimit *costLimit
}

// Observer learns how the day files are used. Its methods may be called concurrently.
type Observer interface {
	// ObserveScan receives each scan of cells that an operator has chosen.
	ObserveScan(Scan)
	// ObserveRound receives nil if day files have answered a round of a task, and otherwise the reason for its fallback to the segments.
	ObserveRound(error)
}

// Segments gives access to the rows of a Task.
type Segments interface {
	// OpenRows returns the input of an operator of package scan, with the derived columns. It stays valid as long as the task does.
	OpenRows(ctx context.Context, rows Rows) (scan.Input, error)
	// CountRecords returns the number of records in ranges.
	CountRecords(ctx context.Context, ranges []snapshot.BatchRange) (uint64, error)
	// EstimateRows returns the sum of rowfilter.EstimateRows for the segments of ranges.
	EstimateRows(ctx context.Context, ranges []snapshot.BatchRange, conjuncts []plan.Predicate) (rowfilter.RowEstimate, error)
}

// Rows is the records of Ranges that match Filter.
type Rows struct {
	Ranges []snapshot.BatchRange
	Filter *plan.Predicate
}

// Remainder is the rows by which the cells of some scans differ from the matching records. Excluded is a subset of those cells' rows.
type Remainder struct{ Added, Excluded []Rows }

// appendRows appends added. It joins the rows that have the same Filter pointer, so that one operator reads them.
func appendRows(list []Rows, added ...Rows) []Rows {
	for _, rows := range added {
		if index := slices.IndexFunc(list, func(other Rows) bool { return other.Filter == rows.Filter }); index >= 0 {
			list[index].Ranges = append(list[index].Ranges, rows.Ranges...)
		} else if len(rows.Ranges) > 0 {
			list = append(list, Rows{slices.Clip(rows.Ranges), rows.Filter})
		}
	}
	return list
}

// Division is a task, divided into parts that read day files and a remainder for the segments.
type Division[P any] struct {
	Parts []*P
	Remainder
	// RecordCount is the number of records in the task's ranges, before the filter.
	RecordCount uint64
}

// Divide calls newPart for each day file that may have a matching record, concurrently. A nil part leaves the extent to the segments.
// It returns ErrUnused if that holds for all extents.
func Divide[P any](ctx context.Context, task *Task, newPart func(*Day) (*P, Remainder)) (result Division[P], err error) {
	defer segment.RecoverReadError(&err)
	task.memos = new(sync.Map)
	days, rest := listDays(task)
	task.costLimit = maybeNewCostLimit(task, days)
	parts, remainders, isUsed := make([]*P, len(days)), make([]Remainder, len(days)), make([]bool, len(days))
	task.ForEach(ctx, len(days), func(index int) {
		day := days[index]
		if !day.deriveColumns(ctx) {
			return
		}
		if day.Filter = day.resolvePredicate(ctx, task.Filter); day.isExcludedByHistogram(ctx) {
			day.Filter = newConstant(false)
		}
		if !day.Filter.IsFalse() {
			parts[index], remainders[index] = newPart(day)
		}
		isUsed[index] = parts[index] != nil || day.Filter.IsFalse()
	})
	if !slices.Contains(isUsed, true) {
		return result, ErrUnused
	}
	var excluded []snapshot.BatchRange
	for index, day := range days {
		if !isUsed[index] {
			rest = appendBatchRanges(rest, day.extent, day.includedBatches)
			continue
		}
		result.RecordCount, excluded = result.RecordCount+day.RecordCount, appendBatchRanges(excluded, day.extent, day.excludedBatches)
		if parts[index] != nil {
			result.Parts = append(result.Parts, parts[index])
			result.Added, result.Excluded = appendRows(result.Added, remainders[index].Added...), appendRows(result.Excluded, remainders[index].Excluded...)
		}
	}
	result.Added = appendRows(result.Added, Rows{rest, task.Filter})
	restCount, err := task.Segments.CountRecords(ctx, rest)
	if err != nil {
		return result, err
	}
	excludedCount, err := task.Segments.CountRecords(ctx, excluded)
	result.RecordCount += restCount - excludedCount
	return result, err
}

// Day is the part of a task that one day file covers.
type Day struct {
	*dayfile.File
	// Filter is that of the task.
	Filter Filter

	task        *Task
	extent      snapshot.ExtentIdentity
	derivations map[schema.ColumnID]*Derivation
	// deferredDerivations has the columns that only DeriveRuns computes.
	deferredDerivations map[schema.ColumnID]func() *Derivation
	// The batches of the projections are divided into those that the task has, and those that it lacks.
	includedBatches, excludedBatches RangeSet
}

// listDays also returns the ranges that no usable day file covers.
func listDays(task *Task) (days []*Day, rest []snapshot.BatchRange) {
	spansByExtent := map[snapshot.ExtentIdentity][]snapshot.Span{}
	for index, batches := range task.Ranges {
		file := task.Files[index]
		if file == nil || len(file.Projections) == 0 {
			rest = append(rest, batches)
			continue
		}
		extent := batches.GetIdentity()
		if spansByExtent[extent] == nil {
			days = append(days, &Day{File: file, task: task, extent: extent})
		}
		spansByExtent[extent] = append(spansByExtent[extent], batches.Span)
	}
	for _, day := range days {
		requested, stored := convertSpans(spansByExtent[day.extent]...), convertSpans(day.Spans...)
		rest = appendBatchRanges(rest, day.extent, requested.Subtract(stored))
		day.includedBatches = requested.Intersect(stored)
		day.excludedBatches = stored.Subtract(requested)
	}
	// The rows to subtract must be fewer than those that the cells replace.
	return slices.DeleteFunc(days, func(day *Day) bool {
		isUseless := day.excludedBatches.Count() >= day.includedBatches.Count()
		if isUseless {
			rest = appendBatchRanges(rest, day.extent, day.includedBatches)
		}
		return isUseless
	}), rest
}

// HasExcludedBatches reports whether the projections have batches that the task lacks, after a retraction or in an old snapshot.
func (d *Day) HasExcludedBatches() bool { return len(d.excludedBatches) > 0 }

// minConcurrency is the number of day files whose reads are in flight together, even on one core.
const minConcurrency = 16

// ForEach calls run with each index in [0, count). A call that waits for the disk lends its core to the next one, so the reads of
// all days overlap. It raises the first failure with segment.RaiseReadError.
func (t *Task) ForEach(ctx context.Context, count int, run func(index int)) {
	runConcurrently(ctx, count, max(t.Parallelism, minConcurrency), run)
}

// ForEachLarge is ForEach with few calls at a time, each of which has reads enough to fill the disk's queue, and takes tens of megabytes.
func (t *Task) ForEachLarge(ctx context.Context, count int, run func(index int)) {
	runConcurrently(ctx, count, max(t.Parallelism, 1)+1, run)
}

func runConcurrently(ctx context.Context, count, concurrency int, run func(index int)) {
	segment.RaiseReadError(cpu.ForEach(ctx, count, concurrency, func(index int) (err error) {
		defer segment.RecoverReadError(&err)
		run(index)
		return nil
	}))
}

// Yield lets other queries run, and raises the error of ctx with segment.RaiseReadError.
func Yield(ctx context.Context) { segment.RaiseReadError(cpu.Yield(ctx)) }

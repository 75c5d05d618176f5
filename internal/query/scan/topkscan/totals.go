// Package topkscan implements topk.Source on a task's segments: it computes the count or sum of each key.
//
// It reads as few rows as it can. A segment's directory lists its heaviest keys with their totals, which bound the total of each key
// under any filter, so rows are read only for the keys that those bounds cannot exclude. A scan of all keys proceeds in windows of the
// hash range, each of which fits in memory.
//
// A listed weight is never below the true weight of its key, and a key that is left out never exceeds the residual. The totals that
// ScanKeys and ScanFirstKeys report are exact, also for keys that share a hash. The guarantees of package scan apply.
//
// The segments with the most matching rows go first, and set the thresholds of the others. A segment then proceeds by what the filter
// selects:
//
//   - All or nearly all rows of the segment, of a subset, or of a range of the measure or the key: it reads the directory, and subtracts
//     the rejected rows.
//   - A large share: it visits the directory by descending total, until the next is low enough.
//   - Only keys that are too light for the directory: it continues with their levels, while that costs less than a scan.
//   - Few rows, or too few heavy keys: it adds up all selected rows.
package topkscan

import (
	"context"
	"math"
	"slices"
	"sort"
	"sync"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/saturating"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/topk"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// Totals is the topk.Source of one key column. It reads rows only where the segments' directories cannot
// bound a key. Its methods report the end of their context, and a lack of memory, as they do a failed read.
type Totals struct {
	*totalsState
	ctx context.Context
}

// totalsState is what the views of one Totals share.
type totalsState struct {
	hasher      keyhash.Hasher
	parallelism int
	cacheMemory *memory.Reservation
	// scratch may be nil.
	scratch scan.ScratchStore
	windows *scan.WindowRegistry
	// startTick and lastCallTick are ticks of the clock of windows.
	startTick uint64
	// These two have their default values, except in tests.
	mergeRangeCodes, minLargeRowCount int
	// taskRowCount counts the records of the task, of which the parts may be only some. It is 0 if that is unknown.
	taskRowCount int
	// nullKey has the fields of the summary that are exact.
	nullKey    topk.Summary
	prefetcher keyPrefetcher

	// mu admits one call at a time, which then uses all of the query's cores. It guards the rest, and the parts.
	mu           sync.Mutex
	parts        []*totalsPart
	lastCallTick uint64
	// leaders is the last list that a call has merged, which the next scan usually asks for.
	leaders *boundList
	// window is the last one that a call has needed.
	window *hashWindow
	// spill is nil unless the windows are read from a scratch file.
	spill *hashSpill
	// ordered is nil until a sweep has used it in place of a window.
	ordered *orderedCounts
	layout  windowLayout
}

var _ topk.Source = (*Totals)(nil)

// NewTotals returns the total per key of the matching records of input: the sum of
// weight, which is a bigint column, or the record count if weight is the zero Column.
// The records of further are added. Their filters have the same patterns on key, and only their slices and filters are read.
func NewTotals(ctx context.Context, input scan.Input, key, weight plan.Column, further ...scan.Input) (*Totals, error) {
	totals, err := newTotals(ctx, input, key, weight, input.CacheMemory.GetShareBytes(), further...)
	if err == nil {
		totals.layout.sliceBytes = int64(topk.MaxSliceShare * float64(input.CacheMemory.GetMaxBytes()))
	}
	return totals, err
}

// newTotals sizes its tables for shareBytes in all.
func newTotals(ctx context.Context, input scan.Input, key, weight plan.Column, shareBytes int64, further ...scan.Input) (_ *Totals, err error) {
	defer segment.RecoverReadError(&err)
	t := &Totals{&totalsState{hasher: input.Hasher, parallelism: max(input.Parallelism, 1), cacheMemory: input.CacheMemory}, ctx}
	spiller := input.Spiller
	if spiller == nil {
		spiller = scan.NewSpiller(nil)
	}
	t.scratch, t.windows, t.startTick = spiller.Store, &spiller.Windows, spiller.Windows.AdvanceClock()
	// Each halving of a window doubles the passes over all keys, so it takes more than a fair share. Few queries need one.
	t.layout.maxBytes = 2 * shareBytes
	t.mergeRangeCodes, t.minLargeRowCount = defaultMergeRangeCodes, defaultMinLargeRowCount
	t.taskRowCount = int(input.TaskRecordCount)
	var partSlices []segment.Slice
	var queries []*totalsQuery
	inputs := append([]scan.Input{input}, further...)
	if err := reserveMatchers(ctx, input.CacheMemory, inputs); err != nil {
		return nil, err
	}
	for _, each := range inputs {
		query := &totalsQuery{
			key: key, weight: weight, cacheMemory: input.CacheMemory,
			maxCounterBytes: shareBytes / 2 / int64(t.parallelism), minSketchedCount: defaultMinSketchedCount,
		}
		query.rowFilter, query.keyPatterns = separateKeyPatterns(each.Filter, key)
		partSlices, queries = append(partSlices, each.Slices...), append(queries, slices.Repeat([]*totalsQuery{query}, len(each.Slices))...)
	}
	t.prefetcher = newKeyPrefetcher(input.PrefetchKeys, partSlices, key)
	t.parts = make([]*totalsPart, len(partSlices))
	summaries := make([]topk.Summary, len(t.parts))
	t.forEach(len(t.parts), func(index int) {
		t.parts[index] = newTotalsPart(ctx, partSlices[index], queries[index])
		summaries[index] = t.parts[index].summarizeNulls(ctx)
	})
	for _, summary := range summaries {
		t.nullKey.Add(summary)
	}
	t.parts = slices.DeleteFunc(t.parts, func(part *totalsPart) bool { return part.rows.maxCount == 0 || part.key.DistinctCount == 0 })
	return t, nil
}

// WithContext returns a view of t whose calls depend on ctx instead of the context of NewTotals.
func (t *Totals) WithContext(ctx context.Context) *Totals { return &Totals{t.totalsState, ctx} }

// lock lends the core while it waits, because the holder may need it to continue.
func (t *Totals) lock() {
	cpu.Lock(t.ctx, &t.mu)
	t.lastCallTick = t.windows.AdvanceClock()
}

// forEach calls run with each index in [0, count), on the query's cores, until one call fails.
func (t *Totals) forEach(count int, run func(index int)) {
	segment.RaiseReadError(cpu.ForEach(t.ctx, count, t.parallelism, func(index int) (err error) {
		defer segment.RecoverReadError(&err)
		run(index)
		return nil
	}))
}

// forEachPart is forEach over the parts. A task may have thousands, so each settles its rows as soon as it is done.
func (t *Totals) forEachPart(run func(index int)) {
	t.forEach(len(t.parts), func(index int) {
		run(index)
		t.parts[index].settleRows()
	})
}

// yield lets other queries run, and ends the current call if ctx has ended.
func yield(ctx context.Context) { segment.RaiseReadError(cpu.Yield(ctx)) }

// GetSummary implements topk.Source. Its estimates improve as calls read rows.
func (t *Totals) GetSummary() topk.Summary {
	t.lock()
	defer t.mu.Unlock()
	summary := t.nullKey
	for _, part := range t.parts {
		summary.RecordCount += uint64(part.estimate.rowCount)
		summary.Weight = saturating.Add(summary.Weight, part.estimate.weight)
	}
	return summary
}

// Close recycles the memory. No other call may be in progress or follow.
func (t *Totals) Close() {
	t.windows.RemoveHolder(t.totalsState)
	for _, part := range t.parts {
		part.releaseRows()
	}
	t.releaseWindow()
	t.spill.release()
	t.parts, t.spill = nil, nil
}

// keyTotal is the exact total of one key in one part.
type keyTotal struct {
	// sum is nullSum if the key has no value to add.
	sum value.Int128
	// digest has a hash of 0 until the key is hashed.
	digest segment.Digest
}

// nullSum is below any sum of one segment, and has the weight 0.
var nullSum = value.Int128{High: math.MinInt64}

func (k *keyTotal) getCode() uint32   { return k.digest.GetCode() }
func (k *keyTotal) getWeight() uint64 { return k.sum.Clamp() }

func (k *keyTotal) getTotal() aggregate.Total {
	if k.sum == nullSum {
		return aggregate.Total{}
	}
	return aggregate.Total{Sum: k.sum, Valid: true}
}

func compareCodes(a, b keyTotal) int { return int(a.getCode()) - int(b.getCode()) }

// clipTotals returns those of the ascending totals whose codes lie in codes.
func clipTotals(totals []keyTotal, codes bitpack.Range) []keyTotal {
	start := sort.Search(len(totals), func(index int) bool { return totals[index].getCode() >= codes.Min })
	end := sort.Search(len(totals), func(index int) bool { return totals[index].getCode() > codes.Max })
	return totals[start:end]
}

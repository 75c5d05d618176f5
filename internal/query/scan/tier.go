package scan

import (
	"context"
	"math"
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/saturating"
)

// scanChunkCodes is the number of codes that a scan of a whole tier reads at a time.
const scanChunkCodes = 1024

// tierTotals is the totals of the key's codes. Rows are counted only when a call needs them.
type tierTotals struct {
	rows  weightedRows
	codes codeRange
	// maxWeight is at least the weight of every key in the tier. findMinWeight lowers it.
	maxWeight atomic.Uint64
	// cellBytes is the size of a table per code, and 0 if the segment stores the totals.
	cellBytes int
	// maxScratchBytes limits a table that is not cached.
	maxScratchBytes int
	// isCached reports whether the memory budget has room to keep the table.
	// Otherwise a groupShift above 0 states that it has room for bounds.
	isCached   bool
	groupShift uint32
	table      lazyValue[table]
	bounds     lazyValue[*groupBounds]
	// lookup is built at most once, so a search with other needs scans the rows at most once more.
	lookup lazyValue[*lookupTable]
}

// lazyValue is built by its first caller that is not canceled.
type lazyValue[T interface{ release() }] struct {
	mu      sync.Mutex
	isBuilt bool
	content T
}

// load returns false if ctx ended, which may have left the result of build incomplete.
func (l *lazyValue[T]) load(ctx context.Context, build func() T) (T, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.isBuilt {
		l.content = build()
		if l.isBuilt = ctx.Err() == nil; !l.isBuilt {
			l.content.release()
		}
	}
	return l.content, l.isBuilt
}

func (l *lazyValue[T]) isLoaded() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.isBuilt
}

func (l *lazyValue[T]) release() {
	if l.isBuilt {
		l.content.release()
	}
}

// planTable chooses the kind of table, and reserves what stays in memory.
func (t *tierTotals) planTable(rows weightedRows, maxRowWeight uint64, budget *memoryBudget) {
	maxCount := min(rows.key.GetMaxCount(), rows.rowCount)
	t.rows, t.codes, t.maxScratchBytes = rows, codeRange{0, rows.key.GetNullCode()}, budget.limitBytes/8
	t.maxWeight.Store(saturating.Multiply(uint64(maxCount), maxRowWeight))
	switch {
	case rows.weight != nil && hasNarrowSums(rows.weight):
		t.cellBytes = narrowCellBytes
	case rows.weight != nil:
		t.cellBytes = sumCellBytes
	case rows.isComplete():
		t.isCached = true
		return
	case maxCount <= math.MaxUint8:
		t.cellBytes = 1
	default:
		t.cellBytes = 4
	}
	// The heads of later parts must not lose their share of the budget to the tails of earlier ones.
	size := getBufferBytes(t.cellBytes * (t.codes.countCodes() + counterPadding))
	if size <= budget.limitBytes/128 {
		budget.add(size)
		t.isCached = true
		return
	}
	boundBytes := max(budget.limitBytes/16, narrowCellBytes)
	// One large table of sums must not take the room of the other parts' bounds.
	t.isCached = (t.cellBytes != narrowCellBytes || size <= budget.limitBytes/2) && budget.maybeReserve(size)
	if !t.isCached && t.cellBytes == narrowCellBytes && budget.maybeReserve(getBufferBytes(boundBytes)) {
		t.groupShift = uint32(max(bits.Len(uint(t.codes.countCodes()*narrowCellBytes/boundBytes)), 1))
	}
}

func (t *tierTotals) buildTable(ctx context.Context, codes codeRange) table {
	switch t.cellBytes {
	case 0:
		return indexTable{t.rows.key}
	case 1:
		return countRows[uint8](ctx, t.rows.selection, t.rows.key, codes)
	case 4:
		return countRows[uint32](ctx, t.rows.selection, t.rows.key, codes)
	case narrowCellBytes:
		return newNarrowSumTable(ctx, t.rows, codes)
	}
	return newSumTable(ctx, t.rows, codes)
}

// scanTables calls visit with consecutive pieces of the ascending ranges, of at most scanChunkCodes
// each, and a table that covers each piece. It may skip codes below minWeight, and any once ctx has ended.
func (t *tierTotals) scanTables(ctx context.Context, ranges []codeRange, minWeight uint64, visit func(table, codeRange)) {
	if len(ranges) == 0 {
		return
	}
	if lookup := t.maybeLoadLookup(ctx, ranges); lookup != nil {
		visitPieces(lookup, ranges, t.codes, visit)
		return
	}
	if t.isCached {
		if cached, ok := t.table.load(ctx, func() table { return t.buildTable(ctx, t.codes) }); ok {
			visitPieces(cached, ranges, t.codes, visit)
		}
		return
	}
	if t.groupShift > 0 && minWeight > 0 {
		ranges = t.pruneRanges(ctx, ranges, minWeight)
		defer putBuffer(ranges)
	}
	for next := t.codes.start; len(ranges) > 0 && cpu.Yield(ctx) == nil; {
		scratch, covered := t.buildScratchTable(ctx, ranges, max(next, ranges[0].start))
		if ctx.Err() == nil {
			visitPieces(scratch, ranges, covered, visit)
		}
		scratch.release()
		for next = covered.end; len(ranges) > 0 && ranges[0].end <= next; {
			ranges = ranges[1:]
		}
	}
}

// minLookupRatio is the number of a tier's codes per requested one from which a lookupTable is faster than a whole table.
const minLookupRatio = 64

// maybeLoadLookup returns a lookupTable for ranges if that is the cheapest way to count them, or nil.
func (t *tierTotals) maybeLoadLookup(ctx context.Context, ranges []codeRange) *lookupTable {
	if t.cellBytes == 0 || t.rows.weight != nil || !bitpack.HasVectorizedFilter() || t.table.isLoaded() {
		return nil
	}
	codeCount := 0
	for _, codes := range ranges {
		if codeCount += codes.countCodes(); codeCount > min(maxLookupCodes, t.codes.countCodes()/minLookupRatio) {
			return nil
		}
	}
	lookup, ok := t.lookup.load(ctx, func() *lookupTable { return newLookupTable(ctx, t.rows.selection, t.rows.key, ranges, codeCount) })
	if !ok || !lookup.containsAll(ranges) {
		return nil
	}
	return lookup
}

// pruneRanges is groupBounds.pruneRanges, for a tier with a groupShift.
func (t *tierTotals) pruneRanges(ctx context.Context, ranges []codeRange, minWeight uint64) []codeRange {
	bounds, ok := t.bounds.load(ctx, func() *groupBounds { return newGroupBounds(ctx, t.rows, t.codes, t.groupShift) })
	if !ok {
		return nil
	}
	return bounds.pruneRanges(ranges, minWeight)
}

// estimateKeys estimates the number of keys that reach minWeight, counting an isolated group that does as one.
func (t *tierTotals) estimateKeys(ctx context.Context, minWeight uint64) (keyCount int) {
	if t.groupShift == 0 || minWeight == 0 {
		return t.codes.countCodes()
	}
	ranges := t.pruneRanges(ctx, []codeRange{t.codes}, minWeight)
	defer putBuffer(ranges)
	for _, codes := range ranges {
		keyCount += max(codes.countCodes()-1<<t.groupShift, 1)
	}
	return keyCount
}

// buildScratchTable returns a table for as much of ranges from start on as fits, and the codes that it spans.
func (t *tierTotals) buildScratchTable(ctx context.Context, ranges []codeRange, start uint32) (table, codeRange) {
	windowCodes := max(t.maxScratchBytes/t.cellBytes-counterPadding, 1)
	window := codeRange{start, min(start+uint32(windowCodes), ranges[len(ranges)-1].end)}
	rangeCount, codeCount := 0, 0
	for rangeCount < len(ranges) && (codeCount+ranges[rangeCount].countCodes())*sumCellBytes <= t.maxScratchBytes/2 {
		rangeCount, codeCount = rangeCount+1, codeCount+ranges[rangeCount].countCodes()
	}
	// A set test per row costs about as much as adding the rows of this share of the codes.
	const sparseCostShare = 8
	isCheaper := rangeCount == len(ranges) && (window.countCodes()-codeCount)*sparseCostShare > t.codes.countCodes()
	if rangeCount > 0 && (ranges[rangeCount-1].end > window.end || isCheaper) {
		return newSparseTable(ctx, t.rows, ranges[:rangeCount], codeCount), codeRange{start, ranges[rangeCount-1].end}
	}
	return t.buildTable(ctx, window), window
}

// visitPieces visits the parts of ranges that lie in covered.
func visitPieces(totals table, ranges []codeRange, covered codeRange, visit func(table, codeRange)) {
	for _, codes := range ranges {
		if codes.start >= covered.end {
			return
		}
		end := min(codes.end, covered.end)
		for start := max(codes.start, covered.start); start < end; start += scanChunkCodes {
			visit(totals, codeRange{start, min(start+scanChunkCodes, end)})
		}
	}
}

func (t *tierTotals) release() {
	t.table.release()
	t.bounds.release()
}

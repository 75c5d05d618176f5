package topkscan

import (
	"context"
	"math"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/cutoff"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/saturating"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/query/topk"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// totalsQuery is what the parts of one Totals have in common.
type totalsQuery struct {
	key, weight plan.Column
	// A row matches if it satisfies rowFilter, and its key all of keyPatterns.
	rowFilter   *plan.Predicate
	keyPatterns []*plan.Predicate
	cacheMemory *memory.Reservation
	// maxCounterBytes limits the counters of one goroutine.
	maxCounterBytes int64
	// minSketchedCount has its default value, except in tests.
	minSketchedCount int
}

// totalsPart is the totals per key of one slice.
type totalsPart struct {
	query *totalsQuery
	rows  lazyRows
	// weight is nil if totals are counts.
	key, weight *segment.Column
	patterns    []*rowfilter.PatternMatcher
	// runs is nil unless the rows are in the order of key.
	runs *segment.Runs
	// subset is nil unless the segment has directories for one of the filter's conditions.
	subset *rowSubset
	// table is nil unless maybeLoadCountTable has filled it.
	table *countTable
	// head is the heaviest keys that any call has found so far.
	head keyList
	// lookedUp is the keys that the last lookup had to count, by ascending code. The next round usually asks for some of them.
	lookedUp []keyTotal
	// usedGroups has code/usedGroupSize of each matching row, once mayHaveRows has needed it.
	usedGroups bitpack.Set
	// keptCounts is nil until a sweep in several windows has needed it. The part then has no patterns.
	keptCounts *selectedCounts
	estimate   partEstimate
	// maxKeyCount is at least the number of matching keys.
	maxKeyCount int
	// sample is nil until it is needed.
	sample *matchSample
	// These two are the part's share of query.cacheMemory.
	reservedRowBytes, reservedKeyBytes int
}

// partEstimate describes the matching rows with a non-NULL key. It only guides plans.
type partEstimate struct {
	rowCount, keyCount int
	weight             uint64
}

// keyList has the exact total of every matching key whose weight exceeds residual, and may have others.
type keyList struct {
	// totals is in ascending order of code.
	totals   []keyTotal
	residual uint64
	// isComplete states that no matching key is missing, not even one without a positive total.
	isComplete bool
	// weights is nil until findResidual has needed it.
	weights *cutoff.Histogram
}

var emptyKeyList = keyList{residual: math.MaxUint64}

func newTotalsPart(ctx context.Context, slice segment.Slice, query *totalsQuery) *totalsPart {
	source := slice.Segment
	p := &totalsPart{query: query, rows: newLazyRows(rowfilter.Compile(ctx, slice, query.rowFilter)), key: source.GetColumn(query.key.ID), head: emptyKeyList}
	if query.weight.ID != 0 {
		p.weight = source.GetColumn(query.weight.ID)
	}
	for _, pattern := range query.keyPatterns {
		p.patterns = append(p.patterns, rowfilter.NewPatternMatcher(p.key, pattern))
	}
	if source.GetKeyColumn() == query.key.ID {
		p.runs = source.OpenRuns()
	}
	p.subset, p.maxKeyCount = p.findSubset(ctx, slice), p.key.DistinctCount
	p.estimateRows(min(p.rows.maxCount, source.CountRows()-p.key.NullCount))
	return p
}

// estimateRows assumes that rowCount rows match, and that they have the segment's mean weight.
func (p *totalsPart) estimateRows(rowCount int) {
	meanWeight := uint64(1)
	if p.weight != nil {
		minNumber, maxNumber := p.weight.GetNumberBounds()
		if meanWeight = uint64(max(maxNumber, 0)); minNumber >= 0 {
			meanWeight = min(meanWeight, p.weight.Sum.Clamp()/uint64(max(p.rows.segment.CountRows(), 1))+1)
		}
	}
	p.estimate = partEstimate{rowCount, min(rowCount, p.maxKeyCount), saturating.Multiply(uint64(rowCount), meanWeight)}
}

// isInKeyOrder reports whether every key has runs.
func (p *totalsPart) isInKeyOrder() bool { return p.runs != nil && p.runs.MinKeyCount == 1 }

// hasStoredCounts reports whether the dictionary's counts are the totals.
func (p *totalsPart) hasStoredCounts() bool { return p.weight == nil && p.rows.isComplete() }

// summarizeNulls returns the exact fields of the part's summary.
func (p *totalsPart) summarizeNulls(ctx context.Context) (summary topk.Summary) {
	summary.MayHaveNullSums = p.mayHaveNullSums()
	// NULL fails every pattern.
	if p.key.NullCount == 0 || p.rows.maxCount == 0 || len(p.query.keyPatterns) > 0 {
		return summary
	}
	if p.hasStoredCounts() {
		summary.NullKeyRecordCount = uint64(p.key.NullCount)
		summary.NullKeyTotal = aggregate.Total{Sum: value.NewInt128(int64(p.key.NullCount)), Valid: true}
		return summary
	}
	nulls := &rowfilter.Selection{Segment: p.rows.segment}
	for block := range bitpack.CountBlocks(p.rows.segment.CountRows()) {
		mask := bitpack.NewMask(p.rows.segment.CountRows() - block*bitpack.BlockSize)
		p.key.Codes.Match(block, p.key.GetNullRange(), &mask)
		nulls.AddBlocks(block, block+1, &mask)
	}
	matches := p.rows.filter.Refine(ctx, nulls)
	defer matches.Release()
	nulls.Release()
	segment.RaiseReadError(ctx.Err())
	summary.NullKeyRecordCount = uint64(matches.RowCount)
	p.countRows(ctx, p.newRowSet(matches), p.key.GetNullRange(), func(cells *counters) {
		cells.drain(new(uint64), func(totals []keyTotal) { summary.NullKeyTotal = totals[0].getTotal() })
	})
	return summary
}

func (p *totalsPart) mayHaveNullSums() bool {
	return p.weight != nil && p.weight.NullCount > 0 && p.rows.maxCount > 0
}

// leaderGoal states how long a keyList should be.
type leaderGoal struct {
	// limit is the number of keys to list. A scan keeps scanLimit instead, because it has counted all keys anyway.
	limit, scanLimit int
	// rank, if not 0, is the number of keys that the query returns. Keys far below those need not be listed.
	rank int
	// minMargin is the ratio of the weight at rank to the largest residual that is better than a scan. findLeaders sets it.
	minMargin uint64
	// residual is low enough in any case, and maxResidual is if a lower one would take a scan.
	residual, maxResidual uint64
}

// findLeaders sets head, from the segment's directory if that is cheaper than a scan.
func (p *totalsPart) findLeaders(ctx context.Context, goal leaderGoal) {
	if p.head.isComplete || p.head.residual <= goal.residual {
		return
	}
	// Among many keys that all occur once, no scan finds a leader.
	if p.weight == nil && p.key.GetMaxCount() == 1 && goal.rank > 0 && p.rows.minCount > goal.scanLimit+p.key.NullCount && len(p.patterns) == 0 {
		p.head.residual = min(p.head.residual, 1)
		return
	}
	p.limitKeyEstimate()
	p.maybeIncludeLightKeys(goal)
	goal.minMargin = p.chooseMinMargin()
	leaders, isFound := p.searchDirectory(ctx, goal)
	if !isFound {
		leaders = p.scanLeaders(ctx, goal)
	}
	if leaders.residual <= p.head.residual {
		p.head = leaders
	}
}

// chooseMinMargin accepts a poor residual where a scan takes longer than the round that such a residual may add.
func (p *totalsPart) chooseMinMargin() uint64 {
	const minExpensiveRows = 1 << 19
	switch {
	case p.rows.maxCount < minExpensiveRows:
		return 3
	case p.weight == nil:
		return 2
	}
	return 1
}

// findResidual returns the smallest residual of at least l.residual that at most limit keys exceed.
func (l *keyList) findResidual(limit int) uint64 {
	if len(l.totals) <= limit {
		return l.residual
	}
	if l.weights == nil {
		l.weights = new(cutoff.Histogram)
		for index := range l.totals {
			l.weights.AddWeight(l.totals[index].getWeight())
		}
	}
	return max(l.residual, l.weights.FindResidual(limit))
}

// settleRows reserves what the part keeps of its filter's results, or drops that if the node has no room for caches.
func (p *totalsPart) settleRows() {
	byteCount := p.rows.cacheBytes + bufferpool.CountBytes(p.usedGroups) + p.table.countBytes()
	if p.subset != nil {
		byteCount += p.subset.rejected.cacheBytes
	}
	if !p.maybeReserve(&p.reservedRowBytes, byteCount) {
		p.releaseRows()
	}
}

func (p *totalsPart) releaseRows() {
	p.rows.release()
	p.table.release()
	if p.usedGroups, p.table = nil, nil; p.subset != nil {
		p.subset.rejected.release()
	}
}

// settleKeys is settleRows for the lists of keys, which the round's memory covers until the end of a call.
func (p *totalsPart) settleKeys() {
	if !p.maybeReserve(&p.reservedKeyBytes, bufferpool.CountBytes(p.head.totals)+bufferpool.CountBytes(p.lookedUp)) {
		p.head, p.lookedUp = emptyKeyList, nil
	}
}

func (p *totalsPart) maybeReserve(reservedBytes *int, byteCount int) bool {
	if byteCount > *reservedBytes && !p.query.cacheMemory.MaybeGrow(int64(byteCount-*reservedBytes)) {
		return false
	}
	*reservedBytes = max(*reservedBytes, byteCount)
	return true
}

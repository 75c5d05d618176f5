package scan

import (
	"context"
	"math"
	"sync"
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/saturating"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/topk"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// Totals is the topk.Source of one key column.
type Totals struct {
	*totalsState
	// ctx stops the scans of the topk.Source methods, which take none.
	ctx context.Context
}

// totalsState is what the views of one Totals share.
type totalsState struct {
	parts       []*totalsPart
	hasher      keyhash.Hasher
	isText      bool
	parallelism int
	summary     topk.Summary
	budget      memoryBudget
	// leaders is the result of the last FindMinWeight, which the next scan usually asks for.
	leaders atomic.Pointer[leaderList]
	// inexactTotals maps a topk.Entry's Reference to its topk.Total, if that is negative or overflows Weight.
	inexactTotals sync.Map
}

var _ topk.Source = (*Totals)(nil)

// leaderList is the result of ScanBounds for all hashes and minWeight.
type leaderList struct {
	minWeight uint64
	entries   []topk.Entry
}

const (
	// maxLeaders limits a leaderList.
	maxLeaders = 1 << 14
	// inexactTotalBytes estimates the size of an element of Totals.inexactTotals.
	inexactTotalBytes = 128
)

// NewTotals returns the total per key of the matching records of input: the sum of
// weight, which is a bigint column, or the record count if weight is the zero Column.
// If ctx ends, calls return early, and the caller must discard their results.
func NewTotals(ctx context.Context, input Input, key, weight plan.Column) (*Totals, error) {
	return newTotals(ctx, input, key, weight, defaultCacheBytes)
}

func newTotals(ctx context.Context, input Input, key, weight plan.Column, cacheBytes int) (_ *Totals, err error) {
	defer segment.RecoverReadError(&err)
	selections, err := selectRows(ctx, input)
	if err != nil {
		return nil, err
	}
	totals := &Totals{&totalsState{hasher: input.Hasher, isText: key.Type == value.Text, parallelism: input.Parallelism}, ctx}
	totals.budget.limitBytes, totals.budget.reservation = cacheBytes, input.CacheMemory
	for index, rows := range selections {
		var weights *segment.Column
		if weight.ID != 0 {
			weights = rows.segment.GetColumn(weight.ID)
			totals.summary.MayHaveNullSums = totals.summary.MayHaveNullSums || weights.NullCount > 0
		}
		totals.addPart(newTotalsPart(index, weightedRows{rows, rows.segment.GetColumn(key.ID), weights}, &totals.budget))
	}
	if err := ctx.Err(); err != nil {
		totals.Close()
		return nil, err
	}
	return totals, nil
}

// WithContext returns a view of t whose calls depend on ctx instead of the context of NewTotals.
func (t *Totals) WithContext(ctx context.Context) *Totals { return &Totals{t.totalsState, ctx} }

func (t *Totals) addPart(part *totalsPart) {
	t.parts = append(t.parts, part)
	summary := &t.summary
	nullCount, nullTotal := part.summarizeNullKey(t.ctx)
	if part.weight == nil {
		part.totalWeight -= uint64(nullCount)
	}
	summary.RecordCount += uint64(part.rowCount - nullCount)
	summary.Weight = saturating.Add(summary.Weight, part.totalWeight)
	summary.NullKeyRecordCount += uint64(nullCount)
	summary.NullKeyTotal = summary.NullKeyTotal.Add(nullTotal)
}

// GetSummary implements topk.Source.
func (t *Totals) GetSummary() topk.Summary { return t.summary }

// FindMinWeight implements topk.Source. Texts that ScanBounds combines count as one key.
func (t *Totals) FindMinWeight(limit int) uint64 {
	cutoffs := make([]uint64, len(t.parts))
	runParallel(t.ctx, len(t.parts), t.parallelism, func(index int) { cutoffs[index] = t.parts[index].findMinWeight(t.ctx, limit) })
	// A key that reaches minWeight reaches the cutoff of at least one part.
	minWeight := uint64(1)
	for _, cutoff := range cutoffs {
		minWeight = saturating.Add(minWeight, cutoff-1)
	}
	if len(t.parts) <= 1 {
		return minWeight
	}
	cutoff := newWeightCutoff(limit)
	leaders := &leaderList{minWeight: minWeight}
	mode := compareDigests // ScanEntries reads the leaders of numbers too.
	if t.isText {
		mode = combineHashes
	}
	t.scanLeadersOrParts([]keyhash.Range{keyhash.All}, minWeight, mode, func(entries []topk.Entry) {
		for _, entry := range entries {
			cutoff.addWeight(entry.Weight)
		}
		if len(leaders.entries) <= maxLeaders {
			leaders.entries = append(leaders.entries, entries...)
		}
	})
	if len(leaders.entries) <= maxLeaders && t.ctx.Err() == nil {
		t.leaders.Store(leaders)
	}
	return max(minWeight, cutoff.minWeight)
}

// ScanEntries implements topk.Source.
func (t *Totals) ScanEntries(ranges []keyhash.Range, minWeight uint64, visit func([]topk.Entry)) {
	if t.isText {
		t.scanParts(ranges, minWeight, compareTexts, visit)
	} else {
		t.scanLeadersOrParts(ranges, minWeight, compareDigests, visit)
	}
}

// ScanBounds is ScanEntries for a caller that needs only upper bounds per hash. It
// reads no text: keys with equal hashes may share an entry, whose Weight is at least
// that of each. Its entries are not valid for AppendKey and GetTotal.
func (t *Totals) ScanBounds(ranges []keyhash.Range, minWeight uint64, visit func([]topk.Entry)) {
	t.scanLeadersOrParts(ranges, minWeight, combineHashes, visit)
}

func (t *Totals) scanLeadersOrParts(ranges []keyhash.Range, minWeight uint64, mode mergeMode, visit func([]topk.Entry)) {
	leaders := t.leaders.Load()
	if leaders == nil || minWeight < leaders.minWeight {
		t.scanParts(ranges, minWeight, mode, visit)
		return
	}
	entries := getBuffer[topk.Entry](len(leaders.entries))
	defer putBuffer(entries)
	for _, entry := range leaders.entries {
		if entry.Weight >= minWeight && keyhash.IsInRanges(ranges, entry.Hash) {
			entries = append(entries, entry)
		}
	}
	if len(entries) > 0 {
		visit(entries)
	}
}

// newReference returns an entry's Reference, from any part that has its key:
//
//	| NULL sum: 1 bit | part index: 31 bits | code: 32 bits |
func newReference(partIndex, code uint32) uint64 { return uint64(partIndex)<<32 | uint64(code) }

func (t *Totals) storeInexactTotal(reference uint64, total topk.Total) {
	if _, loaded := t.inexactTotals.LoadOrStore(reference, total); !loaded {
		t.budget.add(inexactTotalBytes)
	}
}

// AppendKey implements topk.Source.
func (t *Totals) AppendKey(buffer []byte, entry topk.Entry) []byte {
	return t.appendKey(buffer, uint32(entry.Reference>>32), uint32(entry.Reference))
}

func (t *Totals) appendKey(buffer []byte, partIndex, code uint32) []byte {
	return t.getKeyColumn(partIndex).AppendKey(buffer, code)
}

func (t *Totals) getKeyColumn(partIndex uint32) *segment.Column {
	return t.parts[partIndex&^nullSumFlag].key
}

// GetTotal implements topk.Source.
func (t *Totals) GetTotal(entry topk.Entry) topk.Total {
	if entry.Weight == 0 || entry.Weight == math.MaxUint64 {
		if total, found := t.inexactTotals.Load(entry.Reference); found {
			return total.(topk.Total)
		}
	}
	return topk.Total{Sum: value.Int128{Low: entry.Weight}, Valid: entry.Reference>>32&nullSumFlag == 0}
}

// Close recycles the memory. No other call may be in progress or follow.
func (t *Totals) Close() {
	for _, part := range t.parts {
		part.release()
	}
	t.parts = nil
}

// Package daytopk implements topk.Source on day files.
//
// The cells of a day file are sorted by the weight tier of their key, and each tier has a bound on the weight of one key. A ranking
// reads the tiers of all days from the heaviest on, until the bounds of the unread ones add up to a small part of the k-th weight. Days
// are merged by hash. Only a verification reads texts, and it finds the keys of unread tiers through the hash index.
//
// Excluded batches are left in the weights, which stay upper bounds, and are subtracted from the exact totals.
package daytopk

import (
	"context"
	"sync"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/saturating"
	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan/topkscan"
	"github.com/shardstat/shardstat/internal/query/topk"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// Totals is the topk.Source of one key column. Its methods raise failures with segment.RaiseReadError.
type Totals struct {
	*totalsState
	ctx context.Context
}

// totalsState is what the views of one Totals share.
type totalsState struct {
	task        *dayscan.Task
	key, weight plan.Column

	// mu admits one call at a time, and guards the rest.
	mu sync.Mutex
	division
	// leaders is the last merged list, and lastLookup the last keys that were looked up.
	leaders    leaderList
	lastLookup dayKeys
}

// division is the records of a task, as cells and as rows.
type division struct {
	// nullKey has the fields of the summary that are exact.
	nullKey topk.Summary
	// cutsAllSlots is as in dayscan.Needs.
	cutsAllSlots bool
	days         []*tierReader
	added        []*topkscan.Totals
	excluded     excludedScans[*topkscan.Totals]
	// scans lists all scans of segments, for Close.
	scans []*topkscan.Totals
}

var _ topk.Source = (*Totals)(nil)

// minSampledKeys keys of each day are read before any call, so that the estimates of the summary reflect the filter.
const minSampledKeys = 16

// newTotals is NewRanking for a stored column.
func newTotals(ctx context.Context, task *dayscan.Task, key, weight plan.Column) (_ Ranking, recordCount uint64, err error) {
	t := &Totals{&totalsState{task: task, key: key, weight: weight}, ctx}
	if recordCount, err = t.openDays(); err != nil {
		t.Close()
		return nil, 0, err
	}
	return t, recordCount, nil
}

// openDays divides the task among days and rows, and returns its number of records.
func (t *Totals) openDays() (recordCount uint64, err error) {
	defer segment.RecoverReadError(&err)
	divided, err := dayscan.Divide(t.ctx, t.task, func(source *dayscan.Day) (*[]*tierReader, dayscan.Remainder) {
		days, remainder, isCovered := newDays(source, columns{key: t.key, weight: t.weight, cutsAllSlots: t.cutsAllSlots}, t.task)
		if !isCovered {
			return nil, remainder
		}
		var readers []*tierReader
		for _, whole := range days {
			for _, part := range whole.splitDisjunction() {
				part.addImpliedClusters(t.ctx)
				reader := newTierReader(t.ctx, part, t.task.CacheMemory)
				reader.readUntil(t.ctx, func() bool { return reader.countKeys() >= minSampledKeys })
				readers = append(readers, reader)
			}
		}
		return &readers, remainder
	})
	if err != nil {
		return 0, err
	}
	t.excluded = excludedScans[*topkscan.Totals]{rows: divided.Excluded, weight: t.weight}
	for _, readers := range divided.Parts {
		t.days = append(t.days, *readers...)
	}
	// Many segments share one search. Those of the cut hours have one each, so that the days can give each a residual.
	if t.cutsAllSlots && len(divided.Added) > 0 {
		t.added = append(t.added, t.openScans(divided.Added, t.weight))
	} else {
		for _, rows := range divided.Added {
			t.added = append(t.added, t.openScan(rows, t.weight))
		}
	}
	for _, rows := range t.added {
		rows.SetTaskRowCount(int(divided.RecordCount))
	}
	t.sumNullKey()
	return divided.RecordCount, nil
}

// sumNullKey sets nullKey to the total of the cells whose key is NULL.
func (t *Totals) sumNullKey() {
	byDay := make([][]keyTotal, len(t.days))
	t.forEachDay(func(index int, day *tierReader) { byDay[index] = day.sumAllTiers(t.ctx, day.selectKeys(true)) })
	var nullKey exactTotal
	for index, totals := range byDay {
		for _, total := range totals {
			nullKey.addCells(total.cellTotal)
		}
		t.nullKey.MayHaveNullSums = t.nullKey.MayHaveNullSums || t.days[index].weight != nil && t.days[index].weight.HasNulls
	}
	if nullKey.recordCount > 0 {
		for _, kind := range listExcludedKinds(t.weight) {
			for _, scan := range t.excluded.listScans(kind, t.openScan) {
				nullKey.subtract(kind, scan.WithContext(t.ctx).GetSummary().NullKeyTotal.Sum, t.weight.ID != 0)
			}
		}
	}
	t.nullKey.NullKeyRecordCount, t.nullKey.NullKeyTotal = uint64(nullKey.recordCount), nullKey.getTotal()
}

func (t *Totals) openScan(rows dayscan.Rows, weight plan.Column) *topkscan.Totals {
	return t.openScans([]dayscan.Rows{rows}, weight)
}

// openScans returns one scan of all of rows, which is not empty.
func (t *Totals) openScans(rows []dayscan.Rows, weight plan.Column) *topkscan.Totals {
	opened := openScan(t.ctx, t.task, t.key, weight, rows...)
	t.scans = append(t.scans, opened)
	return opened
}

// GetSource implements Ranking.
func (t *Totals) GetSource(ctx context.Context) topk.Source { return &Totals{t.totalsState, ctx} }

// Close implements Ranking.
func (t *Totals) Close() {
	for _, scan := range t.scans {
		scan.Close()
	}
	for _, day := range t.days {
		day.release()
	}
}

// lock lends the core while it waits, because the holder may need it to continue.
func (t *Totals) lock() { cpu.Lock(t.ctx, &t.mu) }

func (t *Totals) forEachDay(run func(index int, day *tierReader)) {
	t.task.ForEach(t.ctx, len(t.days), func(index int) { run(index, t.days[index]) })
}

// GetSummary implements topk.Source.
func (t *Totals) GetSummary() topk.Summary {
	t.lock()
	defer t.mu.Unlock()
	summary := t.nullKey
	for _, day := range t.days {
		recordCount, weight := day.estimateTotal()
		summary.RecordCount, summary.Weight = summary.RecordCount+recordCount, saturating.Add(summary.Weight, weight)
	}
	for _, rows := range t.added {
		summary.Add(rows.WithContext(t.ctx).GetSummary())
	}
	return summary
}

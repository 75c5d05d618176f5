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
	// nullKey has the fields of the summary that are exact.
	nullKey topk.Summary

	// mu admits one call at a time, and guards the rest.
	mu       sync.Mutex
	days     []*tierReader
	added    []*topkscan.Totals
	excluded excludedScans[*topkscan.Totals]
	// scans lists all scans of segments, for Close.
	scans []*topkscan.Totals
	// leaders is the last merged list, and lastLookup the last keys that were looked up.
	leaders    leaderList
	lastLookup dayKeys
}

var _ topk.Source = (*Totals)(nil)

// minSampledKeys keys of each day are read before any call, so that the estimates of the summary reflect the filter.
const minSampledKeys = 16

// newTotals is NewRanking for a stored column.
func newTotals(ctx context.Context, task *dayscan.Task, key, weight plan.Column) (_ Ranking, recordCount uint64, err error) {
	divided, err := dayscan.Divide(ctx, task, func(source *dayscan.Day) (*[]*tierReader, dayscan.Remainder) {
		days, remainder, isCovered := newDays(source, columns{key: key, weight: weight}, task)
		if !isCovered {
			return nil, remainder
		}
		var readers []*tierReader
		for _, whole := range days {
			for _, part := range whole.splitDisjunction() {
				part.addImpliedClusters(ctx)
				reader := newTierReader(ctx, part, task.CacheMemory)
				reader.readUntil(ctx, func() bool { return reader.countKeys() >= minSampledKeys })
				readers = append(readers, reader)
			}
		}
		return &readers, remainder
	})
	if err != nil {
		return nil, 0, err
	}
	t := &Totals{&totalsState{
		task: task, key: key, weight: weight, excluded: excludedScans[*topkscan.Totals]{rows: divided.Excluded, weight: weight},
	}, ctx}
	for _, readers := range divided.Parts {
		t.days = append(t.days, *readers...)
	}
	if err := t.openRemainder(divided.Added); err != nil {
		t.Close()
		return nil, 0, err
	}
	return t, divided.RecordCount, nil
}

// openRemainder opens the added rows, and computes the total of the NULL key.
func (t *Totals) openRemainder(added []dayscan.Rows) (err error) {
	defer segment.RecoverReadError(&err)
	for _, rows := range added {
		t.added = append(t.added, t.openScan(rows, t.weight))
	}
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
	return nil
}

func (t *Totals) openScan(rows dayscan.Rows, weight plan.Column) *topkscan.Totals {
	input, err := t.task.Segments.OpenRows(t.ctx, rows)
	segment.RaiseReadError(err)
	scan, err := topkscan.NewTotals(t.ctx, input, t.key, weight)
	segment.RaiseReadError(err)
	t.scans = append(t.scans, scan)
	return scan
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

package state

import (
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/model/recordstats"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// ListRangeTotals returns the totals of each of ranges, in order. Only a range that lacks committed batches needs a read of store.
func (m *Machine) ListRangeTotals(store kv.Reader, ranges []snapshot.BatchRange) []recordstats.RangeTotals {
	listed := make([]recordstats.RangeTotals, len(ranges))
	for index, batches := range ranges {
		e := m.extents[batches.Extent]
		if e == nil || batches.Start >= min(batches.End, e.Totals.BatchCount) {
			continue
		}
		span := snapshot.Span{Start: batches.Start, End: min(batches.End, e.Totals.BatchCount)}
		if recordCount, isKnown := e.countSpanRecords(store, span); isKnown {
			listed[index] = recordstats.RangeTotals{Span: span, RecordCount: recordCount, Times: m.getTimeBounds(e)}
		}
	}
	return listed
}

func (e *extent) countSpanRecords(store kv.Reader, span snapshot.Span) (recordCount uint64, isKnown bool) {
	if span == (snapshot.Span{End: e.Totals.BatchCount}) {
		return e.Totals.RecordCount, true
	}
	for committed := range e.listBatchesAt(store, e.Time) {
		if committed.sequence != span.Start {
			continue
		}
		recordCount += committed.size.RecordCount
		if span.Start++; span.Start == span.End {
			return recordCount, true
		}
	}
	return 0, false
}

func (m *Machine) getTimeBounds(e *extent) recordstats.TimeBounds {
	column, _ := m.tables[e.Table].Definition.Schema.FindTimeColumn()
	if column.GeneratedAs != "" || e.Totals.MinTime > e.Totals.MaxTime {
		return recordstats.TimeBounds{}
	}
	return recordstats.TimeBounds{Column: column.ID, Min: e.Totals.MinTime, Max: e.Totals.MaxTime}
}

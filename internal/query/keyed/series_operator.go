package keyed

import (
	"cmp"
	"fmt"
	"sync"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/keyindex"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/plan"
)

var seriesPool = sync.Pool{New: func() any { return new(seriesMerger) }}

// indexSeries returns the distinct keys of lists, and the encoded series with each.
func indexSeries(lists []Entries) (keys keyindex.Index, encoded [][][]byte, _ error) {
	for index := range lists {
		reader := wire.NewReader(lists[index].Buffer)
		for range lists[index].Count {
			number, isNew := keys.Add(reader.ReadBytes())
			if isNew {
				encoded = append(encoded, nil)
			}
			encoded[number] = append(encoded[number], reader.ReadBytes())
		}
		if err := reader.Finish(); err != nil {
			return keys, nil, err
		}
	}
	return keys, encoded, nil
}

// mergeSeries calls visit with each merged series of all. It holds one at a time, which thus stays in the processor's cache.
// It makes allowance cover that, and raises all.peakBytes accordingly.
func (o *Operator) mergeSeries(all *report, allowance *memory.Allowance, visit func(aggregate.GroupKey, Series) error) error {
	const indexBytes = 96
	entryBytes, groupBytes := countEntries(all.lists)*indexBytes, seriesGroupBytes+len(o.Table.Aggregates)*seriesTotalBytes
	all.peakBytes = max(all.peakBytes, entryBytes/mergeMemoryFactor)
	if err := allowance.Cover(int64(entryBytes)); err != nil {
		return err
	}
	keys, encoded, err := indexSeries(all.lists)
	merged := seriesPool.Get().(*seriesMerger)
	defer seriesPool.Put(merged)
	for number := 0; number < len(encoded) && err == nil; number++ {
		merged.reset(len(o.Table.Aggregates))
		for _, each := range encoded[number] {
			reader := wire.NewReader(each)
			groupCount := readGroupCount(reader)
			if err := allowance.Cover(int64(entryBytes + (len(merged.Buckets)+groupCount)*groupBytes)); err != nil {
				return err
			}
			if err := merged.mergeGroups(reader, groupCount); err != nil {
				return err
			}
		}
		err = cmp.Or(visit(keys.GetKey(number), merged.Series), cpu.Yield(o.Context))
	}
	return err
}

func (o *Operator) mergeAndSplitSeries(all *report, count int, findList func(aggregate.GroupKey) int) ([]Entries, error) {
	allowance := memory.NewAllowance(o.Context)
	defer allowance.Release()
	var writer SeriesWriter
	lists := NewEntryLists(count, countEntryBytes(all.lists))
	return lists, o.mergeSeries(all, allowance, func(key aggregate.GroupKey, merged Series) error {
		writer.AddSeries(&lists[findList(key)], key, merged)
		return nil
	})
}

// finalizeSeries reduces each series to one row, or to those of its leaders.
func (o *Operator) finalizeSeries(all report) ([]byte, error) {
	var appendRows func([][]value.Value, aggregate.GroupKey, Series) [][]value.Value
	var steps []plan.Step
	if selector := maybeNewSeriesSelector(&o.Table, &o.Reduction); selector != nil {
		appendRows, steps = selector.appendRows, o.Reduction.Steps[selector.countReplacedSteps():]
	} else if rollup := maybeNewRollup(&o.Table, &o.Reduction); rollup.hasSeries() {
		appendRows, steps = func(rows [][]value.Value, key aggregate.GroupKey, merged Series) [][]value.Value {
			return append(rows, rollup.computeRow(key, len(merged.Buckets), merged.Totals))
		}, o.Reduction.Steps[1:]
	} else {
		return nil, fmt.Errorf("keyed request has series, but its reduction does not group by their key: %w", wire.ErrMalformed)
	}
	allowance, rowMemory := memory.NewAllowance(o.Context), memory.NewAllowance(o.Context)
	defer allowance.Release()
	defer rowMemory.Release()
	var rows [][]value.Value
	rowBytes := (&Reduction{Steps: o.Reduction.Steps}).estimateRowBytes(&o.Table)
	err := o.mergeSeries(&all, allowance, func(key aggregate.GroupKey, merged Series) error {
		rows, all.groupCount = appendRows(rows, key, merged), all.groupCount+len(merged.Buckets)
		all.peakBytes = max(all.peakBytes, len(rows)*rowBytes/mergeMemoryFactor)
		return rowMemory.Cover(int64(len(rows) * rowBytes))
	})
	if err != nil {
		return nil, err
	}
	output, err := o.Reduction.reduceRows(o.Context, steps, rows)
	all.lists, all.outputs = nil, [][]byte{output}
	return all.encode(), err
}

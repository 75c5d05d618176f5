package dayaggregate

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/query/dayscan/daygroup"
	"github.com/shardstat/shardstat/internal/query/keyed"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/plan/choice"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/keyedscan"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// maxKeyRadix limits the values of a key of a keyed exchange, because each slice hashes all of them.
const maxKeyRadix = 1 << 17

// Groups is keyedscan.Groups for a task with day files. It is safe for concurrent use.
type Groups struct {
	task  *dayscan.Task
	table keyed.Table
	parts []*part
	added []*keyedscan.Groups
	// entries has those of parts.
	entries *keyed.SliceCache
}

// NewGroups also returns the number of the task's records.
func NewGroups(ctx context.Context, task *dayscan.Task, table keyed.Table) (_ *Groups, recordCount uint64, _ error) {
	divided, err := divideTask(ctx, task, table.GroupBy, table.Aggregates)
	if err != nil {
		return nil, 0, err
	}
	for _, each := range divided.Parts {
		if slices.ContainsFunc(each.Keys, func(key daygroup.Key) bool { return key.Radix > maxKeyRadix }) {
			return nil, 0, dayscan.ErrUnused
		}
	}
	added, err := dayscan.OpenScans(ctx, task, divided.Added, func(input scan.Input) (*keyedscan.Groups, error) { return keyedscan.NewGroups(ctx, input, table) })
	if err != nil {
		return nil, 0, err
	}
	return &Groups{task: task, table: table, parts: divided.Parts, added: added, entries: keyed.NewSliceCache(ctx)}, divided.RecordCount, nil
}

// Close recycles the memory of g.
func (g *Groups) Close() {
	g.entries.Memory.Release()
	dayscan.CloseScans(g.added)
}

// EstimateBytes returns about the size of the entries of all slices. It reads no page.
func (g *Groups) EstimateBytes(hasSeries bool) (byteCount int) {
	// Late records fill few of their buckets, so about half of the groups of a series exist.
	const keyBytes, stateBytes, seriesTotalBytes = 12, 6, 2
	for _, each := range g.parts {
		groupBytes := keyBytes*len(each.Keys) + stateBytes*len(each.arguments)
		if hasSeries {
			groupBytes = seriesTotalBytes * len(each.arguments)
		}
		byteCount += int(min(each.GroupLimit, 2*int64(each.Day.RecordCount))) * groupBytes
	}
	for _, added := range g.added {
		byteCount += added.EstimateBytes(hasSeries)
	}
	return byteCount
}

// ReadColumn returns the entries of one column of slice, and the size of those of all its columns.
func (g *Groups) ReadColumn(ctx context.Context, slice keyed.Slice, column int) (lists []keyed.Entries, sliceBytes int, err error) {
	lists, sliceBytes, err = g.entries.ReadColumn(ctx, slice, column, func() ([][]keyed.Entries, error) { return g.encodeParts(ctx, slice) })
	for index := 0; index < len(g.added) && err == nil; index++ {
		var addedLists []keyed.Entries
		var addedBytes int
		addedLists, addedBytes, err = g.added[index].ReadColumn(ctx, slice, column)
		lists, sliceBytes = slices.Concat(lists, addedLists), sliceBytes+addedBytes
	}
	return lists, sliceBytes, err
}

// encodeParts returns the entries of each part in each column of slice.
func (g *Groups) encodeParts(ctx context.Context, slice keyed.Slice) (columns [][]keyed.Entries, err error) {
	defer segment.RecoverReadError(&err)
	if g.areSegmentsCheaper(ctx, slice) {
		return nil, dayscan.ErrUnused
	}
	columns = make([][]keyed.Entries, len(g.parts))
	forEachPart(ctx, g.task, g.parts, func(index int) {
		columns[index] = g.encodePart(ctx, g.parts[index], slice)
		byteCount := 0
		for _, entries := range columns[index] {
			byteCount += cap(entries.Buffer)
		}
		segment.RaiseReadError(g.entries.Memory.Grow(ctx, int64(byteCount)))
	})
	return columns, nil
}

// areSegmentsCheaper reports whether slices of this width would add up more cells than the parts have records. A part that
// cannot select the cells of a slice computes all its groups for each, whereas the segments aggregate each record once.
func (g *Groups) areSegmentsCheaper(ctx context.Context, slice keyed.Slice) bool {
	sliceCount := float64(keyed.HashLimit) / float64(slice.End-slice.Start)
	if sliceCount == 1 || !choice.Allow(choice.CheaperSegments) {
		return false
	}
	cellCounts := make([]int, len(g.parts))
	g.task.ForEach(ctx, len(g.parts), func(index int) {
		if source := g.parts[index]; !source.canSelectSlices(&g.table) {
			scans, _ := source.findScans(ctx, source.Cover)
			for _, each := range scans {
				cellCounts[index] += each.Pages.CountCells()
			}
		}
	})
	cellCount, recordCount := 0.0, 0.0
	for index, source := range g.parts {
		cellCount += float64(cellCounts[index])
		recordCount += float64(source.Day.RecordCount)
	}
	return sliceCount*cellCount > recordCount
}

// canSelectSlices reports whether the codes of one key determine the hash of a group.
func (p *part) canSelectSlices(table *keyed.Table) bool {
	return len(table.HashKeys) == 1 && p.Keys[table.HashKeys[0]].Values == nil
}

// entryWriter encodes the groups of one part that are in one slice.
type entryWriter struct {
	*totals
	table   *keyed.Table
	slice   keyed.Slice
	keys    *daygroup.KeyDecoder
	columns []keyed.Entries
	key     aggregate.GroupKey
}

func (g *Groups) encodePart(ctx context.Context, source *part, slice keyed.Slice) []keyed.Entries {
	w := &entryWriter{table: &g.table, slice: slice, keys: source.NewKeyDecoder()}
	for _, key := range source.Keys {
		source.Day.ChargeEvaluations(ctx, int(key.Radix)) // Each value is decoded and hashed.
	}
	w.keys.LoadAllKeys()
	source.computeTotals(ctx, w.restrictToSlice(source), segment.MaxRows, func(computed *totals) {
		if w.columns == nil {
			// A column that grows by doubling would be cleared and copied several times.
			const usualTotalBytes = 4
			share := float64(slice.End-slice.Start) / keyed.HashLimit
			w.columns = keyed.NewEntryLists(slice.ColumnCount, int(share*float64(min(int64(computed.cellCount), source.GroupLimit/2))*usualTotalBytes))
		}
		if w.totals = computed; slice.HasSeries {
			w.writeSeries(ctx)
		} else {
			w.writeGroups(ctx)
		}
	})
	return w.columns
}

// restrictToSlice leaves out the cells of other slices, if the part can select those.
func (w *entryWriter) restrictToSlice(source *part) *dayscan.Cover {
	if w.slice.End-w.slice.Start == keyed.HashLimit || !source.canSelectSlices(w.table) {
		return source.Cover
	}
	keyIndex := w.table.HashKeys[0]
	key := &source.Keys[keyIndex]
	var codes []int64
	for code := range key.Radix {
		if w.key = w.keys.AppendCell(w.key[:0], keyIndex, code); w.slice.Contains(keyed.HashCell(w.key, keyIndex)) {
			codes = append(codes, code)
		}
	}
	return source.Cover.Restrict(key.SelectDigits(codes))
}

// findColumn sets w.key to the first keyCount keys of group, and returns its column, or nil if it is in another slice.
func (w *entryWriter) findColumn(group int64, keyCount int) *keyed.Entries {
	w.key = w.keys.AppendKey(w.key[:0], group, keyCount)
	if hash := w.table.HashGroup(w.key); w.slice.Contains(hash) {
		return &w.columns[w.slice.FindColumn(hash)]
	}
	return nil
}

func (w *entryWriter) writeGroups(ctx context.Context) {
	states := make([]aggregate.State, len(w.arguments))
	w.scanRuns(w.Keys[len(w.Keys)-1].Radix, nil, func(groups, indexes []int64) {
		for position, group := range groups {
			if column := w.findColumn(group, len(w.Keys)); column != nil {
				clear(states)
				w.addToStates(indexes[position], states)
				column.Add(w.key, w.table.Aggregates, states)
			}
		}
		dayscan.Yield(ctx)
	})
}

// writeSeries copies each series from the arrays, and makes no row or state of any group.
func (w *entryWriter) writeSeries(ctx context.Context) {
	last := len(w.Keys) - 1
	buckets := make([]uint64, w.Keys[last].Radix)
	for digit, start := range w.Keys[last].Values {
		if buckets[digit] = keyed.NullBucket; start.Valid {
			buckets[digit] = keyed.NumberBucket(w.table.GroupBy[last].Bucket, start.Key.Int())
		}
	}
	var writer keyed.SeriesWriter
	buffers := keyed.Series{Buckets: make([]uint64, len(buckets))}
	for range w.arguments {
		buffers.Totals = append(buffers.Totals, keyed.Totals{Sums: make([]value.Int128, len(buckets)), IsNull: make([]bool, len(buckets))})
	}
	var series keyed.Series
	var column *keyed.Entries
	isInSlice := func(firstGroup int64) bool {
		column = w.findColumn(firstGroup, last)
		return column != nil
	}
	w.scanRuns(int64(len(buckets)), isInSlice, func(groups, indexes []int64) {
		series = buffers.Slice(0, len(groups), series.Totals)
		firstGroup := groups[0] - groups[0]%int64(len(buckets))
		for position, group := range groups {
			series.Buckets[position] = buckets[group-firstGroup]
		}
		for argumentIndex := range w.arguments {
			w.copyTotals(argumentIndex, indexes, series.Totals[argumentIndex])
		}
		writer.AddSeries(column, w.key, series)
		dayscan.Yield(ctx)
	})
}

// copyTotals sets output to a count or a sum of the groups at indexes. It leaves IsNull unchanged if no total can be NULL.
func (t *totals) copyTotals(argumentIndex int, indexes []int64, output keyed.Totals) {
	numbers, valueCounts := t.byArgument[argumentIndex].numbers, t.getValueCounts(argumentIndex)
	if t.arguments[argumentIndex].function == plan.Count {
		numbers = valueCounts
	} else if t.arguments[argumentIndex].hasNulls() {
		for position, index := range indexes {
			output.IsNull[position] = valueCounts[index] == 0
		}
	}
	for position, index := range indexes {
		output.Sums[position] = value.NewInt128(numbers[index])
	}
}

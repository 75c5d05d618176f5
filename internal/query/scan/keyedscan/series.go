package keyedscan

import (
	"cmp"
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/keyed"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/aggregatescan"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/query/scan/grouping"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// seriesNumbering numbers the groups of a selection series by series, where the last key is a time bucket.
// It sorts the rows by series in one pass, which misses the cache far less than a hash table of all groups.
type seriesNumbering struct {
	// series numbers the other keys, and times only the bucket.
	series, times *grouping.Numbering
	// rowGroups has the group of each selected row, and digits the bucket's digit of each group.
	rowGroups, digits []uint32
	// The groups of series s end at ends[s], where those of the next one start.
	ends []uint32
}

// appendRowGroups appends the group of each of rows to target.
func appendRowGroups(ctx context.Context, target []uint32, rows *rowfilter.Selection, groups *grouping.Numbering) []uint32 {
	current := &grouping.BlockRows{SegmentRowCount: rows.Segment.CountRows()}
	for current.Block, current.Mask = range rows.ScanBlocksUntilDone(ctx) {
		target = append(target, groups.NumberEachRow(current)...)
	}
	return target
}

func (n *seriesNumbering) numberRows(ctx context.Context, rows *rowfilter.Selection) error {
	n.rowGroups = appendRowGroups(ctx, bufferpool.Get[uint32](rows.RowCount), rows, n.series)
	n.digits = appendRowGroups(ctx, bufferpool.Get[uint32](rows.RowCount), rows, n.times)
	if err := ctx.Err(); err != nil {
		return err
	}
	n.ends = bufferpool.GetZeroed[uint32](n.series.GroupLimit)
	if slices.IsSorted(n.rowGroups) { // The series are those of the cluster column.
		for series := range n.ends {
			end, _ := slices.BinarySearch(n.rowGroups, uint32(series+1))
			n.ends[series] = uint32(end)
		}
		n.numberSortedRows(n.rowGroups)
		return nil
	}
	n.sortRows()
	sortedGroups := bufferpool.Get[uint32](rows.RowCount)[:rows.RowCount]
	defer bufferpool.Put(sortedGroups)
	n.numberSortedRows(sortedGroups)
	scan.TranslateCodes(n.rowGroups, sortedGroups)
	return nil
}

// sortRows orders digits by the series in rowGroups, and replaces each of those by the position of its row. It sets ends to the ends of the series.
func (n *seriesNumbering) sortRows() {
	ends, sorted := n.ends, bufferpool.Get[uint32](len(n.digits))[:len(n.digits)]
	for _, series := range n.rowGroups {
		ends[series]++
	}
	start := uint32(0)
	for series, count := range ends {
		ends[series], start = start, start+count
	}
	for index, series := range n.rowGroups {
		sorted[ends[series]], n.rowGroups[index] = n.digits[index], ends[series]
		ends[series]++
	}
	bufferpool.Put(n.digits)
	n.digits = sorted
}

// numberSortedRows is given the digits and the ends of the series by row, and leaves them by group. It sets the group of each row in groups.
func (n *seriesNumbering) numberSortedRows(groups []uint32) {
	// groupEnds[digit] is one above the latest group with that digit, which is of the current series if it is above firstGroup.
	groupEnds, digits, start, groupCount := bufferpool.GetZeroed[uint32](n.times.GroupLimit), n.digits, uint32(0), uint32(0)
	defer bufferpool.Put(groupEnds)
	for series, end := range n.ends {
		firstGroup := groupCount
		for index := start; index < end; index++ {
			// About half of the rows may start a group, so a branch would be mispredicted.
			digit := digits[index]
			isNew := uint32(value.EncodeBoolean(groupEnds[digit] <= firstGroup))
			digits[groupCount] = digit
			groupCount += isNew
			groupEnd := max(groupEnds[digit], groupCount&-isNew)
			groupEnds[digit], groups[index] = groupEnd, groupEnd-1
		}
		n.ends[series], start = groupCount, end
	}
	n.digits = digits[:groupCount]
}

// listBuckets returns a pooled buffer with the keyed.Series.Buckets of all groups.
func (n *seriesNumbering) listBuckets(bucket *calendar.Bucket) []uint64 {
	var bucketsByDigit []uint64
	for _, start := range n.times.Keys[0].Buckets.Starts {
		bucketsByDigit = append(bucketsByDigit, keyed.NumberBucket(bucket, start))
	}
	bucketsByDigit = append(bucketsByDigit, keyed.NullBucket)
	buckets := bufferpool.Get[uint64](len(n.digits))[:len(n.digits)]
	for group, digit := range n.digits {
		buckets[group] = bucketsByDigit[digit]
	}
	return buckets
}

func (n *seriesNumbering) release() {
	bufferpool.Put(n.rowGroups)
	bufferpool.Put(n.digits)
	bufferpool.Put(n.ends)
}

// encodeSeries is aggregatePart for a slice that has series.
func (k *Groups) encodeSeries(ctx context.Context, rows *rowfilter.Selection, slice keyed.Slice) ([]keyed.Entries, error) {
	last := len(k.table.GroupBy) - 1
	series, seriesErr := grouping.NewNumbering(rows, k.table.GroupBy[:last], segment.MaxRows)
	times, timesErr := grouping.NewNumbering(rows, k.table.GroupBy[last:], segment.MaxRows)
	if err := cmp.Or(seriesErr, timesErr); err != nil {
		return nil, err
	}
	times.Keys[0].IsSparse, times.GroupLimit = false, int(times.Keys[0].Radix) // Its groups are then its digits.
	numbering := &seriesNumbering{series: series, times: times}
	defer numbering.release()
	if err := numbering.numberRows(ctx, rows); err != nil {
		return nil, err
	}
	partial := aggregatescan.NewAggregation(rows, &grouping.Numbering{GroupLimit: len(numbering.digits)}, k.table.Aggregates)
	defer partial.Release()
	current, remaining := &grouping.BlockRows{SegmentRowCount: rows.Segment.CountRows()}, numbering.rowGroups
	for current.Block, current.Mask = range rows.ScanBlocksUntilDone(ctx) {
		rowCount := current.Mask.Count()
		partial.AddRows(current, remaining[:rowCount])
		remaining = remaining[rowCount:]
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	all := keyed.Series{Buckets: numbering.listBuckets(k.table.GroupBy[last].Bucket)}
	defer bufferpool.Put(all.Buckets)
	for index := range k.table.Aggregates {
		totals := partial.ListTotals(index)
		defer bufferpool.Put(totals.IsNull)
		all.Totals = append(all.Totals, totals)
	}
	return k.writeSeries(ctx, numbering, &all, slice)
}

func (k *Groups) writeSeries(ctx context.Context, numbering *seriesNumbering, all *keyed.Series, slice keyed.Slice) ([]keyed.Entries, error) {
	// A column that grows by doubling would be cleared and copied several times.
	const usualTotalBytes = 6
	columns := keyed.NewEntryLists(slice.ColumnCount, usualTotalBytes*len(all.Buckets)*len(all.Totals))
	reader, growth := grouping.NewKeyReader(numbering.series.Keys), columnGrowth{reservation: k.entries.Memory}
	var writer keyed.SeriesWriter
	var current keyed.Series
	var key aggregate.GroupKey
	start, reservedGroups := 0, 0
	for series, end := range numbering.ends {
		if start == int(end) {
			continue
		}
		key, current, start = reader.AppendKey(key[:0], uint32(series)), all.Slice(start, int(end), current.Totals), int(end)
		writer.AddSeries(&columns[slice.FindColumn(k.table.HashGroup(key))], key, current)
		if start-reservedGroups >= 8*groupsPerYield || start == len(all.Buckets) {
			if err := cmp.Or(cpu.Yield(ctx), growth.reserveColumns(ctx, columns)); err != nil {
				return nil, err
			}
			reservedGroups = start
		}
	}
	return columns, nil
}

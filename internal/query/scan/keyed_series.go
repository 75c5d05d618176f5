package scan

import (
	"cmp"
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/keyed"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// seriesNumbering numbers the groups of a selection series by series, where the last key is a time bucket.
// It sorts the rows by series in one pass, which misses the cache far less than a hash table of all groups.
type seriesNumbering struct {
	// series numbers the other keys, and times only the bucket.
	series, times *grouping
	// rowGroups has the group of each selected row, and digits the bucket's digit of each group.
	rowGroups, digits []uint32
	// The groups of series s end at ends[s], where those of the next one start.
	ends []uint32
}

// appendRowGroups appends the group of each of rows to target.
func appendRowGroups(ctx context.Context, target []uint32, rows *selection, groups *grouping) []uint32 {
	current := &blockRows{segmentRowCount: rows.segment.CountRows()}
	for current.block, current.mask = range rows.scanBlocksUntilDone(ctx) {
		target = append(target, groups.numberEachRow(current)...)
	}
	return target
}

func (n *seriesNumbering) numberRows(ctx context.Context, rows *selection) error {
	n.rowGroups = appendRowGroups(ctx, getBuffer[uint32](rows.rowCount), rows, n.series)
	n.digits = appendRowGroups(ctx, getBuffer[uint32](rows.rowCount), rows, n.times)
	if err := ctx.Err(); err != nil {
		return err
	}
	n.ends = getZeroedBuffer[uint32](n.series.groupLimit)
	if slices.IsSorted(n.rowGroups) { // The series are those of the cluster column.
		for series := range n.ends {
			end, _ := slices.BinarySearch(n.rowGroups, uint32(series+1))
			n.ends[series] = uint32(end)
		}
		n.numberSortedRows(n.rowGroups)
		return nil
	}
	n.sortRows()
	sortedGroups := getBuffer[uint32](rows.rowCount)[:rows.rowCount]
	defer putBuffer(sortedGroups)
	n.numberSortedRows(sortedGroups)
	translateCodes(n.rowGroups, sortedGroups)
	return nil
}

// sortRows orders digits by the series in rowGroups, and replaces each of those by the position of its row. It sets ends to the ends of the series.
func (n *seriesNumbering) sortRows() {
	ends, sorted := n.ends, getBuffer[uint32](len(n.digits))[:len(n.digits)]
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
	putBuffer(n.digits)
	n.digits = sorted
}

// numberSortedRows is given the digits and the ends of the series by row, and leaves them by group. It sets the group of each row in groups.
func (n *seriesNumbering) numberSortedRows(groups []uint32) {
	// groupEnds[digit] is one above the latest group with that digit, which is of the current series if it is above firstGroup.
	groupEnds, digits, start, groupCount := getZeroedBuffer[uint32](n.times.groupLimit), n.digits, uint32(0), uint32(0)
	defer putBuffer(groupEnds)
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
	for _, start := range n.times.keys[0].buckets.starts {
		bucketsByDigit = append(bucketsByDigit, keyed.NumberBucket(bucket, start))
	}
	bucketsByDigit = append(bucketsByDigit, keyed.NullBucket)
	buckets := getBuffer[uint64](len(n.digits))[:len(n.digits)]
	for group, digit := range n.digits {
		buckets[group] = bucketsByDigit[digit]
	}
	return buckets
}

func (n *seriesNumbering) release() {
	putBuffer(n.rowGroups)
	putBuffer(n.digits)
	putBuffer(n.ends)
}

// encodeSeries is aggregatePart for a slice that has series.
func (k *Keyed) encodeSeries(ctx context.Context, rows *selection, slice keyed.Slice) ([]keyed.Entries, error) {
	last := len(k.table.GroupBy) - 1
	series, seriesErr := newGrouping(rows, k.table.GroupBy[:last], segment.MaxRows)
	times, timesErr := newGrouping(rows, k.table.GroupBy[last:], segment.MaxRows)
	if err := cmp.Or(seriesErr, timesErr); err != nil {
		return nil, err
	}
	times.keys[0].isSparse, times.groupLimit = false, int(times.keys[0].radix) // Its groups are then its digits.
	numbering := &seriesNumbering{series: series, times: times}
	defer numbering.release()
	if err := numbering.numberRows(ctx, rows); err != nil {
		return nil, err
	}
	partial := newAggregation(rows, &grouping{groupLimit: len(numbering.digits)}, k.table.Aggregates, nil)
	defer partial.release()
	current, remaining := &blockRows{segmentRowCount: rows.segment.CountRows()}, numbering.rowGroups
	for current.block, current.mask = range rows.scanBlocksUntilDone(ctx) {
		rowCount := current.mask.Count()
		for _, each := range partial.accumulators {
			each.addToGroups(current, remaining[:rowCount])
		}
		remaining = remaining[rowCount:]
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	all := keyed.Series{Buckets: numbering.listBuckets(k.table.GroupBy[last].Bucket)}
	defer putBuffer(all.Buckets)
	for _, output := range partial.outputs {
		totals := listTotals(output)
		defer putBuffer(totals.IsNull)
		all.Totals = append(all.Totals, totals)
	}
	return k.writeSeries(ctx, numbering, &all, slice)
}

// listTotals returns the results of a count or a sum of integers. IsNull is a pooled buffer.
func listTotals(output aggregateOutput) (totals keyed.Totals) {
	if sum, isSum := output.(*sumAccumulator); isSum {
		totals = keyed.Totals{Sums: sum.sums, IsNull: getBuffer[bool](len(sum.sums))[:len(sum.sums)]}
		for group, count := range sum.valueCounts.counts {
			totals.IsNull[group] = count == 0
		}
		return totals
	}
	counts := output.(*countAccumulator).counts
	totals = keyed.Totals{Sums: make([]value.Int128, len(counts)), IsNull: getZeroedBuffer[bool](len(counts))}
	for group, count := range counts {
		totals.Sums[group].Low = uint64(count)
	}
	return totals
}

func (k *Keyed) writeSeries(ctx context.Context, numbering *seriesNumbering, all *keyed.Series, slice keyed.Slice) ([]keyed.Entries, error) {
	// A column that grows by doubling would be cleared and copied several times.
	const usualTotalBytes = 6
	columns := keyed.NewEntryLists(slice.ColumnCount, usualTotalBytes*len(all.Buckets)*len(all.Totals))
	reader, growth := newGroupKeyReader(numbering.series.keys), columnGrowth{reservation: k.columnsMemory}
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

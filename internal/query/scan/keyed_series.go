package scan

import (
	"cmp"
	"context"

	"github.com/shardstat/shardstat/internal/base/cpu"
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

// seriesRow is the index of a row among the selected ones, and the digit of its bucket.
type seriesRow struct{ index, digit uint32 }

// appendRowGroups appends the group of each of rows to target.
func appendRowGroups(ctx context.Context, target []uint32, rows *selection, groups *grouping) []uint32 {
	current := &blockRows{segmentRowCount: rows.segment.CountRows()}
	var buffer codeBuffer
	for current.block, current.mask = range rows.scanBlocksUntilDone(ctx) {
		numbers, isUniform := groups.numberRows(current, &buffer)
		if isUniform {
			numbers = buffer[:current.mask.Count()]
			fillGroups(numbers, numbers[0])
		}
		target = append(target, numbers...)
	}
	return target
}

func (n *seriesNumbering) numberRows(ctx context.Context, rows *selection) error {
	n.rowGroups = appendRowGroups(ctx, getBuffer[uint32](rows.rowCount), rows, n.series)
	n.digits = appendRowGroups(ctx, getBuffer[uint32](rows.rowCount), rows, n.times)
	if err := ctx.Err(); err != nil {
		return err
	}
	sorted := n.sortRows()
	defer putBuffer(sorted)
	// groupEnds[digit] is one above the latest group with that digit, which is of the current series if it is at least firstGroup.
	groupEnds, start, groupCount := getZeroedBuffer[uint32](n.times.groupLimit), uint32(0), uint32(0)
	defer putBuffer(groupEnds)
	for series, end := range n.ends {
		firstGroup := groupCount
		for _, row := range sorted[start:end] {
			if groupEnds[row.digit] <= firstGroup {
				n.digits[groupCount] = row.digit
				groupCount++
				groupEnds[row.digit] = groupCount
			}
			n.rowGroups[row.index] = groupEnds[row.digit] - 1
		}
		n.ends[series], start = groupCount, end
	}
	n.digits = n.digits[:groupCount]
	return nil
}

// sortRows takes the series and the digit of each row from rowGroups and digits, and sets ends to the ends of the series in its result.
func (n *seriesNumbering) sortRows() []seriesRow {
	ends, sorted := getZeroedBuffer[uint32](n.series.groupLimit), getBuffer[seriesRow](len(n.rowGroups))[:len(n.rowGroups)]
	for _, series := range n.rowGroups {
		ends[series]++
	}
	start := uint32(0)
	for series, count := range ends {
		ends[series], start = start, start+count
	}
	for index, series := range n.rowGroups {
		sorted[ends[series]] = seriesRow{uint32(index), n.digits[index]}
		ends[series]++
	}
	n.ends = ends
	return sorted
}

func (n *seriesNumbering) getBucket(group uint32) keyed.Bucket {
	key, digit := &n.times.keys[0], n.digits[group]
	if digit == key.radix-1 {
		return keyed.Bucket{}
	}
	return keyed.Bucket{Start: key.buckets.starts[digit], IsValid: true}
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
	partial := newAggregation(rows, &grouping{groupLimit: len(numbering.digits)}, k.table.Aggregates)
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
	return k.writeSeries(ctx, numbering, partial, slice)
}

func (k *Keyed) writeSeries(ctx context.Context, numbering *seriesNumbering, partial *aggregation, slice keyed.Slice) ([]keyed.Entries, error) {
	columns, states := make([]keyed.Entries, slice.ColumnCount), make([]aggregate.State, len(k.table.Aggregates))
	reader, growth := newGroupKeyReader(numbering.series.keys), columnGrowth{reservation: k.columnsMemory}
	var writer keyed.SeriesWriter
	var key aggregate.GroupKey
	group, reservedGroups := uint32(0), uint32(0)
	for series, end := range numbering.ends {
		if group == end {
			continue
		}
		for writer.StartSeries(int(end - group)); group < end; group++ {
			partial.readStates(group, states)
			writer.AddGroup(numbering.getBucket(group), k.table.Aggregates, states)
		}
		key = reader.AppendKey(key[:0], uint32(series))
		writer.FinishSeries(&columns[slice.FindColumn(k.table.HashGroup(key))], key)
		if group-reservedGroups >= groupsPerYield || int(group) == len(numbering.digits) {
			if err := cmp.Or(cpu.Yield(ctx), growth.reserveColumns(ctx, columns)); err != nil {
				return nil, err
			}
			reservedGroups = group
		}
	}
	return columns, nil
}

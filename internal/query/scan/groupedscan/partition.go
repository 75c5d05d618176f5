package groupedscan

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/keyindex"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/radix"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/scan/aggregatescan"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/query/scan/grouping"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// groupPartition is the codes of one selection by group. It is immutable, and it refers to no page.
type groupPartition struct {
	rows *rowfilter.Selection
	// column is the searched column, or nil if tuples numbers the ranked keys. weight may be nil.
	column, weight *segment.Column
	tuples         *grouping.Numbering

	// The group with the number n in keys has the number groups[n] in the segment.
	keys   keyindex.Index
	groups []uint32
	// runs is set if the segment's rows in runs are stored by group. They are then left out of codes, and a group's start at runStarts[group].
	runs      *segment.Runs
	runStarts []uint32
	// The codes of a group are codes[starts[group]:starts[group+1]]. They ascend if keys are ranked.
	starts             []uint32
	codes, weightCodes []uint32
	maxGroupRows       int
}

func buildPartition(ctx context.Context, rows *rowfilter.Selection, columns *Columns, allowance *memory.Allowance) (*groupPartition, error) {
	groups, err := grouping.NewNumbering(rows, columns.GroupBy, segment.MaxRows)
	if err != nil {
		return nil, err
	}
	p := &groupPartition{rows: rows}
	if err := p.openColumns(columns); err != nil {
		return nil, err
	}
	copied := rows
	if p.runs = p.maybeOpenRuns(groups, columns); p.runs != nil {
		p.runStarts = p.runs.AppendClusterStarts(bufferpool.Get[uint32](groups.GroupLimit + 1 + bitpack.BlockSize))
		copied = rows.SelectFrom(p.runs.RowCount)
		defer copied.Release()
	}
	if err := allowance.Cover(columns.estimateBuildBytes(copied.RowCount, groups.GroupLimit)); err != nil {
		return nil, err
	}
	if err := p.countGroups(ctx, copied, groups); err != nil {
		return nil, err
	}
	p.copyCodes(ctx, copied, groups)
	for index := 0; p.tuples != nil && index < len(p.tuples.Keys); index++ {
		p.tuples.Keys[index].ReleaseSlots() // Every tuple has its number now.
	}
	if len(columns.Keys) > 0 && ctx.Err() == nil {
		p.sortGroups(ctx)
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return p, p.indexGroups(groups, allowance)
}

func (p *groupPartition) openColumns(columns *Columns) (err error) {
	source := p.rows.Segment
	if columns.Weight.ID != 0 {
		p.weight = source.GetColumn(columns.Weight.ID)
	}
	switch {
	case columns.isTuple():
		p.tuples, err = grouping.NewNumbering(p.rows, columns.Keys, segment.MaxRows)
	case len(columns.Keys) == 1:
		p.column = source.GetColumn(columns.Keys[0].Column.ID)
	default:
		p.column = source.GetColumn(columns.Column.ID)
	}
	return err
}

// maybeOpenRuns returns the segment's runs if the query groups by the cluster column and ranks either no key or the column that the
// runs are sorted by.
func (p *groupPartition) maybeOpenRuns(groups *grouping.Numbering, columns *Columns) *segment.Runs {
	runs := p.rows.Segment.OpenRuns()
	if runs == nil || len(groups.Keys) != 1 || len(columns.Keys) > 0 && p.column != runs.Key {
		return nil
	}
	if key := &groups.Keys[0]; key.Column != runs.Cluster || key.Buckets != nil || key.IsSparse {
		return nil
	}
	return runs
}

func (c *Columns) estimateBuildBytes(rowCount, groupCount int) int64 {
	const codeBytes, pairBytes, itemBytes = 4, 32, 16
	rowBytes := codeBytes
	switch {
	case c.Weight.ID != 0:
		rowBytes += codeBytes + 2*itemBytes
	case len(c.Keys) > 0:
		rowBytes += codeBytes
	}
	if c.isTuple() {
		rowBytes += pairBytes
	}
	return int64(rowCount*rowBytes + groupCount*codeBytes)
}

// countGroups sets starts[group+1] to the start of the group's codes. copyCodes advances it to their end.
func (p *groupPartition) countGroups(ctx context.Context, rows *rowfilter.Selection, groups *grouping.Numbering) (err error) {
	p.starts = bufferpool.GetZeroed[uint32](groups.GroupLimit + 2)
	counts := p.starts[2:]
	if rows.IsComplete() && len(groups.Keys) == 1 && !groups.Keys[0].IsSparse {
		groups.Keys[0].ReadRowCounts(rows.RowCount, counts)
	} else {
		err = aggregatescan.CountGroupRows(ctx, rows, groups, counts)
	}
	for index := 1; index < len(counts); index++ {
		counts[index] += counts[index-1]
	}
	return err
}

func (p *groupPartition) copyCodes(ctx context.Context, rows *rowfilter.Selection, groups *grouping.Numbering) {
	if p.codes = bufferpool.Get[uint32](rows.RowCount)[:rows.RowCount]; p.weight != nil {
		p.weightCodes = bufferpool.Get[uint32](rows.RowCount)[:rows.RowCount]
	}
	current, ends := &grouping.BlockRows{SegmentRowCount: rows.Segment.CountRows()}, p.starts[1:]
	var groupBuffer, tupleBuffer, weightBuffer rowfilter.CodeBuffer
	for current.Block, current.Mask = range rows.ScanBlocksUntilDone(ctx) {
		rowGroups, isUniform := groups.NumberRows(current, &groupBuffer)
		codes, weightCodes := p.readBlockCodes(current, &tupleBuffer), []uint32(nil)
		if p.weight != nil {
			weightCodes = weightBuffer.ReadCodes(p.weight, current.Block, current.Mask)
		}
		switch {
		case isUniform:
			end := &ends[rowGroups[0]]
			if copy(p.codes[*end:], codes); p.weight != nil {
				copy(p.weightCodes[*end:], weightCodes)
			}
			*end += uint32(len(codes))
		case p.weight == nil:
			appendToGroups(p.codes, ends, rowGroups, codes)
		default:
			for index, group := range rowGroups {
				p.codes[ends[group]], p.weightCodes[ends[group]] = codes[index], weightCodes[index]
				ends[group]++
			}
		}
	}
}

func appendToGroups(target, ends, groups, codes []uint32) {
	for index, code := range codes[:len(groups)] {
		end := &ends[groups[index]]
		target[*end] = code
		*end++
	}
}

func (p *groupPartition) readBlockCodes(rows *grouping.BlockRows, buffer *rowfilter.CodeBuffer) []uint32 {
	if p.tuples == nil {
		return rows.ReadCodes(p.column)
	}
	numbers, isUniform := p.tuples.NumberRows(rows, buffer)
	if isUniform {
		numbers = buffer[:rows.Mask.Count()]
		grouping.FillGroups(numbers, numbers[0])
	}
	return numbers
}

func (p *groupPartition) sortGroups(ctx context.Context) {
	var codeScratch []uint32
	var items []radix.Item
	for group := 0; group+2 < len(p.starts); group++ {
		start, end := p.starts[group], p.starts[group+1]
		codes := p.codes[start:end]
		if len(codes) >= bitpack.BlockSize && cpu.Yield(ctx) != nil {
			return
		}
		if p.weight == nil {
			codeScratch = bufferpool.Grow(codeScratch, len(codes))
			radix.SortNumbers(codes, codeScratch[:len(codes)])
			continue
		}
		weightCodes := p.weightCodes[start:end]
		items = slices.Grow(items[:0], 2*len(codes))[:2*len(codes)]
		for index, code := range codes {
			items[index] = radix.Item{Key: uint64(code), Index: weightCodes[index]}
		}
		radix.Sort(items[:len(codes)], items[len(codes):])
		for index, item := range items[:len(codes)] {
			codes[index], weightCodes[index] = uint32(item.Key), item.Index
		}
	}
	bufferpool.Put(codeScratch)
}

// indexGroups indexes the key of each group that may have rows.
func (p *groupPartition) indexGroups(groups *grouping.Numbering, allowance *memory.Allowance) error {
	var key aggregate.GroupKey
	reader, groupCount := grouping.NewKeyReader(groups.Keys), groups.GroupLimit
	if p.runs == nil {
		groupCount = countNonEmptyRanges(p.starts[:groups.GroupLimit+1])
	}
	p.keys.Reset(groupCount)
	p.groups = make([]uint32, 0, groupCount)
	for group := range uint32(groups.GroupLimit) {
		if p.runs != nil || p.starts[group] < p.starts[group+1] {
			key = reader.AppendKey(key[:0], group)
			p.keys.Add(key)
			p.groups, p.maxGroupRows = append(p.groups, group), max(p.maxGroupRows, int(p.starts[group+1]-p.starts[group]))
		}
	}
	if p.runs != nil {
		p.maxGroupRows = min(p.rows.RowCount, max(p.runs.Cluster.GetMaxCount(), p.runs.Cluster.NullCount))
	}
	return allowance.Cover(p.countBytes())
}

func countNonEmptyRanges(bounds []uint32) (rangeCount int) {
	for index := 1; index < len(bounds); index++ {
		rangeCount += int(min(bounds[index]-bounds[index-1], 1))
	}
	return rangeCount
}

func (p *groupPartition) countBytes() int64 {
	byteCount := p.keys.CountBytes() + bufferpool.CountBytes(p.groups) + bufferpool.CountBytes(p.runStarts) + bufferpool.CountBytes(p.starts) + bufferpool.CountBytes(p.codes) + bufferpool.CountBytes(p.weightCodes)
	for index := 0; p.tuples != nil && index < len(p.tuples.Keys); index++ {
		byteCount += bufferpool.CountBytes(p.tuples.Keys[index].Pairs)
	}
	return int64(byteCount)
}

// release recycles the partition's memory. A nil partition is allowed.
func (p *groupPartition) release() {
	if p != nil {
		bufferpool.Put(p.runStarts)
		bufferpool.Put(p.starts)
		bufferpool.Put(p.codes)
		bufferpool.Put(p.weightCodes)
	}
}

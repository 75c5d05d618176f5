package topkscan

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// maybeCountByStrides is computeTotals for counts in time order. It reads only the rows outside
// the strides that match completely, and fails if there are none of those, or if a key has no stride counts.
func (p *totalsPart) maybeCountByStrides(ctx context.Context, keys []keyTotal) ([]keyTotal, bool) {
	stored := p.key.OpenStrideCounts()
	if stored == nil || p.weight != nil {
		return nil, false
	}
	indexes := make([]int, len(keys))
	for position := range keys {
		var isListed bool
		if indexes[position], isListed = slices.BinarySearch(stored.Codes, keys[position].getCode()); !isListed {
			return nil, false
		}
	}
	counts, rows := make([]uint32, len(stored.Codes)), p.rows.selectMatching(ctx)
	rest := removeStrides(rows, func(start, end int) { stored.AddCounts(start, end, counts) })
	defer rest.Release()
	// The rejected rows may be fewer than the rest.
	if rest.RowCount >= min(rows.RowCount, p.rows.segment.CountRows()-rows.RowCount) {
		return nil, false
	}
	restTotals, totals := p.sumSubset(ctx, p.newRowSet(rest), keys), keys[:0]
	for position, key := range keys {
		count := uint64(counts[indexes[position]])
		if len(restTotals) > 0 && restTotals[0].getCode() == key.getCode() {
			count, restTotals = count+restTotals[0].sum.Low, restTotals[1:]
		}
		if count > 0 {
			totals = append(totals, keyTotal{value.Int128{Low: count}, key.digest})
		}
	}
	return totals, true
}

// removeStrides calls visit with each range of strides that rows has completely, and returns the other rows.
func removeStrides(rows *rowfilter.Selection, visit func(start, end int)) *rowfilter.Selection {
	rest := &rowfilter.Selection{Segment: rows.Segment}
	for index := range rows.Spans {
		current := &rows.Spans[index]
		startBlock, endBlock := int(current.StartBlock), int(current.EndBlock)
		// A span of several blocks has all their rows.
		if start, end := (startBlock+segment.StrideBlocks-1)/segment.StrideBlocks, endBlock/segment.StrideBlocks; start < end {
			visit(start, end)
			rest.AddBlocks(startBlock, start*segment.StrideBlocks, &current.Mask)
			startBlock = end * segment.StrideBlocks
		}
		rest.AddBlocks(startBlock, endBlock, &current.Mask)
	}
	return rest
}

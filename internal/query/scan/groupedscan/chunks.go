package groupedscan

import (
	"context"

	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
)

// partChunk is the matching rows of one slice. If endBlock is positive, it has only those in the blocks [startBlock, endBlock).
type partChunk struct {
	rowfilter.SelectedPart
	startBlock, endBlock int
}

// loadRows is LoadRows for the rows of the chunk.
func (c *partChunk) loadRows(ctx context.Context, input *scan.Input) (_ *rowfilter.Selection, release func()) {
	rows, releaseRows := c.LoadRows(ctx, input)
	if c.Kept != nil || c.endBlock == 0 {
		return rows, releaseRows
	}
	clipped := c.clipRows(rows)
	return clipped, func() {
		clipped.Release()
		releaseRows()
	}
}

// clipRows returns the rows in the chunk's blocks, as a new selection.
func (c *partChunk) clipRows(rows *rowfilter.Selection) *rowfilter.Selection {
	clipped := &rowfilter.Selection{Segment: rows.Segment}
	for index := rows.FindSpan(c.startBlock, 0); index < len(rows.Spans) && int(rows.Spans[index].StartBlock) < c.endBlock; index++ {
		span := &rows.Spans[index]
		clipped.AddBlocks(max(int(span.StartBlock), c.startBlock), min(int(span.EndBlock), c.endBlock), &span.Mask)
	}
	return clipped
}

// dividePart returns chunks that replace part, and take over its kept selection. A search for leaders partitions all rows of a chunk
// at once, so each fits the limit on visits, or has one block. The bounds and the totals of disjoint rows add up.
func (g *Groups) dividePart(ctx context.Context, part rowfilter.SelectedPart) (chunks []partChunk) {
	if len(g.columns.Keys) == 0 || g.columns.estimateFirstVisitBytes(&part) <= g.visits.maxBytes {
		return []partChunk{{SelectedPart: part}}
	}
	rows, releaseRows := part.LoadRows(ctx, &g.input)
	defer releaseRows()
	rowBytes := g.columns.estimateBuildBytes(1, 0) + copiedRowBytes
	for selected := range rows.ScanChunks(int(g.visits.maxBytes / rowBytes)) {
		chunk := partChunk{
			SelectedPart: rowfilter.SelectedPart{Slice: part.Slice, RowCount: selected.RowCount},
			startBlock:   int(selected.Spans[0].StartBlock), endBlock: int(selected.Spans[len(selected.Spans)-1].EndBlock),
		}
		if part.Kept != nil {
			chunk.Kept = chunk.clipRows(rows)
		}
		chunks = append(chunks, chunk)
	}
	part.Kept.Release()
	return chunks
}

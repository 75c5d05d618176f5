package topkscan

import (
	"context"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/query/weightbound"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// defaultMinSketchedCount is the number of rows and of keys from which their exact sums no longer fit the processor's cache.
const defaultMinSketchedCount = 1 << 16

// prefersSketch reports whether a scan for the limit largest sums above minResidual should first exclude the light keys.
func (p *totalsPart) prefersSketch(ctx context.Context, limit int, minResidual uint64) bool {
	const minKeysPerLeader = 8
	minCount := p.query.minSketchedCount
	if minResidual == 0 {
		minCount = max(minCount, minKeysPerLeader*limit)
	}
	if p.weight == nil || len(p.patterns) > 0 || p.canStreamRuns() || min(p.rows.maxCount, p.key.DistinctCount) < minCount {
		return false
	}
	rowCount := p.listMatchingRows(ctx).maxCount
	return rowCount >= minCount && int64(weightbound.CountSketchCounters(rowCount))*weightbound.SketchCounterBytes <= p.query.maxCounterBytes
}

// listHeavyRows returns all matching rows of the keys whose sums may exceed residual. That is minResidual if
// it is positive, and otherwise leaves somewhat more than limit keys. The rows are valid until release.
func (p *totalsPart) listHeavyRows(ctx context.Context, limit int, minResidual uint64) (_ rowSet, residual uint64, release func()) {
	rows := p.listMatchingRows(ctx)
	counterCount, wordCount := weightbound.CountSketchCounters(rows.maxCount), bitpack.CountSetWords(p.key.DistinctCount+1)
	defer scan.ReserveScratch(ctx, counterCount*weightbound.SketchCounterBytes+8*wordCount)()
	counters, heavyCodes := bufferpool.GetZeroed[uint16](counterCount), bufferpool.Get[uint64](wordCount)[:wordCount]
	defer bufferpool.Put(counters)
	defer bufferpool.Put(heavyCodes)
	// A filter may select weights far below the mean of the segment. A given residual then is the better guide.
	const minWeightsPerResidual = 16
	typicalWeight := p.estimate.weight / uint64(max(p.estimate.rowCount, 1))
	if minResidual > 0 {
		typicalWeight = minResidual / minWeightsPerResidual
	}
	sketch, reader := weightbound.NewSketch(counters, typicalWeight), p.newBlockReader(rows)
	rows.prefetchPages()
	for block, mask := range reader.scanBlocks(ctx, rows) {
		keys := reader.extractKeys(block, mask)
		reader.weightPage.Extract(block, bitpack.AllValues, mask, reader.weightCodes[:])
		sketch.AddWeights(keys, reader.weights.ReadNumbers(reader.weightCodes[:len(keys)]))
	}
	// The counters include the rounding and the keys that share them, so the list of exact sums needs more of them.
	const limitFactor = 2
	if residual = minResidual; residual == 0 {
		residual = sketch.FindResidual(limitFactor * limit)
	}
	if residual == 0 {
		return rows, 0, func() {}
	}
	sketch.SelectHeavy(residual).CopyTo(heavyCodes)
	heavy := &rowfilter.Selection{Segment: p.rows.segment}
	for blockInPage, selected := range reader.scanBlocks(ctx, rows.withoutWeights()) {
		mask, block := *selected, reader.pageIndex*segment.PageBlocks+blockInPage
		reader.keyPage.MatchSet(blockInPage, heavyCodes, &mask)
		heavy.AddBlocks(block, block+1, &mask)
	}
	rows.blocks, rows.maxCount = heavy.ScanBlocks(), heavy.RowCount
	return rows, residual, heavy.Release
}

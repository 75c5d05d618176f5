package topkscan

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/cutoff"
	"github.com/shardstat/shardstat/internal/base/saturating"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

func (p *totalsPart) getAllCodes() bitpack.Range { return bitpack.Range{Max: p.key.GetNullCode() - 1} }

// scanTotals passes the keys in codes that reach *minWeight to visit, as counters.drain does. It tests no key pattern, and a key
// that fails one may be missing or have any total. If the part hasStoredCounts, it changes nothing in p.
func (p *totalsPart) scanTotals(ctx context.Context, codes bitpack.Range, minWeight *uint64, visit func([]keyTotal)) {
	if p.hasStoredCounts() {
		p.scanStoredCounts(ctx, codes, nil, minWeight, visit)
		return
	}
	if p.maybeLoadCountTable(ctx) {
		p.scanTableTotals(ctx, codes, minWeight, visit)
		return
	}
	if !p.prefersSubtraction() {
		rows, release := p.removeRejectedKeys(ctx, p.listMatchingRows(ctx), codes)
		defer release()
		p.sumRows(ctx, rows, codes, minWeight, visit)
		return
	}
	rejected, release := p.removeRejectedKeys(ctx, p.listRejectedRows(ctx), codes)
	defer release()
	p.countRows(ctx, rejected, codes, func(cells *counters) {
		p.scanStoredCounts(ctx, cells.codes, cells.subtractFrom, minWeight, visit)
		cells.clearCells()
	})
}

// sumRows is scanTotals for rows.
func (p *totalsPart) sumRows(ctx context.Context, rows rowSet, codes bitpack.Range, minWeight *uint64, visit func([]keyTotal)) {
	if p.prefersSorting(rows, codes) {
		p.sumSortedRows(ctx, rows, codes, minWeight, visit)
	} else {
		p.countRows(ctx, rows, codes, func(cells *counters) { cells.drain(minWeight, visit) })
	}
}

// scanStoredCounts is scanTotals for the dictionary's counts. subtractRejected, unless it is nil, corrects them for the filter.
func (p *totalsPart) scanStoredCounts(
	ctx context.Context, codes bitpack.Range, subtractRejected func([]keyTotal), minWeight *uint64, visit func([]keyTotal),
) {
	var buffer [bitpack.BlockSize]uint32
	totals, offsets, decided := bufferpool.Get[keyTotal](chunkCodes+bitpack.BlockSize), []uint16(nil), p.listDecidedMatches()
	defer bufferpool.Put(totals)
	flush := func() {
		if subtractRejected != nil {
			subtractRejected(totals)
			totals = keepHeavyKeys(totals, max(*minWeight, 1))
		}
		if len(totals) > 0 {
			visit(totals)
		}
		totals = totals[:0]
	}
	for block := codes.Min / bitpack.BlockSize; block <= codes.Max/bitpack.BlockSize; block++ {
		if block%segment.PageBlocks == 0 {
			yield(ctx)
		}
		mask, minCount := selectCodes(block, codes, decided), max(*minWeight, 1)
		if mask.IsEmpty() || minCount > 1 && min(uint64(p.key.GetMaxCount()), uint64(p.key.BoundCounts(int(block)))) < minCount {
			continue
		}
		if p.key.ReadCounts(int(block), &buffer); minCount > 1 {
			var heavy bitpack.Mask
			bitpack.MatchAtLeast(buffer[:], uint32(minCount), heavy[:])
			intersectMask(&mask, heavy[:], 0)
		}
		offsets = bitpack.Set(mask[:]).AppendValues(offsets[:0])
		for _, offset := range offsets {
			totals = append(totals, keyTotal{value.Int128{Low: uint64(buffer[uint8(offset)])}, segment.Digest(block*bitpack.BlockSize + uint32(offset))})
		}
		if len(totals) >= chunkCodes {
			flush()
		}
	}
	flush()
}

// selectCodes returns the codes of one block that lie in codes and in each of sets.
func selectCodes(block uint32, codes bitpack.Range, sets []bitpack.Set) bitpack.Mask {
	first := int(block * bitpack.BlockSize)
	mask, before := bitpack.NewMask(int(codes.Max)+1-first), bitpack.NewMask(int(codes.Min)-first)
	mask.Remove(&before)
	for _, members := range sets {
		intersectMask(&mask, members, block)
	}
	return mask
}

func intersectMask(mask *bitpack.Mask, codes bitpack.Set, block uint32) {
	for word, members := range getBlockMask(codes, int(block)) {
		mask[word] &= members
	}
}

// keepHeavyKeys removes the keys that are lighter than minWeight, without a branch on their weights.
func keepHeavyKeys(totals []keyTotal, minWeight uint64) []keyTotal {
	count := 0
	for _, total := range totals {
		totals[count] = total
		count += int(convertToBit(total.getWeight() >= minWeight))
	}
	return totals[:count]
}

// scanLeaders counts every key, and keeps the heaviest. It tests patterns only on keys that are among the heaviest so far.
func (p *totalsPart) scanLeaders(ctx context.Context, goal leaderGoal) keyList {
	limit, tester := p.chooseScanLimit(goal), p.newKeyTester(ctx)
	var heavyRows *rowSet
	if p.prefersSketch(ctx, limit, goal.residual) {
		rows, residual, release := p.listHeavyRows(ctx, limit, goal.residual)
		defer release()
		heavyRows, goal.residual = &rows, residual
	}
	leaders, largest := keyList{residual: goal.residual, isComplete: goal.residual == 0}, cutoff.New(limit)
	leaders.totals = bufferpool.Get[keyTotal](min(limit+chunkCodes, p.estimate.keyCount))
	minWeight := uint64(0)
	dropLightKeys := func() {
		if minWeight > 0 {
			leaders.totals = keepHeavyKeys(leaders.totals, minWeight)
		}
	}
	if !leaders.isComplete {
		minWeight = saturating.Add(goal.residual, 1)
	}
	addKeys := func(totals []keyTotal) {
		totals = tester.keepMatches(totals)
		for index := range totals {
			largest.AddWeight(totals[index].getWeight())
		}
		if leaders.totals = append(bufferpool.Grow(leaders.totals, len(totals)), totals...); len(leaders.totals) > limit {
			leaders.residual, leaders.isComplete = max(goal.residual, largest.GetResidual()), false
			minWeight = saturating.Add(leaders.residual, 1)
		}
		if len(leaders.totals) > 2*limit+chunkCodes {
			dropLightKeys()
		}
	}
	switch {
	case heavyRows != nil:
		p.sumRows(ctx, *heavyRows, p.getAllCodes(), &minWeight, addKeys)
	case p.canStreamRuns():
		p.streamRuns(ctx, &minWeight, addKeys)
	default:
		p.scanTotals(ctx, p.getAllCodes(), &minWeight, addKeys)
	}
	dropLightKeys()
	defer bufferpool.Put(leaders.totals)
	leaders.totals = sortByCode(slices.Clone(leaders.totals))
	p.improveEstimate(ctx, &leaders)
	return leaders
}

// chooseScanLimit returns the number of keys that a scan keeps.
func (p *totalsPart) chooseScanLimit(goal leaderGoal) int {
	// A list that is a large share of the keys rarely proves the answer. With all of them, later rounds read no row.
	const maxRowsPerLeader, maxKeysPerLeader = 16, 4
	switch {
	case slices.ContainsFunc(p.patterns, func(pattern *rowfilter.PatternMatcher) bool { return !pattern.IsDecided() }):
		return goal.limit
	case goal.rank > 0 && p.rows.maxCount <= maxRowsPerLeader*goal.limit:
		return max(goal.scanLimit, maxKeysPerLeader*goal.limit)
	}
	return goal.scanLimit
}

// improveEstimate follows a scan.
func (p *totalsPart) improveEstimate(ctx context.Context, leaders *keyList) {
	rowCount := min(p.rows.maxCount, p.rows.segment.CountRows()-p.key.NullCount)
	if len(p.query.keyPatterns) > 0 && rowCount > 0 {
		rowCount = p.sampleMatches(ctx).rowCount
	}
	p.estimateRows(max(rowCount, len(leaders.totals)))
	listedWeight := uint64(0)
	for index := range leaders.totals {
		listedWeight = saturating.Add(listedWeight, leaders.totals[index].getWeight())
	}
	// A filter on the summed column makes its mean a poor guess, which the list limits on both sides.
	maxWeight := saturating.Add(listedWeight, saturating.Multiply(leaders.residual, uint64(p.estimate.keyCount)))
	if p.estimate.weight = min(max(p.estimate.weight, listedWeight), maxWeight); p.weight == nil {
		p.estimate.rowCount = int(p.estimate.weight)
	}
	if leaders.isComplete {
		p.estimate.keyCount = len(leaders.totals)
	}
}

// matchSample estimates the matching rows of a part that has patterns.
type matchSample struct {
	rowCount int
	// repeatedRowCount is those whose keys have more than maxFlatCount rows in the segment.
	repeatedRowCount int
}

const maxFlatCount = 3

// sampleMatches tests the patterns on evenly spaced rows among those that satisfy the row filter.
func (p *totalsPart) sampleMatches(ctx context.Context) matchSample {
	if p.sample != nil {
		return *p.sample
	}
	const minStride, maxSampleSize = 1024, 256
	rows, tester, sample := p.listMatchingRows(ctx), p.newKeyTester(ctx), matchSample{}
	stride := max(rows.maxCount/maxSampleSize, minStride)
	next := stride / 2
	for block, mask := range rows.blocks {
		count := mask.Count()
		if next -= count; next >= 0 {
			continue
		}
		if code := rows.keys.Get(block*bitpack.BlockSize + mask.FindSelected(next+count)); code != p.key.GetNullCode() && tester.matchKey(code) {
			if sample.rowCount += stride; p.key.CountRows(code) > maxFlatCount {
				sample.repeatedRowCount += stride
			}
		}
		next += stride
	}
	// A sample without a match does not show that there is none.
	sample.rowCount = min(sample.rowCount+stride/8, rows.maxCount)
	p.sample = &sample
	return sample
}

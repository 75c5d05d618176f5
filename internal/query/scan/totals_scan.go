package scan

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/cutoff"
	"github.com/shardstat/shardstat/internal/base/saturating"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

func (p *totalsPart) getAllCodes() bitpack.Range { return bitpack.Range{Max: p.key.GetNullCode() - 1} }

// scanTotals passes the keys in codes that reach *minWeight to visit, as counters.drain does. It tests no key pattern.
// If the part hasStoredCounts, it changes nothing in p.
func (p *totalsPart) scanTotals(ctx context.Context, codes bitpack.Range, minWeight *uint64, visit func([]keyTotal)) {
	if p.hasStoredCounts() {
		p.scanStoredCounts(ctx, codes, nil, minWeight, visit)
		return
	}
	if p.prefersSubtraction() {
		p.countRows(ctx, p.rows.selectRejected(ctx), codes, nil, func(cells *counters) {
			p.scanStoredCounts(ctx, cells.codes, cells, minWeight, visit)
			cells.clearCounts()
		})
	} else if rows := p.rows.selectMatching(ctx); rows.rowCount > 0 {
		p.countRows(ctx, rows, codes, nil, func(cells *counters) { cells.drain(minWeight, visit) })
	}
}

// prefersSubtraction reports whether it is cheaper to count the rejected rows, and subtract them from the stored counts.
func (p *totalsPart) prefersSubtraction() bool {
	return p.weight == nil && p.rows.minCount > p.rows.segment.CountRows()/2
}

// scanStoredCounts is scanTotals for the dictionary's counts, less those of unselected unless that is nil.
func (p *totalsPart) scanStoredCounts(ctx context.Context, codes bitpack.Range, unselected *counters, minWeight *uint64, visit func([]keyTotal)) {
	var buffer [bitpack.BlockSize]uint32
	totals := getBuffer[keyTotal](bitpack.BlockSize)
	defer putBuffer(totals)
	for block := codes.Min / bitpack.BlockSize; block <= codes.Max/bitpack.BlockSize; block++ {
		if block%segment.PageBlocks == 0 {
			yield(ctx)
		}
		minCount := max(*minWeight, 1)
		if min(uint64(p.key.GetMaxCount()), uint64(p.key.BoundCounts(int(block)))) < minCount {
			continue
		}
		counts, first := p.key.ReadCounts(int(block), &buffer), block*bitpack.BlockSize
		chunk := totals[:0]
		for code := max(first, codes.Min); code <= min(first+bitpack.BlockSize-1, codes.Max); code++ {
			count := uint64(counts[code-first])
			if count >= minCount && unselected != nil {
				count -= uint64(unselected.getCount(code))
			}
			if count >= minCount {
				chunk = append(chunk, keyTotal{value.Int128{Low: count}, segment.Digest(code)})
			}
		}
		if len(chunk) > 0 {
			visit(chunk)
		}
	}
}

// scanLeaders counts every key, and keeps the heaviest. It tests patterns only on keys that are among the heaviest so far.
func (p *totalsPart) scanLeaders(ctx context.Context, goal leaderGoal) keyList {
	limit, tester := goal.scanLimit, p.newKeyTester()
	if len(tester.patterns) > 0 {
		limit = goal.limit
	}
	leaders, largest := keyList{residual: goal.residual, isComplete: goal.residual == 0}, cutoff.New(limit)
	minWeight := uint64(0)
	dropLightKeys := func() {
		leaders.totals = slices.DeleteFunc(leaders.totals, func(total keyTotal) bool { return total.getWeight() < minWeight })
	}
	if !leaders.isComplete {
		minWeight = saturating.Add(goal.residual, 1)
	}
	p.scanTotals(ctx, p.getAllCodes(), &minWeight, func(totals []keyTotal) {
		totals = tester.keepMatches(totals)
		for index := range totals {
			largest.AddWeight(totals[index].getWeight())
		}
		if leaders.totals = append(leaders.totals, totals...); len(leaders.totals) > limit {
			leaders.residual, leaders.isComplete = max(goal.residual, largest.GetResidual()), false
			minWeight = saturating.Add(leaders.residual, 1)
		}
		if len(leaders.totals) > 2*limit+chunkCodes {
			dropLightKeys()
		}
	})
	dropLightKeys()
	p.improveEstimate(ctx, &leaders)
	return leaders
}

// improveEstimate follows a scan, which has selected all rows.
func (p *totalsPart) improveEstimate(ctx context.Context, leaders *keyList) {
	rowCount := min(p.rows.maxCount, p.rows.segment.CountRows()-p.key.NullCount)
	if len(p.query.keyPatterns) > 0 {
		rowCount = int(float64(rowCount) * p.sampleMatchShare(ctx))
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

// sampleMatchShare estimates the share of the selected rows whose keys match the patterns.
func (p *totalsPart) sampleMatchShare(ctx context.Context) float64 {
	const minStride, maxSampleSize = 256, 512
	rows, tester := p.rows.selectMatching(ctx), p.newKeyTester()
	stride := max(rows.rowCount/maxSampleSize, minStride)
	next, sampleSize, matchCount := stride/2, 1, 1
	for block, mask := range rows.scanBlocks() {
		if count := mask.Count(); next >= count {
			next -= count
		} else {
			if code := p.key.Codes.Get(block*bitpack.BlockSize + mask.FindSelected(next)); code != p.key.GetNullCode() && tester.matchKey(code) {
				matchCount++
			}
			next, sampleSize = next+stride-count, sampleSize+1
		}
	}
	return float64(matchCount) / float64(sampleSize)
}

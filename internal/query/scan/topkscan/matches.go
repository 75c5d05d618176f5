package topkscan

import (
	"context"
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// Where the term index decides the patterns, a short window's matching keys cost little more to count than to sample.
// The counts then serve every later round, which would otherwise each scan the window and the late rows again.

const (
	// maxTestedRows limits the rows of a task whose codes are tested, and maxListedRows about those that may match.
	maxTestedRows, maxListedRows = 1 << 23, 1 << 18
	// listedRowBytes covers a row's codePair, its sorted copy and its keyTotal.
	listedRowBytes = 48
)

// maybeListMatches completes the heads of the parts that have few matching rows, and makes their samples exact. Totals are counts.
func (t *Totals) maybeListMatches() {
	rowCount := 0
	for _, part := range t.parts {
		rowCount += part.rows.maxCount
	}
	if rowCount > maxTestedRows || int64(min(rowCount, maxListedRows*t.parallelism))*listedRowBytes > t.layout.maxBytes {
		return
	}
	scratch, listedCount := memory.NewAllowance(t.ctx), atomic.Int64{}
	defer scratch.Release()
	segment.RaiseReadError(scratch.Cover(int64(min(rowCount, maxListedRows*(1+t.parallelism))) * listedRowBytes))
	t.forEachPart(func(index int) {
		part := t.parts[index]
		if listedCount.Load() > maxListedRows {
			return
		}
		if !part.head.isComplete && part.areAllPatternsDecided() {
			part.maybeListMatches(t.ctx)
			listedCount.Add(int64(len(part.head.totals)))
		}
	})
}

func (p *totalsPart) maybeListMatches(ctx context.Context) {
	reader, pairs := new(blockReader), []codePair(nil)
	defer func() { bufferpool.Put(pairs) }()
	for block, mask := range reader.scanBlocks(ctx, p.listMatchingRows(ctx).withoutWeights()) {
		if len(pairs) > maxListedRows {
			return
		}
		if !p.isExcluded(reader.keyPage.Blocks[block]) {
			pairs = bufferpool.Grow(pairs, bitpack.BlockSize)
			for _, code := range p.keepMatchingCodes(reader.extractKeys(block, mask)) {
				pairs = append(pairs, codePair(code)<<32)
			}
		}
	}
	pairs = bufferpool.Grow(pairs, len(pairs))
	sortByKey(pairs, pairs[len(pairs):2*len(pairs)])
	totals := make([]keyTotal, 0, len(pairs))
	for index, pair := range pairs {
		if index > 0 && pair == pairs[index-1] {
			totals[len(totals)-1].sum.Low++
		} else {
			totals = append(totals, keyTotal{value.Int128{Low: 1}, segment.Digest(pair.getKey())})
		}
	}
	p.head, p.sample = keyList{totals: totals, isComplete: true}, &matchSample{rowCount: len(pairs)}
	for index := range totals {
		if count := int(totals[index].sum.Low); count > maxFlatCount {
			p.sample.repeatedRowCount += count
		}
	}
	p.estimateRows(len(pairs))
	p.estimate.keyCount = len(totals)
}

// keepMatchingCodes removes the codes that fail a pattern, all of which are decided.
func (p *totalsPart) keepMatchingCodes(codes []uint32) []uint32 {
	for _, pattern := range p.patterns {
		matches, count := pattern.Matches, 0
		for _, code := range codes {
			codes[count] = code
			count += int(matches.GetBit(code))
		}
		codes = codes[:count]
	}
	return codes
}

// boundCounts returns a count that no matching key of the part exceeds.
func (p *totalsPart) boundCounts() (maxCount uint64) {
	if !p.head.isComplete {
		return uint64(min(p.key.GetMaxCount(), p.rows.maxCount))
	}
	for index := range p.head.totals {
		maxCount = max(maxCount, p.head.totals[index].getWeight())
	}
	return maxCount
}

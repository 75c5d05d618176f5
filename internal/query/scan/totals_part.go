package scan

import (
	"context"
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/saturating"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/topk"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// totalsPart is the totals per key of one selection. Its weight column is nil if totals are counts.
type totalsPart struct {
	weightedRows
	index uint32
	tiers []tierTotals
	// totalWeight estimates the sum of all weights, and maxTotalWeight bounds it.
	totalWeight, maxTotalWeight uint64
}

func newTotalsPart(index int, rows weightedRows, budget *memoryBudget) *totalsPart {
	part := &totalsPart{
		weightedRows: rows, index: uint32(index), tiers: make([]tierTotals, len(rows.key.Tiers)),
		totalWeight: uint64(rows.rowCount), maxTotalWeight: uint64(rows.rowCount),
	}
	maxRowWeight := uint64(1)
	if rows.weight != nil {
		part.maxTotalWeight, maxRowWeight = boundWeights(rows.weight, rows.segment.CountRows())
		part.totalWeight = saturating.Multiply(part.totalWeight, min(part.maxTotalWeight/uint64(rows.segment.CountRows())+1, maxRowWeight))
	}
	for index, source := range rows.key.Tiers {
		part.tiers[index].planTable(rows, source, maxRowWeight, budget)
	}
	return part
}

// boundWeights returns upper bounds on the sum and on the maximum of the positive parts of a column.
func boundWeights(weight *segment.Column, rowCount int) (sum, largest uint64) {
	if weight.DistinctCount == 0 {
		return 0, 0
	}
	largest = uint64(max(weight.GetKeyAt(weight.DistinctCount-1).Int(), 0))
	if weight.GetKeyAt(0).Int() < 0 {
		return saturating.Multiply(largest, uint64(rowCount)), largest
	}
	return weight.Sum.Clamp(), largest
}

// partScan selects the keys of one part with a hash in ranges and at least minWeight.
type partScan struct {
	ranges    []keyhash.Range
	minWeight uint64
	// digests, if set, lists the only keys that a sorted column must report.
	digests []uint64
}

// appendTotals appends the keys that scan selects to output, a pooled buffer. It leaves out the tiers of streams.
func (p *totalsPart) appendTotals(ctx context.Context, output []keyTotal, scan partScan, streams []tierStream) []keyTotal {
	for index := range p.tiers {
		tier := &p.tiers[index]
		isStreamed := slices.ContainsFunc(streams, func(stream tierStream) bool { return stream.tier == tier })
		switch {
		case tier.maxWeight.Load() < scan.minWeight || len(scan.ranges) == 0 || isStreamed:
		case p.key.IsHashed():
			output = p.appendCodeTotals(ctx, output, tier, p.findCodeRanges(tier, scan.ranges), scan.minWeight)
		case scan.minWeight <= 1:
			output = p.appendCodeTotals(ctx, output, tier, p.findSortedCodes(ctx, scan), scan.minWeight)
		default:
			output = p.appendSortedTotals(ctx, output, tier, scan)
		}
	}
	return output
}

// appendCodeTotals recycles ranges.
func (p *totalsPart) appendCodeTotals(
	ctx context.Context, output []keyTotal, tier *tierTotals, ranges []codeRange, minWeight uint64,
) []keyTotal {
	defer putBuffer(ranges)
	start := len(output)
	tier.scanTables(ctx, ranges, minWeight, func(totals table, codes codeRange) {
		output = totals.appendTotals(growBuffer(output, codes.countCodes()), codes, minWeight)
	})
	digests, digestMask := p.key.Digests, p.getDigestMask()
	for index := start; index < len(output); index++ {
		total := &output[index]
		if total.partIndex |= p.index; len(digests) > 0 {
			total.digest = digests[total.code] & digestMask
		} else {
			total.digest = keyhash.Mix(p.key.GetNumber(total.code))
		}
	}
	return output
}

func (p *totalsPart) findCodeRanges(tier *tierTotals, ranges []keyhash.Range) []codeRange {
	return findCodeRanges(p.key.Digests[tier.codes.start:tier.codes.end], tier.codes.start, ranges)
}

// getDigestMask returns the bits of a stored digest that do not depend on the segment.
func (p *totalsPart) getDigestMask() uint64 {
	if p.key.IsText() {
		return (1<<keyhash.Bits - 1) << (64 - keyhash.Bits)
	}
	return math.MaxUint64
}

// findSortedCodes returns, in a pooled buffer, the codes that scan selects in a sorted
// column. That has no hash order, so without scan.digests its whole dictionary is hashed.
func (p *totalsPart) findSortedCodes(ctx context.Context, scan partScan) (ranges []codeRange) {
	// One binary search takes about as long as hashing this many values.
	const searchCost = 64
	if len(scan.digests) > 0 && len(scan.digests)*searchCost < p.key.DistinctCount {
		var codes []uint32
		for _, digest := range scan.digests {
			if ordinal, found := p.key.FindOrdinal(value.NewIntKey(keyhash.Unmix(digest))); found {
				codes = append(codes, uint32(ordinal))
			}
		}
		slices.Sort(codes)
		for _, code := range slices.Compact(codes) {
			ranges = appendCodes(ranges, codeRange{code, code + 1})
		}
		return ranges
	}
	filter := newHashFilter(scan.ranges)
	defer putBuffer(filter.prefixes)
	var buffer [4 * bitpack.BlockSize]int64
	for first := 0; first < p.key.DistinctCount && ctx.Err() == nil; first += len(buffer) {
		numbers := buffer[:min(len(buffer), p.key.DistinctCount-first)]
		p.key.DecodeNumbers(first, numbers)
		for offset, number := range numbers {
			if hash := getHash(keyhash.Mix(number)); filter.mayContainHash(hash) && containsHash(scan.ranges, hash) {
				ranges = appendCodes(ranges, codeRange{uint32(first + offset), uint32(first + offset + 1)})
			}
		}
	}
	return ranges
}

// appendSortedTotals hashes only the keys of a sorted column that reach scan.minWeight.
func (p *totalsPart) appendSortedTotals(ctx context.Context, output []keyTotal, tier *tierTotals, scan partScan) []keyTotal {
	tier.scanTables(ctx, []codeRange{tier.codes}, scan.minWeight, func(totals table, codes codeRange) {
		output = growBuffer(output, codes.countCodes())
		for _, total := range totals.appendTotals(output, codes, scan.minWeight)[len(output):] {
			if total.digest = keyhash.Mix(p.key.GetNumber(total.code)); containsHash(scan.ranges, getHash(total.digest)) {
				total.partIndex |= p.index
				output = append(output, total)
			}
		}
	})
	return output
}

// findMinWeight returns a weight of at least 1 that at most limit of the part's keys reach.
func (p *totalsPart) findMinWeight(ctx context.Context, limit int) uint64 {
	cutoff := newWeightCutoff(limit)
	buffer := getBuffer[keyTotal](scanChunkCodes)
	defer putBuffer(buffer)
	for index := range p.tiers {
		tier, largest := &p.tiers[index], uint64(0)
		if tier.maxWeight.Load() < cutoff.minWeight {
			continue
		}
		if tier.groupShift > 0 {
			largest = cutoff.minWeight - 1 // The scan may skip keys up to this weight.
		}
		tier.scanTables(ctx, []codeRange{tier.codes}, cutoff.minWeight, func(totals table, codes codeRange) {
			for _, total := range totals.appendTotals(buffer, codes, min(cutoff.minWeight-1, largest)+1) {
				cutoff.addWeight(total.sum.Clamp())
				largest = max(largest, total.sum.Clamp())
			}
		})
		if ctx.Err() == nil {
			tier.maxWeight.Store(largest)
		}
	}
	return cutoff.minWeight
}

// estimateScan returns an estimate of the number of keys that reach minWeight,
// and the number of codes or rows that each call of appendTotals reads whatever its ranges.
func (p *totalsPart) estimateScan(ctx context.Context, minWeight uint64) (keyCount, fixedCost int) {
	for index := range p.tiers {
		tier := &p.tiers[index]
		if tier.maxWeight.Load() < minWeight {
			continue
		}
		keyCount += tier.estimateKeys(ctx, minWeight)
		if !p.key.IsHashed() {
			fixedCost += tier.codes.countCodes()
		}
		if !tier.isCached {
			fixedCost += p.rowCount
		}
	}
	if keyCount = min(keyCount, p.rowCount); minWeight > 0 {
		keyCount = int(min(uint64(keyCount), p.maxTotalWeight/minWeight))
	}
	return keyCount, fixedCost
}

// summarizeNullKey returns the number and the total of the rows whose key is NULL.
func (p *totalsPart) summarizeNullKey(ctx context.Context) (rowCount int, total topk.Total) {
	rowCount = p.countNulls(p.key)
	if rowCount == 0 || p.weight == nil {
		return rowCount, topk.Total{Sum: value.NewInt128(int64(rowCount)), Valid: rowCount > 0}
	}
	codes := codeRange{p.key.GetNullCode(), p.key.GetNullCode() + 1}
	sums := newSumTable(ctx, p.weightedRows, codes)
	defer sums.release()
	for _, sum := range sums.appendTotals(nil, codes, 0) {
		total = sum.getTotal()
	}
	return rowCount, total
}

func (p *totalsPart) release() {
	p.selection.release()
	for index := range p.tiers {
		p.tiers[index].release()
	}
}

package scan

import (
	"context"
	"slices"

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
	// digests holds those of all keys in ascending order, once a sweep has needed them.
	digests lazyValue[digestList]
	// totalWeight estimates the sum of all weights, and maxTotalWeight bounds it.
	totalWeight, maxTotalWeight uint64
}

func newTotalsPart(index int, rows weightedRows, budget *memoryBudget) *totalsPart {
	part := &totalsPart{
		weightedRows: rows, index: uint32(index), tiers: make([]tierTotals, min(rows.key.DistinctCount, 1)),
		totalWeight: uint64(rows.rowCount), maxTotalWeight: uint64(rows.rowCount),
	}
	maxRowWeight := uint64(1)
	if rows.weight != nil {
		part.maxTotalWeight, maxRowWeight = boundWeights(rows.weight, rows.segment.CountRows())
		part.totalWeight = saturating.Multiply(part.totalWeight, min(part.maxTotalWeight/uint64(rows.segment.CountRows())+1, maxRowWeight))
	}
	for index := range part.tiers {
		part.tiers[index].planTable(rows, maxRowWeight, budget)
	}
	return part
}

// boundWeights returns upper bounds on the sum and on the maximum of the positive parts of a column.
func boundWeights(weight *segment.Column, rowCount int) (sum, largest uint64) {
	minNumber, maxNumber := weight.GetNumberBounds()
	if largest = uint64(max(maxNumber, 0)); minNumber < 0 {
		return saturating.Multiply(largest, uint64(rowCount)), largest
	}
	return weight.Sum.Clamp(), largest
}

// partScan selects the keys of one part with a hash in ranges and at least minWeight.
type partScan struct {
	ranges    []keyhash.Range
	minWeight uint64
	// isSweep reports whether this is one of many scans that together cover much of the hash space.
	isSweep bool
}

// isWide reports whether ranges cover so many hashes that hashing all keys is cheaper than looking theirs up.
func isWide(ranges []keyhash.Range) bool {
	const minWideShare = 256
	width := keyhash.Hash(0)
	for _, hashes := range ranges {
		width += hashes.End - hashes.Start
	}
	return width >= keyhash.All.End/minWideShare
}

// appendTotals appends the keys that scan selects to output, a pooled buffer.
func (p *totalsPart) appendTotals(ctx context.Context, output []keyTotal, scan partScan) []keyTotal {
	if len(p.tiers) == 0 || p.tiers[0].maxWeight.Load() < scan.minWeight || len(scan.ranges) == 0 {
		return output
	}
	tier := &p.tiers[0]
	if frequent := p.key.ReadFrequentValues(); tier.cellBytes == 0 && uint64(frequent.MaxOtherCount) < max(scan.minWeight, 1) {
		for _, hashes := range scan.ranges {
			for index, end := frequent.FindRange(hashes); index < end; index++ {
				if count := uint64(frequent.Counts[index]); count >= scan.minWeight {
					output = appendCount(growBuffer(output, 1), frequent.Digests[index].GetCode(), count)
					p.setDigest(&output[len(output)-1], frequent.Digests[index])
				}
			}
		}
		return output
	}
	if scan.minWeight > 1 && scan.isSweep {
		return p.appendHeavyTotals(ctx, output, tier, scan)
	}
	return p.appendDigestTotals(ctx, output, tier, p.findDigests(ctx, scan), scan.minWeight)
}

// setDigest completes a total that has only its code and sum.
func (p *totalsPart) setDigest(total *keyTotal, digest segment.Digest) {
	if total.partIndex |= p.index; p.key.IsText() {
		total.digest = uint64(segment.NewDigest(digest.GetHash(), 0))
	} else {
		total.digest = keyhash.Mix(p.key.GetNumber(total.code))
	}
}

type digestList []segment.Digest

func (digestList) release() {}

// findDigests returns the digests of the keys in scan.ranges.
func (p *totalsPart) findDigests(ctx context.Context, scan partScan) (digests []segment.Digest) {
	if !scan.isSweep && !p.digests.isLoaded() {
		return p.key.AppendDigestsInRanges(nil, scan.ranges)
	}
	all, _ := p.digests.load(ctx, func() digestList {
		reader := p.key.NewDigestReader()
		all := reader.AppendDigests(nil, 0, p.key.DistinctCount)
		slices.Sort(all)
		return all
	})
	for _, hashes := range scan.ranges {
		start, end := segment.FrequentValues{Digests: all}.FindRange(hashes)
		digests = append(digests, all[start:end]...)
	}
	return digests
}

// appendDigestTotals appends the totals of digests, which it reorders.
func (p *totalsPart) appendDigestTotals(
	ctx context.Context, output []keyTotal, tier *tierTotals, digests []segment.Digest, minWeight uint64,
) []keyTotal {
	slices.SortFunc(digests, func(a, b segment.Digest) int { return int(a.GetCode()) - int(b.GetCode()) })
	var ranges []codeRange
	for _, digest := range digests {
		ranges = appendCodes(ranges, codeRange{digest.GetCode(), digest.GetCode() + 1})
	}
	defer putBuffer(ranges)
	start := len(output)
	tier.scanTables(ctx, ranges, minWeight, func(totals table, codes codeRange) {
		output = totals.appendTotals(growBuffer(output, codes.countCodes()), codes, minWeight)
	})
	for index := start; index < len(output); index++ {
		for digests[0].GetCode() != output[index].code {
			digests = digests[1:]
		}
		p.setDigest(&output[index], digests[0])
	}
	return output
}

// appendHeavyTotals hashes only the keys that reach scan.minWeight.
func (p *totalsPart) appendHeavyTotals(ctx context.Context, output []keyTotal, tier *tierTotals, scan partScan) []keyTotal {
	reader := p.key.NewDigestReader()
	tier.scanTables(ctx, []codeRange{tier.codes}, scan.minWeight, func(totals table, codes codeRange) {
		output = growBuffer(output, codes.countCodes())
		for _, total := range totals.appendTotals(output, codes, scan.minWeight)[len(output):] {
			if digest := reader.ReadDigest(total.code); keyhash.IsInRanges(scan.ranges, digest.GetHash()) {
				p.setDigest(&total, digest)
				output = append(output, total)
			}
		}
	})
	return output
}

// findMinWeight returns a weight of at least 1 that at most limit of the part's keys reach.
func (p *totalsPart) findMinWeight(ctx context.Context, limit int) uint64 {
	cutoff := newWeightCutoff(limit)
	if p.weight == nil && p.isComplete() {
		frequent := p.key.ReadFrequentValues()
		for _, count := range frequent.Counts {
			cutoff.addWeight(uint64(count))
		}
		if cutoff.minWeight > uint64(frequent.MaxOtherCount) {
			return cutoff.minWeight
		}
		cutoff = newWeightCutoff(limit)
	}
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
		fixedCost += tier.codes.countCodes()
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

package scan

import (
	"math"
	"sync"
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/keyhash"
	"github.com/shardstat/shardstat/internal/segment"
	"github.com/shardstat/shardstat/internal/topk"
	"github.com/shardstat/shardstat/internal/value"
)

// scanChunkCodes is the number of codes that a scan of a whole tier reads at a time.
const scanChunkCodes = 1024

// totalsPart is the totals per key of one selection.
type totalsPart struct {
	index uint32
	rows  *selection
	key   *segment.Column
	// weight is nil if totals are counts.
	weight *segment.Column
	tiers  []tierTotals
	// totalWeight estimates the sum of all weights, and maxTotalWeight bounds it.
	totalWeight, maxTotalWeight uint64
	// maxScratchBytes limits a table that is not cached.
	maxScratchBytes int
}

// tierTotals is the totals of one tier of the key's dictionary. Rows are counted
// only when a call needs a tier, so a search for heavy hitters skips the long tail.
type tierTotals struct {
	codes codeRange
	// maxWeight is at least the weight of every key in the tier. findMinWeight makes it exact.
	maxWeight atomic.Uint64
	// cellBytes is the size of a table per code.
	cellBytes int
	// isCached reports whether the memory budget has room to keep the table.
	isCached  bool
	tableOnce sync.Once
	table     table
}

func newTotalsPart(index int, rows *selection, key, weight *segment.Column, budget *memoryBudget) *totalsPart {
	part := &totalsPart{
		index: uint32(index), rows: rows, key: key, weight: weight, tiers: make([]tierTotals, len(key.Tiers)),
		totalWeight: uint64(rows.rowCount), maxTotalWeight: uint64(rows.rowCount), maxScratchBytes: budget.limitBytes / 8,
	}
	maxRowWeight := uint64(1)
	if weight != nil {
		part.maxTotalWeight, maxRowWeight = boundWeights(weight, rows.segment.CountRows())
		part.totalWeight = multiplySaturating(part.totalWeight, min(part.maxTotalWeight/uint64(rows.segment.CountRows())+1, maxRowWeight))
	}
	for index, source := range key.Tiers {
		tier := &part.tiers[index]
		maxCount := min(int(source.MaxCount), rows.rowCount)
		tier.codes = codeRange{source.Start, source.End}
		tier.maxWeight.Store(multiplySaturating(uint64(maxCount), maxRowWeight))
		switch {
		case weight != nil:
			tier.cellBytes = sumCellBytes
		case rows.isComplete():
		case maxCount <= math.MaxUint8:
			tier.cellBytes = 1
		default:
			tier.cellBytes = 4
		}
		// The heads of later parts must not lose their share of the budget to the tails of earlier ones.
		if size := tier.cellBytes * tier.codes.countCodes(); size <= budget.limitBytes/128 {
			budget.add(size)
			tier.isCached = true
		} else {
			tier.isCached = budget.maybeReserve(size)
		}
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
		return multiplySaturating(largest, uint64(rowCount)), largest
	}
	return weight.Sum.Clamp(), largest
}

func (p *totalsPart) buildTable(tier *tierTotals, codes codeRange) table {
	switch tier.cellBytes {
	case 0:
		return indexTable{counts: &p.key.Counts}
	case 1:
		return countRows[uint8](p.rows, p.key, codes)
	case 4:
		return countRows[uint32](p.rows, p.key, codes)
	}
	return newSumTable(p.rows, p.key, p.weight, codes)
}

// scanTables calls visit with consecutive pieces of the ascending ranges, of at
// most scanChunkCodes each, and a table that covers each piece.
func (p *totalsPart) scanTables(tier *tierTotals, ranges []codeRange, visit func(table, codeRange)) {
	if len(ranges) == 0 {
		return
	}
	var current table
	var coveredEnd uint32
	if tier.isCached {
		tier.tableOnce.Do(func() { tier.table = p.buildTable(tier, tier.codes) })
		current, coveredEnd = tier.table, tier.codes.end
	}
	for _, remaining := range ranges {
		for remaining.start < remaining.end {
			if remaining.start >= coveredEnd {
				if current != nil {
					current.release()
				}
				coveredEnd = min(remaining.start+uint32(p.maxScratchBytes/tier.cellBytes)+1, ranges[len(ranges)-1].end)
				current = p.buildTable(tier, codeRange{remaining.start, coveredEnd})
			}
			piece := codeRange{remaining.start, min(remaining.end, remaining.start+scanChunkCodes, coveredEnd)}
			visit(current, piece)
			remaining.start = piece.end
		}
	}
	if !tier.isCached {
		current.release()
	}
}

// appendTotals appends every key with a hash in ranges and at least minWeight to output, a
// pooled buffer. It leaves out skippedTier, which may be nil.
func (p *totalsPart) appendTotals(output []keyTotal, ranges []keyhash.Range, minWeight uint64, skippedTier *tierTotals) []keyTotal {
	for index := range p.tiers {
		switch tier := &p.tiers[index]; {
		case tier.maxWeight.Load() < minWeight || len(ranges) == 0 || tier == skippedTier:
		case p.key.IsHashed():
			output = p.appendHashedTotals(output, tier, ranges, minWeight)
		default:
			output = p.appendSortedTotals(output, tier, ranges, minWeight)
		}
	}
	return output
}

func (p *totalsPart) appendHashedTotals(output []keyTotal, tier *tierTotals, ranges []keyhash.Range, minWeight uint64) []keyTotal {
	codeRanges := p.findCodeRanges(tier, ranges)
	defer putBuffer(codeRanges)
	start := len(output)
	p.scanTables(tier, codeRanges, func(totals table, codes codeRange) {
		output = totals.appendTotals(growBuffer(output, codes.countCodes()), codes, minWeight)
	})
	digestMask := p.getDigestMask()
	for index := start; index < len(output); index++ {
		total := &output[index]
		total.digest, total.partIndex = p.key.Digests[total.code]&digestMask, total.partIndex|p.index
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

// appendSortedTotals hashes every key that reaches minWeight, because a sorted column has no hash order.
func (p *totalsPart) appendSortedTotals(output []keyTotal, tier *tierTotals, ranges []keyhash.Range, minWeight uint64) []keyTotal {
	filter := newHashFilter(ranges)
	defer putBuffer(filter.prefixes)
	p.scanTables(tier, []codeRange{tier.codes}, func(totals table, codes codeRange) {
		output = growBuffer(output, codes.countCodes())
		for _, total := range totals.appendTotals(output, codes, minWeight)[len(output):] {
			if total.digest = keyhash.Mix(p.key.GetNumber(total.code)); filter.containsHash(getHash(total.digest)) {
				total.partIndex |= p.index
				output = append(output, total)
			}
		}
	})
	return output
}

// findMinWeight returns a weight of at least 1 that at most limit of the part's keys reach.
func (p *totalsPart) findMinWeight(limit int) uint64 {
	cutoff := newWeightCutoff(limit)
	buffer := getBuffer[keyTotal](scanChunkCodes)
	defer putBuffer(buffer)
	for index := range p.tiers {
		tier, largest := &p.tiers[index], uint64(0)
		if tier.maxWeight.Load() < cutoff.minWeight {
			continue
		}
		p.scanTables(tier, []codeRange{tier.codes}, func(totals table, codes codeRange) {
			for _, total := range totals.appendTotals(buffer, codes, min(cutoff.minWeight-1, largest)+1) {
				cutoff.addWeight(total.sum.Clamp())
				largest = max(largest, total.sum.Clamp())
			}
		})
		tier.maxWeight.Store(largest)
	}
	return cutoff.minWeight
}

// estimateScan returns an estimate of the number of keys that reach minWeight,
// and the number of codes or rows that each call of appendTotals reads whatever its ranges.
func (p *totalsPart) estimateScan(minWeight uint64) (keyCount, fixedCost int) {
	for index := range p.tiers {
		tier := &p.tiers[index]
		if tier.maxWeight.Load() < minWeight {
			continue
		}
		keyCount += tier.codes.countCodes()
		if !p.key.IsHashed() {
			fixedCost += tier.codes.countCodes()
		}
		if !tier.isCached {
			fixedCost += p.rows.rowCount
		}
	}
	if keyCount = min(keyCount, p.rows.rowCount); minWeight > 0 {
		keyCount = int(min(uint64(keyCount), p.maxTotalWeight/minWeight))
	}
	return keyCount, fixedCost
}

// summarizeNullKey returns the number and the total of the rows whose key is NULL.
func (p *totalsPart) summarizeNullKey() (rowCount int, total topk.Total) {
	rowCount = p.rows.countNulls(p.key)
	if rowCount == 0 || p.weight == nil {
		return rowCount, topk.Total{Sum: value.NewInt128(int64(rowCount)), Valid: rowCount > 0}
	}
	codes := codeRange{p.key.GetNullCode(), p.key.GetNullCode() + 1}
	sums := newSumTable(p.rows, p.key, p.weight, codes)
	defer sums.release()
	return rowCount, sums.appendTotals(make([]keyTotal, 0, 1), codes, 0)[0].getTotal()
}

func (p *totalsPart) release() {
	p.rows.release()
	for index := range p.tiers {
		if cached := p.tiers[index].table; cached != nil {
			cached.release()
		}
	}
}

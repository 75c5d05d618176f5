package scan

import (
	"bytes"
	"math"
	"math/bits"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/radix"
	"github.com/shardstat/shardstat/internal/base/saturating"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/topk"
)

// A scan merges the parts' totals for one group of hash ranges at a time. Small groups
// stay in the cache; large ones amortize the parts that cannot seek to a hash.
const (
	minGroupSize = 1 << 11
	maxGroupSize = 1 << 16
)

// mergeMode states when totals with equal digests belong to one entry.
type mergeMode uint8

const (
	// compareDigests is exact for numbers, whose digests are unique.
	compareDigests mergeMode = iota
	// compareTexts is exact for texts.
	compareTexts
	// combineHashes gives an upper bound per hash.
	combineHashes
)

// merger holds the pooled buffers of one scan.
type merger struct {
	source *Totals
	mode   mergeMode
	totals []keyTotal
	// order lists the indexes of totals by ascending digest.
	order, spareOrder []radix.Item
	spareTotals       []keyTotal
	entries           []topk.Entry
	key, otherKey     []byte
}

// scanParts visits the merged totals of all parts.
//
// With several parts it prunes as the cluster does with tasks. Each part first reports
// only the keys above its share of half of minWeight. That bounds every key's total,
// and only the keys whose bound reaches minWeight are then looked up in all parts.
func (t *Totals) scanParts(ranges []keyhash.Range, minWeight uint64, mode mergeMode, visit func([]topk.Entry)) {
	thresholds, unreportedWeight := t.divideWeight(minWeight)
	keyCount, fixedCost := 0, 0
	for index, part := range t.parts {
		partKeys, partCost := part.estimateScan(t.ctx, thresholds[index])
		keyCount, fixedCost = keyCount+partKeys, fixedCost+partCost
	}
	m := merger{source: t, mode: mode}
	ranges = widenRanges(ranges, t.hasher)
	isSweep := isWide(ranges)
	for group := range splitRanges(ranges, keyCount, min(minGroupSize+4*fixedCost, maxGroupSize)) {
		m.totals = m.totals[:0]
		m.collectTotals(func(partIndex int) partScan {
			return partScan{ranges: group, minWeight: thresholds[partIndex], isSweep: isSweep}
		})
		if len(t.parts) > 1 && unreportedWeight > 0 {
			m.completeCandidates(thresholds, minWeight-unreportedWeight)
		}
		if cpu.Yield(t.ctx) != nil {
			break
		}
		if m.mergeTotals(minWeight); len(m.entries) > 0 {
			visit(m.entries)
		}
	}
	// This is not deferred: after a failed read, m may refer to a buffer that growBuffer has already recycled.
	m.release()
}

// divideWeight returns the weight from which each part must report a key, and the
// largest total that an unreported key can have. A part with threshold 0 reports every key.
func (t *Totals) divideWeight(minWeight uint64) (thresholds []uint64, unreportedWeight uint64) {
	thresholds = make([]uint64, len(t.parts))
	if len(t.parts) == 1 {
		return append(thresholds[:0], minWeight), 0
	}
	if minWeight <= 1 {
		return thresholds, 0
	}
	// A part of weight n reports about n/threshold keys, and square roots minimize the sum of those.
	getShare := func(part *totalsPart) uint64 { return uint64(math.Sqrt(float64(part.totalWeight))) + 1 }
	totalShare := uint64(0)
	for _, part := range t.parts {
		totalShare += getShare(part)
	}
	for index, part := range t.parts {
		high, low := bits.Mul64(minWeight/2, getShare(part))
		skipped, remainder := bits.Div64(high, low, totalShare)
		// Rounding up matters most for a share of 1, which skips all the keys that occur once.
		if remainder > totalShare/2 {
			skipped++
		}
		skipped = min(skipped, minWeight-1-unreportedWeight)
		if skipped > 0 {
			thresholds[index], unreportedWeight = skipped+1, unreportedWeight+skipped
		}
	}
	return thresholds, unreportedWeight
}

// collectTotals adds to totals the keys that getScan selects in each part, by hash and weight, and sets order.
func (m *merger) collectTotals(getScan func(partIndex int) partScan) {
	parts := m.source.parts
	if m.source.parallelism <= 1 {
		for index, part := range parts {
			m.totals = part.appendTotals(m.source.ctx, m.totals, getScan(index))
		}
	} else {
		byPart := make([][]keyTotal, len(parts))
		runParallel(m.source.ctx, len(parts), m.source.parallelism, func(index int) {
			byPart[index] = parts[index].appendTotals(m.source.ctx, nil, getScan(index))
		})
		for _, totals := range byPart {
			m.totals = append(growBuffer(m.totals, len(totals)), totals...)
			putBuffer(totals)
		}
	}
	m.sortTotals()
}

// sortTotals sets order.
func (m *merger) sortTotals() {
	count := len(m.totals)
	m.order, m.spareOrder = growBuffer(m.order[:0], count)[:count], growBuffer(m.spareOrder, count)
	for index := range m.totals {
		m.order[index].Key, m.order[index].Index = m.totals[index].digest, uint32(index)
	}
	radix.Sort(m.order, m.spareOrder[:count])
}

// completeCandidates replaces totals with those of all parts for the candidates: the
// hashes whose weights exceed the parts' unreported weights by at least minExcess in total.
func (m *merger) completeCandidates(thresholds []uint64, minExcess uint64) {
	parts, reported := m.source.parts, m.totals
	m.totals, m.spareTotals = growBuffer(m.spareTotals[:0], len(reported)), reported
	lookups := make([][]keyhash.Range, len(parts))
	// knownEnds[i] is 1 + the last hash whose total in part i needs no lookup.
	knownEnds := make([]keyhash.Hash, len(parts))
	for start, end := 0, 0; start < len(m.order); start = end {
		hash, excess := getHash(m.order[start].Key), uint64(0)
		for end = start; end < len(m.order) && getHash(m.order[end].Key) == hash; end++ {
			total := &reported[m.order[end].Index]
			excess = saturating.Add(excess, total.sum.Clamp()-(max(thresholds[total.getPartIndex()], 1)-1))
		}
		if excess < minExcess {
			continue
		}
		for _, item := range m.order[start:end] {
			// A part's other keys with this hash may be below its threshold.
			total := &reported[item.Index]
			if index := total.getPartIndex(); thresholds[index] == 0 {
				m.totals, knownEnds[index] = append(m.totals, *total), hash+1
			}
		}
		for index, knownEnd := range knownEnds {
			if knownEnd != hash+1 && thresholds[index] > 0 {
				lookups[index] = append(growBuffer(lookups[index], 1), keyhash.Range{Start: hash, End: hash + 1})
			}
		}
	}
	m.collectTotals(func(partIndex int) partScan { return partScan{ranges: lookups[partIndex]} })
	for _, ranges := range lookups {
		putBuffer(ranges)
	}
}

// mergeTotals sets entries to the keys whose totals over all parts reach minWeight.
func (m *merger) mergeTotals(minWeight uint64) {
	order, totals, count := m.order, m.totals, 0
	entries, hasher := growBuffer(m.entries[:0], len(order)), m.source.hasher
	entries = entries[:cap(entries)]
	for next := 0; next < len(order); next++ {
		total := &totals[order[next].Index]
		if next+1 < len(order) && order[next+1].Key == total.digest {
			next += m.addDuplicates(order[next:])
		}
		entry := &entries[count]
		entry.Hash, entry.Weight, entry.Reference = hasher.Truncate(total.digest), total.sum.Clamp(), newReference(total.partIndex, total.code)
		if entry.Weight < minWeight {
			continue
		}
		if total.sum.High != 0 && m.mode != combineHashes {
			m.source.storeInexactTotal(entry.Reference, total.getTotal())
		}
		count++
	}
	m.entries = entries[:count]
}

// addDuplicates adds to the first of items the following ones that have its key, and
// returns their number. The remaining items are then items[1+count:], still in order.
func (m *merger) addDuplicates(items []radix.Item) (count int) {
	first := &m.totals[items[0].Index]
	if m.mode == compareTexts {
		m.key = m.source.appendKey(m.key[:0], first.partIndex, first.code)
	}
	for index := 1; index < len(items) && items[index].Key == first.digest; index++ {
		other := &m.totals[items[index].Index]
		switch m.mode {
		case compareTexts:
			if m.otherKey = m.source.appendKey(m.otherKey[:0], other.partIndex, other.code); !bytes.Equal(m.key, m.otherKey) {
				continue
			}
			copy(items[count+2:], items[count+1:index])
		case combineHashes:
			// The negative sum of one key must not lower the bound of another.
			first.sum, other.sum = value.Int128{Low: first.sum.Clamp()}, value.Int128{Low: other.sum.Clamp()}
		}
		first.sum = first.sum.Add(other.sum)
		first.partIndex &= other.partIndex | ^uint32(nullSumFlag)
		count++
	}
	return count
}

func (m *merger) release() {
	putBuffer(m.totals)
	putBuffer(m.order)
	putBuffer(m.spareOrder)
	putBuffer(m.spareTotals)
	putBuffer(m.entries)
}

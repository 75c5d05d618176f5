package scan

import (
	"bytes"
	"math/bits"
	"slices"

	"github.com/shardstat/shardstat/internal/keyhash"
	"github.com/shardstat/shardstat/internal/radix"
	"github.com/shardstat/shardstat/internal/topk"
)

// A scan merges the parts' totals for one group of hash ranges at a time. Small groups
// stay in the cache; large ones amortize the parts that cannot seek to a hash.
const (
	minGroupSize = 1 << 11
	maxGroupSize = 1 << 17
)

// merger holds the pooled buffers of one scan.
type merger struct {
	source *Totals
	totals []keyTotal
	// order lists the indexes of totals by ascending digest, and then by part.
	order, spareOrder []radix.Item
	candidates        []keyhash.Range
	entries           []topk.Entry
	key, otherKey     []byte
}

// scanParts is ScanEntries for full-width hash ranges.
//
// With several parts it prunes as the cluster does with tasks. Each part first reports
// only the keys above its share of half of minWeight. That bounds every key's total,
// and only the keys whose bound reaches minWeight are then looked up in all parts.
func (t *Totals) scanParts(ranges []keyhash.Range, minWeight uint64, visit func([]topk.Entry)) {
	thresholds, unreportedWeight := t.divideWeight(minWeight)
	keyCount, fixedCost := 0, 0
	for index, part := range t.parts {
		partKeys, partCost := part.estimateScan(thresholds[index])
		keyCount, fixedCost = keyCount+partKeys, fixedCost+partCost
	}
	m := merger{source: t}
	defer m.release()
	zeros := make([]uint64, len(t.parts))
	for group := range splitRanges(ranges, keyCount, min(minGroupSize+4*fixedCost, maxGroupSize)) {
		m.collectTotals(group, thresholds)
		if len(t.parts) > 1 && slices.Max(thresholds) > 0 {
			m.listCandidates(thresholds, minWeight-unreportedWeight)
			m.collectTotals(m.candidates, zeros)
		}
		if m.mergeTotals(minWeight); len(m.entries) > 0 {
			visit(m.entries)
		}
	}
}

// divideWeight returns the weight from which each part must report a key, and the
// largest total that an unreported key can have. If all thresholds are 0, nothing is unreported.
func (t *Totals) divideWeight(minWeight uint64) (thresholds []uint64, unreportedWeight uint64) {
	thresholds = make([]uint64, len(t.parts))
	if len(t.parts) == 1 {
		return append(thresholds[:0], minWeight), 0
	}
	if minWeight <= 1 {
		return thresholds, 0
	}
	// Shares are scaled so that their sum cannot overflow.
	getShare := func(part *totalsPart) uint64 { return part.totalWeight/uint64(len(t.parts)+1) + 1 }
	totalShare := uint64(0)
	for _, part := range t.parts {
		totalShare += getShare(part)
	}
	for index, part := range t.parts {
		high, low := bits.Mul64(minWeight/2, getShare(part))
		skipped, _ := bits.Div64(high, low, totalShare)
		thresholds[index], unreportedWeight = skipped+1, unreportedWeight+skipped
	}
	if unreportedWeight == 0 {
		clear(thresholds)
	}
	return thresholds, unreportedWeight
}

// collectTotals sets totals and order to the keys in ranges that reach their part's threshold.
func (m *merger) collectTotals(ranges []keyhash.Range, thresholds []uint64) {
	m.totals, m.order = m.totals[:0], m.order[:0]
	parts := m.source.parts
	switch {
	case len(ranges) == 0:
	case m.source.parallelism <= 1:
		for index, part := range parts {
			m.totals = part.appendTotals(m.totals, ranges, thresholds[index])
		}
	default:
		byPart := make([][]keyTotal, len(parts))
		runParallel(len(parts), m.source.parallelism, func(index int) {
			byPart[index] = parts[index].appendTotals(nil, ranges, thresholds[index])
		})
		for _, totals := range byPart {
			m.totals = append(growBuffer(m.totals, len(totals)), totals...)
			putBuffer(totals)
		}
	}
	m.order, m.spareOrder = growBuffer(m.order, len(m.totals))[:len(m.totals)], growBuffer(m.spareOrder, len(m.totals))
	for index := range m.totals {
		m.order[index] = radix.Item{Key: m.totals[index].digest, Index: uint32(index)}
	}
	radix.Sort(m.order, m.spareOrder[:len(m.order)])
}

// listCandidates sets candidates to the hashes whose weights exceed the parts'
// unreported weights by at least minExcess in total.
func (m *merger) listCandidates(thresholds []uint64, minExcess uint64) {
	m.candidates = growBuffer(m.candidates[:0], len(m.order))
	for next := 0; next < len(m.order); {
		hash, excess := getHash(m.order[next].Key), uint64(0)
		for ; next < len(m.order) && getHash(m.order[next].Key) == hash; next++ {
			total := &m.totals[m.order[next].Index]
			excess = addSaturating(excess, total.sum.Clamp()-(thresholds[total.partIndex&^nullSumFlag]-1))
		}
		if excess >= minExcess {
			m.candidates = append(m.candidates, keyhash.Range{Start: hash, End: hash + 1})
		}
	}
}

// mergeTotals sets entries to the keys whose totals over all parts reach minWeight.
func (m *merger) mergeTotals(minWeight uint64) {
	m.entries = growBuffer(m.entries[:0], len(m.order))
	for start, end := 0, 0; start < len(m.order); start = end {
		first := &m.totals[m.order[start].Index]
		for end = start + 1; end < len(m.order) && m.order[end].Key == first.digest; {
			end++
		}
		if end-start > 1 {
			end = start + m.addDuplicates(m.order[start:end])
		}
		if first.sum.Clamp() >= minWeight {
			m.entries = append(m.entries, m.source.newEntry(first))
		}
	}
}

// addDuplicates adds to the first of items, which have equal digests, the others
// that have its key. It moves those to the front, keeping the order of the rest, and returns their number with the first.
func (m *merger) addDuplicates(items []radix.Item) int {
	first := &m.totals[items[0].Index]
	if m.source.isText {
		m.key = m.source.appendKey(m.key[:0], first.partIndex, first.code)
	}
	count := 1
	for index := 1; index < len(items); index++ {
		other := &m.totals[items[index].Index]
		if m.source.isText {
			if m.otherKey = m.source.appendKey(m.otherKey[:0], other.partIndex, other.code); !bytes.Equal(m.key, m.otherKey) {
				continue
			}
		}
		first.sum = first.sum.Add(other.sum)
		first.partIndex &= other.partIndex | ^uint32(nullSumFlag)
		if index > count {
			copy(items[count+1:], items[count:index])
		}
		count++
	}
	return count
}

func (m *merger) release() {
	putBuffer(m.totals)
	putBuffer(m.order)
	putBuffer(m.spareOrder)
	putBuffer(m.candidates)
	putBuffer(m.entries)
}

package weightbound

import (
	"math"
	"math/bits"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/cutoff"
	"github.com/shardstat/shardstat/internal/base/prefetch"
)

// Sketch tells which codes may be heavy. A table of exact totals would miss the processor's cache
// twice for each record, so adding up only the records of those codes takes a fraction of that time.
//
// Codes that are equal modulo len(counters) share a counter. Unless that is saturated, they weigh at most counter<<shift together.
type Sketch struct {
	counters []uint16
	shift    uint
}

const (
	saturatedCounter = math.MaxUint16
	// The typical weight has this many bits in a counter, which leaves room for 512 times as much.
	precisionBits = 7
	// SketchCounterBytes is the size of one counter, with its bit in the result of SelectHeavy.
	SketchCounterBytes = 2 + 1
)

// CountSketchCounters returns the number of counters for recordCount records. It is a power of 2.
func CountSketchCounters(recordCount int) int {
	const minCount, maxCount = 64, 1 << 21
	return min(max(1<<bits.Len(uint(recordCount)), minCount), maxCount)
}

// NewSketch takes CountSketchCounters zeros. It rounds each added weight up by less than a 64th of typicalWeight.
func NewSketch(counters []uint16, typicalWeight uint64) Sketch {
	return Sketch{counters, uint(max(bits.Len64(typicalWeight)-precisionBits, 0))}
}

// AddWeights adds the positive part of each of weights to that element of codes.
func (s Sketch) AddWeights(codes []uint32, weights []int64) {
	// The cache misses of a batch overlap.
	var indexes [128]uint32
	mask, shift := uint32(len(s.counters)-1), s.shift&63
	for start := 0; start < len(codes); start += len(indexes) {
		batch := indexes[:min(len(indexes), len(codes)-start)]
		for position := range batch {
			batch[position] = codes[start+position] & mask
		}
		prefetch.LoadElements(s.counters, batch, 0)
		for position, weight := range weights[start:][:len(batch)] {
			counter := &s.counters[batch[position]]
			*counter = uint16(min(uint64(*counter)+(uint64(max(weight, 0))+1<<shift-1)>>shift, saturatedCounter))
		}
	}
}

// FindResidual returns a weight that at most limit counters exceed, unless more are saturated.
func (s Sketch) FindResidual(limit int) uint64 {
	largest := cutoff.New(limit)
	for _, counter := range s.counters {
		largest.AddWeight(uint64(counter))
	}
	return min(largest.GetResidual(), saturatedCounter-1, math.MaxUint64>>s.shift) << s.shift
}

// HeavyCodes is a set of codes that repeats with a period of a power of 2.
type HeavyCodes struct{ period bitpack.Set }

// SelectHeavy returns a superset of the codes that weigh more than residual.
func (s Sketch) SelectHeavy(residual uint64) HeavyCodes {
	period, maxCounter := make(bitpack.Set, len(s.counters)/64), uint16(min(residual>>s.shift, saturatedCounter-1))
	for index, counter := range s.counters {
		if counter > maxCounter {
			period.Add(uint32(index))
		}
	}
	return HeavyCodes{period}
}

// Contains reports whether code is in the set.
func (h HeavyCodes) Contains(code uint32) bool {
	return h.period.GetBit(code&uint32(64*len(h.period)-1)) != 0
}

// CopyTo sets all words of codes.
func (h HeavyCodes) CopyTo(codes bitpack.Set) {
	for len(codes) > 0 {
		codes = codes[copy(codes, h.period):]
	}
}

package workload

import "math"

// ValueDistribution is the distribution of response_bytes.
type ValueDistribution string

// The value distributions.
const (
	// LogNormalValues have a median of 20,000 and a sigma of 1.8, like response sizes.
	LogNormalValues ValueDistribution = "lognormal"
	// DistinctValues are uniform over 63 bits.
	DistinctValues ValueDistribution = "distinct"
	// DisjointValues give each shard a range that overlaps no other shard's.
	DisjointValues ValueDistribution = "disjoint"
	// BimodalValues are half uniform in [1, 500] and half 10^9, so the median is at the gap.
	BimodalValues ValueDistribution = "bimodal"
)

// ValueDistributions lists every ValueDistribution.
var ValueDistributions = []ValueDistribution{LogNormalValues, DistinctValues, DisjointValues, BimodalValues}

const (
	quantileBits      = 12
	disjointRangeBits = 40
	bimodalHighValue  = 1_000_000_000
)

// newLogNormalQuantiles returns 2^quantileBits+1 evenly spaced quantiles of LogNormalValues.
func newLogNormalQuantiles() []int64 {
	quantiles := make([]int64, 1<<quantileBits+1)
	for index := range quantiles {
		probability := (float64(index) + 0.5) / float64(len(quantiles))
		quantiles[index] = int64(20_000 * math.Exp(1.8*math.Sqrt2*math.Erfinv(2*probability-1)))
	}
	return quantiles
}

// GetMaxValue returns an upper bound on response_bytes. The lower bound is 0.
func (d *Dataset) GetMaxValue() int64 {
	switch d.Spec.Values {
	case LogNormalValues:
		return d.quantiles[len(d.quantiles)-1]
	case DisjointValues:
		return int64(d.Spec.ShardCount) << disjointRangeBits
	case BimodalValues:
		return bimodalHighValue
	}
	return math.MaxInt64
}

func (d *Dataset) fillValues(values []int64, shard, startRow int) {
	seed := d.getColumnSeed(shard, valueStream)
	for index := range values {
		values[index] = int64(drawBits(seed, uint64(startRow+index)) >> 1)
	}
	switch d.Spec.Values {
	case LogNormalValues:
		for index, random := range values {
			interval := d.quantiles[random>>(63-quantileBits):]
			values[index] = interval[0] + (interval[1]-interval[0])*int64(uint32(random))>>32
		}
	case DisjointValues:
		for index, random := range values {
			values[index] = int64(shard)<<disjointRangeBits | random>>(63-disjointRangeBits)
		}
	case BimodalValues:
		for index, random := range values {
			values[index] = bimodalHighValue
			if random&1 == 0 {
				values[index] = 1 + random>>1%500
			}
		}
	}
}

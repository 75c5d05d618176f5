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

// newLogNormalQuantiles returns 2^quantileBits+1 evenly spaced quantiles.
func newLogNormalQuantiles(logMean, logSigma float64) []int64 {
	quantiles := make([]int64, 1<<quantileBits+1)
	for index := range quantiles {
		probability := (float64(index) + 0.5) / float64(len(quantiles))
		quantiles[index] = int64(math.Round(math.Exp(logMean)) * math.Exp(logSigma*math.Sqrt2*math.Erfinv(2*probability-1)))
	}
	return quantiles
}

// drawFromQuantiles maps 64 random bits to a value, by interpolation. It ignores the lowest bit.
func drawFromQuantiles(quantiles []int64, random uint64) int64 {
	interval := quantiles[random>>(64-quantileBits):]
	return interval[0] + (interval[1]-interval[0])*int64(uint32(random>>1))>>32
}

func (d *Dataset) fillValues(values []int64, shard, startRow int) {
	seed := d.getColumnSeed(shard, valueStream)
	for index := range values {
		values[index] = int64(drawBits(seed, uint64(startRow+index)) >> 1)
	}
	switch d.Spec.Values {
	case LogNormalValues:
		for index, random := range values {
			values[index] = drawFromQuantiles(d.quantiles, uint64(random)<<1)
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

package cutoff

import "math/bits"

// Histogram answers what a Cutoff does, for any number of limits, after one pass over the weights. The zero Histogram is empty.
type Histogram struct {
	counts bucketCounts
	// allBits is the union of the bits of all weights, which bounds the last bucket that is in use.
	allBits uint64
}

// AddWeight adds one weight.
func (h *Histogram) AddWeight(weight uint64) {
	h.counts.incrementBucket(findBucket(weight))
	h.allBits |= weight
}

// FindResidual returns the residual of a Cutoff with limit and the same weights.
func (h *Histogram) FindResidual(limit int) uint64 {
	count := 0
	for bucket := min(findBucket(h.allBits), len(h.counts)-1); bucket > 0; bucket-- {
		if count += int(h.counts[bucket]); count > max(limit, 0) {
			return getBucketStart(bucket+1) - 1
		}
	}
	return 0
}

func findBucket(weight uint64) int {
	exponent := max(bits.Len64(weight)-mantissaBits-1, 0)
	return exponent<<mantissaBits + int(weight>>exponent)
}

// getBucketStart returns the smallest weight of a bucket. Past the last one, the shift wraps to 0.
func getBucketStart(bucket int) uint64 {
	exponent := max(bucket>>mantissaBits-1, 0)
	return uint64(bucket-exponent<<mantissaBits) << exponent
}

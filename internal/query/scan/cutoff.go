package scan

import (
	"math"
	"math/bits"
)

// mantissaBits makes weights below 64 exact, and rounds a larger cutoff up by at most 1/32.
const mantissaBits = 5

// weightCutoff finds a weight that at most limit of a stream of weights reach, in
// constant time per weight, with a histogram whose buckets are like floating-point numbers.
type weightCutoff struct {
	limit int
	// minWeight is the smallest weight of bucket. It only rises, so a caller can skip smaller weights.
	minWeight uint64
	bucket    int
	// count is the sum of counts[bucket:], and count <= limit.
	count  int
	counts [(65 - mantissaBits) << mantissaBits]uint32
}

func newWeightCutoff(limit int) weightCutoff {
	return weightCutoff{limit: max(limit, 0), minWeight: 1, bucket: 1}
}

func (c *weightCutoff) addWeight(weight uint64) {
	if weight < c.minWeight || c.bucket == len(c.counts) {
		return
	}
	exponent := max(bits.Len64(weight)-mantissaBits-1, 0)
	c.counts[exponent<<mantissaBits+int(weight>>exponent)]++
	if c.count++; c.count <= c.limit {
		return
	}
	for ; c.count > c.limit; c.bucket++ {
		c.count -= int(c.counts[c.bucket])
	}
	exponent = max(c.bucket>>mantissaBits-1, 0)
	c.minWeight = uint64(c.bucket-exponent<<mantissaBits) << exponent
	if c.bucket == len(c.counts) {
		c.minWeight = math.MaxUint64
	}
}

// Package cutoff separates the largest weights of a stream from the others.
package cutoff

import "math/bits"

// mantissaBits makes weights below 128 exact, and rounds a larger residual up by at most 1/64.
const mantissaBits = 6

// Cutoff finds a residual that at most a given number of weights exceed. It takes constant
// time per weight, with a histogram whose buckets are like floating-point numbers.
type Cutoff struct {
	limit int
	// residual is the largest weight below bucket.
	residual uint64
	bucket   int
	// count is the sum of counts[bucket:], and count <= limit.
	count  int
	counts [(65 - mantissaBits) << mantissaBits]uint32
}

// New returns a Cutoff that lets at most limit weights exceed its residual.
func New(limit int) Cutoff { return Cutoff{limit: max(limit, 0), bucket: 1} }

// GetResidual returns 0 until more than the limit of positive weights were added. It only rises,
// so a caller may skip the weights up to it.
func (c *Cutoff) GetResidual() uint64 { return c.residual }

// AddWeight adds one weight to the stream.
func (c *Cutoff) AddWeight(weight uint64) {
	if weight > c.residual {
		c.addLargeWeight(weight)
	}
}

func (c *Cutoff) addLargeWeight(weight uint64) {
	exponent := max(bits.Len64(weight)-mantissaBits-1, 0)
	c.counts[exponent<<mantissaBits+int(weight>>exponent)]++
	if c.count++; c.count <= c.limit {
		return
	}
	for ; c.count > c.limit; c.bucket++ {
		c.count -= int(c.counts[c.bucket])
	}
	// Past the last bucket, the shift wraps to 0 and the residual to math.MaxUint64.
	exponent = max(c.bucket>>mantissaBits-1, 0)
	c.residual = uint64(c.bucket-exponent<<mantissaBits)<<exponent - 1
}

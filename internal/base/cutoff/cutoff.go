// Package cutoff separates the largest weights of a stream from the others.
package cutoff

// mantissaBits makes weights below 128 exact, and rounds a larger residual up by at most 1/64.
const mantissaBits = 6

const bucketCount = (65 - mantissaBits) << mantissaBits

// bucketCounts has the number of weights in each bucket, up to at least the last bucket that is in use. All bucketCount
// buckets take 15 KB, and a query that cleared them several times per segment would spend more on that than on a small segment's rows.
type bucketCounts []uint32

func (c *bucketCounts) incrementBucket(bucket int) {
	if bucket >= len(*c) {
		c.growTo(bucket)
	}
	(*c)[bucket]++
}

// growTo allocates bucket, and enough further buckets that ascending weights cause few allocations.
func (c *bucketCounts) growTo(bucket int) {
	const minBucketCount = 2 << mantissaBits
	grown := make(bucketCounts, min(max(2*bucket, minBucketCount), bucketCount))
	copy(grown, *c)
	*c = grown
}

// Cutoff finds a residual that at most a given number of weights exceed. It takes constant
// time per weight, with a histogram whose buckets are like floating-point numbers.
type Cutoff struct {
	limit int
	// residual is the largest weight below bucket.
	residual uint64
	bucket   int
	// count is the sum of counts[bucket:], and count <= limit.
	count  int
	counts bucketCounts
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
	c.counts.incrementBucket(findBucket(weight))
	if c.count++; c.count <= c.limit {
		return
	}
	for ; c.count > c.limit; c.bucket++ {
		c.count -= int(c.counts[c.bucket])
	}
	c.residual = getBucketStart(c.bucket) - 1
}

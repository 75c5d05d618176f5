package workload

import (
	"math"
	"math/bits"
)

// The first exactRankCount ranks have their exact probability. Later ranks share a
// bucket with their neighbors within 1/bucketGrowthDivisor, so the relative error of a
// probability is at most exponent/(2*bucketGrowthDivisor).
const (
	exactRankCount      = 4096
	bucketGrowthDivisor = 256
)

// zipfSampler draws a rank in constant time, for any exponent, from an alias table
// over buckets of ranks. math/rand's Zipf needs an exponent above 1 and a stateful source.
type zipfSampler struct {
	slots []aliasSlot
	// mass is the sum of (rank+offset)^-exponent over all ranks.
	mass float64
}

type rankBucket struct{ start, width uint32 }

// aliasSlot yields buckets[0] with probability threshold/2^32, and otherwise buckets[1].
type aliasSlot struct {
	threshold uint64
	buckets   [2]rankBucket
}

// newZipfSampler returns a sampler of ranks in [0, rankCount), each with a probability
// proportional to (rank+offset)^-exponent.
func newZipfSampler(rankCount int, exponent, offset float64) *zipfSampler {
	sampler := &zipfSampler{}
	var weights []float64
	for start := 0; start < rankCount; {
		width := 1
		if start >= exactRankCount {
			width = min(start/bucketGrowthDivisor, rankCount-start)
		}
		weight := float64(width) * math.Pow(float64(start)+float64(width-1)/2+offset, -exponent)
		bucket := rankBucket{uint32(start), uint32(width)}
		sampler.slots = append(sampler.slots, aliasSlot{buckets: [2]rankBucket{bucket, bucket}})
		weights = append(weights, weight)
		sampler.mass += weight
		start += width
	}
	sampler.assignAliases(weights)
	return sampler
}

// newPowerLawSampler gives rank r about the probability of [r+1, r+2) under the density x^-exponent.
func newPowerLawSampler(rankCount int, exponent float64) *zipfSampler {
	return newZipfSampler(rankCount, exponent, 1/math.Ln2)
}

// assignAliases is Vose's method: each slot with less than the mean weight is filled
// from a slot with more.
func (z *zipfSampler) assignAliases(weights []float64) {
	var light, heavy []int
	classify := func(index int) {
		if weights[index] < 1 {
			light = append(light, index)
		} else {
			heavy = append(heavy, index)
		}
	}
	for index := range weights {
		weights[index] *= float64(len(weights)) / z.mass
		classify(index)
	}
	for len(light) > 0 && len(heavy) > 0 {
		receiver, donor := light[len(light)-1], heavy[len(heavy)-1]
		light, heavy = light[:len(light)-1], heavy[:len(heavy)-1]
		z.slots[receiver].threshold = uint64(weights[receiver] * (1 << 32))
		z.slots[receiver].buckets[1] = z.slots[donor].buckets[0]
		weights[donor] -= 1 - weights[receiver]
		classify(donor)
	}
}

// drawRank maps 64 random bits to a rank.
func (z *zipfSampler) drawRank(random uint64) uint64 {
	index, fraction := bits.Mul64(random, uint64(len(z.slots)))
	slot := &z.slots[index]
	_, useAlias := bits.Sub64(slot.threshold, fraction>>32+1, 0)
	bucket := slot.buckets[useAlias&1]
	return uint64(bucket.start) + uint64(uint32(random))*uint64(bucket.width)>>32
}

// scramble is the SplitMix64 finalizer: a bijection, unrelated to the engine's key hash.
func scramble(number uint64) uint64 {
	number = (number ^ number>>30) * 0xbf58476d1ce4e5b9
	number = (number ^ number>>27) * 0x94d049bb133111eb
	return number ^ number>>31
}

// drawBits returns element index of the SplitMix64 sequence with the given seed.
func drawBits(seed, index uint64) uint64 { return scramble(seed + index*0x9e3779b97f4a7c15) }

// invertDrawBits returns the index for which drawBits returns number. Its factors are the inverses modulo 2^64 of those above.
func invertDrawBits(seed, number uint64) uint64 {
	number = (number ^ number>>31 ^ number>>62) * 0x319642b2d24d8ec3
	number = (number ^ number>>27 ^ number>>54) * 0x96de1b173f119089
	return ((number ^ number>>30 ^ number>>60) - seed) * 0xf1de83e19937733d
}

package topk

import (
	"math/bits"
	"slices"
	"sync"

	"github.com/shardstat/shardstat/internal/base/cutoff"
	"github.com/shardstat/shardstat/internal/base/saturating"
)

// bucketLimiter keeps the largest of a stream of buckets, in their order, with memory for twice its limit.
type bucketLimiter struct {
	// limit is 0 to keep all buckets.
	limit   int
	buckets []bucket
	// maxDroppedExcess is below the excess of every kept bucket.
	maxDroppedExcess uint64
}

var bucketLimiterPool = sync.Pool{New: func() any { return new(bucketLimiter) }}

// newBucketLimiter returns a limiter that is valid, with its buckets, until release.
func newBucketLimiter(limit int) *bucketLimiter {
	limiter := bucketLimiterPool.Get().(*bucketLimiter)
	*limiter = bucketLimiter{limit: limit, buckets: limiter.buckets[:0]}
	return limiter
}

func (l *bucketLimiter) release() { bucketLimiterPool.Put(l) }

// addBuckets ignores the buckets below minExcess.
func (l *bucketLimiter) addBuckets(run bucketRun, minExcess uint64) {
	if cap(l.buckets)-len(l.buckets) < run.countBuckets() {
		l.buckets = slices.Grow(l.buckets, len(l.buckets)+run.countBuckets()) // append would grow by only a quarter.
	}
	for index, excess := range run.excesses {
		if excess < minExcess || excess <= l.maxDroppedExcess {
			continue
		}
		if l.buckets = append(l.buckets, bucket{run.prefixes[index], excess}); l.limit > 0 && len(l.buckets)/2 > l.limit {
			l.compact()
		}
	}
}

// compact leaves at most limit buckets.
func (l *bucketLimiter) compact() {
	if l.limit > 0 && len(l.buckets) > l.limit {
		l.maxDroppedExcess = findFirstDropped(l.buckets, l.limit, func(bucket *bucket) uint64 { return bucket.excess })
		l.buckets = slices.DeleteFunc(l.buckets, func(bucket bucket) bool { return bucket.excess <= l.maxDroppedExcess })
	}
}

// deductDropped moves the largest dropped excess to the residual, of which deduction is already a part, and returns the buckets.
func (l *bucketLimiter) deductDropped(head *header, deduction uint64) []bucket {
	if l.compact(); l.maxDroppedExcess > deduction {
		head.residual, deduction = saturating.Add(head.residual, l.maxDroppedExcess-deduction), l.maxDroppedExcess
	}
	return deductExcess(l.buckets, deduction)
}

// deductRankMargin moves as much of each excess to the residual as leaves the excess at rank a multiple of the residual.
// It works like a threshold, but needs no earlier round to estimate the bound. Chance and regional keys
// inflate the excess at rank most in the reports of few tasks, so those keep the largest multiple.
func deductRankMargin(buckets []bucket, rank int, head *header) []bucket {
	if len(buckets) <= rank {
		return buckets
	}
	largest := cutoff.New(rank - 1)
	for _, bucket := range buckets {
		largest.AddWeight(bucket.excess)
	}
	const minRatio = 1.5
	ratio := minRatio + minRatio/float64(head.depth)
	deduction := uint64(max(float64(largest.GetResidual())-ratio*float64(head.residual), 0) / (1 + ratio))
	head.residual = saturating.Add(head.residual, deduction)
	return deductExcess(buckets, deduction)
}

// deductExcess subtracts deduction from each of buckets, and removes those that have no more than that.
func deductExcess(buckets []bucket, deduction uint64) []bucket {
	count := 0
	for _, current := range buckets {
		// Which buckets stay is unpredictable, so the loop has no branch.
		_, isKept := bits.Sub64(deduction, current.excess, 0)
		buckets[count] = bucket{current.prefix, current.excess - deduction}
		count += int(isKept)
	}
	return buckets[:count]
}

// findFirstDropped returns the largest excess after the limit largest. entries has more than limit elements.
func findFirstDropped[T any](entries []T, limit int, getExcess func(*T) uint64) uint64 {
	excesses := make([]uint64, len(entries))
	for index := range entries {
		excesses[index] = getExcess(&entries[index])
	}
	return findKthLargest(excesses, limit+1)
}

// limitKeys shortens a report's entries to at most limit, unless limit is 0,
// by moving the largest excess that does not fit to the residual.
func limitKeys(entries []keyEntry, limit int, head *header) []keyEntry {
	if limit == 0 || len(entries) <= limit {
		return entries
	}
	deduction := findFirstDropped(entries, limit, func(entry *keyEntry) uint64 { return entry.excess })
	head.residual = saturating.Add(head.residual, deduction)
	entries = slices.DeleteFunc(entries, func(entry keyEntry) bool { return entry.excess <= deduction })
	for index := range entries {
		entries[index].excess -= deduction
	}
	return entries
}

// findKthLargest overwrites weights and returns the k-th largest, or 0 if there are fewer. It
// is a radix selection, which takes linear time however many weights are equal.
func findKthLargest(weights []uint64, k int) uint64 {
	if len(weights) < k {
		return 0
	}
	const digitBits = 8
	for {
		low, high := slices.Min(weights), slices.Max(weights)
		if low == high {
			return low
		}
		shift := max(bits.Len64(high-low)-digitBits, 0)
		var counts [1 << digitBits]int
		for _, weight := range weights {
			counts[uint8((weight-low)>>shift)]++
		}
		digit := len(counts) - 1
		for ; counts[digit] < k; digit-- {
			k -= counts[digit]
		}
		weights = slices.DeleteFunc(weights, func(weight uint64) bool { return (weight-low)>>shift != uint64(digit) })
	}
}

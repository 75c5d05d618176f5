package topk

import (
	"slices"
	"sync"

	"github.com/shardstat/shardstat/internal/base/cutoff"
	"github.com/shardstat/shardstat/internal/base/quickselect"
	"github.com/shardstat/shardstat/internal/query/weightbound"
)

// bucketLimiter keeps the largest of a stream of buckets, in their order, with memory for twice its limit.
type bucketLimiter struct {
	// limit is 0 to keep all buckets.
	limit   int
	buckets []bucket
	// maxDroppedExcess is below the excess of every kept bucket.
	maxDroppedExcess uint64
	// excesses is the scratch space of compact.
	excesses []uint64
}

var bucketLimiterPool = sync.Pool{New: func() any { return new(bucketLimiter) }}

// newBucketLimiter returns a limiter that is valid, with its buckets, until release.
func newBucketLimiter(limit int) *bucketLimiter {
	limiter := bucketLimiterPool.Get().(*bucketLimiter)
	*limiter = bucketLimiter{limit: limit, buckets: limiter.buckets[:0], excesses: limiter.excesses}
	return limiter
}

func (l *bucketLimiter) release() { bucketLimiterPool.Put(l) }

// addBuckets ignores the buckets below minExcess.
func (l *bucketLimiter) addBuckets(run bucketRun, minExcess uint64) {
	if cap(l.buckets)-len(l.buckets) < run.countBuckets() {
		l.buckets = slices.Grow(l.buckets, len(l.buckets)+run.countBuckets()) // append would grow by only a quarter.
	}
	count, maxIgnored := len(l.buckets), max(l.maxDroppedExcess, max(minExcess, 1)-1)
	buckets := l.buckets[:count+run.countBuckets()]
	for index, excess := range run.excesses {
		buckets[count] = newBucket(run.prefixes[index], excess)
		count += int(isLess(maxIgnored, excess))
	}
	if l.buckets = buckets[:count]; count/2 > l.limit {
		l.compact()
	}
}

// compact leaves at most limit buckets.
func (l *bucketLimiter) compact() {
	if l.limit == 0 || len(l.buckets) <= l.limit {
		return
	}
	l.excesses = resize(l.excesses, len(l.buckets))
	for index := range l.buckets {
		l.excesses[index] = l.buckets[index].Excess
	}
	l.maxDroppedExcess = findKthLargest(l.excesses, l.limit+1)
	count := 0
	for _, bucket := range l.buckets {
		l.buckets[count] = bucket
		count += int(isLess(l.maxDroppedExcess, bucket.Excess))
	}
	l.buckets = l.buckets[:count]
}

// deductDropped returns the kept buckets after a deduction of at least minDeduction, which also covers every dropped bucket.
func (l *bucketLimiter) deductDropped(head *header, minDeduction uint64) []bucket {
	l.compact()
	return deductExcess(l.buckets, max(minDeduction, l.maxDroppedExcess), head)
}

// deductRankMargin shortens a report as far as leaves the excess of the bucket at rank a certain multiple of the residual. This prunes
// as a threshold does, but needs no earlier round to estimate the threshold.
//
// In a report of few tasks, chance and locally popular keys make the excess at rank look larger than it is overall. The multiple
// therefore falls with the depth of the report.
func deductRankMargin(buckets []bucket, rank int, head *header) []bucket {
	if len(buckets) <= rank {
		return buckets
	}
	largest := cutoff.New(rank - 1)
	for _, bucket := range buckets {
		largest.AddWeight(bucket.Excess)
	}
	const minRatio = 1.5
	ratio := minRatio + minRatio/float64(head.depth)
	deduction := uint64(max(float64(largest.GetResidual())-ratio*float64(head.residual), 0) / (1 + ratio))
	return deductExcess(buckets, deduction, head)
}

// deductExcess applies weightbound.List.Deduct to the report that consists of head and buckets, and returns the remaining buckets.
func deductExcess(buckets []bucket, deduction uint64, head *header) []bucket {
	list := weightbound.List[hashPrefix]{Residual: head.residual, Entries: buckets}
	list.Deduct(deduction)
	head.residual = list.Residual
	return list.Entries
}

// limitKeys shortens the report that consists of head and entries to at most limit entries, unless limit is 0.
func limitKeys(entries []keyEntry, limit int, head *header) []keyEntry {
	if limit == 0 || len(entries) <= limit {
		return entries
	}
	list, scratch := weightbound.List[listedKey]{Residual: head.residual, Entries: entries}, make([]uint64, len(entries))
	list.Shorten(0, limit, &scratch)
	head.residual = list.Residual
	return list.Entries
}

// findKthLargest reorders weights and returns the k-th largest, or 0 if there are fewer.
func findKthLargest(weights []uint64, k int) uint64 {
	if len(weights) < k {
		return 0
	}
	return quickselect.Select(weights, len(weights)-k)
}

package topk

import (
	"context"
	"fmt"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/base/saturating"
)

// A direct sweep sums every key at full hash width, and keeps the largest sums. It sends about twice the bytes of
// a planned sweep, but needs no bound, no pilot and no refinement. So it suits a selection that is a small part of large tasks.

const (
	// directKeyBytes is what one key of one task costs on all links together.
	directKeyBytes = 6.5
	// maxDirectShare limits those bytes, relative to the keys of all records.
	maxDirectShare = 0.004
)

var directSweepMethod = fmt.Sprintf("%d-bit buckets", keyhash.Bits)

func (s *search) canSweepDirectly() bool {
	isCheap := float64(s.summary.RecordCount)*directKeyBytes <= maxDirectShare*float64(s.RecordCount)*s.KeyBytes
	// A single task keeps its largest sums itself.
	return s.isLarge() && !s.hasSweptDirectly && (isCheap || s.TaskCount == 1)
}

// sweepIfFlat skips the threshold where that would cost more rounds than it saves time: for
// few records, or if the tasks have seen hardly any key more often than their typical one.
func (s *search) sweepIfFlat(ctx context.Context) (bool, error) {
	const minBoundRatio = 8
	hasFewRecords := s.hasFewRecords() && !s.isThresholdPromising(s.chooseResidualRate())
	// Keys that are popular on some tasks only, or sums with a long tail, leave a large residual. A threshold then prunes well.
	const maxResidualPerTask = 4
	hasSmallResidual := s.bounds.residual <= maxResidualPerTask*uint64(s.TaskCount) || s.TaskCount == 1
	if isFlat := !s.IsWeighted && hasSmallResidual && s.estimateBound() <= s.bounds.residual/minBoundRatio; !hasFewRecords && !isFlat {
		return false, nil
	}
	return s.sweepDirectly(ctx)
}

// planDirectSweep returns the request for all hashes.
func (s *search) planDirectSweep() (request Request, volume Volume, sliceCount int) {
	// The limit is far above K, so that all keys that tie with the K-th usually fit, beside those whose hashes collide.
	request = Request{Range: keyhash.All, BucketBits: keyhash.Bits, FinalLimit: max(2*s.K, s.limits.candidateLimit/4)}
	if s.TaskCount > 1 {
		size := float64(s.summary.RecordCount) * bucketBytes
		return request, Volume{TaskBytes: size, MergedBytes: size}, s.countSlices(copiesPerNode * size)
	}
	if request.MergeLimit = request.FinalLimit; !s.IsWeighted {
		request.MinResidual = 1 // resolveTies finds the keys that occur once, if they matter.
	}
	size := float64(request.MergeLimit) * bucketBytes
	return request, Volume{TaskBytes: size, MergedBytes: size}, 1
}

// keepSweptBuckets adds the result of one slice of a direct sweep to the bounds.
func (s *search) keepSweptBuckets(head header, buckets []bucket) {
	for index := range buckets {
		buckets[index].Excess = buckets[index].GetUpperBound(head.residual)
	}
	s.bounds.residual = max(s.bounds.residual, saturating.Add(head.residual, head.maxDroppedExcess))
	s.keepCandidates(buckets)
}

func (s *search) sweepDirectly(ctx context.Context) (bool, error) {
	if !s.canSweepDirectly() {
		return false, nil
	}
	s.hasSweptDirectly, s.thresholdBound = true, 0
	// isLarge keeps all prefixes at full width, so the verified ones stay valid.
	s.bounds = Bounds{bitCount: keyhash.Bits}
	request, volume, sliceCount := s.planDirectSweep()
	if s.speculation.waitForResult() {
		s.keepSweptBuckets(s.speculation.head, s.speculation.buckets)
	} else if err := s.forEachSlice(request, volume, sliceCount, func(slice Request, volume Volume) error {
		head, buckets, err := s.requestBuckets(ctx, directSweepMethod, slice, volume)
		s.keepSweptBuckets(head, buckets)
		return err
	}); err != nil {
		return false, err
	}
	s.bounds.limitCandidates(request.FinalLimit)
	s.isReusable = !s.isSweepSmall()
	// Keys with equal hashes look like one that repeats. If hardly more do, the answer needs keys that occur once.
	const collisionMargin = 2
	if maxCount := float64(s.K) + collisionMargin*s.estimateCollisions(float64(s.summary.RecordCount)); !s.IsWeighted &&
		s.bounds.residual == 1 && float64(len(s.bounds.candidates)) < maxCount {
		return true, s.verifyAndListFirstKeys(ctx)
	}
	if isProven, err := s.verifySurvivors(ctx); err != nil || isProven || s.bounds.residual == 0 {
		return isProven, err
	}
	// More keys than the limit weigh about as much as the residual. If they tie, the first of them decide.
	const pageGrowth = 4
	return s.resolveTies(ctx, pageGrowth*s.K+s.limits.keyLimit)
}

// verifyAndListFirstKeys finishes a search by count in which every key outside the candidates occurs
// once. Only the first K of all keys can then enter best beside those. The two rounds are independent, so they overlap.
func (s *search) verifyAndListFirstKeys(ctx context.Context) error {
	pager := s.newSubsearch()
	rounds, ctx := panics.NewErrorGroupWithContext(ctx)
	var page []keyEntry
	rounds.Go(func() (err error) {
		page, err = pager.requestPage(ctx, "ties", Request{MergeLimit: s.K, CompressesQuickly: s.isLarge()})
		return err
	})
	rounds.Go(func() error { return s.verify(ctx, s.listSurvivors(s.getProvenBound())) })
	err := rounds.Wait()
	s.addVerified(page)
	return err
}

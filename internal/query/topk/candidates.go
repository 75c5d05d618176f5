package topk

import (
	"cmp"
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/saturating"
)

// Bounds is what the driver has proven about the weight of every key. A key whose hash prefix is in candidates weighs at most
// the candidate's upperBound, and any other key weighs at most the residual.
type Bounds struct {
	bitCount uint8
	// candidates has ascending, distinct prefixes.
	candidates []candidate
	residual   uint64
	// sharedResidual is that of the report that the candidates came from.
	sharedResidual uint64
	// scale is search.scale, in a Result.
	scale KeyScale
}

// candidate is a bucket that may hold one of the best keys.
type candidate struct {
	prefix     uint64
	upperBound uint64
	// estimate is a lower bound unless hashes collide or sums have negative parts,
	// so it only chooses the plan. estimate <= upperBound.
	estimate uint64
}

// appendCandidates adds the buckets of a report with the given residual.
func (b *Bounds) appendCandidates(buckets []bucket, residual uint64) {
	b.candidates = slices.Grow(b.candidates, len(buckets))
	for _, bucket := range buckets {
		b.candidates = append(b.candidates, candidate{bucket.Item.prefix, bucket.GetUpperBound(residual), bucket.Excess})
	}
}

// limitCandidates keeps the at most limit largest upper bounds, and raises the residual over the rest.
func (b *Bounds) limitCandidates(limit int) {
	if len(b.candidates) > limit {
		b.residual = max(b.residual, findKthLargest(listUpperBounds(b.candidates), limit+1))
		b.candidates = slices.DeleteFunc(b.candidates, func(c candidate) bool { return c.upperBound <= b.residual })
	}
}

func listUpperBounds(candidates []candidate) []uint64 {
	upperBounds := make([]uint64, len(candidates))
	for index, candidate := range candidates {
		upperBounds[index] = candidate.upperBound
	}
	return upperBounds
}

// replaceBounds starts over from a bucket report.
func (s *search) replaceBounds(head header, buckets []bucket) {
	s.bounds.candidates, s.bounds.residual, s.bounds.sharedResidual = nil, head.residual, head.sharedResidual
	s.bounds.appendCandidates(buckets, head.residual)
}

// listSurvivors returns the unverified candidates that can reach bound.
func (s *search) listSurvivors(bound uint64) []candidate {
	var survivors []candidate
	for _, candidate := range s.bounds.candidates {
		if s.isSurvivor(candidate, bound) {
			survivors = append(survivors, candidate)
		}
	}
	return survivors
}

func (s *search) isSurvivor(c candidate, bound uint64) bool {
	return c.upperBound >= bound && !s.verified[c.prefix]
}

// estimateBound predicts the value that getProvenBound will have once all candidates are verified. Pruning with the prediction saves
// the round that would prove the bound first. A prediction that is too high cannot cause a wrong answer, because isProven then fails
// and the search continues.
func (s *search) estimateBound() uint64 {
	weights, provenBound := make([]uint64, 0, len(s.best)+len(s.bounds.candidates)), s.getProvenBound()
	for _, group := range s.best {
		weights = append(weights, s.Order.getWeight(group.Total))
	}
	for _, candidate := range s.bounds.candidates {
		if s.isSurvivor(candidate, provenBound) {
			weights = append(weights, candidate.estimate)
		}
	}
	return max(findKthLargest(weights, s.K), s.thresholdBound)
}

// canPruneUnlisted reports whether bound excludes every key outside the candidates.
func (s *search) canPruneUnlisted(bound uint64) bool {
	return s.bounds.residual < bound || s.bounds.residual == 0 && !s.IsWeighted
}

// isProven reports whether no key outside best can enter it.
func (s *search) isProven() bool {
	bound := s.getProvenBound()
	return s.canPruneUnlisted(bound) && !slices.ContainsFunc(s.bounds.candidates, func(c candidate) bool { return s.isSurvivor(c, bound) })
}

// verifySurvivors finishes the search if the bounds are tight enough.
func (s *search) verifySurvivors(ctx context.Context) (bool, error) {
	// Of many keys that occur once, only the first matter.
	hasManyTies := s.bounds.residual == 1 || s.bounds.residual == 0 && len(s.bounds.candidates) > 2*s.K+s.limits.keyLimit
	if hasManyTies && !s.IsWeighted && s.estimateBound() <= 1 {
		s.bounds.residual = 1
		s.bounds.candidates = slices.DeleteFunc(s.bounds.candidates, func(c candidate) bool { return c.upperBound <= 1 })
		return true, s.verifyAndListFirstKeys(ctx)
	}
	// A sum that is zero, negative or NULL has the weight 0 and is in no list, so the bounds cannot tell which of those keys rank first.
	if s.bounds.residual == 0 && s.IsWeighted && len(s.bounds.candidates) < s.K && s.estimateBound() == 0 {
		return s.resolveZeroTies(ctx)
	}
	if !s.canPruneUnlisted(s.estimateBound()) {
		return false, nil
	}
	// Many loose candidates are worth a round that sends no key.
	loose := slices.DeleteFunc(s.listSurvivors(s.getLikelyBound()), func(c candidate) bool { return c.estimate == c.upperBound })
	if float64(len(loose)-2*s.K)*s.KeyBytes > s.limits.tightenBytes {
		if err := s.tightenBounds(ctx, loose); err != nil {
			return false, err
		}
	}
	// Colliding keys and negative sums inflate estimates, so each repetition verifies many more candidates.
	const batchGrowth = 128
	for batchSize := 1; s.canPruneUnlisted(s.estimateBound()) && !s.isProven(); batchSize *= batchGrowth {
		survivors := s.listSurvivors(s.getProvenBound())
		minUpperBound := min(s.getLikelyBound(), findKthLargest(listUpperBounds(survivors), batchSize))
		survivors = s.listSurvivors(max(minUpperBound, s.getProvenBound()))
		// Naming many survivors to every task can cost more than receiving all their keys.
		if float64(len(survivors)*s.TaskCount)*selectedBucketBytes > max(s.estimateShuffleBytes(), s.limits.shuffleBytes) {
			return s.shuffle(ctx)
		}
		if err := s.verify(ctx, survivors); err != nil {
			return false, err
		}
		s.thresholdBound = 0
	}
	return s.isProven(), nil
}

// getLikelyBound allows for an estimate that colliding keys have raised a little. Until a round has
// counted some keys exactly, it adds most of what the tasks have deducted from a typical key.
func (s *search) getLikelyBound() uint64 {
	estimate := s.estimateBound()
	if len(s.verified) == 0 {
		estimate = saturating.Add(estimate, s.bounds.sharedResidual-s.bounds.sharedResidual/4)
	}
	return max(estimate-estimate/32, s.getProvenBound())
}

// tightenBounds sets the estimates and upper bounds of loose to their buckets' sums over all tasks.
func (s *search) tightenBounds(ctx context.Context, loose []candidate) error {
	if len(loose) == 0 {
		return nil
	}
	request := s.selectCandidates(loose)
	request.BucketBits = s.bounds.bitCount
	volume := Volume{TaskBytes: s.estimatePairCount(loose) * bucketBytes, MergedBytes: float64(len(loose)) * bucketBytes}
	_, buckets, err := s.requestBuckets(ctx, "tighten", request, volume)
	s.bounds.sharedResidual = 0
	for _, bucket := range buckets {
		index, _ := slices.BinarySearchFunc(s.bounds.candidates, bucket.Item.prefix, func(c candidate, prefix uint64) int {
			return cmp.Compare(c.prefix, prefix)
		})
		s.bounds.candidates[index] = candidate{bucket.Item.prefix, bucket.Excess, bucket.Excess}
	}
	return err
}

// listLeaders returns somewhat more than K of the most promising survivors, in prefix order.
func (s *search) listLeaders() []candidate {
	survivors := s.listSurvivors(s.getProvenBound())
	slices.SortStableFunc(survivors, func(a, b candidate) int { return cmp.Compare(b.estimate, a.estimate) })
	leaders := survivors[:min(len(survivors), s.K+s.K/2+s.limits.keyLimit)]
	slices.SortFunc(leaders, comparePrefixes)
	return leaders
}

func comparePrefixes(a, b candidate) int { return cmp.Compare(a.prefix, b.prefix) }

// verify counts every key of candidates exactly.
func (s *search) verify(ctx context.Context, candidates []candidate) error {
	if len(candidates) == 0 {
		return nil
	}
	err := s.countExactly(ctx, "verify", s.selectCandidates(candidates), s.estimatePairCount(candidates), float64(len(candidates)))
	for _, candidate := range candidates {
		s.verified[candidate.prefix] = true
	}
	return err
}

// selectCandidates returns a request for the keys of candidates, whose prefixes ascend.
func (s *search) selectCandidates(candidates []candidate) Request {
	selection := make([]bucket, len(candidates))
	for index, candidate := range candidates {
		selection[index] = newBucket(candidate.prefix, 1)
	}
	return Request{Range: keyhash.All, Selection: encodeBuckets(selection), SelectionBits: s.bounds.bitCount}
}

// estimatePairCount returns the number of (task, key) pairs in candidates.
func (s *search) estimatePairCount(candidates []candidate) float64 {
	pairCount := uint64(0)
	for _, candidate := range candidates {
		pairCount += min(candidate.upperBound, uint64(s.TaskCount))
	}
	return float64(min(pairCount, s.summary.RecordCount))
}

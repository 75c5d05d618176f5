package topk

import (
	"cmp"
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/keyhash"
)

// maxSmallK is the largest K for which a multiple of K keys costs next to nothing to send or to look up.
const maxSmallK = 16

// findHeavyHitters asks each task for its heaviest keys. For a small K it asks
// for the keys themselves, which can prove the answer in this one round.
// Otherwise it asks for hashes, which allow a much longer list for the same bytes.
func (s *search) findHeavyHitters(ctx context.Context) (bool, error) {
	if !s.IsWeighted && (s.K == 1 || !s.Format.IsText && s.K <= maxSmallK) {
		limit := s.limits.keyLimit + s.K
		return false, s.findHeavyKeys(ctx, Request{Rank: s.K, TaskLimit: limit, MergeLimit: 4 * limit})
	}
	return false, s.findHeavyBuckets(ctx, "heavy hitters", s.newFirstRequest())
}

// newFirstRequest asks for lists that are long enough to prove most answers, so that only a verification follows.
func (s *search) newFirstRequest() Request {
	// These lengths halve the K-th weight of a Zipf distribution, even if half of the keys are regional.
	taskFactor, mergeFactor := 5, 16
	if s.IsWeighted {
		// One large value puts a key among the heaviest of its task, although it is light in the cluster.
		taskFactor, mergeFactor = 16, 64
	}
	// Among this many records per rank, the K-th key of a Zipf distribution occurs about three
	// times. With fewer, the residuals of tasks that leave out any key add up to more than the bound.
	const exactFactor = 128
	taskBytes := float64(s.RecordCount) / float64(s.TaskCount) * (s.KeyBytes + otherColumnBytes)
	maxLength, maxCheapLength := s.limits.candidateLimit, int(s.limits.firstListShare*taskBytes/bucketBytes)
	request := Request{Rank: s.K, ExactLimit: min(exactFactor*s.K, maxLength, maxCheapLength)}
	// Shorter lists leave more survivors, each of which a large task has to look up in many segments.
	// And the K-th sum of a few tasks says little about the bound.
	request.KeepsRankMargin = !s.IsWeighted && (!s.isLarge() || s.K <= maxSmallK)
	request.MeasuresOverlap = !s.IsWeighted && s.isLarge() && s.K >= minOverlapK
	// Tasks may all list the same keys, so the lists must at least give an estimate.
	minLength := max(s.limits.bucketLimit, s.K/2+4*s.K/s.TaskCount)
	request.TaskLimit = max(minLength, min(taskFactor*s.K, maxLength/4, maxCheapLength))
	request.MergeLimit = max(4*s.K, request.TaskLimit, min(max(mergeFactor*s.K, 16*s.limits.bucketLimit), maxLength))
	return request
}

func (s *search) findHeavyKeys(ctx context.Context, request Request) error {
	request.Kind, request.Range = Keys, keyhash.All
	entryBytes := s.KeyBytes + 2*totalBytes
	volume := Volume{TaskBytes: float64(s.TaskCount*request.TaskLimit) * entryBytes, MergedBytes: float64(request.MergeLimit) * entryBytes}
	head, entries, err := s.requestKeys(ctx, "heavy hitters", request, volume)
	s.summary = head.summary
	s.replaceBounds(head, nil)
	var exact []keyEntry
	for _, entry := range entries {
		lowerBound, upperBound := entry.Item.total.Sum.Clamp(), entry.GetUpperBound(head.residual)
		if lowerBound == upperBound {
			exact = append(exact, entry)
			continue
		}
		prefix := getPrefix(s.Format.hashKey(entry.Item.key), s.bounds.bitCount)
		s.bounds.candidates = append(s.bounds.candidates, candidate{prefix, upperBound, lowerBound})
	}
	s.addVerified(exact)
	// Of the keys that share a prefix, the largest upper bound stands for all.
	slices.SortFunc(s.bounds.candidates, func(a, b candidate) int {
		return cmp.Or(comparePrefixes(a, b), cmp.Compare(b.upperBound, a.upperBound))
	})
	s.bounds.candidates = slices.CompactFunc(s.bounds.candidates, func(a, b candidate) bool { return a.prefix == b.prefix })
	return err
}

// findHeavyBuckets replaces the bounds by those of a request with limits.
func (s *search) findHeavyBuckets(ctx context.Context, method string, request Request) error {
	request.Range, request.BucketBits = keyhash.All, s.bounds.bitCount
	taskLength, mergedLength := float64(max(request.TaskLimit, request.ExactLimit/2)), float64(request.MergeLimit)
	if request.KeepsRankMargin {
		mergedLength = min(mergedLength, taskLength)
	}
	if request.ResidualRate > 0 {
		// At most 1/ResidualRate keys exceed a report's residual; skewed data has a small share of that.
		taskLength = min(mergedLength, 1/float64(request.ResidualRate)/8, float64(s.summary.RecordCount)/float64(s.TaskCount))
		mergedLength = taskLength
	}
	volume := Volume{TaskBytes: float64(s.TaskCount) * taskLength * bucketBytes, MergedBytes: mergedLength * bucketBytes}
	head, buckets, err := s.requestBuckets(ctx, method, request, volume)
	s.summary = head.summary
	s.replaceBounds(head, buckets)
	return err
}

// runTPUT is the three-round baseline, with keys in every round and no limit on
// a report's length. It leaves sums, and bounds that give no threshold, to the shuffle.
func (s *search) runTPUT(ctx context.Context) (bool, error) {
	if s.IsWeighted {
		return s.findHeavyHitters(ctx)
	}
	if err := s.findHeavyKeys(ctx, Request{TaskLimit: s.K}); err != nil {
		return false, err
	}
	bound := s.estimateBound()
	if bound <= uint64(s.TaskCount) {
		return false, nil
	}
	if err := s.findHeavyKeys(ctx, Request{ResidualRate: float32(float64(bound-1) / float64(s.summary.Weight))}); err != nil {
		return false, err
	}
	err := s.verify(ctx, s.listSurvivors(bound))
	return s.isProven(), err
}
